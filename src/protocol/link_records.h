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
  kEpochMessage,  // A control message for the neighbor. This and all later types need the epoch.
  kRouted,        // A source-routed message or a detour.
  kStepTag,       // Names the step of the records that follow in the frame.
  kDispatch,
  kTerm,        // A combine record with one plain BF16 term.
  kPartialSum,  // A combine record with an encoded sum.
  kRefusal,     // A combine record whose payload is the SlotMask of the refused slots.
  kDelivered,   // Two-call mode: the token has reached all experts of the subtree.
};

[[nodiscard]] constexpr bool IsStepRecord(RecordType type) {
  return type >= RecordType::kDispatch && type <= RecordType::kDelivered;
}

// The consumer of a routed record, which also sets its priority.
enum class Channel : std::uint8_t {
  kControl,
  kStorageControl,
  kOrderedBackup,
  kBackup,  // May take a detour and so change order.
  kBulk,
  kDetour,
};

#pragma pack(push, 1)

struct FrameHeader {
  std::uint64_t checksum = 0;  // 48 bits of `epoch` and the records, and 16 of `size`.
  std::uint32_t size = 0;      // With this header.
  Epoch epoch = 0;
};

// The type, and the size of the record with its header.
class RecordHeader {
 public:
  RecordHeader() = default;
  RecordHeader(RecordType type, std::size_t size)
      : bits_(static_cast<std::uint32_t>(size << 8U) | static_cast<std::uint8_t>(type)) {}
  [[nodiscard]] RecordType GetType() const { return static_cast<RecordType>(bits_ & 0xFFU); }
  [[nodiscard]] std::size_t GetSize() const { return bits_ >> 8U; }

 private:
  std::uint32_t bits_ = 0;
};

// Ranks that disagree on the layer or the mode have different tags, so their data never meets.
struct StepTag {
  std::uint64_t group = 0;
  std::uint32_t sequence = 0;
  std::uint16_t layer = 0;
  std::uint8_t is_two_call = 0;

  [[nodiscard]] CallId GetKey() const { return {group, sequence}; }
  bool operator==(const StepTag&) const = default;
};

struct StepTagRecord {
  RecordHeader header;
  StepTag tag;
};

// Followed by the encoded subtree and the row.
struct DispatchHeader {
  RecordHeader header;
  std::uint8_t progress = 0;  // The token's position in its source's send order, scaled to 0-255.
  std::uint32_t handle = 0;   // The sender's relay entry; the combine record returns it.
  MachineId source = 0;
  std::uint32_t token_index = 0;
};

struct CombineHeader {
  RecordHeader header;
  std::uint32_t handle = 0;
  SlotMask slots = 0;  // The slots that the record accounts for.
};

// Followed by `hop_count` ports and the content.
struct RoutedHeader {
  RecordHeader header;
  MachineId sender = 0;
  Channel channel = Channel::kControl;
  std::uint16_t hop_count = 0;
  std::uint16_t next_hop = 0;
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
