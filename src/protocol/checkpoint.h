#pragma once

#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// The latest decision that a machine has seen. It reveals an etcd that has lost data.
struct Checkpoint {
  Epoch epoch = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t last_outcome_hash = 0;
  HULMESH_FIELDS(epoch, decided_step_count, last_outcome_hash)
};

}  // namespace hulmesh
