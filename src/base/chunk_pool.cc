#include "base/chunk_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <new>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr std::size_t kRegionBytes = ChunkPool::kRegionBytes;
constexpr std::size_t kFirstContiguousBytes = kRegionBytes / 4;

// Returns nullptr if a limit permits no further mapping.
std::uint8_t* MapRegion() {
  // Twice the size contains an aligned region. The rest would count against RLIMIT_AS.
  void* const address =
      mmap(nullptr, 2 * kRegionBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  const std::size_t offset = (0 - reinterpret_cast<std::uintptr_t>(address)) % kRegionBytes;
  std::uint8_t* const bytes = static_cast<std::uint8_t*>(address) + offset;
  if (offset > 0) munmap(address, offset);
  munmap(bytes + kRegionBytes, kRegionBytes - offset);
  return bytes;
}

// A resource limit still counts the heap's free blocks, and so does MeasureAvailableMemory.
std::uint8_t* AllocateHeapRegion() {
  void* const address = std::aligned_alloc(sysconf(_SC_PAGESIZE), kRegionBytes);
  if (address == nullptr) throw std::bad_alloc();
  return static_cast<std::uint8_t*>(address);
}

// The reserved regions that no pool has.
class RegionReserve {
 public:
  // It outlives the static pools.
  static RegionReserve& GetInstance() {
    static auto& reserve = *new RegionReserve;
    return reserve;
  }

  void AddRegion(std::uint8_t* region) {
    const std::lock_guard lock(mutex_);
    regions_.push_back(region);
  }
  // Returns nullptr if there is none.
  std::uint8_t* TakeRegion() {
    const std::lock_guard lock(mutex_);
    std::uint8_t* const region = regions_.empty() ? nullptr : regions_.back();
    if (region != nullptr) regions_.pop_back();
    return region;
  }

 private:
  std::mutex mutex_;
  std::vector<std::uint8_t*> regions_;
};

// These calls affect only speed, so a refusal is ignored.
void KeepStartOfHugePage(std::uint8_t* region) {
  std::fill_n(region, kFirstContiguousBytes, 1);  // The split would also free pages of zeros.
  madvise(region, kRegionBytes, MADV_NOHUGEPAGE);
  std::uint8_t* const rest = region + kFirstContiguousBytes;
  madvise(rest, kRegionBytes - kFirstContiguousBytes, MADV_COLD);  // Splits the huge page in place.
  madvise(rest, kRegionBytes - kFirstContiguousBytes, MADV_DONTNEED);
}

std::vector<ChunkPool*>& GetThreadPools() {
  thread_local std::vector<ChunkPool*> pools;
  return pools;
}

bool& PrefersHugePages() {
  thread_local bool prefers_huge_pages = false;
  return prefers_huge_pages;
}

bool& AllowsHugePages() {
  static bool allows_huge_pages = true;
  return allows_huge_pages;
}

struct SharedPools {
  std::mutex mutex;
  std::vector<SharedChunkPool*> pools;
};

SharedPools& GetSharedPools() {
  static SharedPools shared;
  return shared;
}

}  // namespace

class ChunkPool::Region {
 public:
  [[nodiscard]] bool IsMapped() const { return mapping_ != nullptr; }

  void Map(ChunkPool& pool, std::uint32_t first_index) {
    const bool is_contiguous = pool.page_size_ == PageSize::kContiguous;
    is_permanent_ = is_contiguous && first_index == 0;
    std::uint8_t* bytes = is_permanent_ ? nullptr : RegionReserve::GetInstance().TakeRegion();
    const bool is_reserved = bytes != nullptr;
    if (!is_reserved) bytes = MapRegion();
    const bool is_in_heap = bytes == nullptr;
    if (is_in_heap) bytes = AllocateHeapRegion();
    mapping_ = {bytes, Unmapper{is_reserved, is_in_heap}};
    is_huge_ = is_reserved || is_contiguous || PrefersHugePages() ||
               pool.page_size_ == PageSize::kAllHuge ||
               (pool.page_size_ == PageSize::kHuge && first_index == 0);
    if (is_huge_ && !is_reserved && !is_in_heap) madvise(bytes, kRegionBytes, MADV_HUGEPAGE);
    if (is_permanent_) KeepStartOfHugePage(bytes);
    ASAN_POISON_MEMORY_REGION(bytes, kRegionBytes);
    for (std::uint32_t index = 0; index < pool.region_chunk_count_; ++index) {
      chunks_.push_back({.bytes = bytes + index * pool.chunk_bytes_,
                         .pool = &pool,
                         .index = first_index + index});
    }
  }

  Chunk& UseChunk(std::size_t index) {
    used_count_ = std::max(used_count_, index + 1);
    return chunks_[index];
  }

  void ReleaseUnusedMemory() {
    if (used_count_ == 0 && !is_permanent_) {
      *this = {};
    } else if (!is_huge_ && used_count_ < chunks_.size()) {
      const Chunk& first = chunks_[used_count_];
      madvise(first.bytes, (chunks_.size() - used_count_) * first.pool->chunk_bytes_,
              MADV_DONTNEED);
    }
    while (used_count_ > 0 && chunks_[used_count_ - 1].reference_count == 0) --used_count_;
  }

 private:
  struct Unmapper {
    void operator()(std::uint8_t* mapping) const {
      ASAN_UNPOISON_MEMORY_REGION(mapping, kRegionBytes);
      if (is_reserved) return RegionReserve::GetInstance().AddRegion(mapping);
      if (is_in_heap) return std::free(mapping);  // NOLINT(cppcoreguidelines-no-malloc)
      munmap(mapping, kRegionBytes);
    }
    bool is_reserved;
    bool is_in_heap;
  };

