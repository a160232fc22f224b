#include "dataplane/transport/link_queue.h"

#include <algorithm>

#include "base/hash.h"

namespace hulmesh {
namespace {

constexpr std::size_t kOtherBytesPerBulkByte = 15;

// Each open call can have several buckets with a few bytes. Only this many get a chunk at once.
constexpr std::size_t kMaxChunkedBucketCount = 16;

// The parts of a head up to this size are joined, which is faster than hashing them one by one.
constexpr std::size_t kStackHeadBytes = 4 << 10;

}  // namespace

void LinkQueue::Push(const RecordAttributes& attributes, RecordParts parts,
                     const HashedBytes& payload) {
  Bucket& bucket = OpenBucket(attributes);
  const std::size_t head_size = GetTotalSize(parts);
  const std::uint32_t size = head_size + payload.bytes.size();
  HULMESH_CHECK(size <= kMaxRecordBytes, "record size={}", size);
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only written bytes are read.
  std::array<std::uint8_t, kStackHeadBytes> buffer;
  const ByteView joined_head(buffer.data(), std::min(head_size, kStackHeadBytes));
  std::span<const ByteView> head = parts;
  if (parts.size() > 1 && head_size <= kStackHeadBytes) {
    std::uint8_t* end = buffer.data();
    for (const ByteView part : parts) end = CopyBytes(part, end);
    head = {&joined_head, 1};
  }
  const std::uint64_t head_hash = head.size() == 1 ? HashBytes(head[0]) : HashParts(head);
  bucket.entries.Push({HashRecord(head_hash, payload), size, attributes.category,
                       attributes.outlives_epoch, attributes.allows_detour,
                       attributes.wakes_receiver, attributes.row_channel});
  for (const ByteView part : head) bucket.bytes.Append(part, bypasses_cache_);
  bucket.bytes.Append(payload.bytes, bypasses_cache_);
  byte_count_ += size;
  channel_byte_counts_[static_cast<std::size_t>(attributes.row_channel)] += size;
  if (bucket.stream == nullptr) return;
  stream_byte_count_ += size;
  ++stream_record_count_;
}

LinkQueue::Entry LinkQueue::PopEntry(Bucket& bucket) {
  const Entry entry = bucket.entries.GetFront();
  bucket.entries.Pop();
  byte_count_ -= entry.size;
  channel_byte_counts_[static_cast<std::size_t>(entry.row_channel)] -= entry.size;
  if (bucket.stream != nullptr) {
    stream_byte_count_ -= entry.size;
    --stream_record_count_;
  }
  return entry;
}

RecordAttributes LinkQueue::GetFrontAttributes() const {
  const Bucket& bucket = *order_[GetFrontIndex()];
  const Entry entry = bucket.entries.GetFront();
  return {.traffic_class = bucket.key.traffic_class,
          .category = entry.category,
          .outlives_epoch = entry.outlives_epoch,
          .allows_detour = entry.allows_detour,
          .wakes_receiver = entry.wakes_receiver,
          .priority = bucket.key.priority,
          .stream = bucket.stream,
          .backup_job = bucket.stream == nullptr ? bucket.key.job : 0};
}

bool LinkQueue::IsFrontMoreUrgent(const LinkQueue& other) const {
  const PriorityKey& key = order_[GetFrontIndex()]->key;
  const PriorityKey& other_key = other.order_[other.GetFrontIndex()]->key;
  if (key.traffic_class == other_key.traffic_class && key.job != other_key.job) {
    return popped_count_ % 2 == other.popped_count_ % 2;
  }
  return key < other_key;
}

RecordRun LinkQueue::PopRun(std::size_t budget_bytes, ChunkedBytes& output,
                            FrameChecksum& checksum) {
  const std::size_t index = GetFrontIndex();
  Bucket& bucket = *order_[index];
  budget_bytes = std::min(budget_bytes, GetTurnBytes(index));
  RecordRun run;
  std::size_t size = 0;
  do {
    const Entry entry = PopEntry(bucket);
    checksum.AddRecordHash(entry.hash);
    size += entry.size;
    run.GetByteCount(entry.category) += entry.size;
    run.dispatch_record_count += entry.category == ByteCategory::kDispatch ? 1 : 0;
    run.wakes_receiver |= entry.wakes_receiver;
    ++popped_count_;
  } while (size < budget_bytes && !bucket.entries.IsEmpty());
  bucket.bytes.Take(size, output);
  const PriorityKey& key = bucket.key;
  if (key.traffic_class == TrafficClass::kStep) {
    run.wakes_receiver |= turns_.IsOvertaking();
    turns_.Charge(static_cast<std::int64_t>(size));
  }
  if (key.traffic_class == TrafficClass::kBulk) {
    bulk_debt_bytes_ = kOtherBytesPerBulkByte * size;
  } else {
    bulk_debt_bytes_ -= std::min(bulk_debt_bytes_, size);
  }
  if (bucket.entries.IsEmpty()) RemoveBucket(index);
  return run;
}

void LinkQueue::Clear() {
  while (!IsEmpty()) RemoveBucket(order_.size() - 1);
}

bool LinkQueue::HasStream(const StepStream& stream) const {
  const JobId job = stream.tag.job;
  const CallIndex call_index = stream.tag.index;
  const std::size_t first = FindBucket({TrafficClass::kStep, job, true, call_index});
  const std::size_t end = FindBucket({TrafficClass::kStep, job, true, call_index + 1});
  return std::ranges::count(std::span(order_).subspan(first, end - first), &stream,
                            &Bucket::stream) > 0;
}

void LinkQueue::RemoveStream(const StepStream& stream) {
  const JobId job = stream.tag.job;
  const CallIndex call_index = stream.tag.index;
  const std::size_t first = FindBucket({TrafficClass::kStep, job, true, call_index});
  for (std::size_t index = FindBucket({TrafficClass::kStep, job, true, call_index + 1});
       index-- > first;) {
    if (order_[index]->stream == &stream) RemoveBucket(index);
  }
}

void LinkQueue::EndEpoch(bool keeps_streams) {
  // Only control records outlive an epoch, and those precede all others.
  for (std::size_t index = order_.size(); index-- > 0;) {
    const Bucket& bucket = *order_[index];
    if (bucket.key.traffic_class != TrafficClass::kControl &&
        (!keeps_streams || bucket.stream == nullptr)) {
      RemoveBucket(index);
    }
  }
  std::vector<std::pair<RecordAttributes, Bytes>> kept_records;
  FrameChecksum unused_checksum(0);
  for (ChunkedBytes record;
       !IsEmpty() && order_.front()->key.traffic_class == TrafficClass::kControl; record.Clear()) {
    const RecordAttributes attributes = GetFrontAttributes();
    PopRun(0, record, unused_checksum);
    if (attributes.outlives_epoch)
      kept_records.emplace_back(attributes, ConcatenateBytes(record.parts));
  }
  for (const auto& [attributes, record] : kept_records) Push(attributes, {record}, {});
}

std::size_t LinkQueue::GetFrontIndex() const {
  const PriorityKey& first = order_.front()->key;
  const PriorityKey& last = order_.back()->key;
  if (bulk_debt_bytes_ == 0 && last.traffic_class == TrafficClass::kBulk) return order_.size() - 1;
  if (first.traffic_class != TrafficClass::kStep || first.job == turns_.GetJob()) return 0;
  return FindBucket({TrafficClass::kStep, turns_.GetJob()});
}

std::size_t LinkQueue::GetTurnBytes(std::size_t index) const {
  const PriorityKey& key = order_[index]->key;
  const PriorityKey& last = order_.back()->key;
  if (key.traffic_class == TrafficClass::kBulk) return 0;
  const std::size_t size = last.traffic_class == TrafficClass::kBulk ? bulk_debt_bytes_ : SIZE_MAX;
  if (key.traffic_class != TrafficClass::kStep) return size;
  return std::min<std::size_t>(size, turns_.GetRemainingAmount());
}

std::size_t LinkQueue::FindBucket(const PriorityKey& key) const {
  return std::ranges::lower_bound(order_, key, {}, &Bucket::key) - order_.begin();
}

LinkQueue::Bucket& LinkQueue::OpenBucket(const RecordAttributes& attributes) {
  StepStream* const stream = attributes.stream;
  PriorityKey key{attributes.traffic_class, attributes.backup_job};
  if (stream != nullptr) {
    key = {attributes.traffic_class, stream->tag.job, true, stream->tag.index, attributes.priority};
  }
  std::size_t index = FindBucket(key);
  // A call has several streams if its ranks have different tags.
  for (; index < order_.size() && order_[index]->key == key; ++index) {
    if (order_[index]->stream == stream) return *order_[index];
  }
  if (key.traffic_class == TrafficClass::kStep)
    turns_.AddJob(key.job, stream != nullptr && stream->tag.has_high_priority != 0);
  Bucket& bucket = AllocateBucket();
  if (order_.size() >= kMaxChunkedBucketCount) bucket.bytes.DeferChunks();
  bucket.key = key;
  bucket.stream = stream;
  order_.insert(order_.begin() + static_cast<std::ptrdiff_t>(index), &bucket);
  return bucket;
}

LinkQueue::Bucket& LinkQueue::AllocateBucket() {
  for (Bucket& bucket : inline_buckets_) {
    if (bucket.entries.IsEmpty()) return bucket;
  }
  if (free_extra_buckets_.empty()) return extra_buckets_.emplace_front();
  Bucket& bucket = *free_extra_buckets_.back();
  free_extra_buckets_.pop_back();
  return bucket;
}

void LinkQueue::RemoveBucket(std::size_t index) {
  Bucket& bucket = *order_[index];
  while (!bucket.entries.IsEmpty()) PopEntry(bucket);
  bucket.bytes.Clear();
  order_.erase(order_.begin() + static_cast<std::ptrdiff_t>(index));
  const auto has_same_job = [&](std::size_t other) {  // Index -1 wraps.
    return other < order_.size() && order_[other]->key.traffic_class == TrafficClass::kStep &&
           order_[other]->key.job == bucket.key.job;
  };
  if (bucket.key.traffic_class == TrafficClass::kStep && !has_same_job(index - 1) &&
      !has_same_job(index))
    turns_.RemoveJob(bucket.key.job);
  if (std::less()(&bucket, &inline_buckets_.front()) ||
      std::less()(&inline_buckets_.back(), &bucket)) {
    free_extra_buckets_.push_back(&bucket);
  }
}

}  // namespace hulmesh
