#pragma once

#include <vector>

#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// A set of steps, stored as ranges. Beyond kMaxRangeCount ranges it discards the oldest one other
// than the one being inserted, so an absent step must be the safe case for its user.
class StepSet {
 public:
  static constexpr std::size_t kMaxRangeCount = 1024;

  // Both return true if the set has changed.
  bool Insert(StepId step) { return InsertRange({step, step + 1}); }
  bool Merge(const StepSet& other);
  [[nodiscard]] bool Contains(StepId step) const;
  [[nodiscard]] std::size_t GetRangeCount() const { return ranges_.size(); }

 private:
  struct Range {
    StepId begin = 0;
    StepId end = 0;  // Exclusive.
    HULMESH_FIELDS(begin, end)
  };

  bool InsertRange(Range range);

  std::vector<Range> ranges_;  // Ascending, disjoint and not adjacent.

 public:
  HULMESH_FIELDS(ranges_)
};

}  // namespace hulmesh
