#include "exchange/sum_list.h"

#include <algorithm>

#include "base/cache_lines.h"

namespace hulmesh {
namespace {

constexpr std::size_t kChunkBytes = 64 << 10;
// The processor's own prefetcher continues from there.
constexpr std::size_t kMaxPrefetchBytes = 4 << 10;

ChunkArena& GetArena() {
  thread_local ChunkPool pool(kChunkBytes, ChunkPool::PageSize::kNormal);
  thread_local ChunkArena arena(pool);
  return arena;
}

}  // namespace

void SumList::Add(const PartialSumView& sum) {
  if (block_.bytes != nullptr) earlier_sums_ = std::make_unique<SumList>(std::move(*this));
  size_ = sum.bytes.size();
  is_single_term_ = sum.is_single_term;
  if (size_ <= kChunkBytes) {
    block_ = GetArena().AllocateBlock(size_);
  } else {
    large_block_ = std::make_unique_for_overwrite<std::uint8_t[]>(size_);
    block_.bytes = large_block_.get();
  }
  CopyBytes(sum.bytes, block_.bytes);
}

void SumList::AppendTo(std::vector<PartialSumView>& sums) const {
  if (block_.bytes == nullptr) return;
  for (const SumList* list = this; list != nullptr; list = list->earlier_sums_.get()) {
    sums.push_back({{list->block_.bytes, list->size_}, list->is_single_term_});
  }
}

void SumList::Prefetch() const {
  if (block_.bytes == nullptr) return;
  __builtin_prefetch(block_.chunk.Get());
  for (std::size_t offset = 0; offset < std::min<std::size_t>(size_, kMaxPrefetchBytes);
       offset += kCacheLineBytes) {
    __builtin_prefetch(block_.bytes + offset);
  }
  if (earlier_sums_) earlier_sums_->Prefetch();
}

}  // namespace hulmesh
