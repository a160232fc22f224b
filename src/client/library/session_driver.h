#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/adaptive_mutex.h"
#include "base/cache_lines.h"
#include "client/library/allocation_retries.h"
#include "client/library/cluster_requests.h"
#include "client/library/connection_pool.h"
#include "client/protocol/client_session.h"

namespace hulmesh::internal {

// Runs a ClientSession on real connections and the real clock, under one lock, which is taken
// before that of a connection. Its timer thread sends the heartbeats, and never runs a function of
// the worker. Thread-safe.
class SessionDriver final : private SessionHost {
 public:
  // The references must outlive the driver. `handle_fatal_error` is called once, with the lock.
  SessionDriver(const GroupDescription& group, StateDirectory state_directory,
                ConnectionPool& connections, ClusterRequests& requests,
                std::function<void(std::exception_ptr)> handle_fatal_error);
  ~SessionDriver() override { Stop(); }

  void Start();
  void Stop();
  void HandleEvents(std::size_t connection, const ConnectionEvents& events);

  // Calls `function` with the session and the time, and then lets the session act.
  template <typename Function>
  void Update(Function function) {
    const AllocationRetries retries(/*is_enabled=*/true);
    std::unique_lock<AdaptiveMutex> lock(mutex_);
    function(session_, ReadTime());
    PollAndUnlock(lock);
  }
  // Calls `function` with the session, which it may not change, and returns its result.
  template <typename Function>
  auto Inspect(Function function) {
    const std::lock_guard lock(mutex_);
    return function(std::as_const(session_));
  }
  // Returns whether `predicate` of the session holds by `deadline`. It is evaluated whenever a call
  // changes or, if `follows_connections`, anything.
  template <typename Predicate>
  bool WaitUntil(TimePoint deadline, Predicate predicate, bool follows_connections = false) {
    std::unique_lock<AdaptiveMutex> lock(mutex_);
    connection_waiter_count_ += follows_connections ? 1 : 0;
    const bool result = has_progress_.wait_until(
        lock, deadline, [&] { return predicate(std::as_const(session_)); });
    connection_waiter_count_ -= follows_connections ? 1 : 0;
    return result;
  }

  // May precede WaitUntil. While the I/O threads poll, the calling thread does so too, which saves
  // its wake-up. Measurements: journal/time-decode.md.
  void PollUntil(TimePoint deadline, const ClientCall& call, bool ClientCall::*flag);

  [[nodiscard]] IterationProgress GetIterationProgress();

  // The next four must be called from the function of Update.
  void DiscardStep(ClientStep& step);
  // The caller has been told all that `step` has to report.
  void ForgetStep(const ClientStep& step);
  // On the acknowledged steps that the caller has not waited for. At most one member is set.
  struct Report {
    std::optional<StepId> lost_step;  // The first one that has lost all ranks of this client.
    StepPointer refused_step;         // The first one with unreported refusals.
    MachineSet lost_ranks;            // Those of any step.
  };
  // Removes what the result stands for.
  [[nodiscard]] Report TakeReport();
  void ClearReport();

 private:
  struct FetchTask {
    StepPointer step;
    std::size_t rank_index = 0;
  };

  bool OpenConnection(std::size_t connection, MachineId machine) override;
  void CloseConnection(std::size_t connection) override { connections_[connection].Close(); }
  void SendMessage(std::size_t connection, Bytes message) override;
  void SendHeartbeat(std::size_t connection) override;
  void SendSubmit(const CallPointer& call, std::size_t rank_index, Submit submit) override;
  void FetchResults(const CallPointer& call, std::size_t rank_index) override;
  void HandleCallChanged(const CallPointer& call) override;
  void HandleCallRetired(const CallPointer& call) override;

  [[nodiscard]] static Time ReadTime() { return Clock::now().time_since_epoch(); }
  void MarkForWriting(std::size_t connection);
  void ReleaseMemory(ClientStep& step);
  void PollAndUnlock(std::unique_lock<AdaptiveMutex>& lock);
  void RunTimers(const std::stop_token& stop);
  void RunFetches(const std::stop_token& stop);
  void RunFetch(const FetchTask& task, const std::stop_token& stop);

  const GroupDescription& group_;
  const StateDirectory state_directory_;
  ConnectionPool& connections_;
  ClusterRequests& requests_;
  std::function<void(std::exception_ptr)> handle_fatal_error_;
  std::atomic<Time> activity_time_{};
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> progress_count_ = 0;  // Of `has_progress_`.

  alignas(kCacheLineBytes) AdaptiveMutex mutex_;
  ClientSession session_;
  std::vector<std::size_t> unwritten_connections_;
  std::vector<bool> is_unwritten_;
  std::vector<FetchTask> rowless_ranks_;  // Just submitted, and without a token that needs a row.
  bool has_changed_call_ = false;
  int connection_waiter_count_ = 0;
  std::condition_variable_any has_progress_;    // For callers.
  std::map<std::uint64_t, StepId> lost_steps_;  // By serial, as is the next.
  std::map<std::uint64_t, StepPointer> refused_steps_;
  MachineSet lost_ranks_;
  MachineSet iteration_lost_ranks_;
  std::uint64_t failed_serial_ = 0;  // Of the latest such call, as is the next.
  std::uint64_t committed_serial_ = 0;

  Time wakeup_time_ = kNever;
  std::condition_variable_any has_earlier_wakeup_;
  std::deque<FetchTask> fetch_tasks_;
  std::condition_variable_any has_fetch_task_;
  bool is_stopped_ = false;
  std::jthread timer_thread_;
  std::jthread fetch_thread_;
};

}  // namespace hulmesh::internal
