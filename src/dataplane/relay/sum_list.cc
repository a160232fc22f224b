#include "dataplane/relay/sum_list.h"

#include <algorithm>

#include "base/backlog_copy.h"
#include "base/block_pool.h"
#include "base/cache_lines.h"

namespace hulmesh {
namespace {

// The processor's own prefetcher continues from there.
constexpr std::size_t kMaxPrefetchBytes = 4 << 10;

BlockPool& GetPool() {
  thread_local BlockPool pool;
  return pool;
}

}  // namespace

void SumList::BlockDeleter::operator()(std::uint8_t* block) const {
  GetPool().FreeBlock(block, size);
}

std::uint8_t* SumList::AllocateSum(std::uint32_t size, bool is_single_term) {
  if (block_) earlier_sums_ = std::make_unique<SumList>(std::move(*this));
  block_ = {GetPool().AllocateBlock(size), BlockDeleter{size}};
  is_single_term_ = is_single_term;
  return block_.get();
}

void SumList::Add(const PartialSumView& sum) {
  CopyToBacklog(sum.bytes, AllocateSum(sum.bytes.size(), sum.is_single_term),
                GetPool().GetUsedBytes());
}

void SumList::AppendTo(std::vector<PartialSumView>& sums) const {
  if (!block_) return;
  for (const SumList* list = this; list != nullptr; list = list->earlier_sums_.get()) {
    sums.push_back({{list->block_.get(), list->GetSize()}, list->is_single_term_});
  }
}

void SumList::Prefetch() const {
  if (!block_) return;
  for (std::size_t offset = 0; offset < std::min(GetSize(), kMaxPrefetchBytes);
       offset += kCacheLineBytes) {
    __builtin_prefetch(block_.get() + offset);
  }
  if (earlier_sums_) earlier_sums_->Prefetch();
}

}  // namespace hulmesh
