#include "base/adaptive_mutex.h"

#include <hwy/cache_control.h>

#include <chrono>

namespace hulmesh {
namespace {

// About what a sleep and its wake-up take. The adaptive mutex of glibc spins for a few
// microseconds, which is less than a submission for several ranks. Measurements:
// journal/decode-handoffs.md.
constexpr auto kMaxSpinTime = std::chrono::microseconds(50);
constexpr int kPausesPerAttempt = 8;

}  // namespace

void AdaptiveMutex::LockContended() {
  const auto end_time = std::chrono::steady_clock::now() + kMaxSpinTime;
  do {
    for (int count = 0; count < kPausesPerAttempt; ++count) hwy::Pause();
    if (try_lock()) return;
  } while (std::chrono::steady_clock::now() < end_time);
  std::mutex::lock();
}

}  // namespace hulmesh
