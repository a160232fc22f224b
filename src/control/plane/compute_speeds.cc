#include "control/plane/compute_speeds.h"

#include <algorithm>

namespace hulmesh {
namespace {

constexpr double kSlowRatio = 2;

}  // namespace

ComputeSpeeds EstimateComputeSpeeds(std::span<const ComputeLoad> loads) {
  if (std::ranges::none_of(loads, &ComputeLoad::is_bound)) return {};
  std::vector<std::uint32_t> row_times;
  for (const ComputeLoad& load : loads) {
    if (load.row_nanoseconds != 0) row_times.push_back(load.row_nanoseconds);
  }
  if (row_times.empty()) return {};
  const auto median = row_times.begin() + (std::ssize(row_times) - 1) / 2;
  std::ranges::nth_element(row_times, median);
  ComputeSpeeds speeds{true, *median};
  for (std::size_t machine = 0; machine < loads.size(); ++machine) {
    if (loads[machine].is_bound && loads[machine].row_nanoseconds >= kSlowRatio * *median)
      speeds.slow_hosts.Insert(machine);
  }
  return speeds;
}

}  // namespace hulmesh
