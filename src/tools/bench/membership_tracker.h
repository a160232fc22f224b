#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "tools/workload/result_checker.h"
#include "tools/workload/scenario.h"

namespace hulmesh {

// Derives from the fault schedule, and from the outcomes so far, which machines must and may take
// part in each step. A machine that recovers may be absent until an outcome includes it again.
class MembershipTracker {
 public:
  // `scenario` must outlive the tracker. `initial_faults` describe the state before the run.
  // `concurrency` limits the steps in flight.
  MembershipTracker(const Scenario& scenario, std::span<const Fault> initial_faults,
                    std::size_t concurrency = 1);

  // Replaces those of the constructor.
  void SetInitialFaults(std::span<const Fault> initial_faults);

  // Returns the view after the faults of all steps before `step`.
  [[nodiscard]] const NetworkView& GetViewBefore(std::uint64_t step) const;
  // Returns the view at the end of `step`, whose outcome excludes `lost_ranks`.
  [[nodiscard]] NetworkView GetFinalView(std::uint64_t step, const MachineSet& lost_ranks) const;
  // Returns the machines that submit tokens in `step`.
  [[nodiscard]] MachineSet GetSources(std::uint64_t step) const;
  // Records the outcome of the next step and returns the bounds for checking it. `lost_ranks` is
  // empty if the step failed.
  [[nodiscard]] MemberBounds CompleteStep(std::uint64_t step,
                                          const std::optional<MachineSet>& lost_ranks);
  // Returns whether a fault may take effect, or be detected, while `step` is in flight.
  [[nodiscard]] bool IsNearFault(std::uint64_t step) const;

 private:
  // The steps [first, end) whose faults can take effect while `step` is in flight.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> GetOverlappingSteps(
      std::uint64_t step) const;

  const Scenario& scenario_;
  std::uint64_t concurrency_;
  // Entry i is the view after the first i faults of the scenario.
  std::vector<NetworkView> views_;
  MachineSet lost_ranks_;           // In the latest outcome.
  MachineSet recovering_machines_;  // Removed by a fault, and in no outcome since.
};

}  // namespace hulmesh
