#include "client/library/request_budget.h"

#include "io/clock.h"
#include "io/memory_usage.h"

namespace hulmesh::internal {
namespace {

// A slot's row is queued and grouped, and the expert's output is returned and copied.
constexpr std::size_t kRowsPerSlot = 4;

std::uint64_t MeasureWorkerMemory(MemoryPool& pool, int worker_count) {
  const std::uint64_t byte_count = pool.MeasureAvailableBytes();
  return worker_count == 1
             ? byte_count
             : std::min(byte_count,
                        MeasureMemoryShare(worker_count, MemoryAdmission::kBufferMarginBytes));
}

}  // namespace

RequestBudget::RequestBudget(const ClusterSettings& settings, std::shared_ptr<MemoryPool> pool,
                             int worker_count)
    : slot_bytes_(kRowsPerSlot * settings.GetRowBytes(Dtype::kBf16)),
      memory_([pool = std::move(pool),
               worker_count] { return MeasureWorkerMemory(*pool, worker_count); },
              kNoMachine,
              /*node_count=*/1,
              std::max(settings.top_k * slot_bytes_, MemoryAdmission::kMinBufferBytes)),
      limit_(memory_, now_, /*sharing_count=*/1) {}

std::shared_ptr<RequestBudget::SlotCount> RequestBudget::AdmitRequests(JobId job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(job_slot_counts_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<SlotCount>& entry = job_slot_counts_[job];
  std::shared_ptr<SlotCount> job_slot_count = entry.lock();
  if (job_slot_count == nullptr) entry = job_slot_count = std::make_shared<SlotCount>(0);
  const std::size_t used_bytes = slot_count_ * slot_bytes_;
  if (limit_.IsBelowMinimum(used_bytes)) return job_slot_count;
  now_ = ReadClock();
  memory_.ExpireCredits(now_);
  const bool has_space = limit_.HasSpace(used_bytes) ||
                         limit_.IsBelowMinimum(*job_slot_count * slot_bytes_) ||
                         limit_.HasSpace(*job_slot_count * slot_bytes_ * job_slot_counts_.size());
  return has_space ? job_slot_count : nullptr;
}

}  // namespace hulmesh::internal
