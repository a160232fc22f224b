#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/rank_connection.h"
#include "io/state_directory.h"

namespace hulmesh::internal {

// The connections of a client's ranks, and the I/O threads that serve and restore them.
class ConnectionPool {
 public:
  using Task = std::function<void(const std::stop_token& stop)>;

  // The references must outlive the pool. A `thread_count` of 0 selects one automatically.
  ConnectionPool(const GroupDescription& group, const StateDirectory& state_directory,
                 int thread_count, ConnectionListener& listener);
  ~ConnectionPool() { Stop(); }

  // Makes the threads call `task` after they have handled events, so that their work is usually
  // done without waking another thread. Calls may block without delaying any connection, and at
  // least `concurrency` can run at once. Must precede Start. Measurements:
  // journal/client-experts.md.
  void SetTask(Task task, std::size_t concurrency);
  // Makes one more thread call the task.
  void RequestTaskCall();
  // Makes the first attempt to connect, and starts the threads. Throws IoError.
  void Start();
  void Stop();
  // Makes the threads call StartWriting on all connections.
  void StartWriting();
  // Makes the connections copy what they have not yet written of the caller's memory.
  void CopyBorrowedBytes();

  [[nodiscard]] std::size_t GetSize() const { return connections_.size(); }
  [[nodiscard]] RankConnection& operator[](std::size_t rank_index) {
    return *connections_[rank_index];
  }
  [[nodiscard]] bool HasReadyConnection() const;

 private:
  // Some of the connections. One thread at a time handles their events.
  struct EventLoop {
    FileDescriptor epoll;
    FileDescriptor wakeup;
    FileDescriptor reconnect_timer;
    bool is_reconnect_scheduled = false;
    std::vector<RankConnection*> connections;

    // With a task, two threads take turns: `turn_epoll` reports `epoll` to one of them, and at most
    // one calls the task.
    FileDescriptor turn_epoll;
    std::mutex mutex;  // Never contended; it orders the memory accesses of the two threads.
    std::atomic<bool> is_calling_task = false;
  };

  static void HandleEvents(EventLoop& loop, int timeout_milliseconds, Bytes& buffer);
  static void ScheduleReconnect(EventLoop& loop);
  static void RunDedicatedThread(const std::stop_token& stop, EventLoop& loop);
  void RunAlternatingThread(const std::stop_token& stop, EventLoop& loop);
  void RunTaskThread(const std::stop_token& stop);

  std::vector<EventLoop> loops_;
  Task task_;
  std::size_t task_concurrency_ = 0;
  std::atomic<std::uint32_t> task_request_count_ = 0;
  FileDescriptor stop_event_;
  std::vector<std::jthread> threads_;
  std::vector<std::unique_ptr<RankConnection>> connections_;
};

}  // namespace hulmesh::internal
