#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "client/library/memory_pool.h"
#include "dataplane/api/buffer_limit.h"
#include "hulmesh/client.h"

namespace hulmesh::internal {

// Bounds the memory of the requests that a worker has accepted and not yet answered. The sources
// send the others again. Thread-safe.
class RequestBudget {
 public:
  using SlotCount = std::atomic<std::size_t>;

  // `worker_count` processes may draw on the same memory.
  RequestBudget(const ClusterSettings& settings, std::shared_ptr<MemoryPool> pool,
                int worker_count);

  // Returns the slot count of `job`, or null if the worker may accept no further requests of it.
  // Those of one token always fit, and each job can use an equal share of the limit.
  [[nodiscard]] std::shared_ptr<SlotCount> AdmitRequests(JobId job);
  // Each slot is added at its arrival, and removed after its reply.
  void AddSlots(SlotCount& job_slot_count, std::size_t slot_count) {
    slot_count_ += slot_count;
    job_slot_count += slot_count;
  }
  void RemoveSlots(SlotCount& job_slot_count, std::size_t slot_count) {
    slot_count_ -= slot_count;
    job_slot_count -= slot_count;
  }

 private:
  const std::size_t slot_bytes_;
  SlotCount slot_count_ = 0;
  AdaptiveMutex mutex_;  // Guards the following.
  std::map<JobId, std::weak_ptr<SlotCount>> job_slot_counts_;
  Time now_{};
  MemoryAdmission memory_;
  BufferLimit limit_;
};

}  // namespace hulmesh::internal
