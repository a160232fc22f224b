#include "client/library/expert_requests.h"

#include <algorithm>

namespace hulmesh::internal {
namespace {

std::size_t GetRowBytes(const GroupDescription& group, const ExpertRequests::Slot& slot) {
  return group.settings.GetRowBytes(ConvertDtype(slot.dtype));
}

}  // namespace

void ExpertRequests::Add(const ExpertRequest& request) {
  if (requests_.empty()) model_hash_ = request.model_hash;
  if (model_hash_ != request.model_hash) model_hash_.reset();
  requests_.push_back({request.request_id, static_cast<std::uint32_t>(request.slots.size())});
  for (const SlotAssignment& slot : request.slots) {
    slots_.push_back(
        {request.row.data(), slot.weight, request.layer, slot.expert, slot.slot, request.dtype});
  }
  byte_count_ += request.slots.size() * request.row.size();
  borrowed_byte_count_ += request.row.size();
}

void ExpertRequests::Append(ExpertRequests other) {
  if (requests_.empty()) {
    *this = std::move(other);
    return;
  }
  if (model_hash_ != other.model_hash_) model_hash_.reset();
  requests_.insert(requests_.end(), other.requests_.begin(), other.requests_.end());
  slots_.insert(slots_.end(), other.slots_.begin(), other.slots_.end());
  std::ranges::move(other.storage_, std::back_inserter(storage_));
  byte_count_ += other.byte_count_;
  owned_slot_count_ = slots_.size();
}

void ExpertRequests::CopyBorrowedRows(const GroupDescription& group) {
  if (owned_slot_count_ == slots_.size()) return;
  storage_.push_back(group.memory_pool->Allocate(std::exchange(borrowed_byte_count_, 0)));
  auto* end = static_cast<std::uint8_t*>(storage_.back().get());
  const std::uint8_t* previous_row = nullptr;
  for (Slot& slot : std::span(slots_).subspan(std::exchange(owned_slot_count_, slots_.size()))) {
    const std::size_t row_bytes = GetRowBytes(group, slot);
    // The slots of one request share a copy.
    if (std::exchange(previous_row, slot.row) != slot.row) {
      std::memcpy(end, slot.row, row_bytes);
      end += row_bytes;
    }
    slot.row = end - row_bytes;
  }
}

void ExpertRequests::GroupRows(const GroupDescription& group) {
  if (slot_indexes_.size() == slots_.size()) return;
  constexpr unsigned kIndexBits = 31;
  thread_local std::vector<std::uint64_t> keys;
  keys.clear();
  for (const Slot& slot : slots_) {
    const std::uint64_t group_key = (std::uint64_t{slot.layer} << 17U) |
                                    (slot.dtype == DispatchDtype::kFp8 ? 1U << 16U : 0U) |
                                    static_cast<std::uint16_t>(slot.expert);
    keys.push_back((group_key << kIndexBits) | keys.size());
  }
  std::ranges::sort(keys);
  std::shared_ptr<void> storage = group.memory_pool->Allocate(byte_count_);
  auto* position = static_cast<std::uint8_t*>(storage.get());
  slot_indexes_.resize(keys.size());
  for (std::size_t row = 0; row < keys.size(); ++row) {
    slot_indexes_[row] = keys[row] & ((1U << kIndexBits) - 1);
    Slot& slot = slots_[slot_indexes_[row]];
    const std::size_t row_bytes = GetRowBytes(group, slot);
    std::memcpy(position, slot.row, row_bytes);
    slot.row = position;
    position += row_bytes;
  }
  storage_.assign(1, storage);
  owned_slot_count_ = slots_.size();
  borrowed_byte_count_ = 0;
}

}  // namespace hulmesh::internal
