#include "runtime/memory_trimmer.h"

#include <malloc.h>

#include "transport/byte_queue.h"

namespace hulmesh {
namespace {

constexpr Duration kTrimInterval = std::chrono::seconds(5);
constexpr std::size_t kBusyRoundBytes = 16 << 10;

}  // namespace

// By default malloc would unmap a step's buffers and fault them in again in the next step.
MemoryTrimmer::MemoryTrimmer() {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 1 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
}

void MemoryTrimmer::FinishRound(std::size_t link_bytes, Time now) {
  if (link_bytes >= kBusyRoundBytes) {
    // A chunk is released only after a whole interval without use.
    pending_trim_count_ = 2;
    trim_time_ = std::min(trim_time_, now + kTrimInterval);
  }
  if (now < trim_time_) return;
  ByteQueue::ReleaseUnusedChunks();
  malloc_trim(0);
  trim_time_ = --pending_trim_count_ > 0 ? now + kTrimInterval : kNever;
}

}  // namespace hulmesh
