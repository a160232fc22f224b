#include "control/commit/placement_staging.h"

namespace hulmesh {
namespace {

constexpr std::size_t kRunHeaderBytes = 12;
// A shorter sequence of unchanged slots is cheaper to repeat than to skip.
constexpr std::size_t kMinSkippedSlotCount = kRunHeaderBytes / sizeof(ExpertId);

}  // namespace

std::vector<PlacementStaged> StagePlacement(const VersionedPlacement& current,
                                            const PlacementRows& rows, std::size_t max_bytes) {
  const PlacementRows& current_rows = current.placement->GetRows();
  const std::size_t row_length = rows.front().size();
  const auto has_row_length = [&](const auto& row) { return row.size() == row_length; };
  HULMESH_CHECK(std::ranges::all_of(rows, has_row_length), "not all rows have row_length={}",
                row_length);
  const bool starts_from_current = current.version != 0 && current_rows.size() == rows.size() &&
                                   std::ranges::all_of(current_rows, has_row_length);
  const std::vector<ExpertId> empty_row(row_length, kNoExpert);
  const std::size_t max_run_length = std::max<std::size_t>(1, max_bytes / sizeof(ExpertId));

  std::vector<PlacementStaged> parts{{static_cast<std::uint32_t>(rows.size()),
                                      static_cast<std::uint32_t>(row_length), starts_from_current}};
  std::size_t part_bytes = 0;
  for (std::uint32_t row = 0; row < rows.size(); ++row) {
    const std::span<const ExpertId> base = starts_from_current ? current_rows[row] : empty_row;
    const std::span<const ExpertId> slots = rows[row];
    for (std::uint32_t begin = 0; begin < row_length;) {
      if (slots[begin] == base[begin]) {
        ++begin;
        continue;
      }
      std::uint32_t end = begin + 1;
      const std::size_t limit = std::min(row_length, begin + max_run_length);
      for (std::uint32_t slot = end; slot < limit && slot < end + kMinSkippedSlotCount; ++slot) {
        if (slots[slot] != base[slot]) end = slot + 1;
      }
      const std::size_t run_bytes = kRunHeaderBytes + (end - begin) * sizeof(ExpertId);
      if (part_bytes != 0 && part_bytes + run_bytes > max_bytes) {
        parts.emplace_back();
        part_bytes = 0;
      }
      part_bytes += run_bytes;
      parts.back().runs.push_back({row, begin, {slots.begin() + begin, slots.begin() + end}});
      begin = end;
    }
  }
  return parts;
}

}  // namespace hulmesh
