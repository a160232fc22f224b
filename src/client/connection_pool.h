#pragma once

#include <memory>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/rank_connection.h"
#include "io/state_directory.h"

namespace hulmesh::internal {

// The connections of a client's ranks, and the I/O threads that serve and restore them.
class ConnectionPool {
 public:
  // The references must outlive the pool. A `thread_count` of 0 selects one automatically.
  ConnectionPool(const GroupDescription& group, const StateDirectory& state_directory,
                 int thread_count, ConnectionListener& listener);
  ~ConnectionPool() { Stop(); }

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
  struct IoThread {
    FileDescriptor epoll;
    FileDescriptor wakeup;
    std::vector<RankConnection*> connections;
    std::jthread thread;
  };

  static void RunEventLoop(const std::stop_token& stop, const IoThread& thread);

  std::vector<IoThread> threads_;
  std::vector<std::unique_ptr<RankConnection>> connections_;
};

// Returns the number of cores on which this process may run.
[[nodiscard]] std::size_t CountAvailableCores();

}  // namespace hulmesh::internal
