#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulator/rank_data.h"
#include "simulator/simulated_cluster.h"
#include "storage/segment.h"

namespace hulmesh {

// Compares what etcd records and what clients get with the promises P1 to P4. Each method throws
// Error, naming the promise, at the first violation.
class PromiseChecker {
 public:
  // What was submitted for one step.
  struct StepInputs {
    MachineSet world;
    std::map<MachineId, RankInput> inputs;
    Time start_time = kNever;  // Of the first submission.
    Epoch first_epoch = 0;     // The oldest epoch of a node at the time of its submission.
    // Two-call steps: the epochs in which some rank has passed the dispatch barrier.
    std::set<Epoch> barrier_epochs;
  };

  explicit PromiseChecker(SimulatedCluster& cluster);

  [[nodiscard]] StepInputs& GetStepInputs(const CallId& key) { return steps_[key]; }
  [[nodiscard]] const std::vector<Outcome>& GetOutcomes() const { return outcomes_; }
  [[nodiscard]] const Outcome* FindOutcome(const CallId& key) const;
  [[nodiscard]] const std::vector<EpochRecord>& GetEpochs() const { return epochs_; }
  [[nodiscard]] const Placement& GetPlacement() const { return placements_.rbegin()->second; }

  void RecordEpoch(const EpochAnnouncement& announcement);
  // `unreliable_hosts` are the machines whose experts' client was disconnected during the step.
  void RecordOutcome(const Outcome& outcome, const MachineSet& unreliable_hosts);
  // Reads one rank's copies from the disks of their holders, at the moment of the commit.
  void CheckStoredCopies(const Outcome& outcome) const;
  void RecordNotice(const Outcome& outcome);
  void CheckExpiredCall(const CallId& key) const;
  // Files of a running machine were corrupted, possibly those of a step in flight.
  void RecordDiskCorruption(MachineId machine) { corrupt_disks_.Insert(machine); }
  [[nodiscard]] const MachineSet& GetCorruptDisks() const { return corrupt_disks_; }
  void RecordReceipt(ResultId id) { received_results_.insert(id); }
  // Called when the request is sent.
  void RecordRelease(StepId step) { released_steps_.insert(step); }

  // Returns the number of steps for which some client has seen an outcome, or a later one.
  [[nodiscard]] std::uint64_t GetAnnouncedStepCount() const { return announced_step_count_; }
  [[nodiscard]] bool MustBeRetained(ResultId id) const;
  void CheckOutput(ResultId id, const ReceivedRows& output);
  // `announced_step_count` is that of the moment of the request. `allows_loss` is for moments at
  // which all holders of a copy may be outside the membership.
  void CheckFetch(ResultId id, const FetchReply& reply, const ReceivedRows& output,
                  std::uint64_t announced_step_count, bool allows_loss);

  [[nodiscard]] const ResultCounts& GetResultCounts() const { return result_counts_; }

 private:
  void HandleClientMessage(const ClientSocket& socket, const ClientMessageView& message,
                           Epoch epoch);
  void CheckCommit(const Outcome& outcome) const;
  [[nodiscard]] const Placement& GetPlacement(Epoch epoch) const {
    return placements_.at(epochs_[epoch - 1].placement_version);
  }
  // Returns the machines that were members at any moment of the step, or all machines if the
  // placement changed: a token that was finished under the previous placement stands.
  [[nodiscard]] MachineSet FindPossibleHosts(const Outcome& outcome) const;
  // Returns the slots of `token` that may be refused in `epoch`.
  [[nodiscard]] SlotMask FindRefusableSlots(const Outcome& outcome, Epoch epoch,
                                            std::span<const ExpertId> token) const;
  void CheckRefusals(const Outcome& outcome, const RankExchange& exchange) const;

  SimulatedCluster& cluster_;
  const ClusterConfig& config_;
  std::vector<EpochRecord> epochs_;        // Epoch e is at index e - 1.
  std::map<Epoch, Placement> placements_;  // By placement version.
  std::map<CallId, StepInputs> steps_;
  std::vector<Outcome> outcomes_;
  std::vector<MachineSet> unreliable_hosts_;  // Per outcome.
  std::map<CallId, StepId> step_ids_;
  std::map<std::uint64_t, std::uint32_t> last_committed_sequences_;  // By group.
  std::uint64_t announced_step_count_ = 0;
  std::set<ResultId> received_results_;
  std::set<StepId> released_steps_;
  MachineSet corrupt_disks_;
  std::set<ResultId> verified_results_;
  ResultCounts result_counts_;
};

}  // namespace hulmesh
