#include "runtime/watched_disk.h"

#include "io/clock.h"

namespace hulmesh {
namespace {

// A shorter call delays no heartbeat by much.
constexpr Duration kMinStallTime = std::chrono::milliseconds(20);

}  // namespace

class WatchedDisk::CallScope {
 public:
  explicit CallScope(WatchedDisk& disk) : disk_(disk) { SetStartTime(ReadClock()); }
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;
  ~CallScope() { SetStartTime(kNever); }

 private:
  void SetStartTime(Time time) {
    const std::lock_guard lock(disk_.mutex_);
    disk_.call_start_time_ = time;
  }

  WatchedDisk& disk_;
};

WatchedDisk::WatchedDisk(Disk& disk, std::function<void()> handle_stall)
    : disk_(disk),
      handle_stall_(std::move(handle_stall)),
      thread_([this](const std::stop_token& stop_token) { WatchCalls(stop_token); }) {}

void WatchedDisk::WatchCalls(const std::stop_token& stop_token) {
  std::condition_variable_any timer;
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    timer.wait_for(lock, stop_token, kCheckInterval, [] { return false; });
    const Duration stall_time = ReadClock() - call_start_time_;
    if (stall_time >= kMinStallTime && stall_time <= kMaxStallTime) handle_stall_();
  }
}

std::vector<std::string> WatchedDisk::ListFiles() {
  const CallScope scope(*this);
  return disk_.ListFiles();
}

void WatchedDisk::WriteFile(const std::string& name, std::uint64_t offset, ByteView data) {
  const CallScope scope(*this);
  disk_.WriteFile(name, offset, data);
}

std::size_t WatchedDisk::ReadFile(const std::string& name, std::uint64_t offset,
                                  std::span<std::uint8_t> output) {
  const CallScope scope(*this);
  return disk_.ReadFile(name, offset, output);
}

void WatchedDisk::SyncFile(const std::string& name) {
  const CallScope scope(*this);
  disk_.SyncFile(name);
}

void WatchedDisk::RemoveFile(const std::string& name) {
  const CallScope scope(*this);
  disk_.RemoveFile(name);
}

}  // namespace hulmesh
