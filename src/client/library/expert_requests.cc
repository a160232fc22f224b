#include "client/library/expert_requests.h"

#include <algorithm>

namespace hulmesh::internal {

void RequestRows::AddRow(ByteView row, std::size_t slot_count) {
  rows_.insert(rows_.end(), slot_count, row);
  slot_count_ += slot_count;
  budget_->AddSlots(*job_slot_count_, slot_count);
}

void RequestRows::Evict(MemoryPool& pool) {
  const std::lock_guard lock(mutex_);
  // The slots of one request share a copy.
  std::size_t byte_count = 0;
  const std::uint8_t* previous_row = nullptr;
  for (const ByteView row : rows_)
    byte_count += std::exchange(previous_row, row.data()) == row.data() ? 0 : row.size();
  if (byte_count == 0) return;
  std::shared_ptr<void> storage = pool.Allocate(byte_count);
  auto* end = static_cast<std::uint8_t*>(storage.get());
  previous_row = nullptr;
  for (ByteView& row : rows_) {
    if (std::exchange(previous_row, row.data()) != row.data()) end = CopyBytes(row, end);
    row = {end - row.size(), end};
  }
  owner_ = std::move(storage);
}

std::span<std::uint8_t* const> RequestRows::MoveRows(std::span<std::uint8_t* const> destinations) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < rows_.size(); ++index)
    CopyBytes(rows_[index], destinations[index]);
  owner_.reset();
  return destinations.subspan(std::exchange(rows_, {}).size());
}

void ExpertRequests::Add(const ExpertRequest& request) {
  if (requests_.empty()) {
    job_ = request.call.job;
    has_high_priority_ = request.has_high_priority;
    model_hash_ = request.model_hash;
  }
  if (model_hash_ != request.model_hash) model_hash_.reset();
  requests_.push_back({request.request_id, static_cast<std::uint32_t>(request.slots.size())});
  for (const SlotAssignment& slot : request.slots)
    slots_.push_back({slot.weight, request.layer, slot.expert, slot.slot, request.dtype});
  row_sets_.back()->AddRow(request.row, request.slots.size());
  byte_count_ += request.slots.size() * request.row.size();
}

void ExpertRequests::Append(ExpertRequests other) {
  if (requests_.empty()) {
    *this = std::move(other);
    return;
  }
  if (model_hash_ != other.model_hash_) model_hash_.reset();
  requests_.insert(requests_.end(), other.requests_.begin(), other.requests_.end());
  slots_.insert(slots_.end(), other.slots_.begin(), other.slots_.end());
  std::ranges::move(other.row_sets_, std::back_inserter(row_sets_));
  byte_count_ += other.byte_count_;
}

std::vector<std::uint32_t> ExpertRequests::GroupRows(const ClusterSettings& settings,
                                                     std::uint8_t* buffer) {
  constexpr unsigned kIndexBits = 31;
  thread_local std::vector<std::uint64_t> keys;
  keys.clear();
  for (const Slot& slot : slots_) {
    const std::uint64_t group_key = (std::uint64_t{slot.layer} << 19U) |
                                    (static_cast<unsigned>(slot.dtype) << 16U) |
                                    static_cast<std::uint16_t>(slot.expert);
    keys.push_back((group_key << kIndexBits) | keys.size());
  }
  std::ranges::sort(keys);
  std::vector<std::uint32_t> slot_indexes(keys.size());
  thread_local std::vector<std::uint8_t*> destinations;
  destinations.resize(keys.size());
  for (std::size_t row = 0; row < keys.size(); ++row) {
    const std::uint32_t index = slot_indexes[row] = keys[row] & ((1U << kIndexBits) - 1);
    destinations[index] = buffer;
    buffer += settings.GetRowBytes(ConvertDtype(slots_[index].dtype));
  }
  // In the order of their arrival, the rows are read sequentially, and each from memory only once.
  std::span<std::uint8_t* const> remaining = destinations;
  for (const auto& rows : row_sets_) remaining = rows->MoveRows(remaining);
  return slot_indexes;
}

}  // namespace hulmesh::internal
