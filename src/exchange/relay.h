#pragma once

#include <vector>

#include "base/cache_lines.h"
#include "base/slab.h"
#include "exchange/sum_list.h"
#include "protocol/client_messages.h"
#include "transport/transport.h"

namespace hulmesh {

// A token that has arrived at a host of some of its experts.
struct ExpertWork {
  StepTag tag;
  std::uint32_t handle = 0;  // For Relay::AddTerms.
  MachineId source = 0;
  std::uint32_t token_index = 0;
  std::span<const SlotAssignment> slots;
  ByteView row;

  [[nodiscard]] SlotMask GetSlotMask() const {
    SlotMask mask = 0;
    for (const SlotAssignment& slot : slots) mask |= 1U << slot.slot;
    return mask;
  }
};

class RelayListener {
 public:
  virtual ~RelayListener() = default;

  // Must lead to Relay::AddTerms for the slots, in this call or later.
  virtual void RunExperts(const ExpertWork& work) = 0;
  // A token of this machine is complete. `sums` cover all its slots unless `refused_slots` is set.
  virtual void HandleTokenComplete(const CallId& key, std::uint32_t token_index,
                                   SlotMask refused_slots,
                                   std::span<const PartialSumView> sums) = 0;
  // Two-call mode: a token of this machine has reached all its experts.
  virtual void HandleTokenDelivered(const CallId& key) = 0;
};

// One machine's part in the trees of one step in one epoch. It copies each token to its children,
// and sends the exact sum of their results and its own to the parent. Methods that take records
// throw CorruptData.
class Relay {
 public:
  // The references must outlive the relay.
  Relay(const ClusterConfig& config, Transport& transport, StepStream& stream,
        RelayListener& listener);

  [[nodiscard]] const StepStream& GetStream() const { return stream_; }
  [[nodiscard]] std::size_t GetOpenTokenCount() const { return open_token_count_; }

  // Sends one of this machine's tokens down `route`, which must have at least one slot.
  void StartToken(MachineId source, std::uint32_t token_index, std::uint8_t progress,
                  ByteView route, ByteView row);
  // Takes consecutive dispatch and combine records.
  void HandleRecords(Port port, ByteView records);
  // Adds BF16 rows whose sum stands for `slots`. No rows refuse the slots.
  void AddTerms(std::uint32_t handle, SlotMask slots, ByteView terms);

 private:
  static constexpr Port kLocalPort = kPortCount;

  // One token that passes through this machine.
  struct alignas(kCacheLineBytes) Entry {
    std::uint32_t parent_handle = 0;  // The token index at the source.
    Port parent_port = 0;
    std::uint8_t progress = 0;
    std::uint8_t undelivered_count = 0;  // Children that have not sent kDelivered.
    SlotMask slots = 0;
    SlotMask missing_slots = 0;  // 0 for a free entry.
    SlotMask refused_slots = 0;
    SumList held_sums;
  };

  // Returns the entry that a combine record names, or nullptr.
  [[nodiscard]] const Entry* FindEntry(ByteView record) const;
  void HandleRecord(Port port, ByteView record);
  void DistributeToken(Port parent_port, DispatchHeader header, ByteView route, ByteView row);
  [[nodiscard]] Entry& GetEntry(std::uint32_t handle);
  void HandleDelivered(Entry& entry);
  // `sums` need to stay valid only during the call.
  void AddContribution(std::uint32_t handle, SlotMask slots, SlotMask refused_slots,
                       std::span<const PartialSumView> sums);
  void SendSum(const Entry& entry, std::span<const PartialSumView> sums);
  void SendToParent(const Entry& entry, RecordType type, ByteView payload);

  const ClusterConfig& config_;
  Transport& transport_;
  StepStream& stream_;
  RelayListener& listener_;
  Slab<Entry> entries_;  // Indexed by handle.
  std::size_t open_token_count_ = 0;
  std::vector<SlotAssignment> local_slots_;
};

}  // namespace hulmesh
