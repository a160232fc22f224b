#pragma once

#include <vector>

#include "base/machine_set.h"
#include "base/serialization.h"

// The messages between the sources and the root.
//
// The first report of a step is the token count followed by the copy count of each expert, and
// then by each expert's shared count: the copies whose token has an earlier expert on the same only
// host, and which therefore add no load to its ports. Each later one has the number of tokens
// planned since the last, then the number of their tree edges on each LinkId, then each LinkId's
// extra load: that of backups, and that of sums beyond a single term. Most of these values fit one
// byte.
namespace hulmesh {

inline constexpr std::size_t kReportHeaderSize = 1;
inline constexpr int kExtraLoadUnit = 2;

// A source plans a batch of at most this many tokens without guidance, for the least depth.
inline constexpr std::uint32_t kSmallBatchTokenCount = 8;

struct Guidance {
  static constexpr std::uint16_t kFullProgress = 0xFFFF;

  // Sources plan up to this share of their tokens. kFullProgress marks the step's last guidance.
  std::uint16_t progress = kFullProgress;
  bool prefers_small_trees = false;  // Rather than shallow ones.
  bool restarts_trees = false;       // Try several trees for each token.
  float reference_load = 0;          // See GetReferenceLoad; 0 if the step is not priced.
  MachineSet hot_machines;
  Bytes link_prices;  // Empty, or the encoded price of each LinkId as a tree edge.
  HULMESH_FIELDS(progress, prefers_small_trees, restarts_trees, reference_load, hot_machines,
                 link_prices)
};

}  // namespace hulmesh
