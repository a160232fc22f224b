#pragma once

#include <functional>
#include <map>
#include <vector>

#include "control/exchange/compute_meter.h"
#include "control/exchange/source_tracker.h"
#include "control/exchange/worker_manager.h"
#include "protocol/step_summary.h"
#include "routing/replica_balancer.h"

namespace hulmesh {

// The control plane's side of the data plane of one machine. It turns the log and the clients'
// calls into snapshots and commands for the shards, and answers from their events without waiting
// for them. It sends Sealed, LoadExperts and DispatchComplete to clients, and no report. Methods
// ignore a call that is decided or has no source here. Not thread-safe.
class Exchange {
 public:
  explicit Exchange(ExchangeContext context);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;

  // Voids the seals. Precedes Transport::BeginEpoch.
  void EndEpoch();
  // Follows EndEpoch before any token. Stops the expert work for all machines but `sources`.
  void BeginEpoch(const MachineSet& sources);
  // The epoch at this position has added this machine to the members.
  void SetAdmissionPosition(LogPosition position) { snapshot_.admission_position = position; }
  void SetHosts(HostSnapshot hosts);
  void SetLinks(LinkSnapshot links);
  // Return this machine's load as measured, and as it should be published.
  [[nodiscard]] ComputeLoad GetComputeLoad() const;
  [[nodiscard]] ComputeLoad SelectPublishedComputeLoad();
  [[nodiscard]] ResourceCounters ReadCounters() const;
  // The worker has been busy for the `time` that ends now. Overlapping times count once.
  void RecordWorkerTime(Duration time);
  void HandleOutcome(const Outcome& outcome);
  // The worker counts as blocked if it has requests of `call`.
  void HandleTimeout(const CallId& call);
  void HandleStepSummary(const StepSummary& summary);
  // Closes the decided calls, follows the placement, and moves the slots of two-call steps off lost
  // ranks. GetSourceState never shows a delivery from before such a loss.
  void HandleRegistryChanged();

  // Validates and admits this rank's part of a call; an invalid or rejected `submit`, or one that
  // does not fit the memory, gives a source with a failure. Nothing is sent before StartSource.
  // Throws CorruptData if the call has a source that was not dropped. After one that was started,
  // the new one must run under a later start of the job.
  void OpenSource(const CallId& call, ConnectionId connection, ClientId client, Submit submit);
  // Throws CorruptData if `rows` are not whole rows within the token count.
  void AppendRows(const CallId& call, ByteView rows);
  // Lets the source run under the job's latest start; may repeat. Until `worker_deadline`, a token
  // whose last host has no worker is retried instead of refused.
  void StartSource(const CallId& call, Time worker_deadline);
  // Stops the source for good and abandons its results: it is cancelled, the call will fail, or
  // this rank is lost in it. The machine goes on relaying and hosting for the other ranks.
  void DropSource(const CallId& call);
  // Drops the source of a non-durable call, and forgets it.
  void CloseSource(const CallId& call);
  // All ranks of a two-call step have delivered their tokens. May repeat.
  void HandleBarrier(const CallId& call);
  // A source that has all its rows goes on without its connection. The experts of a two-call
  // source become unavailable, so its rank should be lost in calls that have not passed a barrier.
  void HandleConnectionClosed(ConnectionId connection);
  // Returns whether the store takes results of this source.
  [[nodiscard]] bool IsStoring(const SourceId& id) const;
  // Has the contract of ShardEnvironment::StoreResult.
  void StoreResult(const SourceId& id, const TokenResult& result, const BackupPaths& paths);

  // Returns the default state if there is no source, or if it was dropped.
  [[nodiscard]] SourceState GetSourceState(const CallId& call) const;
  // Returns the durable calls, or the others, whose SourceState may have changed since the last
  // time. Call it after the store's Poll.
  [[nodiscard]] std::vector<CallId> TakeChangedCalls(bool is_durable = true);
  // These two call their handler once all shards have answered, in Poll or HandleRegistryChanged.
  // They also work on a machine without a source.
  void RequestWait(const CallId& call, std::function<void(const CallWait&)> handle_wait);
  // For a decided call, it must precede HandleRegistryChanged. All zero if the call is not open.
  void RequestTelemetry(const CallId& call, std::function<void(StepTelemetry)> handle_telemetry);

