#pragma once

#include <pthread.h>

#include <mutex>

namespace hulmesh {

// A mutex that spins briefly before it sleeps. For locks that many threads hold for a microsecond
// each, where a wake-up would take a hundred times as long.
class AdaptiveMutex : public std::mutex {
 public:
  AdaptiveMutex() { *native_handle() = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP; }
};

}  // namespace hulmesh
