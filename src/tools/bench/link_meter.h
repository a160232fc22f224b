#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <vector>

#include "runtime/admin_messages.h"
#include "tools/bench/fault_injector.h"
#include "tools/workload/step_metrics.h"

namespace hulmesh {

// The counters of all nodes, read between `start_time` and `end_time`.
struct CounterSample {
  Time start_time{};
  Time end_time{};
  std::vector<std::optional<NodeReport>> reports;  // Per machine; empty if it did not answer.
};

// Returns the changes that `faults` made between two samples. `capacities` has, per LinkId, the
// fraction of the nominal rate at the first one.
[[nodiscard]] std::vector<CapacityChange> ListCapacityChanges(
    const CounterSample& first, const CounterSample& last, std::span<const LinkFaultSample> faults,
    std::vector<float> capacities);

// Returns the control bytes of the machines that ran from the first sample to the last.
[[nodiscard]] std::uint64_t CountControlBytes(const CounterSample& first,
                                              const CounterSample& last);

// Turns the nodes' cumulative counters into the traffic of intervals, and compares them with the
// kernel's socket counters and the link rate.
class LinkMeter {
 public:
  // `link_bytes_per_second` is 0 for unlimited links.
  LinkMeter(int machine_count, double link_bytes_per_second);

  // Returns the traffic between two samples. A machine that is absent from either one counts as 0,
  // and one that restarted in between counts from its restart. `capacities` has, per LinkId, the
  // largest fraction of the nominal rate that was allowed in the interval.
  [[nodiscard]] LinkTraffic MeasureInterval(const CounterSample& first, const CounterSample& last,
                                            std::span<const float> capacities);

  // Returns the summary fields for all intervals so far.
  [[nodiscard]] nlohmann::ordered_json Summarize() const;

 private:
  double link_bytes_per_second_;
  std::vector<double> counted_bytes_;  // Per LinkId.
  std::vector<double> kernel_bytes_;   // Per LinkId.
  double max_rate_fraction_ = kUndefined;
};

}  // namespace hulmesh
