// The methods of Transport that turn queued records into frames, and frames into records.
#include "base/hash.h"
#include "transport/transport.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxBudgetBytes = kMaxFrameBytes / 4;
// A degraded link keeps the records that it can send within this time.
constexpr double kRetainedBacklogSeconds = 0.005;

// The low bits of the checksum depend on the size alone. Otherwise a receiver would wait for the
// end of a frame whose size is corrupt, and the heartbeats inside that frame would keep the link
// live.
constexpr std::uint64_t kSizeCheckMask = 0xFFFF;

std::uint64_t HashFrame(ByteView frame) {
  return (HashBytes(frame.subspan(sizeof(std::uint64_t))) & ~kSizeCheckMask) |
         (MixBits(frame.size()) & kSizeCheckMask);
}

// Writes the header of `frame`.
ByteView SealFrame(std::span<std::uint8_t> frame, Epoch epoch) {
  StoreUnaligned(frame.data(),
                 FrameHeader{.size = static_cast<std::uint32_t>(frame.size()), .epoch = epoch});
  StoreUnaligned(frame.data(), HashFrame(frame));
  return frame;
}

std::uint8_t* GetFrameBuffer() {
  thread_local const auto kBuffer = std::make_unique_for_overwrite<std::uint8_t[]>(kMaxFrameBytes);
  return kBuffer.get();
}

template <typename Header>
std::uint8_t* WriteHeader(const Header& header, std::uint8_t* output) {
  StoreUnaligned(output, header);
  return output + sizeof(header);
}

}  // namespace

Bytes MakeEmptyFrame() {
  Bytes frame(sizeof(FrameHeader));
  SealFrame(frame, 0);
  return frame;
}

std::size_t Transport::HandleLinkBytes(Port port, ByteView bytes, Time now) {
  std::size_t offset = 0;
  while (bytes.size() - offset >= sizeof(FrameHeader)) {
    const auto header = LoadUnaligned<FrameHeader>(&bytes[offset]);
    const std::size_t size = header.size;
    Require<CorruptData>(size >= sizeof(header) && size <= kMaxFrameBytes,
                         "frame size={} is outside [{}, {}]", size, sizeof(header), kMaxFrameBytes);
    Require<CorruptData>(((header.checksum ^ MixBits(size)) & kSizeCheckMask) == 0,
                         "frame size={} fails its checksum", size);
    if (bytes.size() - offset < size) break;
    const ByteView frame = bytes.subspan(offset, size);
    offset += size;
    Require<CorruptData>(HashFrame(frame) == header.checksum, "frame of size={} fails its checksum",
                         size);

    StepStream* stream = nullptr;
    std::uint64_t generation = closed_stream_generation_;
    std::optional<StepTag> tag;
    const auto resolve_stream = [&] {
      generation = closed_stream_generation_;
      stream = tag ? FindStream(*tag) : nullptr;
      if (tag && stream == nullptr && !listener_.IsStepDecided(tag->GetKey())) {
        stream = &OpenStream(*tag, now);
      }
    };
    for (ByteView records = frame.subspan(sizeof(header)); !records.empty();) {
      const ByteView record = TakeRecord(records);
      const RecordType type = LoadUnaligned<RecordHeader>(record.data()).GetType();
      // The comparison is repeated because a record of this frame may start the frame's epoch.
      const bool is_current = header.epoch == epoch_ && is_member_;
      if (type == RecordType::kPadding || (type != RecordType::kLinkMessage && !is_current))
        continue;
      if (type == RecordType::kLinkMessage || type == RecordType::kEpochMessage) {
        listener_.HandleNeighborMessage(port, record.subspan(sizeof(RecordHeader)));
      } else if (type == RecordType::kStepTag) {
        tag = ReadHeader<StepTagRecord>(record).tag;
        const int layer = tag->layer;
        Require<CorruptData>(layer < config_.layer_count, "step tag has layer={}", layer);
        resolve_stream();
      } else {
        if (generation != closed_stream_generation_) resolve_stream();
        HandleRecord(port, record, stream);
      }
    }
  }
  return offset;
}

