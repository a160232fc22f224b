#pragma once

#include "client/cluster_requests.h"
#include "client/connection_pool.h"
#include "client/expert_service.h"
#include "client/step_queue.h"

namespace hulmesh::internal {

// Creates the parts of a Client, connects them, and stops them in a safe order.
class ClientCore final : private ConnectionListener {
 public:
  ClientCore(const StateDirectory& state_directory, const ClientOptions& options);
  ~ClientCore() override;

  // Validates and queues a step. After a validation error it queues a rejection and throws.
  [[nodiscard]] std::shared_ptr<ClientStep> SubmitStep(std::span<const TokenBatch> batches,
                                                       const StepOptions& options,
                                                       bool is_two_call);
  void RejectStep(const std::string& reason, const StepOptions& options);
  [[nodiscard]] RequestLimits MakeLimits(std::optional<Timeout> timeout) const {
    return {MakeDeadline(timeout.value_or(default_timeout_)), {}, check_interrupt_};
  }
  // Calls `wait` with deadlines up to `deadline` until it returns true, and returns whether it did.
  // Checks for an interrupt in between.
  bool WaitInterruptibly(TimePoint deadline, const std::function<bool(TimePoint)>& wait) const;
  // Waits for `step`, and cancels it at `deadline` or on an interrupt.
  void FinishStep(ClientStep& step, TimePoint deadline);

  [[nodiscard]] const GroupDescription& GetGroup() const { return group_; }
  [[nodiscard]] ConnectionPool& GetConnections() { return connections_; }
  [[nodiscard]] ClusterRequests& GetRequests() { return requests_; }
  [[nodiscard]] ExpertService& GetExperts() { return experts_; }
  [[nodiscard]] StepQueue& GetStepQueue() { return step_queue_; }

 private:
  void HandleStateChange() override { step_queue_.HandleStateChange(); }
  void HandleOutcomeNotice(std::size_t rank_index, ByteView body) override {
    step_queue_.HandleOutcomeNotice(rank_index, body);
  }
  void HandleOutcomeExpired(const CallId& key) override { step_queue_.HandleOutcomeExpired(key); }
  void HandleExpertRequests(std::size_t rank_index, RequestBuffer requests) override {
    experts_.AddRequests(rank_index, std::move(requests));
  }

  [[nodiscard]] std::shared_ptr<ClientStep> CreateStep(Timeout timeout) const;
  void AssignBatches(const std::vector<TokenBatch>& batches, ClientStep& step);

  const Timeout default_timeout_;
  const std::function<void()> check_interrupt_;
  const GroupDescription group_;
  ClusterRequests requests_;
  ConnectionPool connections_;
  ExpertService experts_;
  StepQueue step_queue_;
};

}  // namespace hulmesh::internal
