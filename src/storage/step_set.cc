#include "storage/step_set.h"

#include <algorithm>

namespace hulmesh {

bool StepSet::Merge(const StepSet& other) {
  bool has_changed = false;
  for (const Range& range : other.ranges_) has_changed |= InsertRange(range);
  return has_changed;
}

bool StepSet::Contains(StepId step) const {
  const auto found = std::ranges::upper_bound(ranges_, step, {}, &Range::end);
  return found != ranges_.end() && found->begin <= step;
}

bool StepSet::InsertRange(Range range) {
  if (range.begin >= range.end) return false;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  if (first != ranges_.end() && first->begin <= range.begin && range.end <= first->end) {
    return false;
  }
  auto last = first;
  for (; last != ranges_.end() && last->begin <= range.end; ++last) {
    range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
  }
  const auto position = ranges_.erase(first, last);
  const bool is_oldest = position == ranges_.begin();
  ranges_.insert(position, range);
  if (ranges_.size() > kMaxRangeCount) ranges_.erase(ranges_.begin() + (is_oldest ? 1 : 0));
  return true;
}

}  // namespace hulmesh