const Detour* Transport::SelectDetour(Port port) const {
  const Link& link = links_[port];
  for (const Detour& detour : detours_) {
    if (detour.path.front() != port || !link.is_in_epoch) continue;
    const LinkQueue& queue = links_[detour.degraded_port].queue;
    const double retained_bytes =
        kRetainedBacklogSeconds * config_.link_bytes_per_second * detour.degraded_capacity;
    if (static_cast<double>(queue.GetByteCount()) > retained_bytes &&
        queue.GetFront().allows_detour &&
        (link.queue.IsEmpty() || queue.GetFrontRank() < link.queue.GetFrontRank())) {
      return &detour;
    }
  }
  return nullptr;
}

std::size_t Transport::GetQueuedBytes(Port port) const {
  const Detour* detour = SelectDetour(port);
  return links_[port].queue.GetByteCount() +
         (detour == nullptr ? 0 : links_[detour->degraded_port].queue.GetByteCount());
}

std::uint8_t* Transport::WriteDetourPrefix(const Detour& detour, const QueuedRecord& record,
                                           std::uint8_t* output) const {
  const std::size_t size =
      sizeof(RoutedHeader) + detour.path.size() + sizeof(DetourHeader) + record.GetSize();
  output = WriteHeader(RoutedHeader{.header = {RecordType::kRouted, size},
                                    .sender = machine_,
                                    .channel = Channel::kDetour,
                                    .hop_count = static_cast<std::uint16_t>(detour.path.size()),
                                    .next_hop = 1},
                       output);
  output = std::copy(detour.path.begin(), detour.path.end(), output);
  const Endpoint neighbor =
      config_.topology.GetEndpoint(MakeLinkId(machine_, detour.degraded_port));
  return WriteHeader(DetourHeader{neighbor.port, record.priority}, output);
}

ByteView Transport::FillFrame(Port port, std::size_t budget_bytes, Time now) {
  std::uint8_t* const frame = GetFrameBuffer();
  std::uint8_t* const budget_end = frame + std::min(budget_bytes, kMaxBudgetBytes);
  std::uint8_t* end = frame + sizeof(FrameHeader);
  std::uint8_t* counted_end = frame;
  const StepStream* tagged_stream = nullptr;
  do {
    const Detour* detour = SelectDetour(port);
    LinkQueue& queue = links_[detour == nullptr ? port : detour->degraded_port].queue;
    if (queue.IsEmpty()) break;
    const QueuedRecord& record = queue.GetFront();
    if (record.stream != nullptr && record.stream != tagged_stream) {
      tagged_stream = record.stream;
      end = WriteHeader(
          StepTagRecord{{RecordType::kStepTag, sizeof(StepTagRecord)}, tagged_stream->tag}, end);
    }
    if (detour != nullptr) end = WriteDetourPrefix(*detour, record, end);
    HULMESH_CHECK(end + record.GetSize() <= frame + kMaxFrameBytes, "record size={}",
                  record.GetSize());
    end = record.CopyTo(end);
    CountSentBytes(port, record, end - counted_end, now);
    counted_end = end;
    queue.Pop();
  } while (end < budget_end);
  if (counted_end == frame) return {};

  return SealFrame({frame, end}, epoch_);
}

void Transport::CountSentBytes(Port port, const QueuedRecord& record, std::size_t size, Time now) {
  LinkByteCounts& counts = links_[port].counts;
  switch (record.category) {
    case ByteCategory::kControl:
      counts.control_bytes += size;
      return;
    case ByteCategory::kStorage:
      counts.storage_bytes += size;
      // Backups carry no step tag; they mostly belong to the oldest step.
      if (record.traffic_class == TrafficClass::kBackup && !streams_.empty()) {
        streams_.front().loads[port].combine_bytes += size;
      }
      return;
    case ByteCategory::kDispatch:
      counts.dispatch_bytes += size;
      ++counts.dispatch_record_count;
      record.stream->loads[port].dispatch_bytes += size;
      break;
    case ByteCategory::kCombine:
      counts.combine_bytes += size;
      record.stream->loads[port].combine_bytes += size;
      break;
  }
  record.stream->loads[port].last_send_time = now;
}

}  // namespace hulmesh
