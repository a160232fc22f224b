#include "client/library/memory_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/backlog_copy.h"
#include "io/memory_usage.h"

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMinPooledBytes = 128 << 10;
// A measurement costs as much as the page faults of a smaller mapping.
constexpr std::size_t kMinAdmittedBytes = 1 << 20;
// For the allocations that are not admitted.
constexpr std::size_t kMarginBytes = 8 << 20;
constexpr std::size_t kMinSegmentBytes = 16 << 10;
constexpr std::size_t kMaxSegmentBytes = 4 << 20;

// Guards all pools. A fork waits for it, so the child can use and destroy those that it inherits.
// It is never destroyed, since other threads may free rows while the process exits.
std::mutex& GetPoolMutex() {
  static std::mutex* const mutex = new std::mutex;
  return *mutex;
}

[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork([] { GetPoolMutex().lock(); }, [] { GetPoolMutex().unlock(); },
                   [] { GetPoolMutex().unlock(); });

}  // namespace

void MemoryPool::Unmapper::operator()(void* address) const { munmap(address, byte_count); }

std::shared_ptr<void> MemoryPool::AllocateBytes(std::size_t byte_count, std::size_t written_bytes) {
  if (byte_count < kMinPooledBytes) {
    return {operator new(byte_count), [](void* address) { operator delete(address); }};
  }
  // Pages that are never touched cost nothing, and steps of similar sizes share a size class.
  Mapping mapping = TakeFreeMapping(std::bit_ceil(byte_count));
  if (!mapping) mapping = CreateMapping(byte_count, written_bytes);
  const Unmapper unmapper = mapping.get_deleter();
  return {mapping.release(), [weak_pool = weak_from_this(), unmapper](void* address) {
            Mapping returned(address, unmapper);
            if (const auto pool = weak_pool.lock()) pool->ReturnMapping(std::move(returned));
          }};
}

MemoryPool::Mapping MemoryPool::TakeFreeMapping(std::size_t byte_count) {
  const std::lock_guard lock(GetPoolMutex());
  // The latest one is most likely in the cache.
  const auto found = std::find_if(
      free_mappings_.rbegin(), free_mappings_.rend(),
      [&](const Mapping& mapping) { return mapping.get_deleter().byte_count == byte_count; });
  if (found == free_mappings_.rend()) return {nullptr, Unmapper{0}};
  Mapping mapping = std::move(*found);
  free_mappings_.erase(std::next(found).base());
  free_bytes_ -= byte_count;
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_ += byte_count);
  return mapping;
}

// In a control group, the mapping would succeed and the kernel would kill the process later.
MemoryPool::Mapping MemoryPool::CreateMapping(std::size_t byte_count, std::size_t written_bytes) {
  for (const std::size_t size : {std::bit_ceil(byte_count), byte_count}) {
    if (written_bytes < kMinAdmittedBytes ||
        written_bytes + kMarginBytes <= MeasureMappableMemory()) {
      void* const address =
          mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (address != MAP_FAILED) {
        const std::lock_guard lock(GetPoolMutex());
        peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_ += size);
        return {address, Unmapper{size}};
      }
    }
    UnmapFreeMappings();
  }
  throw OutOfMemory(fmt::format(
      "the client needs {} bytes of memory for rows, but its process has {} bytes available",
      byte_count + kMarginBytes, MeasureMappableMemory()));
}

void MemoryPool::UnmapFreeMappings() {
  const std::lock_guard lock(GetPoolMutex());
  free_mappings_.clear();
  free_bytes_ = 0;
}

std::uint64_t MemoryPool::MeasureAvailableBytes() {
  const std::uint64_t byte_count = MeasureMappableMemory();
  if (const std::lock_guard lock(GetPoolMutex()); 2 * free_bytes_ <= byte_count) return byte_count;
  UnmapFreeMappings();
  return MeasureMappableMemory();
}

void MemoryPool::ReturnMapping(Mapping mapping) {
  const std::lock_guard lock(GetPoolMutex());
  used_bytes_ -= mapping.get_deleter().byte_count;
  free_bytes_ += mapping.get_deleter().byte_count;
  free_mappings_.push_back(std::move(mapping));
  // Steps of different sizes alternate, and the size classes below the peak add up to it again.
  for (; free_bytes_ > 2 * peak_used_bytes_; free_mappings_.pop_front()) {
    free_bytes_ -= free_mappings_.front().get_deleter().byte_count;
  }
}

void MessageLog::Append(ByteView message, MemoryPool& pool) {
  if (segments_.empty() || segments_.back().size() + message.size() > last_capacity_) {
    const std::size_t capacity = std::bit_ceil(std::max(
        std::clamp(2 * last_capacity_, kMinSegmentBytes, kMaxSegmentBytes), message.size()));
    storage_.push_back(pool.Allocate(capacity));
    last_capacity_ = capacity;
    segments_.emplace_back(static_cast<std::uint8_t*>(storage_.back().get()), 0);
  }
  std::span<std::uint8_t>& segment = segments_.back();
  CopyToBacklog(message, segment.data() + segment.size(), byte_count_);
  segment = {segment.data(), segment.size() + message.size()};
  byte_count_ += message.size();
}

}  // namespace hulmesh::internal
