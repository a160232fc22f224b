// The methods of Transport that turn queued records into frames, and frames into records.
#include <numeric>

#include "base/hash.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxBudgetBytes = kMaxFrameBytes / 4;
// A degraded link keeps the records that it can send within this time, unless they were routed for
// a higher capacity. A short step can be over sooner.
constexpr double kRetainedBacklogSeconds = 0.005;
// Detours that take all of a link's tokens share them evenly, within its queue over this divisor.
constexpr std::size_t kDetourLeadDivisor = 8;

bool IsTokenCategory(ByteCategory category) {
  return category == ByteCategory::kDispatch || category == ByteCategory::kCombine;
}

// Collects the bytes of one frame.
class FrameBuilder {
 public:
  void Reset(Epoch epoch) {
    bytes_.Clear();
    size_ = 0;
    epoch_ = epoch;
    checksum_ = FrameChecksum(epoch);
    header_ = AddBytes(ViewAsBytes(FrameHeader{}));
  }
  [[nodiscard]] std::size_t GetSize() const { return size_; }
  // A run has up to two prefixes and a part in each chunk that it touches.
  [[nodiscard]] bool HasSpaceForRun() const {
    return bytes_.parts.size() + kMaxFrameBytes / ByteQueue::kChunkBytes + 4 <=
           Frame::kMaxPartCount;
  }
  void AddStepTag(const StepTag& tag) {
    const StepTagRecord record{{RecordType::kStepTag, sizeof(StepTagRecord)}, tag};
    AddBytes(ViewAsBytes(record));
    checksum_.AddRecordHash(HashBytes(ViewAsBytes(record)));
  }
  RecordRun AddRun(LinkQueue& queue, std::size_t budget_bytes) {
    const std::size_t queued_bytes = queue.GetByteCount();
    const RecordRun run = queue.PopRun(budget_bytes, bytes_, checksum_);
    size_ += queued_bytes - queue.GetByteCount();
    return run;
  }
  // Adds one record that consists of `prefix` and the front record.
  RecordRun AddWrappedRecord(Bytes prefix, LinkQueue& queue) {
    AddBytes(prefix);
    size_ += queue.GetFrontSize();
    ChunkedBytes inner;
    FrameChecksum unused_checksum(0);
    const RecordRun run = queue.PopRun(0, inner, unused_checksum);
    for (std::size_t index = 0; index < inner.parts.size(); ++index) {
      const ByteView part = inner.parts[index];
      bytes_.Append(inner.chunks[index], part);  // A record has one part in each of its chunks.
      prefix.insert(prefix.end(), part.begin(), part.end());
    }
    checksum_.AddRecordHash(HashBytes(prefix));
    return run;
  }
  [[nodiscard]] Frame Seal(bool has_control_message) {
    StoreUnaligned(
        header_, FrameHeader{checksum_.GetValue(size_), static_cast<std::uint32_t>(size_), epoch_});
    FinishNonTemporalCopies();
    return {bytes_.parts, bytes_.chunks, size_, has_control_message};
  }

 private:
  // Returns the address of the copy.
  std::uint8_t* AddBytes(ByteView bytes) {
    const ChunkArena::Block block = arena_.AllocateBlock(bytes.size());
    CopyBytes(bytes, block.bytes);
    bytes_.Append(block.chunk, {block.bytes, bytes.size()});
    size_ += bytes.size();
    return block.bytes;
  }

  ChunkArena arena_{ByteQueue::GetPool()};
  ChunkedBytes bytes_;
  std::size_t size_ = 0;
  Epoch epoch_ = 0;
  FrameChecksum checksum_{0};
  std::uint8_t* header_ = nullptr;
};

// Overwrites `records`, and returns the checksum that belongs in the frame's header.
std::uint64_t SplitFrame(ByteView frame, std::vector<ReceivedRecord>& records) {
  FrameChecksum checksum(ReadHeader<FrameHeader>(frame).epoch);
  records.clear();
  for (ByteView remaining = frame.subspan(sizeof(FrameHeader)); !remaining.empty();) {
    const ReceivedRecord& record = records.emplace_back(SplitRecord(TakeRecord(remaining)));
    checksum.AddRecordHash(HashRecord(HashBytes(record.head), record.payload));
  }
  return checksum.GetValue(frame.size());
}

}  // namespace

std::uint64_t ComputeFrameChecksum(ByteView frame) {
  std::vector<ReceivedRecord> records;
  return SplitFrame(frame, records);
}

