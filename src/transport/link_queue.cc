#include "transport/link_queue.h"

#include <algorithm>

namespace hulmesh {
namespace {

constexpr std::size_t kOtherBytesPerBulkByte = 15;
// A bucket that never drains drops its sent entries when it has this many.
constexpr std::uint32_t kMinErasedEntryCount = 256;

// A rank is the traffic class, the order of the step and the priority, from the highest bits down.
constexpr unsigned kClassShift = 30;
constexpr unsigned kOrderShift = 10;
constexpr unsigned kOrderMask = 0xFFFFF;
constexpr unsigned kPriorityMask = 0x3FF;

TrafficClass GetTrafficClass(std::uint32_t rank) {
  return static_cast<TrafficClass>(rank >> kClassShift);
}

}  // namespace

void LinkQueue::Push(const RecordAttributes& attributes, RecordParts parts) {
  std::uint32_t rank = static_cast<std::uint32_t>(attributes.traffic_class) << kClassShift;
  if (attributes.stream != nullptr) {
    rank |= ((attributes.stream->order & kOrderMask) << kOrderShift) |
            (attributes.priority & kPriorityMask);
  }
  Bucket& bucket = OpenBucket(rank, attributes.stream);
  std::uint32_t size = 0;
  for (const ByteView part : parts) {
    bucket.bytes.Append(part);
    size += part.size();
  }
  HULMESH_CHECK(size <= kMaxRecordBytes, "record size={}", size);
  bucket.entries.push_back({size, static_cast<std::uint32_t>(attributes.category),
                            attributes.outlives_epoch, attributes.allows_detour});
  byte_count_ += size;
}

RecordAttributes LinkQueue::GetFrontAttributes() const {
  const Bucket& bucket = buckets_[GetFrontIndex()];
  const Entry entry = bucket.GetFront();
  return {.traffic_class = GetTrafficClass(bucket.rank),
          .category = static_cast<ByteCategory>(entry.category),
          .outlives_epoch = entry.outlives_epoch != 0,
          .allows_detour = entry.allows_detour != 0,
          .priority = static_cast<std::uint16_t>(bucket.rank & kPriorityMask),
          .stream = bucket.stream};
}

void LinkQueue::Pop(std::vector<ByteView>& parts) {
  const std::size_t index = GetFrontIndex();
  Bucket& bucket = buckets_[index];
  const std::size_t size = bucket.GetFront().size;
  bucket.bytes.Take(size, parts);
  byte_count_ -= size;
  if (GetTrafficClass(bucket.rank) == TrafficClass::kBulk) {
    bulk_debt_bytes_ = kOtherBytesPerBulkByte * size;
  } else {
    bulk_debt_bytes_ -= std::min(bulk_debt_bytes_, size);
  }
  std::vector<Entry>& entries = bucket.entries;
  if (++bucket.front_index == entries.size()) {
    RemoveBucket(index);
  } else if (bucket.front_index >=
             std::max<std::size_t>(kMinErasedEntryCount, entries.size() / 2)) {
    entries.erase(entries.begin(), entries.begin() + std::exchange(bucket.front_index, 0));
  }
}

void LinkQueue::Clear() {
  while (!IsEmpty()) RemoveBucket(bucket_count_ - 1);
}

void LinkQueue::RemoveStream(const StepStream& stream) {
  for (std::size_t index = bucket_count_; index-- > 0;) {
    if (buckets_[index].stream == &stream) RemoveBucket(index);
  }
}

void LinkQueue::EndEpoch() {
  std::vector<std::pair<RecordAttributes, Bytes>> kept_records;
  for (std::vector<ByteView> parts; !IsEmpty(); parts.clear()) {
    const RecordAttributes attributes = GetFrontAttributes();
    Pop(parts);
    if (attributes.outlives_epoch) kept_records.emplace_back(attributes, ConcatenateBytes(parts));
  }
  for (const auto& [attributes, record] : kept_records) Push(attributes, {record});
}

std::size_t LinkQueue::GetFrontIndex() const {
  const std::size_t last_index = bucket_count_ - 1;
  const bool is_bulk_next =
      bulk_debt_bytes_ == 0 && GetTrafficClass(buckets_[last_index].rank) == TrafficClass::kBulk;
  return is_bulk_next ? last_index : 0;
}

LinkQueue::Bucket& LinkQueue::OpenBucket(std::uint32_t rank, StepStream* stream) {
  std::size_t index = 0;
  while (index < bucket_count_ && buckets_[index].rank < rank) ++index;
  if (index < bucket_count_ && buckets_[index].rank == rank) return buckets_[index];
  if (bucket_count_ == buckets_.size()) buckets_.emplace_back();
  for (std::size_t moved = bucket_count_++; moved > index; --moved) {
    std::swap(buckets_[moved], buckets_[moved - 1]);
  }
  buckets_[index].rank = rank;
  buckets_[index].stream = stream;
  return buckets_[index];
}

void LinkQueue::RemoveBucket(std::size_t index) {
  Bucket& bucket = buckets_[index];
  for (const Entry entry : std::span(bucket.entries).subspan(bucket.front_index)) {
    byte_count_ -= entry.size;
  }
  bucket.bytes.Clear();
  bucket.entries.clear();
  bucket.front_index = 0;
  for (--bucket_count_; index < bucket_count_; ++index) {
    std::swap(buckets_[index], buckets_[index + 1]);
  }
}

}  // namespace hulmesh
