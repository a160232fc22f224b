#pragma once

#include <list>
#include <map>
#include <memory>

#include "exchange/source.h"
#include "exchange/worker_bridge.h"

namespace hulmesh {

// Runs the source, relay and expert roles of one machine for all steps in flight.
class Exchange : private RelayListener {
 public:
  // The references must outlive the exchange. `now` is the node's clock.
  Exchange(const ClusterConfig& config, MachineId machine, Transport& transport, ExchangeHost& host,
           const Time& now);

  // Voids all trees and partial sums. Must precede Transport::BeginEpoch.
  void EndEpoch();
  // Called for each epoch in which this machine is a member, and when link capacities change.
  void SetView(const NetworkView& view);
  void SetPlacement(std::shared_ptr<const Placement> placement);

  // Throws CorruptData if the submission cannot be attributed to a step of this rank.
  void HandleSubmit(ConnectionId client, std::uint64_t group, Submit submit);
  void HandleTokenRows(ConnectionId client, std::uint64_t group, const TokenRows& rows);
  void HandleClientClosed(ConnectionId client);
  [[nodiscard]] WorkerBridge& GetWorkerBridge() { return worker_bridge_; }

  void HandleStepRecords(StepStream& stream, Port port, ByteView records);
  void HandleGuidance(const GuidanceMessage& guidance);
  void HandleBarrier(const CallId& key);
  // Forgets a step and returns the connection that submitted it, or 0. Must precede
  // Transport::CloseStep.
  ConnectionId CloseStep(const CallId& key);
  // Returns the steps that were submitted here and are undecided, ascending.
  [[nodiscard]] std::vector<CallId> GetSubmittedSteps() const;
  [[nodiscard]] bool HasStepBoundToPlacement() const;

  // Sources send only while `is_serving`.
  void Poll(bool is_serving);
  [[nodiscard]] Time GetNextDeadline() const;
  // Returns the progress of this rank's step that is closest to its end.
  [[nodiscard]] StepProgress GetProgress() const;
  [[nodiscard]] std::size_t GetOpenTokenCount() const;

 private:
  void RunExperts(const ExpertWork& work) override;
  void HandleTokenComplete(const CallId& key, std::uint32_t token_index, SlotMask refused_slots,
                           std::span<const PartialSumView> sums) override;
  void HandleTokenDelivered(const CallId& key) override;

  [[nodiscard]] Source* FindSource(const CallId& key);
  [[nodiscard]] Relay& OpenRelay(StepStream& stream);
  void AddTerms(const StepTag& tag, std::uint32_t handle, SlotMask slots, ByteView terms);

  const ClusterConfig& config_;
  const MachineId machine_;
  Transport& transport_;
  ExchangeHost& host_;
  const Time& now_;
  std::unique_ptr<Planner> planner_;
  std::shared_ptr<const Placement> placement_;
  MachineSet members_;
  std::vector<MachineId> backup_holders_;
  WorkerBridge worker_bridge_;
  std::list<Relay> relays_;
  std::map<CallId, Source> sources_;
  bool was_last_step_guided_ = true;
  Time source_deadline_ = kNever;
};

}  // namespace hulmesh
