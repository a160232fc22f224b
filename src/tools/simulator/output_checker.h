#pragma once

#include <map>

#include "tools/simulator/run_history.h"

namespace hulmesh {

// Judges what calls return: early outputs, acknowledgements and exceptions. Throws Error, naming
// the promise, at the first violation.
class OutputChecker {
 public:
  explicit OutputChecker(const RunHistory& history);

  // Called whenever a call changes.
  void CheckCall(const SimulatedCall& call);
  // Called when the outcome is recorded.
  void CheckOutcome(const Outcome& outcome) const;
  // Checks all rows of one rank of a call. They must be the same whenever they are seen.
  void CheckRows(const SimulatedCall& call, std::size_t rank_index, const ReceivedRows& rows);

  // Returns the number of steps for which some client has seen an outcome, or a later one.
  [[nodiscard]] std::uint64_t GetAnnouncedStepCount() const { return announced_step_count_; }
  [[nodiscard]] const TokenCounts& GetCounts() const { return counts_; }
  [[nodiscard]] std::uint64_t GetEarlyOutputCount() const { return early_output_count_; }

 private:
  struct Token {
    const SimulatedCall& call;
    MachineId rank = 0;
    std::uint32_t index = 0;
    const RankInput& input;
    std::span<const ExpertId> experts;
    const MemberBounds& members;
    const JobRun* run = nullptr;          // Whose workers may serve the token.
    bool ignores_missed_returns = false;  // Those of ranks, during its source's eviction.

    [[nodiscard]] std::string Describe() const;
  };

  void CheckTokens(const SimulatedCall& call, std::size_t rank_index, const ReceivedRows& rows,
                   const JobRun* run);
  // The log does not say which run a non-durable call has. All calls between two exceptions or
  // model changes of a client must fit the same one.
  void CheckNonDurableTokens(const SimulatedCall& call, std::size_t rank_index,
                             const ReceivedRows& rows);
  void CheckAcknowledgement(const SimulatedCall& call);
  void CheckError(const SimulatedCall& call) const;
  void CheckRefusal(const Token& token, SlotMask refused_slots);
  // Returns whether `epoch` omits the source, which had not reached it at the call's start.
  [[nodiscard]] bool HasSourceMissedEpoch(const Token& token, Epoch epoch) const;
  // The token's row is right only as an early output of an evicted machine.
  void ForbidCommit(const Token& token, const std::string& violation);
  void CheckSum(const Token& token, std::span<const std::uint16_t> row);
  // Returns why `row` is not the token's result, or an empty string.
  [[nodiscard]] std::string FindSumViolation(const Token& token,
                                             std::span<const std::uint16_t> row) const;
  // Returns why the token's result may not contain the execution, or an empty string.
  [[nodiscard]] std::string FindDefect(const Token& token, const Execution& execution) const;
  // Returns the executions, one per slot, whose sum is `row`; or std::nullopt if there are none.
  [[nodiscard]] std::optional<std::vector<Execution>> FindTerms(
      const Token& token, std::span<const Execution> executions,
      std::span<const std::uint16_t> row) const;
  [[nodiscard]] SlotMask FindRefusableSlots(const Token& token, const Placement& placement) const;
  [[nodiscard]] MachineSet FindServingHosts(const Token& token) const;
  // Two-call mode: returns the hosts that took the call, and those of them that then failed.
  [[nodiscard]] std::pair<MachineSet, MachineSet> FindTwoCallHosts(const Token& token) const;

  const RunHistory& history_;
  const ClusterConfig& config_;
  std::map<std::pair<const SimulatedCall*, std::size_t>, std::uint64_t> digests_;
  std::map<const SimulatedClient*, const SimulatedCall*> latest_acknowledgements_;
  // A host whose two-call step fails refuses its tokens, so these count only if the step commits.
  std::map<CallId, std::string> pending_violations_;
  // An evicted source gives early outputs in the run that it knows, although the job may have
  // started again without it. These count only if the step commits with those rows.
  std::map<std::pair<const SimulatedCall*, MachineId>, std::string> stale_run_violations_;
  // By job, exception count and time of the model id: the indexes of the runs that fit so far.
  std::map<std::tuple<JobId, std::uint64_t, Time>, std::vector<std::size_t>> possible_runs_;
  std::uint64_t announced_step_count_ = 0;
  std::uint64_t early_output_count_ = 0;
  TokenCounts counts_;
};

}  // namespace hulmesh
