#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <list>
#include <mutex>

#include "client/cluster_requests.h"
#include "client/connection_pool.h"

namespace hulmesh::internal {

// Takes the steps of a client from the queue to their completion: it enforces the window, the order
// and the timeouts, verifies results against the outcome, and asks other nodes for what the
// client's own did not deliver. Thread-safe; its lock is taken before that of a connection.
class StepQueue {
 public:
  // The references must outlive the queue.
  StepQueue(const GroupDescription& group, ConnectionPool& connections, ClusterRequests& requests);
  ~StepQueue();

  // Waits for the nodes' Welcomes, but only briefly for the last ones. Throws Unavailable.
  void Start(TimePoint deadline);
  // Gives rejections and receipts a short time to be sent.
  void Drain();

  // Assigns the next sequence to `step` and queues it. Its `is_complete` is set for a rejection.
  void AddStep(const std::shared_ptr<ClientStep>& step);
  // Returns whether a new step of this thread would wait for a Combine of the same thread.
  [[nodiscard]] bool IsWindowHeldByCaller();
  // Returns whether `step` has completed by `deadline`.
  bool WaitForCompletion(const ClientStep& step, TimePoint deadline);
  // Returns whether `step` has completed or has an outcome. Returns earlier than `deadline` if
  // `predicate` holds, which is evaluated after each change of a connection's state.
  bool WaitForDecision(const ClientStep& step, TimePoint deadline,
                       const std::function<bool()>& predicate);
  // Completes `step` with OutcomeUnknown. `cause` is a predicate, such as "timed out".
  void Cancel(ClientStep& step, const std::string& cause);

  // Returns the outcome of a call that ended with an error, if this client has received it. It
  // outlasts the cluster's history, which other groups can fill while this process is stalled.
  [[nodiscard]] std::optional<Outcome> FindLateOutcome(const StepTicket& ticket);

  void HandleStateChange();
  void HandleOutcomeNotice(std::size_t rank_index, ByteView body);
  void HandleOutcomeExpired(const CallId& key);

 private:
  void RunTimers(const std::stop_token& stop);
  // Does all work that is due, and sets `wakeup_time_`.
  void AdvanceSteps();
  void AdvanceStep(const std::shared_ptr<ClientStep>& step, bool is_next_to_complete);
  void ScheduleWakeup(TimePoint time);
  void StartStep(const std::shared_ptr<ClientStep>& step);
  void DetachStep(ClientStep& step);
  [[nodiscard]] ClientStep* FindAttachedStep(const CallId& key) const;
  void SetOutcome(ClientStep& step, Outcome outcome);
  void KeepLateOutcome(const ClientStep& step);
  [[nodiscard]] bool AreDeliveriesFinished(ClientStep& step);
  void VerifyResults(const std::shared_ptr<ClientStep>& step);
  void Acknowledge(ClientStep& step);
  void Abandon(ClientStep& step, const std::string& cause);
  void Complete(ClientStep& step, std::exception_ptr error);
  [[nodiscard]] std::string DescribeWait(const ClientStep& step);

  // Background tasks, which run without the lock.
  void RunInBackground(std::function<void()> task);
  void QueryOutcome(ClientStep& step);
  void FetchResults(ClientStep& step, const std::vector<std::size_t>& rank_indexes);

  const GroupDescription& group_;
  ConnectionPool& connections_;
  ClusterRequests& requests_;

  std::mutex mutex_;
  std::condition_variable has_progress_;  // For callers.
  std::condition_variable_any has_earlier_wakeup_;
  TimePoint wakeup_time_ = TimePoint::max();
  std::optional<TimePoint> receipt_flush_time_;
  std::uint32_t next_sequence_ = 0;
  std::uint64_t decided_step_count_ = 0;
  // A step stays, and keeps its position in the window, until it is both complete and decided.
  std::deque<std::shared_ptr<ClientStep>> steps_;
  std::deque<Outcome> late_outcomes_;
  bool is_stopped_ = false;
  std::list<std::future<void>> background_tasks_;
  std::jthread timer_thread_;
};

}  // namespace hulmesh::internal
