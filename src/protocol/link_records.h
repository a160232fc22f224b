#pragma once

#include "base/check.h"
#include "base/types.h"
#include "protocol/outcome.h"
#include "protocol/wire_sizes.h"

// The bytes on a link are frames: a FrameHeader and then whole records.
namespace hulmesh {

enum class RecordType : std::uint8_t {
  kPadding = 1,   // A heartbeat or a rate probe.
  kLinkMessage,   // A control message for the neighbor, valid in any epoch.
  kEpochMessage,  // A control message for the neighbor. This and kRouted need the frame's epoch.
  kRouted,        // A source-routed message or a detour.
  kStepTag,       // Names the step of the records that follow in the frame.
  kDispatch,
  kTerm,         // A combine record with one BF16 term, which may be compressed.
  kPartialSum,   // A combine record with an encoded sum.
  kUnavailable,  // A combine record whose payload is one or more UnavailableSlots.
  kDelivered,    // Two-call mode: the token has reached the subtree, whose hosts took `slots`.
};

[[nodiscard]] constexpr bool IsStepRecord(RecordType type) {
  return type >= RecordType::kDispatch && type <= RecordType::kDelivered;
}

// The consumer of a routed record, which also sets its priority.
enum class Channel : std::uint8_t {
  kControl,
  kStorageControl,
  kBackup,  // Starts with a BackupHeader. May take a detour and so change order.
  kFetch,   // All fetches together take turns like one job.
  kBulk,
  kDetour,
};

// Why a host gives no term for a slot.
enum class UnavailableReason : std::uint8_t {
  // These three exclude no host, and may come from a relay. The source sends the token again.
  kTermsMissing,  // The worker has returned none, because another slot of its request failed.
  kRowDropped,    // A buffer had no space for the token's row.
  kSumDropped,    // A buffer had no space for a sum of terms.
  kNoWorker,      // None is attached.
  kStarting,      // The worker is about to reconnect or has not confirmed its first load.
  kFailed,        // The worker is paused, has exited, has raised or does not hold the expert.
  kOtherModel,    // The worker's model id is not the job's.
  kOwnerChanged,  // The same, for a worker without a model id that has come after the job's start.
  kPastBarrier,   // Two-call mode: the host's caller already has its tokens.
};

[[nodiscard]] constexpr bool IsDrop(UnavailableReason reason) {
  return reason <= UnavailableReason::kSumDropped;
}

[[nodiscard]] inline std::uint64_t HashModelId(const std::string& model_id) {
  return HashBytes({reinterpret_cast<const std::uint8_t*>(model_id.data()), model_id.size()});
}

#pragma pack(push, 1)

struct FrameHeader {
  std::uint64_t checksum = 0;  // 48 bits of `epoch` and the records, and 16 of `size`.
  std::uint32_t size = 0;      // With this header.
  Epoch epoch = 0;
};

// The type, the size of the record with its header, and the progress of a step record: its token's
// position in the source's send order, scaled to kProgressCount values.
class RecordHeader {
 public:
  static constexpr unsigned kProgressCount = 16;

  RecordHeader() = default;
  RecordHeader(RecordType type, std::size_t size, std::uint8_t progress = 0)
      : bits_(static_cast<std::uint32_t>(size << 8U) | (progress % kProgressCount) << 4U |
              static_cast<std::uint8_t>(type)) {}
  [[nodiscard]] RecordType GetType() const { return static_cast<RecordType>(bits_ & 0xFU); }
  [[nodiscard]] std::uint8_t GetProgress() const { return (bits_ >> 4U) % kProgressCount; }
  [[nodiscard]] std::size_t GetSize() const { return bits_ >> 8U; }

 private:
  std::uint32_t bits_ = 0;
};

// Ranks that disagree on any field have different tags, so their data never meets.
struct StepTag {
  JobId job = 0;
  CallIndex index : 48 = 0;
  CallIndex open_call_count : 15 = 0;  // This and the next are those of the Submit.
  CallIndex has_high_priority : 1 = 0;
  LogPosition start_position = 0;  // Of the job's start, which accepted the workers' owners.
  std::uint64_t model_hash = 0;    // HashModelId of that start's model id.
  std::uint16_t layer = 0;
  std::uint8_t is_two_call = 0;
  DispatchDtype dtype = DispatchDtype::kBf16;
  // The source's, when it sent the token. It is the generation of all handles in the token's tree.
  Epoch epoch = 0;

