#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/library/rank_connection.h"
#include "io/yielding_poller.h"

namespace hulmesh::internal {

// The connections of a client, one per rank and the spare one, and the threads that serve them.
class ConnectionPool {
 public:
  // Without `may_block`, it only decides whether to call RequestTaskCall.
  using Task = std::function<void(const std::stop_token& stop, bool may_block)>;

  // Runs on I/O threads, without the lock of the connection.
  using EventHandler = std::function<void(std::size_t connection, ConnectionEvents& events)>;

  // `group` must outlive the pool. A `thread_count` of 0 selects one automatically.
  ConnectionPool(const GroupDescription& group, int thread_count, EventHandler handler);
  ~ConnectionPool() { Stop(); }

  // Makes the threads call `task` after they have handled events, so that their work is usually
  // done without waking another thread. Calls may block without delaying any connection, and at
  // least `concurrency` can run at once. Must precede Start. Measurements:
  // journal/client-experts.md.
  void SetTask(Task task, std::size_t concurrency);
  // Makes one more thread call the task.
  void RequestTaskCall();
  // Says whether the task's calls are long. Polling by this client or its nodes would then gain
  // little, and hide idle CPUs from the threads that compute.
  void SetComputing(bool is_computing) {
    if (is_computing_ != is_computing) is_computing_ = is_computing;
  }
  // True while one of the threads polls.
  [[nodiscard]] bool IsPolling() const { return polling_thread_count_ > 0; }
  void Start();
  void Stop();
  // Calls StartWriting on the connections in `indexes`, or has their threads do so if they are
  // many.
  void StartWriting(std::span<const std::size_t> indexes);
  // Returns when all chunks of `padding` are taken. Polling threads without input take some.
  void WritePadding(const std::shared_ptr<PaddingWriter>& padding);

  [[nodiscard]] RankConnection& operator[](std::size_t rank_index) {
    return *connections_[rank_index];
  }

 private:
  // Some of the connections. One thread at a time handles their events.
  struct EventLoop {
    FileDescriptor epoll;
    FileDescriptor wakeup;
    std::vector<RankConnection*> connections;

    // Two threads wait for events, and at most one calls the task.
    std::mutex mutex;  // Held while events are handled.
    std::atomic<bool> is_calling_task = false;

    // While the nodes poll, so does one of the threads. It also calls the task, and `timer` lets
    // the other take over if that call blocks.
    FileDescriptor timer;
    std::atomic<bool> has_poller = false;
    std::atomic<bool> needs_wakeups = true;
    std::atomic<bool> has_output = false;
    // Only that thread uses it.
    YieldingPoller poller{{}};
  };

  // These three return the highest polling hint of the connections that had input, if any had.
  using PollingHint = std::optional<PollingLayout>;
  PollingHint WaitForEvents(EventLoop& loop);
  PollingHint ServeConnections(const std::stop_token& stop, EventLoop& loop);
  PollingHint HandleEvents(RankConnection& connection, ReadCause cause);
  // Also handles the input that has arrived without a wake-up.
  void RequestWakeups(EventLoop& loop);
  static void WriteOutput(EventLoop& loop);
  void CallTask(const std::stop_token& stop, EventLoop& loop);
  void PollConnections(const std::stop_token& stop, EventLoop& loop, const PollingLayout& layout);
  void WritePaddingChunk();
  void WakeLoops();
  void RunLoopThread(const std::stop_token& stop, EventLoop& loop);
  void RunTaskThread(const std::stop_token& stop);

  const EventHandler handler_;
  std::vector<EventLoop> loops_;
  Task task_;
  std::size_t task_concurrency_ = 0;
  std::atomic<std::uint32_t> task_request_count_ = 0;
  std::atomic<bool> is_computing_ = false;
  std::atomic<int> polling_thread_count_ = 0;
  std::atomic<int> padding_caller_count_ = 0;  // Of WritePadding.
  AdaptiveMutex padding_mutex_;                // Guards the next.
  std::shared_ptr<PaddingWriter> padding_;     // Of the latest such call.
  FileDescriptor stop_event_;
  std::vector<std::jthread> threads_;
  std::vector<std::unique_ptr<RankConnection>> connections_;
};

}  // namespace hulmesh::internal
