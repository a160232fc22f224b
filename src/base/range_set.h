#pragma once

#include <optional>
#include <vector>

#include "base/serialization.h"

namespace hulmesh {

// A set of 64-bit integers, stored as ranges.
class RangeSet {
 public:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;  // Exclusive.
    HULMESH_FIELDS(begin, end)
    bool operator==(const Range&) const = default;
  };

  // All three return true if the set has changed.
  bool Insert(std::uint64_t value) { return InsertRange({value, value + 1}); }
  bool InsertRange(Range range);
  bool Merge(const RangeSet& other);
  void Erase(std::uint64_t value);
  // Erases the lowest ranges until `range_count` are left.
  void LimitRangeCount(std::size_t range_count);

  [[nodiscard]] std::optional<Range> FindRange(std::uint64_t value) const;
  [[nodiscard]] bool Contains(std::uint64_t value) const { return FindRange(value).has_value(); }
  [[nodiscard]] bool IsEmpty() const { return ranges_.empty(); }
  [[nodiscard]] const std::vector<Range>& GetRanges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<Range> ranges_;  // Ascending, disjoint and not adjacent.

 public:
  HULMESH_FIELDS(ranges_)
};

}  // namespace hulmesh
