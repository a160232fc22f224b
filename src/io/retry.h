#pragma once

#include <algorithm>
#include <thread>

#include "base/backoff.h"
#include "hulmesh/error.h"
#include "io/clock.h"

namespace hulmesh {

// Calls `attempt` until it returns true, or returns false once `deadline` has passed. The pauses
// grow with the elapsed time, so a short wait ends promptly and a long one costs little.
template <typename Attempt>
bool RetryUntil(Time deadline, const Attempt& attempt) {
  for (const Time start = ReadClock(); !attempt();) {
    const Time now = ReadClock();
    if (now >= deadline) return false;
    std::this_thread::sleep_for(std::clamp((now - start) / 16, kMinRetryDelay, kMaxRetryDelay));
  }
  return true;
}

// Repeats `action` while it throws IoError, and rethrows that once `deadline` has passed.
template <typename Action>
void RetryAfterIoError(Time deadline, const Action& action) {
  RetryUntil(kNever, [&] {
    try {
      action();
      return true;
    } catch (const IoError&) {
      if (ReadClock() >= deadline) throw;
      return false;
    }
  });
}

}  // namespace hulmesh
