#include "client/library/memory_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/backlog_copy.h"

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMinPooledBytes = 128 << 10;
constexpr std::size_t kMinSegmentBytes = 16 << 10;
constexpr std::size_t kMaxSegmentBytes = 4 << 20;

}  // namespace

void MemoryPool::Unmapper::operator()(void* address) const { munmap(address, byte_count); }

std::shared_ptr<void> MemoryPool::Allocate(std::size_t byte_count) {
  if (byte_count < kMinPooledBytes) {
    return {operator new(byte_count), [](void* address) { operator delete(address); }};
  }
  // Pages that are never touched cost nothing, and steps of similar sizes share a size class.
  Mapping mapping = TakeMapping(std::bit_ceil(byte_count));
  const Unmapper unmapper = mapping.get_deleter();
  return {mapping.release(), [weak_pool = weak_from_this(), unmapper](void* address) {
            Mapping returned(address, unmapper);
            if (const auto pool = weak_pool.lock()) pool->ReturnMapping(std::move(returned));
          }};
}

MemoryPool::Mapping MemoryPool::TakeMapping(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  used_bytes_ += byte_count;
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_);
  // The latest one is most likely in the cache.
  const auto found = std::find_if(
      free_mappings_.rbegin(), free_mappings_.rend(),
      [&](const Mapping& mapping) { return mapping.get_deleter().byte_count == byte_count; });
  if (found != free_mappings_.rend()) {
    Mapping mapping = std::move(*found);
    free_mappings_.erase(std::next(found).base());
    free_bytes_ -= byte_count;
    return mapping;
  }
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  return {address, Unmapper{byte_count}};
}

void MemoryPool::ReturnMapping(Mapping mapping) {
  const std::lock_guard lock(mutex_);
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
    last_capacity_ = std::bit_ceil(std::max(
        std::clamp(2 * last_capacity_, kMinSegmentBytes, kMaxSegmentBytes), message.size()));
    storage_.push_back(pool.Allocate(last_capacity_));
    segments_.emplace_back(static_cast<std::uint8_t*>(storage_.back().get()), 0);
  }
  std::span<std::uint8_t>& segment = segments_.back();
  CopyToBacklog(message, segment.data() + segment.size(), byte_count_);
  segment = {segment.data(), segment.size() + message.size()};
  byte_count_ += message.size();
}

}  // namespace hulmesh::internal
