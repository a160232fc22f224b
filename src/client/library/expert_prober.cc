#include "client/library/expert_prober.h"

#include <algorithm>
#include <numeric>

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
  const int layer = probe.layer;
  const std::size_t row_count = std::reduce(probe.row_counts.begin(), probe.row_counts.end());
  const Dtype dtype = ConvertDtype(probe.dtype);
  const int hidden_size = group_.settings.hidden_size;
  const std::shared_ptr<void> storage = group_.memory_pool->Allocate(row_count * row.bytes.size());
  const std::span rows(static_cast<std::byte*>(storage.get()), row_count * row.bytes.size());
  for (auto end = rows.begin(); end != rows.end();) end = std::ranges::copy(row.bytes, end).out;
  std::vector<std::uint16_t> output(row_count * hidden_size);
  if (!grouped_function_) {
    return expert_function_(
        {rank, layer, probe.experts.front(), row_count, rows, output, storage, dtype, hidden_size});
  }
  grouped_function_({rank, layer, probe.experts, probe.row_counts, row_count, rows, output, storage,
                     dtype, hidden_size, [&](std::span<const std::uint16_t> own_output) {
                       Require(own_output.size() == output.size(), "the output has the wrong size");
                     }});
}

}  // namespace hulmesh::internal
