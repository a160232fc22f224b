#include "runtime/memory_trimmer.h"

#include <malloc.h>
#include <sys/resource.h>

#include "base/chunk_pool.h"

namespace hulmesh {
namespace {

// Backlogs move from node to node, so a longer time keeps the sum of more peaks, and a shorter one
// costs more page faults. Measurements: journal/node-memory.md.
constexpr Duration kTrimInterval = std::chrono::seconds(4);
constexpr std::size_t kBusyRoundBytes = 16 << 10;

}  // namespace

// By default malloc would unmap a step's buffers and fault them in again in the next step.
MemoryTrimmer::MemoryTrimmer(Scope scope) : scope_(scope) {
  if (scope == Scope::kThread) return;
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 1 << 20);
  // A thread's first allocation would reserve 64 MiB of the address space, without admission.
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
    mallopt(M_ARENA_MAX, 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

void MemoryTrimmer::FinishRound(std::size_t link_bytes, Time now, bool has_busy_planes) {
  if (link_bytes >= kBusyRoundBytes || has_busy_planes) {
    idle_trim_time_ = now + kTrimInterval;
    busy_trim_time_ = std::min(busy_trim_time_, now + kTrimInterval);
  }
  if (now < std::min(idle_trim_time_, busy_trim_time_)) return;
  const auto trim_pools = [&] {
    ChunkPool::ReleaseUnusedMemory();
    if (scope_ == Scope::kProcess) SharedChunkPool::ReleaseUnusedMemory();
  };
  trim_pools();
  if (now >= idle_trim_time_) {
    trim_pools();  // All free chunks are now unused since the previous call.
    idle_trim_time_ = kNever;
  }
  if (scope_ == Scope::kProcess) malloc_trim(0);
  busy_trim_time_ = kNever;
}

}  // namespace hulmesh
