#include "client/library/request_budget.h"

#include "io/clock.h"

namespace hulmesh::internal {
namespace {

// A slot's row is queued and grouped, and the expert's output is returned and copied.
constexpr std::size_t kRowsPerSlot = 4;

}  // namespace

RequestBudget::RequestBudget(const ClusterSettings& settings, std::shared_ptr<MemoryPool> pool,
                             int worker_count)
    : slot_bytes_(kRowsPerSlot * settings.GetRowBytes(Dtype::kBf16)),
      memory_([pool = std::move(pool)] { return pool->MeasureAvailableBytes(); }, kNoMachine,
              /*node_count=*/1,
              std::max(settings.top_k * slot_bytes_, MemoryAdmission::kMinBufferBytes)),
      limit_(memory_, now_, worker_count) {}

bool RequestBudget::HasSpace() {
  const std::size_t used_bytes = slot_count_ * slot_bytes_;
  if (limit_.IsBelowMinimum(used_bytes)) return true;
  const std::lock_guard lock(mutex_);
  now_ = ReadClock();
  memory_.ExpireCredits(now_);
  return limit_.HasSpace(used_bytes);
}

}  // namespace hulmesh::internal
