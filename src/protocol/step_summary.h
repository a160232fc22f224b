#pragma once

#include <algorithm>
#include <vector>

#include "protocol/cluster_status.h"
#include "protocol/outcome.h"

namespace hulmesh {

// What machines learn about non-durable steps in place of their outcomes. A summary may be lost or
// late, so it only steers placements and timeouts, frees memory early, and feeds the status.
struct StepSummary {
  std::uint64_t step_count = 0;
  std::uint64_t exchange_microseconds = 0;        // Their sum, each averaged over its ranks.
  std::vector<std::uint64_t> layer_token_counts;  // By layer; it may be shorter.
  bool has_refusals = false;
  bool has_model_mismatch = false;
  std::vector<CallId> first_open_calls;  // At most one for each job.
  StepTiming slowest;                    // Has no backup and no report.
  NonDurableTotals outcomes;  // As their clients have decided them. The fields above count ranks.
  NonDurableTotals totals;    // From the root: the sum of all `outcomes` so far.
  HULMESH_FIELDS(step_count, exchange_microseconds, layer_token_counts, has_refusals,
                 has_model_mismatch, first_open_calls, slowest, outcomes, totals)

  void Merge(const StepSummary& other) {
    step_count += other.step_count;
    exchange_microseconds += other.exchange_microseconds;
    for (std::size_t layer = 0; layer < other.layer_token_counts.size(); ++layer)
      AddTokens(layer, other.layer_token_counts[layer]);
    has_refusals |= other.has_refusals;
    has_model_mismatch |= other.has_model_mismatch;
    for (const CallId& call : other.first_open_calls) AddFirstOpenCall(call);
    AddTiming(other.slowest);
    outcomes.Add(other.outcomes);
  }
  void AddTiming(StepTiming timing) {
    if (timing.total > slowest.total) std::swap(timing, slowest);
    slowest.AddResource(timing.busiest);
  }
  void AddTokens(std::size_t layer, std::uint64_t token_count) {
    layer_token_counts.resize(std::max(layer_token_counts.size(), layer + 1));
    layer_token_counts[layer] += token_count;
  }
  void AddFirstOpenCall(const CallId& call) {
    auto found = std::ranges::lower_bound(first_open_calls, call.job, {}, &CallId::job);
    if (found == first_open_calls.end() || found->job != call.job)
      found = first_open_calls.insert(found, call);
    *found = std::max(*found, call);
  }
};

}  // namespace hulmesh