  // Sets the connection of the client that registry.workers records for this machine, or 0.
  void SetWorker(ConnectionId connection);
  // The open requests of a paused worker are answered as unavailable.
  void SetWorkerPaused(bool is_paused);
  void SetWorkerHealth(const WorkerHealth& health);
  void HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply);
  // The one definition of a host that serves. True with built-in experts, or if a worker is set,
  // holds its experts and its model, and is neither paused, nor blocked, nor failing.
  [[nodiscard]] bool IsWorkerAvailable() const { return worker_.IsWorkerAvailable(); }
  // True if the worker is not available, but still gets tokens: it computes, loads or raises.
  [[nodiscard]] bool IsWorkerBusy() const { return worker_.IsWorkerBusy(); }
  // True if the worker is not available only because its expert calls raise.
  [[nodiscard]] bool IsWorkerFailing() const { return worker_.IsWorkerFailing(); }
  [[nodiscard]] bool IsWorkerOnProbation() const { return worker_.IsWorkerOnProbation(); }
  [[nodiscard]] bool HasAbandonedLoad() const { return worker_.HasAbandonedLoad(); }
  [[nodiscard]] std::vector<LayerExpert> ListFailingExperts() const {
    return worker_.ListFailingExperts();
  }
  // True if it is busy only with a call for which all of its steps still wait.
  [[nodiscard]] bool IsWorkerAwaited() const { return worker_.IsWorkerAwaited(); }
  [[nodiscard]] bool IsWorkerUnresponsive() const;
  [[nodiscard]] ExpertLoadState GetLoadState(const ReplicaSet& failing_replicas = {}) const;
  // Returns the oldest version that a shard may still send a token on.
  [[nodiscard]] PlacementVersion GetOldestPlacementVersion() const;
  [[nodiscard]] bool UsesRetiringPlacement(JobId job) const;

  // Takes the shards' events. Sources begin and seal only while `is_serving`.
  void Poll(bool is_serving);
  // True if Poll or TakeChangedCalls has work, apart from new events and the store's changes.
  [[nodiscard]] bool NeedsPoll() const;

  [[nodiscard]] bool HasSource() const { return !sources_.empty(); }
  // Returns the number of sources that have ever been opened.
  [[nodiscard]] std::uint64_t GetSourceCount() const { return source_count_; }
  // True if a source has started and has not sealed its results in this epoch.
  [[nodiscard]] bool HasActiveSource() const { return !active_sources_.empty(); }
  // True also if a shard has reported tokens in flight.
  [[nodiscard]] bool HasStepInFlight() const;

 private:
  using InspectionHandler = std::function<void(shard_event::CallInspected)>;
  struct Inspection {
    InspectionHandler handle_result;
    std::size_t awaited_shard_count = 0;
    shard_event::CallInspected result;  // Merged from the shards that have answered.
  };

  void PublishSnapshot();
  void PublishWorkerChange();
  void SetServing(bool is_serving);
  void InspectCall(const CallId& call, bool needs_wait, InspectionHandler handle_result);
  void ReceiveEvents();
  template <typename SourceEvent>
  void HandleEvent(std::size_t shard_index, SourceEvent event);
  void HandleEvent(std::size_t shard_index, shard_event::CallInspected event);
  void HandleEvent(std::size_t shard_index, shard_event::RowsComputed event);
  void HandleEvent(std::size_t shard_index, shard_event::ShardStatus status);
  [[nodiscard]] SourceTracker* FindSource(const CallId& call);
  // Adds the source to `active_sources_` unless it is idle.
  void ActivateSource(SourceTracker& source);
  // Makes the next Poll visit the call's source, if that is active.
  void WakeSource(const CallId& call);
  void CollectBackupChanges();

  ExchangeContext context_;
  WorkerManager worker_{context_};
  ComputeMeter compute_meter_;
  Duration worker_time_{};
  Time worker_end_time_{};
  ReplicaBalancer balancer_{context_.machine};
  ForwardingSnapshot snapshot_;  // A copy of the latest published one.
  std::map<CallId, SourceTracker> sources_;
  std::map<CallId, SourceTracker*> active_sources_;
  std::vector<CallId> woken_calls_;  // Their sources have had input since the previous Poll.
  std::uint64_t source_count_ = 0;
  std::map<std::uint64_t, Inspection> inspections_;  // By request id.
  std::uint64_t inspection_count_ = 0;
  std::vector<ShardEvent> events_;  // A buffer.
};

}  // namespace hulmesh