std::optional<ByteView> FindFrame(ByteView bytes) {
  if (bytes.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = LoadUnaligned<FrameHeader>(bytes.data());
  const std::size_t size = header.size;
  Require<CorruptData>(size >= sizeof(header) && size <= kMaxFrameBytes,
                       "frame size={} is outside [{}, {}]", size, sizeof(header), kMaxFrameBytes);
  Require<CorruptData>(FrameChecksum::MatchesSize(header.checksum, size),
                       "frame size={} fails its checksum", size);
  if (bytes.size() < size) return std::nullopt;
  return bytes.first(size);
}

std::size_t Transport::HandleLinkBytes(Port port, ByteView bytes) {
  awaited_ports_.reset(port);
  std::size_t offset = 0;
  while (const std::optional<ByteView> frame = FindFrame(bytes.subspan(offset))) {
    const auto header = LoadUnaligned<FrameHeader>(frame->data());
    offset += frame->size();
    thread_local std::vector<ReceivedRecord> records;
    Require<CorruptData>(SplitFrame(*frame, records) == header.checksum,
                         "frame of size={} fails its checksum", frame->size());
    HandleFrame(port, header.epoch, records);
  }
  return offset;
}

void Transport::HandleFrame(Port port, Epoch epoch, std::span<const ReceivedRecord> records) {
  StepStream* stream = nullptr;
  std::uint64_t generation = closed_stream_generation_;
  std::optional<StepTag> tag;
  const auto resolve_stream = [&] {
    generation = closed_stream_generation_;
    stream = tag && step_handler_ != nullptr ? step_handler_->FindOrOpenStream(*tag) : nullptr;
  };
  for (std::size_t count = 0; !records.empty(); records = records.subspan(count)) {
    count = 1;
    const RecordType type = records[0].GetType();
    // The comparison is repeated because a record of this frame may start the frame's epoch.
    // The handler decides on step records, by the epoch in their tag.
    const bool is_valid =
        is_member_ && (epoch == epoch_ || type == RecordType::kStepTag || IsStepRecord(type));
    if (type == RecordType::kPadding || (type != RecordType::kLinkMessage && !is_valid)) continue;
    if (type == RecordType::kLinkMessage) {
      listener_.HandleNeighborMessage(port, records[0].head.subspan(sizeof(RecordHeader)));
    } else if (type == RecordType::kStepTag) {
      tag = ReadHeader<StepTagRecord>(records[0].head).tag;
      const int layer = tag->layer;
      Require<CorruptData>(layer < config_.layer_count && tag->dtype <= DispatchDtype::kLast,
                           "step tag has layer={} dtype={}", layer, static_cast<int>(tag->dtype));
      resolve_stream();
    } else {
      if (generation != closed_stream_generation_) resolve_stream();
      while (IsStepRecord(type) && count < records.size() &&
             IsStepRecord(records[count].GetType())) {
        ++count;
      }
      HandleRecords(port, records.first(count), stream);
    }
  }
}

bool Transport::IsWaitingForDetour(Port port) const {
  const LinkQueue& queue = links_[port].queue;
  return std::ranges::any_of(detours_, [&](const Detour& detour) {
    return detour.degraded_port == port && detour.takes_all_tokens && !queue.IsEmpty() &&
           IsTokenCategory(queue.GetFrontAttributes().category) &&
           queue.GetFrontAttributes().allows_detour;
  });
}

bool Transport::IsAheadOfOtherDetours(const Detour& detour) const {
  const std::size_t max_lead_bytes =
      links_[detour.degraded_port].queue.GetByteCount() / kDetourLeadDivisor;
  return std::ranges::any_of(detours_, [&](const Detour& other) {
    const Link& link = links_[other.path.front()];
    return other.degraded_port == detour.degraded_port && link.is_in_epoch &&
           link.detoured_token_bytes + max_lead_bytes <
               links_[detour.path.front()].detoured_token_bytes;
  });
}

const Detour* Transport::SelectDetour(Port port) const {
  const Link& link = links_[port];
  for (const Detour& detour : detours_) {
    if (detour.path.front() != port || !link.is_in_epoch) continue;
    // Detours of a planned queue would overload the neighbor's other links, which have theirs.
    const bool is_planned = streams_.empty() || !streams_.front().predates_slowdown;
    if (detour.degraded_capacity >= kMinUndetouredCapacity && is_planned) continue;
    const LinkQueue& queue = links_[detour.degraded_port].queue;
    const double retained_bytes =
        is_planned
            ? kRetainedBacklogSeconds * config_.link_bytes_per_second * detour.degraded_capacity
            : 0;
    const bool is_eligible = IsWaitingForDetour(detour.degraded_port)
                                 ? !IsAheadOfOtherDetours(detour)
                                 : static_cast<double>(queue.GetByteCount()) > retained_bytes;
    if (is_eligible && queue.GetFrontAttributes().allows_detour &&
        (link.queue.IsEmpty() || queue.IsFrontMoreUrgent(link.queue))) {
      return &detour;
    }
  }
  return nullptr;
}

std::size_t Transport::GetQueuedBytes(Port port) const {
  if (IsWaitingForDetour(port)) return 0;
  const Detour* detour = SelectDetour(port);
  return links_[port].queue.GetByteCount() +
         (detour == nullptr ? 0 : links_[detour->degraded_port].queue.GetByteCount());
}

Bytes Transport::MakeDetourPrefix(Port port, std::span<const Port> path, std::uint16_t priority,
                                  std::size_t record_size) const {
  const std::size_t size = sizeof(RoutedHeader) + path.size() + sizeof(DetourHeader) + record_size;
  const RoutedHeader routed_header{.header = {RecordType::kRouted, size},
                                   .sender = machine_,
                                   .channel = Channel::kDetour,
                                   .hop_count = static_cast<std::uint16_t>(path.size()),
                                   .next_hop = 1};
  const DetourHeader detour_header{config_.topology.GetEndpoint(MakeLinkId(machine_, port)).port,
                                   priority};
  return ConcatenateBytes({{ViewAsBytes(routed_header), path, ViewAsBytes(detour_header)}});
}

Frame Transport::FillFrame(Port port, std::size_t budget_bytes) {
  thread_local FrameBuilder builder;
  builder.Reset(epoch_);
  const std::size_t size_limit = std::min(budget_bytes, kMaxBudgetBytes);
  std::size_t counted_bytes = 0;
  bool has_control_message = false;
  const StepStream* tagged_stream = nullptr;
  do {
    const Detour* detour = SelectDetour(port);
    LinkQueue& queue = links_[detour == nullptr ? port : detour->degraded_port].queue;
    if (queue.IsEmpty() || IsWaitingForDetour(port)) break;
    const RecordAttributes record = queue.GetFrontAttributes();
    if (record.stream != nullptr && record.stream != tagged_stream) {
      tagged_stream = record.stream;
      builder.AddStepTag(tagged_stream->tag);
    }
    // A detour may become more urgent after any record.
    const std::size_t run_budget =
        detours_.empty() ? size_limit - std::min(size_limit, builder.GetSize()) : 0;
    RecordRun run = detour == nullptr ? builder.AddRun(queue, run_budget)
                                      : builder.AddWrappedRecord(
                                            MakeDetourPrefix(detour->degraded_port, detour->path,
                                                             record.priority, queue.GetFrontSize()),
                                            queue);
    const std::size_t size = builder.GetSize() - std::exchange(counted_bytes, builder.GetSize());
    // Headers and prefixes count with the record that follows them.
    run.GetByteCount(record.category) +=
        size - std::reduce(run.byte_counts.begin(), run.byte_counts.end());
    if (detour != nullptr) {
      awaited_ports_.set(port);
      links_[port].detoured_token_bytes +=
          run.GetByteCount(ByteCategory::kDispatch) + run.GetByteCount(ByteCategory::kCombine);
    }
    has_control_message |= run.wakes_receiver;
    CountSentBytes(port, record, run);
  } while (counted_bytes < size_limit && builder.HasSpaceForRun());
  return counted_bytes == 0 ? Frame{} : builder.Seal(has_control_message);
}

void Transport::CountSentBytes(Port port, const RecordAttributes& first_record, RecordRun run) {
  LinkByteCounts& counts = links_[port].counts;
  counts.control_bytes += run.GetByteCount(ByteCategory::kControl);
  counts.dispatch_bytes += run.GetByteCount(ByteCategory::kDispatch);
  counts.combine_bytes += run.GetByteCount(ByteCategory::kCombine);
  counts.storage_bytes += run.GetByteCount(ByteCategory::kStorage);
  counts.dispatch_record_count += run.dispatch_record_count;
  if (first_record.stream != nullptr) {
    StepLinkLoad& load = first_record.stream->loads[port];
    load.dispatch_bytes += run.GetByteCount(ByteCategory::kDispatch);
    load.combine_bytes += run.GetByteCount(ByteCategory::kCombine);
  } else if (first_record.traffic_class == TrafficClass::kStep) {
    // Backups carry no step tag; they mostly belong to the oldest step of their job.
    const auto stream = std::ranges::find_if(streams_, [&](const StepStream& candidate) {
      return candidate.tag.job == first_record.backup_job;
    });
    if (stream == streams_.end()) return;
    stream->loads[port].combine_bytes += run.GetByteCount(ByteCategory::kStorage);
  }
}

}  // namespace hulmesh