  [[nodiscard]] CallId GetCall() const { return {job, index}; }
  [[nodiscard]] bool IsDurable() const { return open_call_count == 0; }
  // Returns what all attempts of a token have in common.
  [[nodiscard]] StepTag RemoveEpoch() const {
    StepTag tag = *this;
    tag.epoch = 0;
    return tag;
  }
  bool operator==(const StepTag&) const = default;
};

struct StepTagRecord {
  RecordHeader header;
  StepTag tag;
};

// Followed by the encoded subtree and the row, which may be compressed.
struct DispatchHeader {
  RecordHeader header;
  std::uint32_t handle = 0;  // A ReturnHandle, which the combine record returns.
  MachineId source = 0;
  std::uint32_t token_index : 17 = 0;
  std::uint32_t route_size : 15 = 0;
};
static_assert(kMaxBatchTokenCount <= 1U << 17U);
static_assert(kMaxMachineCount * kRouteNodeBytes + kMaxTopK * kRouteSlotBytes < 1U << 15U);

struct CombineHeader {
  RecordHeader header;
  std::uint32_t handle = 0;
  SlotMask slots = 0;  // The slots that the record accounts for.
};

struct UnavailableSlots {
  SlotMask slots = 0;
  MachineId host = 0;
  UnavailableReason reason = UnavailableReason::kFailed;
};

// Followed by `hop_count` ports and the content.
struct RoutedHeader {
  RecordHeader header;
  MachineId sender = 0;
  Channel channel = Channel::kControl;
  std::uint16_t hop_count = 0;
  std::uint16_t next_hop = 0;
};

// Precedes the message of Channel::kBackup, which counts against this job's share of each link.
struct BackupHeader {
  JobId job = 0;
};

// The content of a detour is this header and one record, which is handled as if it had arrived on
// `arrival_port`.
struct DetourHeader {
  Port arrival_port = 0;
  std::uint16_t priority = 0;
};

#pragma pack(pop)

static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);
static_assert(sizeof(StepTagRecord) == kStepTagRecordBytes);
static_assert(sizeof(DispatchHeader) == kDispatchHeaderBytes);
static_assert(sizeof(CombineHeader) == kCombineHeaderBytes);
static_assert(sizeof(RoutedHeader) == kRoutedHeaderBytes);

// Returns the header at the start of `record`. Throws CorruptData if the record is too short.
template <typename Header>
[[nodiscard]] Header ReadHeader(ByteView record) {
  Require<CorruptData>(record.size() >= sizeof(Header), "record size={} is below header size={}",
                       record.size(), sizeof(Header));
  return LoadUnaligned<Header>(record.data());
}

// Returns the row, the sum or the other content after the header and the route of a step record. It
// is empty for any other record, and for one that is too short.
[[nodiscard]] inline ByteView GetPayload(ByteView record) {
  const RecordType type = ReadHeader<RecordHeader>(record).GetType();
  std::size_t offset = IsStepRecord(type) ? sizeof(CombineHeader) : record.size();
  if (type == RecordType::kDispatch) {
    offset = sizeof(DispatchHeader);
    if (record.size() >= offset) offset += LoadUnaligned<DispatchHeader>(record.data()).route_size;
  }
  return record.subspan(std::min(offset, record.size()));
}

// Removes the first record from `records`. Throws CorruptData.
[[nodiscard]] inline ByteView TakeRecord(ByteView& records) {
  const std::size_t size = ReadHeader<RecordHeader>(records).GetSize();
  Require<CorruptData>(size >= sizeof(RecordHeader) && size <= records.size(),
                       "record size={} is outside [4, {}]", size, records.size());
  const ByteView record = records.first(size);
  records = records.subspan(size);
  return record;
}

}  // namespace hulmesh