  std::unique_ptr<std::uint8_t, Unmapper> mapping_;
  std::vector<Chunk> chunks_;
  bool is_permanent_ = false;
  bool is_huge_ = false;
  std::size_t used_count_ = 0;  // No later chunk was used since the previous ReleaseUnusedMemory.
};

ChunkPool::ChunkPool(std::size_t chunk_bytes, PageSize page_size)
    : ChunkPool(chunk_bytes, page_size, /*is_shared=*/false) {}

ChunkPool::ChunkPool(std::size_t chunk_bytes, PageSize page_size, bool is_shared)
    : chunk_bytes_(std::max<std::size_t>(chunk_bytes, sysconf(_SC_PAGESIZE))),
      page_size_(AllowsHugePages() ? page_size : PageSize::kNormal),
      is_shared_(is_shared),
      region_chunk_count_(kRegionBytes / chunk_bytes_) {
  if (!is_shared) GetThreadPools().push_back(this);
  if (page_size_ != PageSize::kContiguous) return;
  for (std::size_t index = kFirstContiguousBytes / chunk_bytes_; index < region_chunk_count_;
       ++index) {
    chunk_indexes_.ReserveIndex(index);
  }
}

ChunkPool::~ChunkPool() {
  if (!is_shared_) std::erase(GetThreadPools(), this);
}

std::size_t ChunkPool::GetMappedBytes() const {
  return kRegionBytes * std::ranges::count_if(regions_, &Region::IsMapped);
}

ChunkReference ChunkPool::AllocateChunk() {
  const std::uint32_t index = chunk_indexes_.AllocateIndex();
  const std::uint32_t offset = index % region_chunk_count_;
  if (index / region_chunk_count_ == regions_.size()) regions_.emplace_back();
  Region& region = regions_[index / region_chunk_count_];
  if (!region.IsMapped()) region.Map(*this, index - offset);
  Chunk& chunk = region.UseChunk(offset);
  ASAN_UNPOISON_MEMORY_REGION(chunk.bytes, chunk_bytes_);
  return ChunkReference(&chunk);
}

void ChunkPool::ReserveMemory(std::size_t byte_count, const std::stop_token& stop_token) {
  for (; byte_count >= kRegionBytes && !stop_token.stop_requested(); byte_count -= kRegionBytes) {
    std::uint8_t* const region = MapRegion();
    if (region == nullptr) throw std::bad_alloc();
    madvise(region, kRegionBytes, MADV_HUGEPAGE);
    std::fill_n(region, kRegionBytes, 1);  // The kernel may reclaim pages of zeros.
    RegionReserve::GetInstance().AddRegion(region);
  }
}

void ChunkPool::PreferHugePagesOnThisThread() { PrefersHugePages() = AllowsHugePages(); }

void ChunkPool::DisableHugePages() { AllowsHugePages() = false; }

void ChunkPool::ReleaseUnusedMemory() {
  for (ChunkPool* pool : GetThreadPools()) {
    for (Region& region : pool->regions_) region.ReleaseUnusedMemory();
  }
}

void ChunkPool::RecycleChunk(Chunk& chunk) {
  if (chunk.has_abandoned_pages != 0) {
    // The kernel keeps the old pages for its reader, and the next write gets new ones.
    HULMESH_CHECK(madvise(chunk.bytes, chunk_bytes_, MADV_DONTNEED) == 0, "errno={}", errno);
    chunk.has_abandoned_pages = 0;
  }
  ASAN_POISON_MEMORY_REGION(chunk.bytes, chunk_bytes_);
  chunk_indexes_.FreeIndex(chunk.index);
}

SharedChunkPool::SharedChunkPool(std::size_t chunk_bytes, ChunkPool::PageSize page_size)
    : pool_(chunk_bytes, page_size, /*is_shared=*/true) {
  const std::lock_guard lock(GetSharedPools().mutex);
  GetSharedPools().pools.push_back(this);
}

SharedChunkPool::~SharedChunkPool() {
  const std::lock_guard lock(GetSharedPools().mutex);
  std::erase(GetSharedPools().pools, this);
}

std::shared_ptr<std::uint8_t[]> SharedChunkPool::AllocateChunk() {
  std::unique_lock lock(mutex_);
  ChunkReference chunk = pool_.AllocateChunk();
  lock.unlock();
  std::uint8_t* const bytes = chunk->bytes;
  return {bytes, [this, chunk = std::move(chunk)](const std::uint8_t* /*bytes*/) mutable {
            const std::lock_guard release_lock(mutex_);
            chunk = {};
          }};
}

void SharedChunkPool::ReleaseUnusedMemory() {
  const std::lock_guard lock(GetSharedPools().mutex);
  for (SharedChunkPool* shared : GetSharedPools().pools) {
    const std::lock_guard pool_lock(shared->mutex_);
    for (ChunkPool::Region& region : shared->pool_.regions_) region.ReleaseUnusedMemory();
  }
}

ChunkArena::Block ChunkArena::AllocateBlock(std::size_t size) {
  if (chunk_.Get() == nullptr || used_bytes_ + size > pool_.GetChunkBytes()) {
    HULMESH_CHECK(size <= pool_.GetChunkBytes(), "block size={}", size);
    chunk_ = {};  // First, so that the pool can return the same chunk.
    chunk_ = pool_.AllocateChunk();
    used_bytes_ = 0;
  }
  return {chunk_->bytes + std::exchange(used_bytes_, used_bytes_ + size), chunk_};
}

}  // namespace hulmesh
