#pragma once

#include "client/library/session_driver.h"
#include "client/library/weight_loader.h"

namespace hulmesh::internal {

// Creates the parts of a Client, implements the calls that wait for them, and stops them in a safe
// order. Thread-safe.
class ClientCore {
 public:
  // The result is never destroyed in a forked child.
  [[nodiscard]] static std::shared_ptr<ClientCore> Connect(const StateDirectory& state_directory,
                                                           const ClientOptions& options);
  ClientCore(const StateDirectory& state_directory, const ClientOptions& options);
  ~ClientCore() { Stop(); }

  void WaitForFirstLoads(TimePoint deadline);

  [[nodiscard]] bool IsInherited() const { return fork_count_ != GetForkCount(); }
  // Both throw InvalidArgument in a forked child, and the second also after Close.
  void RequireOwnProcess() const;
  void RequireOpen() const;

  // Validates and queues a step. After a validation error it queues a rejection and throws. With
  // `waits_for_acknowledgement`, it first discards the thread's open handles.
  [[nodiscard]] StepPointer SubmitStep(std::span<const TokenBatch> batches,
                                       const StepOptions& options, bool is_two_call,
                                       bool waits_for_acknowledgement);
  void RejectStep(const std::string& reason, const StepOptions& options);
  // Returns whether `flag` of `step` is set by `deadline`.
  bool WaitForStep(const ClientStep& step, bool ClientCall::*flag, TimePoint deadline,
                   const std::function<void()>& handle_interrupt = {});
  // Like WaitForStep, but cancels `step` on an interrupt.
  bool WaitOrCancelStep(const StepPointer& step, bool ClientCall::*flag, TimePoint deadline);
  // Waits without a deadline, cancels the step on an interrupt, and throws its error.
  void FinishStep(const StepPointer& step, bool ClientCall::*flag);
  // Finishes `step` up to its outputs or its acknowledgement, and throws for refusals.
  [[nodiscard]] StepResult TakeResult(const StepPointer& step, bool is_early);
  void CancelStep(const StepPointer& step, const std::string& cause);
  // Does nothing unless `step` is an open dispatch.
  void DiscardStep(ClientStep& step);
  // Discards the open handles of this thread that precede the call `end_serial`.
  void DiscardEarlierSteps(std::uint64_t end_serial);
  [[nodiscard]] std::vector<int> Synchronize(std::optional<Timeout> timeout);
  void SetModelId(const std::string& model_id, const std::function<void()>& update_weights,
                  std::optional<Timeout> timeout);
  // With `waits_for_steps`, returns the failure that no call has reported, or null.
  std::exception_ptr Close(bool waits_for_steps, bool is_interruptible);

  [[nodiscard]] RequestLimits MakeLimits(std::optional<Timeout> timeout) const;
  // Calls `wait` with deadlines up to `deadline` until it returns true, and returns whether it did.
  // Checks for an interrupt in between.
  // An interrupt calls `handle_interrupt`, if there is one, before its exception leaves. In that
  // case a wait that has blocked also ends with a check, so that no pending interrupt bypasses it.
  bool WaitInterruptibly(TimePoint deadline, const std::function<bool(TimePoint)>& wait,
                         const std::function<void()>& handle_interrupt = {}) const;
  // The caller gets an exception from a wait for `step`, which stays in flight.
  void RecordWaitTimeout(const StepPointer& step);

  [[nodiscard]] const GroupDescription& GetGroup() const { return group_; }
  [[nodiscard]] ConnectionPool& GetConnections() { return connections_; }
  [[nodiscard]] ClusterRequests& GetRequests() { return requests_; }
  [[nodiscard]] WorkerCalls& GetWorkerCalls() { return worker_calls_; }
  [[nodiscard]] SessionDriver& GetDriver() { return driver_.value(); }

 private:
  void Start(TimePoint deadline);
  void Stop();
  void HandleEvents(std::size_t connection, ConnectionEvents& events);
  [[nodiscard]] StepPointer CreateStep(const StepOptions& options, Timeout timeout) const;
  // A caller computes its terms with the weights that it has at that point of its program. A worker
  // has those of its model id at any point, so a one-call step needs no label.
  void RequireTermIdentity(const StepOptions& options);
  void RequireWindowSpace();
  void RecordFailedCall(const ClientStep& step);  // With the lock of the session.
  // Returns the open handles before the call `end_serial`, of this thread or of all.
  [[nodiscard]] std::vector<StepPointer> ListOpenDispatches(std::uint64_t end_serial,
                                                            bool of_all_threads);
  [[noreturn]] void ThrowRefusals(std::string message, StepResult result);
  void ChangeModel(const std::string& model_id, const std::function<void()>& update_weights,
                   TimePoint deadline);
  // Returns whether `flag` of the session is true by `deadline`. Throws its fatal error.
  bool WaitForSession(bool (ClientSession::*flag)() const, TimePoint deadline);
  void WaitForAllSteps();
  void LeaveJob();
  // Lets no further function of the worker begin, and waits for the running ones.
  void StopWorker();

  const std::uint64_t fork_count_ = GetForkCount();
  const Timeout default_timeout_;
  const std::function<void()> check_interrupt_;
  const GroupDescription group_;
  ClusterRequests requests_;
  WorkerCalls worker_calls_;
  ConnectionPool connections_;
  ExpertService experts_;
  WeightLoader loader_;
  std::optional<SessionDriver> driver_;           // Empty for a client without ranks.
  std::atomic<std::uint64_t> failed_serial_ = 0;  // Of the latest call whose exception was thrown.
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> is_interruptible_ = true;
  std::once_flag stop_flag_;
};

}  // namespace hulmesh::internal
