#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/bench/bench_clients.h"
#include "tools/bench/fault_injector.h"
#include "tools/workload/result_checker.h"
#include "tools/workload/token_values.h"

namespace hulmesh {

// The buffers of one step for the ranks of this host, and what happened to it. A later step reuses
// the buffers, so that a timed step causes no page faults.
class BenchStep {
 public:
  // `ranks` is ascending. The references must outlive the step.
  BenchStep(const ClusterConfig& config, const std::vector<MachineId>& ranks);

  // Generates the inputs of the local ranks.
  void Prepare(std::uint64_t step, StepTokens tokens, const TokenValueGenerator& generator);
  // Submits the tokens of `sources`. `injector` is null if the step has no faults.
  void Submit(BenchClients& clients, const MachineSet& sources, Timeout timeout,
              std::unique_ptr<FaultInjector> injector);
  // Waits for the outputs, or for an error that Wait then reports.
  void WaitForOutputs();
  // Waits for the outcome and for the step's faults.
  void Wait();
  // Checks every submitted token, and then clears the refused and lost ones in GetTokens().
  [[nodiscard]] CheckResult CheckResults(
      const Placement& placement,
      std::span<const std::shared_ptr<const Placement>> other_placements,
      const MemberBounds& members, const ExpertOracle& oracle);

  [[nodiscard]] std::uint64_t GetStep() const { return step_; }
  [[nodiscard]] const StepTokens& GetTokens() const { return tokens_; }  // Of all hosts.
  [[nodiscard]] const StepTimes& GetTimes() const { return times_; }
  [[nodiscard]] bool IsAcknowledged() const { return result_.has_value(); }
  [[nodiscard]] bool IsOutcomeUnknown() const { return is_outcome_unknown_; }
  [[nodiscard]] MachineSet GetLostRanks() const;
  [[nodiscard]] const std::vector<InjectedFault>& GetInjectedFaults() const {
    return injected_faults_;
  }
  // Returns the record without results and metrics.
  [[nodiscard]] StepRecord MakeRecord() const;

 private:
  struct RankBuffers {
    TokenValues values;
    std::vector<std::uint16_t> output;
  };

  const ClusterConfig& config_;
  const std::vector<MachineId>& ranks_;
  std::vector<RankBuffers> buffers_;  // Parallel to `ranks_`.
  std::uint64_t step_ = 0;
  StepTokens tokens_;

  std::unique_ptr<FaultInjector> injector_;
  std::vector<PendingStep> pending_steps_;  // By job. Their progress callbacks use `injector_`.
  std::optional<StepResult> result_;
  StepTimes times_;
  std::string failure_reason_;
  bool is_outcome_unknown_ = false;
  std::vector<InjectedFault> injected_faults_;
};

}  // namespace hulmesh
