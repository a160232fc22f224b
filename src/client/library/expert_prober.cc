#include "client/library/expert_prober.h"

#include <algorithm>
#include <array>

namespace hulmesh::internal {

std::optional<bool> ExpertProber::RunProbe(int rank, const FailureTracker::ExpertCall& probe,
                                           const ProbeRow& row) const {
  if (row.bytes.empty()) return std::nullopt;
  ModelGate& gate = calls_.GetModelGate();
  const ModelGate::ExpertScope scope(gate, gate.GetModelHash());
  if (scope.GetAdmission() != ModelGate::Admission::kAdmitted) return std::nullopt;
  return !calls_
              .Run([&] { CallExpert(rank, probe, row); }, [] { return std::string("a probe"); },
                   /*is_reported=*/false)
              .empty();
}

void ExpertProber::CallExpert(int rank, const FailureTracker::ExpertCall& probe,
                              const ProbeRow& row) const {
  const auto [layer, expert] = probe.expert;
  const std::size_t row_count = probe.row_count;
  const Dtype dtype = ConvertDtype(probe.dtype);
  const int hidden_size = group_.settings.hidden_size;
  const std::shared_ptr<void> storage = group_.memory_pool->Allocate(row_count * row.bytes.size());
  const std::span rows(static_cast<std::byte*>(storage.get()), row_count * row.bytes.size());
  for (auto end = rows.begin(); end != rows.end();) end = std::ranges::copy(row.bytes, end).out;
  std::vector<std::uint16_t> output(row_count * hidden_size);
  if (!grouped_function_) {
    return expert_function_(
        {rank, layer, expert, row_count, rows, output, storage, dtype, hidden_size});
  }
  const std::array<std::int32_t, 1> experts{expert};
  const std::array row_counts{static_cast<std::int32_t>(row_count)};
  grouped_function_({rank, layer, experts, row_counts, row_count, rows, output, storage, dtype,
                     hidden_size, [&](std::span<const std::uint16_t> own_output) {
                       Require(own_output.size() == output.size(), "the output has the wrong size");
                     }});
}

}  // namespace hulmesh::internal
