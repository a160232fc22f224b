#pragma once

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

  // Makes every thread call `task` after it has handled events, so that their work is done without
  // waking another thread. Up to `concurrency` calls may block without delaying any connection.
  // Must precede Start. Measurements: journal/client-experts.md.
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
    std::mutex mutex;  // Never contended; it orders the memory accesses of successive threads.
  };

  static void HandleEvents(EventLoop& loop, int timeout_milliseconds, Bytes& buffer);
  static void ScheduleReconnect(EventLoop& loop);
  static void RunDedicatedThread(const std::stop_token& stop, EventLoop& loop);
  void RunSharedThread(const std::stop_token& stop);

  std::vector<EventLoop> loops_;
  // With a task, the threads take turns at the loops, which `shared_epoll_` reports to one of them.
  Task task_;
  std::size_t task_concurrency_ = 0;
  FileDescriptor shared_epoll_;
  FileDescriptor task_event_;
  FileDescriptor stop_event_;
  std::vector<std::jthread> threads_;
  std::vector<std::unique_ptr<RankConnection>> connections_;
};

}  // namespace hulmesh::internal
