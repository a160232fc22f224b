#include "transport/link_queue.h"

#include <algorithm>

#include "base/hash.h"

namespace hulmesh {
namespace {

constexpr std::size_t kOtherBytesPerBulkByte = 15;
// A bucket that never drains drops its sent entries when it has this many.
constexpr std::uint32_t kMinErasedEntryCount = 256;

// A job's turn ends after this many bytes. A change of the job costs a step tag.
constexpr std::size_t kTurnBytes = 8 << 10;

// Returns a view that is valid until the next call. The buffer stays in the cache.
ByteView JoinParts(RecordParts parts) {
  if (parts.size() == 1) return *parts.begin();
  thread_local Bytes buffer;
  const std::size_t size = GetTotalSize(parts);
  if (buffer.size() < size) buffer.resize(size);
  std::uint8_t* end = buffer.data();
  for (const ByteView part : parts) end = CopyBytes(part, end);
  return {buffer.data(), size};
}

}  // namespace

void LinkQueue::Push(const RecordAttributes& attributes, RecordParts parts,
                     const HashedBytes& payload) {
  Rank rank{attributes.traffic_class};
  if (const StepStream* stream = attributes.stream) {
    rank = {attributes.traffic_class, stream->tag.job, stream->tag.index, attributes.priority};
  }
  RankRecords& records = OpenBucket(rank, attributes.stream);
  const ByteView head = JoinParts(parts);
  const std::uint32_t size = head.size() + payload.bytes.size();
  HULMESH_CHECK(size <= kMaxRecordBytes, "record size={}", size);
  records.entries.push_back({HashRecord(head, payload), size, attributes.category,
                             attributes.outlives_epoch, attributes.allows_detour});
  records.bytes.Append(head, bypasses_cache_);
  records.bytes.Append(payload.bytes, bypasses_cache_);
  byte_count_ += size;
}

RecordAttributes LinkQueue::GetFrontAttributes() const {
  const Bucket& bucket = buckets_[GetFrontIndex()];
  const Entry& entry = bucket.records->GetFront();
  return {.traffic_class = bucket.rank.traffic_class,
          .category = entry.category,
          .outlives_epoch = entry.outlives_epoch,
          .allows_detour = entry.allows_detour,
          .priority = bucket.rank.priority,
          .stream = bucket.records->stream};
}

bool LinkQueue::IsFrontMoreUrgent(const LinkQueue& other) const {
  const Rank& rank = buckets_[GetFrontIndex()].rank;
  const Rank& other_rank = other.buckets_[other.GetFrontIndex()].rank;
  if (rank.traffic_class == other_rank.traffic_class && rank.job != other_rank.job) {
    return popped_count_ % 2 == other.popped_count_ % 2;
  }
  return rank < other_rank;
}

std::uint64_t LinkQueue::Pop(ChunkedBytes& output) {
  const std::size_t index = GetFrontIndex();
  RankRecords& records = *buckets_[index].records;
  const Entry entry = records.GetFront();
  const std::size_t size = entry.size;
  records.bytes.Take(size, output);
  byte_count_ -= size;
  ++popped_count_;
  const Rank& rank = buckets_[index].rank;
  if (rank.traffic_class == TrafficClass::kStep) {
    turn_bytes_ = size + (std::exchange(turn_job_, rank.job) == rank.job ? turn_bytes_ : 0);
    if (turn_bytes_ >= kTurnBytes) {
      ++turn_job_;
      turn_bytes_ = 0;
    }
  }
  if (rank.traffic_class == TrafficClass::kBulk) {
    bulk_debt_bytes_ = kOtherBytesPerBulkByte * size;
  } else {
    bulk_debt_bytes_ -= std::min(bulk_debt_bytes_, size);
  }
  std::vector<Entry>& entries = records.entries;
  if (++records.front_index == entries.size()) {
    RemoveBucket(index);
  } else if (records.front_index >=
             std::max<std::size_t>(kMinErasedEntryCount, entries.size() / 2)) {
    entries.erase(entries.begin(), entries.begin() + std::exchange(records.front_index, 0));
  }
  return entry.hash;
}

void LinkQueue::Clear() {
  while (!IsEmpty()) RemoveBucket(bucket_count_ - 1);
}

void LinkQueue::RemoveStream(const StepStream& stream) {
  for (std::size_t index = bucket_count_; index-- > 0;) {
    if (buckets_[index].records->stream == &stream) RemoveBucket(index);
  }
}

void LinkQueue::EndEpoch() {
  std::vector<std::pair<RecordAttributes, Bytes>> kept_records;
  for (ChunkedBytes record; !IsEmpty(); record.Clear()) {
    const RecordAttributes attributes = GetFrontAttributes();
    Pop(record);
    if (attributes.outlives_epoch)
      kept_records.emplace_back(attributes, ConcatenateBytes(record.parts));
  }
  for (const auto& [attributes, record] : kept_records) Push(attributes, {record}, {});
}

std::size_t LinkQueue::GetFrontIndex() const {
  const std::size_t last_index = bucket_count_ - 1;
  const Rank& first = buckets_[0].rank;
  const Rank& last = buckets_[last_index].rank;
  if (bulk_debt_bytes_ == 0 && last.traffic_class == TrafficClass::kBulk) return last_index;
  if (first.traffic_class != TrafficClass::kStep || first.job == last.job) return 0;
  const std::size_t index = FindBucket({TrafficClass::kStep, turn_job_});
  const bool is_step =
      index < bucket_count_ && buckets_[index].rank.traffic_class == TrafficClass::kStep;
  return is_step ? index : 0;
}

std::size_t LinkQueue::FindBucket(const Rank& rank) const {
  const auto buckets = std::span(buckets_).first(bucket_count_);
  return std::ranges::lower_bound(buckets, rank, {}, &Bucket::rank) - buckets.begin();
}

LinkQueue::RankRecords& LinkQueue::OpenBucket(const Rank& rank, StepStream* stream) {
  std::size_t index = FindBucket(rank);
  // A call has several streams if its ranks have different tags.
  for (; index < bucket_count_ && buckets_[index].rank == rank; ++index) {
    if (buckets_[index].records->stream == stream) return *buckets_[index].records;
  }
  if (bucket_count_ == buckets_.size()) buckets_.emplace_back();
  for (std::size_t moved = bucket_count_++; moved > index; --moved) {
    std::swap(buckets_[moved], buckets_[moved - 1]);
  }
  buckets_[index].rank = rank;
  buckets_[index].records->stream = stream;
  return *buckets_[index].records;
}

void LinkQueue::RemoveBucket(std::size_t index) {
  RankRecords& records = *buckets_[index].records;
  for (const Entry& entry : std::span(records.entries).subspan(records.front_index)) {
    byte_count_ -= entry.size;
  }
  records.bytes.Clear();
  records.entries.clear();
  records.front_index = 0;
  for (--bucket_count_; index < bucket_count_; ++index) {
    std::swap(buckets_[index], buckets_[index + 1]);
  }
}

}  // namespace hulmesh
