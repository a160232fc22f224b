#include "client/library/allocation_retries.h"

#include <sys/mman.h>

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
// A heap that cannot grow in place maps 1 MiB.
constexpr std::size_t kReserveBytes = 2 << 20;

std::atomic<void*> emergency_reserve = nullptr;
std::atomic<std::new_handler> program_handler = nullptr;
thread_local bool are_retries_enabled = false;

bool ReplaceEmergencyReserve(void* address) {
  void* const previous_address = emergency_reserve.exchange(address);
  return previous_address != nullptr && munmap(previous_address, kReserveBytes) == 0;
}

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
  if (are_retries_enabled && (ReplaceEmergencyReserve(nullptr) || WaitForRetry())) return;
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

bool RestoreEmergencyReserve() {
  if (emergency_reserve != nullptr) return true;
  void* const address =
      mmap(nullptr, kReserveBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address != MAP_FAILED) ReplaceEmergencyReserve(address);
  return address != MAP_FAILED;
}

}  // namespace hulmesh::internal
