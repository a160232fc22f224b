#include "client/library/allocation_retries.h"

#include <atomic>
#include <chrono>
#include <new>
#include <thread>
#include <tuple>
#include <utility>

namespace hulmesh::internal {
namespace {

using RetryClock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr std::chrono::seconds kRetryTimeout{30};
// The handler is not told of a success. A failure this long after the previous one is a new one.
constexpr std::chrono::seconds kResetInterval{1};

std::atomic<std::new_handler> program_handler = nullptr;
thread_local bool are_retries_enabled = false;

bool WaitForRetry() {
  thread_local RetryClock::time_point deadline;
  thread_local RetryClock::time_point retry_time;
  const RetryClock::time_point now = RetryClock::now();
  if (now > retry_time + kResetInterval) deadline = now + kRetryTimeout;
  if (now >= deadline) return false;
  std::this_thread::sleep_for(kRetryInterval);
  retry_time = RetryClock::now();
  return true;
}

void HandleFailedAllocation() {
  if (are_retries_enabled && WaitForRetry()) return;
  const std::new_handler handler = program_handler;
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace

AllocationRetries::AllocationRetries(bool is_enabled)
    : was_enabled_(std::exchange(are_retries_enabled, is_enabled)) {
  static const std::new_handler handler = program_handler =
      std::set_new_handler(HandleFailedAllocation);
  std::ignore = handler;
}

AllocationRetries::~AllocationRetries() { are_retries_enabled = was_enabled_; }

}  // namespace hulmesh::internal
