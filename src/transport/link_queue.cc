#include "transport/link_queue.h"

namespace hulmesh {
namespace {

constexpr std::size_t kOtherBytesPerBulkByte = 15;

}  // namespace

void LinkQueue::Push(QueuedRecord&& record) {
  if (heap_.empty()) arrival_count_ = 0;
  std::uint64_t rank = std::uint64_t{static_cast<std::uint8_t>(record.traffic_class)} << 30U;
  if (record.stream != nullptr) {
    rank |= ((record.stream->order & 0xFFFFFU) << 10U) | (record.priority & 0x3FFU);
    ++record.stream->queued_record_count;
  }
  byte_count_ += record.GetSize();
  const bool is_bulk = record.traffic_class == TrafficClass::kBulk;
  const Entry entry{(rank << 32U) | arrival_count_++, records_.Insert(std::move(record))};
  if (is_bulk) {
    bulk_entries_.push_back(entry);
    return;
  }
  heap_.push_back(entry);
  std::push_heap(heap_.begin(), heap_.end());
}

void LinkQueue::Pop() {
  if (IsBulkNext()) {
    bulk_debt_bytes_ = kOtherBytesPerBulkByte * ReleaseRecord(bulk_entries_.front().index);
    bulk_entries_.pop_front();
    return;
  }
  bulk_debt_bytes_ -= std::min(bulk_debt_bytes_, ReleaseRecord(heap_.front().index));
  std::pop_heap(heap_.begin(), heap_.end());
  heap_.pop_back();
}

std::size_t LinkQueue::ReleaseRecord(std::uint32_t index) {
  const QueuedRecord record = records_.Remove(index);
  byte_count_ -= record.GetSize();
  if (record.stream != nullptr) --record.stream->queued_record_count;
  return record.GetSize();
}

}  // namespace hulmesh
