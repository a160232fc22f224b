#pragma once

#include <optional>

#include "control/exchange/exchange_context.h"
#include "control/exchange/expert_loader.h"
#include "control/exchange/worker_health.h"

namespace hulmesh {

// Follows this machine's worker: its attachment, its pauses, and the experts that it must load. It
// requests a load only once each shard knows of it, so that none refuses an expert that the worker
// has confirmed meanwhile, and only once no shard can have a request for an expert that it drops.
class WorkerManager {
 public:
  explicit WorkerManager(const ExchangeContext& context) : context_(context) {}

  // These have the contracts of the Exchange methods.
  void SetWorker(ConnectionId connection);
  void SetWorkerPaused(bool is_paused);
  void SetWorkerHealth(const WorkerHealth& health);
  void HandleConnectionClosed(ConnectionId connection);
  void HandleRegistryChanged();
  void HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply);
  [[nodiscard]] bool IsWorkerAvailable() const;
  [[nodiscard]] bool IsWorkerBusy() const;
  [[nodiscard]] bool IsWorkerAwaited() const;
  [[nodiscard]] bool IsWorkerFailing() const { return health_.is_failing && CanAnswer(); }
  [[nodiscard]] bool IsWorkerOnProbation() const { return is_on_probation_ && CanAnswer(); }
  [[nodiscard]] bool HasAbandonedLoad() const {
    return worker_ && worker_->loader.HasAbandonedLoad();
  }
  // Returns LinkState::failing_experts.
  [[nodiscard]] std::vector<LayerExpert> ListFailingExperts() const;
  // `absent_hosts` are the other machines whose workers do not serve.
  [[nodiscard]] ExpertLoadState GetLoadState(const MachineSet& absent_hosts,
                                             const ReplicaSet& failing_replicas) const;

  // Sets the worker's fields, and returns whether they have changed. It must follow each change.
  bool UpdateSnapshot(ForwardingSnapshot& snapshot);
  // True if Poll would send a LoadExperts.
  [[nodiscard]] bool HasPendingLoad() const;
  void Poll();

 private:
  struct Worker {
    ConnectionId connection = 0;
    ClientId client = 0;
    ExpertLoader loader;
    Time attach_time{};
    Duration reload_delay{};  // Doubles with each failed load of the placement in use.
    Time reload_time = kNever;
  };

  // A worker without a model gets no request either.
  [[nodiscard]] bool IsPaused() const { return is_paused_ || !health_.has_model; }
  [[nodiscard]] bool IsBlocked() const;
  // True if the worker runs, holds its experts, and is not blocked.
  [[nodiscard]] bool CanAnswer() const;
  // Returns why a worker that holds its experts does not serve, or nullptr.
  [[nodiscard]] const char* DescribeFault() const;
  void UpdateFaultTime();
  // Repeats a failed load of the placement in use, which no change of the placement may follow.
  void RepeatFailedLoad();
  // Only tokens can show that a failing worker has recovered, and one without experts gets none. So
  // after a delay it is on probation: it counts as no host, but the rebalancer may give it
  // replicas.
  void UpdateProbation();
  [[nodiscard]] WorkerSnapshot MakeSnapshot() const;
  void DetachWorker();
  // Returns the attached or detached worker of `connection`, or nullptr.
  [[nodiscard]] Worker* FindWorker(ConnectionId connection);
  // Returns one of this machine's `experts` that the prepared placement leaves without its other
  // serving hosts.
  [[nodiscard]] std::optional<LayerExpert> FindDependentExpert(
      std::span<const LayerExpert> experts, const MachineSet& absent_hosts,
      const ReplicaSet& failing_replicas) const;
  // Returns LoadExperts::probed_experts.
  [[nodiscard]] std::vector<LayerExpert> ListProbedExperts() const;
  [[nodiscard]] std::vector<LayerExpert> ListPreparedExperts(bool needs_all_layers) const;

  const ExchangeContext& context_;
  std::optional<Worker> worker_;
  // One that the log has detached, for as long as its connection lasts. Its load may still run.
  std::optional<Worker> detached_worker_;
  bool is_paused_ = false;
  WorkerHealth health_;
  Time fault_time_ = kNever;    // Since when DescribeFault has had a result.
  Duration probation_delay_{};  // Doubles until a call succeeds.
  Time probation_time_ = kNever;
  bool is_on_probation_ = false;
  bool has_had_worker_ = false;
  std::uint64_t snapshot_version_ = 0;
  std::uint64_t withdrawal_count_ = 0;  // As in WorkerSnapshot.
};

}  // namespace hulmesh
