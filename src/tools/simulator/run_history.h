#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "control/commit/log_format.h"
#include "tools/simulator/simulated_client.h"

namespace hulmesh {

// The model id of the jobs, if they have one, and that of workers with other weights.
inline constexpr std::string_view kModelId = "model-a";
inline constexpr std::string_view kOtherModelId = "model-b";

// Whose weights a job may use on one machine: a model id or, without one, a client.
using WorkerIdentity = std::pair<std::string, ClientId>;

[[nodiscard]] WorkerIdentity GetWorkerIdentity(const ClientDescription& client);

// A job without a model of its own cannot start then. A dead worker counts until its restarted node
// has stopped awaiting it.
[[nodiscard]] bool HasWorkersOfTwoModels(const WorkerTable& workers);

// The calls of a job from one start to the next.
struct JobRun {
  CallIndex first_index = 0;
  CallIndex resumption_index = 0;  // Of the first run since the latest failed step.
  MachineSet members;              // Of the cluster, at the start.
  std::string model_id;
  // Per machine: its worker at the start or, if it had none, its first one after that. That
  // worker may change to `model_id` later, and one with that id may replace it, unless it is empty.
  std::map<MachineId, WorkerIdentity> workers;
  bool has_other_worker = false;  // A worker with another identity or model id has attached.
  bool has_model_change = false;  // A client of the job has changed its model id.
};

struct PlacementPeriod {
  std::shared_ptr<const Placement> placement;
  Time retire_time = kNever;
  Epoch retire_epoch = 0;
};

struct RankReturn {
  Time time = Time::min();
  Epoch epoch = 0;
};

struct RecordedStep {
  Outcome outcome;
  Time time{};
  std::map<MachineId, SimulatedCallPointer> calls;  // Per rank of a committed step.
};

// The disk faults of a run, which limit what the checks can require.
struct DiskFaults {
  MachineSet full_disks;  // At any time.
  bool has_lost_data = false;
};

// What has happened in a run: the decision log, and what clients and workers really did. It only
// records; the checkers judge.
class RunHistory {
 public:
  using TokenKey = std::tuple<CallId, MachineId, std::uint32_t>;

  // `cluster` must outlive the history.
  explicit RunHistory(SimulatedCluster& cluster);

  // `entry` has just been stored in etcd.
  void AddEntry(const LogEntry& entry);
  void AddClient(SimulatedClient& client) { clients_.push_back(&client); }
  // Called whenever a call changes.
  void AddCall(const SimulatedCallPointer& call);
  void AddExecution(const ExpertRequest& request, const Execution& execution);
  // A client was told that its request to apply a placement has failed. Throws Error if the log
  // switches to that placement, before or afterwards.
  void AddRefusedPlacement(std::uint64_t request_id);

  [[nodiscard]] SimulatedCluster& GetCluster() const { return cluster_; }
  [[nodiscard]] Time GetTime() const { return cluster_.GetScheduler().GetTime(); }
  [[nodiscard]] const Registry& GetRegistry() const { return registry_; }
  // Epoch e is at index e - 1.
  [[nodiscard]] const std::vector<EpochRecord>& GetEpochs() const { return epochs_; }
  [[nodiscard]] const std::vector<RecordedStep>& GetSteps() const { return steps_; }
  [[nodiscard]] const std::vector<PlacementPeriod>& GetPlacements() const { return placements_; }
  [[nodiscard]] const std::vector<SimulatedClient*>& GetClients() const { return clients_; }
  [[nodiscard]] const RecordedStep* FindStep(const CallId& call) const;
  // Returns whether the outcome is past the retention of the decision log.
  [[nodiscard]] bool IsOutcomeExpired(StepId step) const;
  // Returns the calls of all clients that have this id.
  [[nodiscard]] std::span<const SimulatedCallPointer> GetCalls(const CallId& call) const;
  // Returns the call of the rank's recorded client, or nullptr. The call must be undecided.
  [[nodiscard]] SimulatedCallPointer FindRankCall(const CallId& call, MachineId rank) const;
  [[nodiscard]] std::span<const Execution> GetExecutions(const TokenKey& token) const;
  // Returns the job's latest run that starts at or before the call, or nullptr.
  [[nodiscard]] const JobRun* FindRun(const CallId& call) const;
  [[nodiscard]] std::span<const JobRun> GetRuns(JobId job) const;
  // The same as FindRun among the runs at whose start `machine` was a member.
  [[nodiscard]] const JobRun* FindRunWithMember(const CallId& call, MachineId machine) const;
  // Returns whether the log omits the rank from the call, which is committed or undecided.
  [[nodiscard]] bool IsRankLost(const CallId& call, MachineId rank) const;
  // Returns when the log last recorded that the rank, having been lost, is back in the job.
  [[nodiscard]] RankReturn GetLatestReturn(JobId job, MachineId rank) const;
  // Returns the machines that are members in all epochs from `first_epoch` on, or in any of them.
  [[nodiscard]] MemberBounds GetMemberBounds(Epoch first_epoch) const;
  // Returns the oldest epoch on which the nodes of `ranks` can still act.
  [[nodiscard]] Epoch GetOldestEpoch(std::span<const MachineId> ranks) const;
  // Returns whether HasWorkersOfTwoModels holds for a state of the log that a node may still have.
  [[nodiscard]] bool MayNodeSeeTwoModels() const;

  DiskFaults disk_faults;
  bool has_lacked_memory = false;

 private:
  void AddEpoch(const EpochRecord& record);
  void AddOutcome(const Outcome& outcome);
  void AddPlacementResult(std::uint64_t request_id, bool is_installed);
  void AddStart(const JobStarted& entry);
  void AddAttachment(const ClientAttached& entry);
  void AddModelChange(MachineId machine, const ClientDescription& previous,
                      const ClientDescription& client);

  SimulatedCluster& cluster_;
  Registry registry_;
  Time two_models_end_time_ = Time::min();  // Of the latest entry that has followed such a state.
  std::vector<EpochRecord> epochs_;
  std::vector<Time> epoch_times_;
  std::vector<MachineSet> members_;  // Per epoch.
  std::vector<RecordedStep> steps_;
  std::map<CallId, StepId> step_ids_;
  std::vector<PlacementPeriod> placements_;                 // Those that have been switched to.
  std::map<std::uint64_t, bool> are_placements_installed_;  // By request.
  std::map<JobId, std::vector<JobRun>> runs_;
  std::map<std::pair<JobId, MachineId>, RankReturn> latest_returns_;
  std::vector<SimulatedClient*> clients_;
  std::map<CallId, std::vector<SimulatedCallPointer>> calls_;
  std::map<TokenKey, std::vector<Execution>> executions_;
};

}  // namespace hulmesh
