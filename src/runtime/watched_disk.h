#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "storage/disk.h"

namespace hulmesh {

// Passes calls to another disk, and runs a callback on a second thread while one of them blocks. A
// file system's journal or an fsync can block the event loop for seconds, and the daemon uses the
// callback to send heartbeats, so that its neighbors do not evict a healthy machine.
class WatchedDisk final : public Disk {
 public:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
  // A disk that blocks for longer counts as failed, and the callbacks stop.
  static constexpr Duration kMaxStallTime = std::chrono::seconds(30);

  // The blocked call does not return during `handle_stall`, which may therefore use the state of
  // the calling thread. `disk` must outlive this object.
  WatchedDisk(Disk& disk, std::function<void()> handle_stall);

  std::vector<std::string> ListFiles() override;
  void WriteFile(const std::string& name, std::uint64_t offset, ByteView data) override;
  std::size_t ReadFile(const std::string& name, std::uint64_t offset,
                       std::span<std::uint8_t> output) override;
  void SyncFile(const std::string& name) override;
  void RemoveFile(const std::string& name) override;

 private:
  class CallScope;

  void WatchCalls(const std::stop_token& stop_token);

  Disk& disk_;
  std::function<void()> handle_stall_;
  std::mutex mutex_;
  Time call_start_time_ = kNever;
  std::jthread thread_;
};

}  // namespace hulmesh
