#pragma once

#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// The latest decision that a machine has seen. It reveals an etcd that has lost data, or that
// belongs to another cluster.
struct Checkpoint {
  ClusterId cluster = 0;  // 0 for an empty directory, and for one of format version 1.
  Epoch epoch = 0;
  std::uint64_t decided_step_count = 0;
  LogPosition position = 0;
  std::uint64_t log_hash = 0;  // Of the record of `epoch`, chained over all earlier ones.
  HULMESH_FIELDS(cluster, epoch, decided_step_count, position, log_hash)
};

}  // namespace hulmesh
