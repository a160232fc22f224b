#pragma once

#include <map>
#include <memory>
#include <vector>

#include "control/registry/registry.h"
#include "dataplane/exchange/call_state.h"
#include "dataplane/exchange/exchange_host.h"
#include "dataplane/exchange/step_progress.h"
#include "dataplane/transport/transport.h"
#include "protocol/client_messages.h"
#include "routing/router.h"

namespace hulmesh {

class ResultWriter;
class ExpertHost;
class Source;
class Step;
struct ExchangeContext;

// Runs the source, relay and expert host roles of one machine for all calls in flight. It sends
// ResultRow, Sealed, ExpertRequest, LoadExperts and DispatchComplete to clients, and no report.
// Methods ignore a call that is decided or has no source here. Not thread-safe.
class Exchange final : private StepRecordHandler {
 public:
  // The references must outlive the exchange. `now` is the node's clock. The exchange takes the
  // step records of `transport`.
  Exchange(const ClusterConfig& config, MachineId machine, const Registry& registry, Router& router,
           Transport& transport, ResultWriter& store, ExchangeHost& host, const Time& now);
  ~Exchange() override;

  // Voids all trees and partial sums. Finished tokens stand, and expert calls continue. Precedes
  // Transport::BeginEpoch.
  void EndEpoch();
  // Follows EndEpoch before any token. Stops the expert work for all machines but `sources`.
  void BeginEpoch(const MachineSet& sources);
  // Sets the machines whose worker seems unavailable. It affects only the choice among replicas,
  // and which experts a refusal names: not those of `busy_hosts`, which may still serve.
  void SetAvoidedHosts(const MachineSet& hosts, const MachineSet& busy_hosts = {});
  // Takes each machine's published load, by which sources divide tokens among replicas.
  void SetComputeLoads(std::vector<ComputeLoad> loads);
  // Return this machine's load as measured, and as it should be published.
  [[nodiscard]] ComputeLoad GetComputeLoad() const;
  [[nodiscard]] ComputeLoad SelectPublishedComputeLoad();
  void HandleOutcome(const Outcome& outcome);
  // Closes the decided calls, follows the placement, and moves the slots of two-call steps off lost
  // ranks. GetSourceState shows the effect on return.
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
  // All ranks of a two-call step have delivered their tokens. May repeat.
  void HandleBarrier(const CallId& call);
  // A source that has all its rows goes on without its connection. The experts of a two-call
  // source become unavailable, so its rank should be lost in calls that have not passed a barrier.
  void HandleConnectionClosed(ConnectionId connection);

  // Returns the default state if there is no source, or if it was dropped.
  [[nodiscard]] SourceState GetSourceState(const CallId& call) const;
  // Returns the calls whose SourceState may have changed since the last time. Call it after the
  // store's Poll.
  [[nodiscard]] std::vector<CallId> TakeChangedCalls();
  // True if there is such a call, not counting the changes that the store reports.
  [[nodiscard]] bool HasChangedCalls() const;
  // Also works on a machine without a source.
  [[nodiscard]] CallWait DescribeWait(const CallId& call) const;

  // Sets the connection of the client that registry.workers records for this machine, or 0.
  void SetWorker(ConnectionId connection);
  // The open requests of a paused worker are answered as unavailable.
  void SetWorkerPaused(bool is_paused);
  // Takes the replies of the worker and of two-call clients. Throws CorruptData.
  void HandleExpertReply(ConnectionId connection, const ExpertReply& reply);
  void HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply);
  void HandleExpertCallsEnded(ConnectionId connection);
  // True with built-in experts, or if a worker is set, holds its experts, is not paused, and is not
  // in an expert call for which a step has timed out.
  [[nodiscard]] bool IsWorkerAvailable() const;
  // True if the worker is not available, but still gets tokens: it computes or loads.
  [[nodiscard]] bool IsWorkerBusy() const;
  [[nodiscard]] ExpertLoadState GetLoadState() const;
  // Returns the oldest version that an unfinished source uses, or else the current one.
  [[nodiscard]] std::uint32_t GetOldestPlacementVersion() const;
  [[nodiscard]] bool UsesRetiringPlacement(JobId job) const;

  // Sources send only while `is_serving`. Call it before the Polls of the store and the router.
  void Poll(bool is_serving);
  // Valid after the router's Poll, which may change the pace of the sources.
  [[nodiscard]] Time GetNextDeadline() const;

  // True if this machine has tokens in flight, as a source or as a relay.
  [[nodiscard]] bool HasStepInFlight() const;
  // Valid for a decided call until HandleRegistryChanged. All zero if the call is not open.
  [[nodiscard]] StepTelemetry GetTelemetry(const CallId& call) const;
  // Returns the progress of this rank's step that is closest to its end.
  [[nodiscard]] StepProgress GetProgress() const;
  [[nodiscard]] std::size_t GetOpenTokenCount() const;

 private:
  [[nodiscard]] StepStream* FindOrOpenStream(const StepTag& tag) override;
  void HandleStepRecords(StepStream& stream, Port port,
                         std::span<const ReceivedRecord> records) override;

  [[nodiscard]] Step* FindStep(const CallId& call) const;
  [[nodiscard]] Source* FindSource(const CallId& call) const;
  [[nodiscard]] Step& OpenStep(const CallId& call);
  // Adds the step to `active_steps_` if its source has work.
  void ActivateSource(const CallId& call, Step& step);
  void CollectBackupChanges();

  std::unique_ptr<ExchangeContext> context_;
  std::unique_ptr<ExpertHost> expert_host_;
  std::map<CallId, std::unique_ptr<Step>> steps_;
  std::map<CallId, Step*> active_steps_;  // Those whose source is not idle.
};

}  // namespace hulmesh
