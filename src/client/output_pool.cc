#include "client/output_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>

namespace hulmesh::internal {
namespace {

constexpr std::size_t kMinPooledBytes = 128 << 10;
constexpr std::size_t kMaxFreeMappingCount = 3;

}  // namespace

void OutputPool::Unmapper::operator()(void* address) const { munmap(address, byte_count); }

std::shared_ptr<void> OutputPool::Allocate(std::size_t byte_count) {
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

OutputPool::Mapping OutputPool::TakeMapping(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  const auto found =
      std::find_if(free_mappings_.begin(), free_mappings_.end(), [&](const Mapping& mapping) {
        const std::size_t capacity = mapping.get_deleter().byte_count;
        return capacity >= byte_count && capacity <= 4 * byte_count;
      });
  if (found != free_mappings_.end()) {
    Mapping mapping = std::move(*found);
    free_mappings_.erase(found);
    return mapping;
  }
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  madvise(address, byte_count, MADV_HUGEPAGE);
  return {address, Unmapper{byte_count}};
}

void OutputPool::ReturnMapping(Mapping mapping) {
  const std::lock_guard lock(mutex_);
  if (free_mappings_.size() == kMaxFreeMappingCount) free_mappings_.erase(free_mappings_.begin());
  free_mappings_.push_back(std::move(mapping));
}

}  // namespace hulmesh::internal
