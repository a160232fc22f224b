#pragma once

#include <mutex>

namespace hulmesh {

// A mutex that spins before it sleeps. For locks that many threads hold for microseconds, where a
// sleep would cost the holder a system call and the waiter its turn on the CPU.
class AdaptiveMutex : public std::mutex {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): std::lock_guard prescribes the name.
  void lock() {
    if (!try_lock()) LockContended();
  }

 private:
  void LockContended();
};

}  // namespace hulmesh
