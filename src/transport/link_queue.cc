#include "transport/link_queue.h"

namespace hulmesh {

void LinkQueue::Push(QueuedRecord&& record) {
  if (heap_.empty()) arrival_count_ = 0;
  std::uint64_t rank = std::uint64_t{static_cast<std::uint8_t>(record.traffic_class)} << 30U;
  if (record.stream != nullptr) {
    rank |= ((record.stream->order & 0xFFFFFU) << 10U) | (record.priority & 0x3FFU);
    ++record.stream->queued_record_count;
  }
  byte_count_ += record.GetSize();
  heap_.push_back({(rank << 32U) | arrival_count_++, records_.Insert(std::move(record))});
  std::push_heap(heap_.begin(), heap_.end());
}

void LinkQueue::Pop() {
  ReleaseRecord(heap_.front().index);
  std::pop_heap(heap_.begin(), heap_.end());
  heap_.pop_back();
}

void LinkQueue::ReleaseRecord(std::uint32_t index) {
  const QueuedRecord record = records_.Remove(index);
  byte_count_ -= record.GetSize();
  if (record.stream != nullptr) --record.stream->queued_record_count;
}

}  // namespace hulmesh
