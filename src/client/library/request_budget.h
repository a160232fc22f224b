#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "client/library/memory_pool.h"
#include "dataplane/api/buffer_limit.h"
#include "hulmesh/client.h"

namespace hulmesh::internal {

// Bounds the memory of the requests that a worker has accepted and not yet answered. The sources
// send the others again. Thread-safe.
class RequestBudget {
 public:
  // `worker_count` processes may draw on the same memory.
  RequestBudget(const ClusterSettings& settings, std::shared_ptr<MemoryPool> pool,
                int worker_count);

  // True if the worker may accept further requests. Those of one token always fit.
  [[nodiscard]] bool HasSpace();
  // Each slot is added at its arrival, and removed after its reply.
  void AddSlots(std::size_t slot_count) { slot_count_ += slot_count; }
  void RemoveSlots(std::size_t slot_count) { slot_count_ -= slot_count; }

 private:
  const std::size_t slot_bytes_;
  std::atomic<std::size_t> slot_count_ = 0;
  std::mutex mutex_;  // Guards the following.
  Time now_{};
  MemoryAdmission memory_;
  BufferLimit limit_;
};

}  // namespace hulmesh::internal
