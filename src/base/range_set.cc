#include "base/range_set.h"

#include <algorithm>

namespace hulmesh {

bool RangeSet::InsertRange(Range range) {
  if (range.begin >= range.end) return false;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  if (first != ranges_.end() && first->begin <= range.begin && range.end <= first->end) {
    return false;
  }
  auto last = first;
  for (; last != ranges_.end() && last->begin <= range.end; ++last) {
    range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
  }
  ranges_.insert(ranges_.erase(first, last), range);
  return true;
}

bool RangeSet::Merge(const RangeSet& other) {
  bool has_changed = false;
  for (const Range& range : other.ranges_) has_changed |= InsertRange(range);
  return has_changed;
}

void RangeSet::Erase(std::uint64_t value) {
  const auto found = std::ranges::upper_bound(ranges_, value, {}, &Range::end);
  if (found == ranges_.end() || found->begin > value) return;
  const Range lower{found->begin, value};
  found->begin = value + 1;
  if (found->begin == found->end) ranges_.erase(found);
  InsertRange(lower);
}

void RangeSet::LimitRangeCount(std::size_t range_count) {
  if (ranges_.size() <= range_count) return;
  ranges_.erase(ranges_.begin(), ranges_.end() - static_cast<std::ptrdiff_t>(range_count));
}

std::optional<RangeSet::Range> RangeSet::FindRange(std::uint64_t value) const {
  const auto found = std::ranges::upper_bound(ranges_, value, {}, &Range::end);
  if (found == ranges_.end() || found->begin > value) return std::nullopt;
  return *found;
}

}  // namespace hulmesh
