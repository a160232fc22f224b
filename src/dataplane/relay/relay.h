#pragma once

#include <unordered_map>
#include <vector>

#include "base/cache_lines.h"
#include "base/slab.h"
#include "dataplane/api/buffer_limit.h"
#include "dataplane/relay/sum_list.h"
#include "dataplane/transport/transport.h"
#include "protocol/client_messages.h"
#include "routing/router.h"

namespace hulmesh {

class Relay;

// A token that has arrived at a host of some of its experts.
struct ExpertWork {
  Relay* relay = nullptr;
  std::uint32_t handle = 0;  // For the relay's AddTerms and AddUnavailableSlots.
  MachineId source = 0;
  std::uint32_t token_index = 0;
  std::span<const SlotAssignment> slots;
  ByteView row;
};

[[nodiscard]] inline SlotMask GetSlotMask(std::span<const SlotAssignment> slots) {
  SlotMask mask = 0;
  for (const SlotAssignment& slot : slots) mask |= 1U << slot.slot;
  return mask;
}

// Two-call mode: what the hosts have done with a token's slots. They have rejected all others than
// `accepted_slots`, and may take those later that are not among `failed_slots`.
struct Delivery {
  SlotMask accepted_slots = 0;
  SlotMask failed_slots = 0;
  SlotMask late_slots = 0;     // Those of `failed_slots` whose hosts have passed the barrier.
  SlotMask dropped_slots = 0;  // They have not reached their hosts, which have not rejected them.
};

// The limits that the relays of one shard share.
struct RelayBuffers {
  RelayBuffers(MemoryAdmission& admission, const Time& now, int sharing_count)
      : memory(admission),
        queue_limit(memory, now, sharing_count),
        sum_limit(memory, now, sharing_count),
        entry_limit(memory, now, sharing_count) {}

  struct JobSums {
    std::size_t relay_count = 0;
    std::ptrdiff_t byte_count = 0;
    std::ptrdiff_t one_call_count = 0;  // In the current epoch.
  };

  MemoryAdmission& memory;
  BufferLimit queue_limit;
  BufferLimit sum_limit;
  BufferLimit entry_limit;
  std::size_t entry_bytes = 0;  // Of one-call steps, beyond the initial entries of each relay.
  std::ptrdiff_t held_sum_bytes = 0;
  std::unordered_map<JobId, JobSums> job_sums;  // Those sums, for each job that has a relay.
};

// No method may start a token.
class RelayListener {
 public:
  virtual ~RelayListener() = default;

  // Must lead to one answer for each slot, in this call or later. The result matters only
  // in a two-call step.
  virtual Delivery RunExperts(const ExpertWork& work) = 0;
  // All slots of a token that StartToken sent are answered. `sums` cover them if `unavailable` is
  // empty.
  virtual void HandleTokenComplete(const Relay& relay, std::uint32_t source_handle,
                                   std::span<const UnavailableSlots> unavailable,
                                   std::span<const PartialSumView> sums) = 0;
  // Two-call mode: such a token has reached all its hosts.
  virtual void HandleTokenDelivered(const Relay& relay, std::uint32_t source_handle,
                                    const Delivery& delivery) = 0;
};

// One machine's part in the trees of the tokens that one step has sent in one epoch. It copies each
// token to its children, and sends the exact sum of their results and its own to the parent. Rows
// are compressed where they enter a link and decompressed where they are used. An entry's index is
// reused only after all its answers have arrived, so no answer can reach another token. A row or
// a sum that finds its buffer full is dropped, and its slots are answered as such. Methods that
// take records throw CorruptData.
class Relay {
 public:
  // The references must outlive the relay. Its destruction drops its queued records.
  // `total_open_token_count` includes its open tokens.
  Relay(const ClusterConfig& config, MachineId machine, const StepTag& tag, Transport& transport,
        StepTraffic& traffic, RelayBuffers& buffers, RelayListener& listener,
        std::size_t& total_open_token_count);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  [[nodiscard]] static Relay& GetOwner(const StepStream& stream) {
    return *static_cast<Relay*>(stream.owner);
  }
  [[nodiscard]] StepStream& GetStream() const { return stream_; }
  [[nodiscard]] const StepTag& GetTag() const { return stream_.tag; }
  [[nodiscard]] std::size_t GetOpenTokenCount() const { return open_token_count_; }
  [[nodiscard]] bool AwaitsAnswer() const { return open_token_count_ + transit_token_count_ > 0; }
  // True if no answer is awaited and no record is queued, so that a new relay can take its place.
  [[nodiscard]] bool IsIdle() const;
  // While it is set, each row that arrives is dropped.
  void SetDropsRows(bool drops_rows) { drops_rows_ = drops_rows; }
  // Set once a two-call step does not fit this machine, or one below it in a tree. It follows each
  // later Delivery to its source.
  [[nodiscard]] const std::optional<MemoryShortage>& GetShortage() const { return shortage_; }
  void SetShortage(const MemoryShortage& shortage) { shortage_ = shortage; }
  // From now on, `total_open_token_count` includes its open tokens instead of the previous total.
  void EndEpoch(std::size_t& total_open_token_count);

  // Sends one of this machine's tokens down `route`, which must have at least one slot.
  void StartToken(std::uint32_t source_handle, std::uint32_t token_index, std::uint8_t progress,
                  ByteView route, ByteView row);
  // Takes consecutive dispatch and combine records.
  void HandleRecords(Port port, std::span<const ReceivedRecord> records);
  // Takes a record that a detour is about to queue for `port`. If the queue has no space for it,
  // returns a small record that reports the drop, and otherwise an empty one.
  [[nodiscard]] Bytes ReplaceDetouredRecord(Port port, ByteView record);
  // Answers `slots` with BF16 rows whose sum stands for them: at least one, and at most one a slot.
  void AddTerms(std::uint32_t handle, SlotMask slots, ByteView terms);
  // The same without a copy: the caller writes a BF16 row for each slot, and then answers them.
  [[nodiscard]] std::uint8_t* AllocateTerm(std::uint32_t handle);
  void AddAllocatedTerms(std::uint32_t handle, SlotMask slots) { AddAnswer(handle, slots, {}, {}); }
  // Answers `slots` without terms, because of `failed_slots`, which are some of them.
  void AddUnavailableSlots(std::uint32_t handle, SlotMask slots, SlotMask failed_slots,
                           UnavailableReason reason);

 private:
  static constexpr Port kLocalPort = kPortCount;
  // They need no admission. One token may need an entry for each slot.
  static constexpr std::uint32_t kInitialEntryCount = 2 * kMaxTopK;

  // One token that starts here, has a slot here or branches here.
  struct alignas(kCacheLineBytes) Entry {
    std::uint32_t parent_handle = 0;
    Port parent_port = 0;
    std::uint8_t progress = 0;
    std::uint8_t undelivered_count = 0;  // Two-call mode: of the children and this machine.
    bool has_unavailable_slots = false;
    SlotMask slots = 0;
    SlotMask missing_slots = 0;  // 0 for a free entry.
    Delivery delivery;
    SumList held_sums;
  };

  // Returns the entry that a combine record names, or nullptr.
  [[nodiscard]] const Entry* FindEntry(const ReceivedRecord& record) const;
  // Forwards a record that needs no entry, or returns false.
  [[nodiscard]] bool ForwardTransitRecord(Port port, const ReceivedRecord& record);
  void HandleRecord(Port port, const ReceivedRecord& record);
  void SendDispatch(Port port, DispatchHeader header, ByteView route, const HashedBytes& row);
  void DistributeToken(Port parent_port, DispatchHeader header, ByteView route,
                       const HashedBytes& row);
  [[nodiscard]] Entry& GetEntry(std::uint32_t handle);
  [[nodiscard]] bool HasQueueSpace(Port port);
  [[nodiscard]] bool HasSumSpace();
  // True if the new entry `handle` may stay open.
  [[nodiscard]] bool HasEntrySpace(std::uint32_t handle);
  // Both may be negative.
  void CountHeldSums(std::ptrdiff_t count, std::ptrdiff_t byte_count);
  void ClearSums(Entry& entry);
  void AddDelivery(std::uint32_t handle, const Delivery& delivery);
  // The spans need to stay valid only during the call.
  void AddAnswer(std::uint32_t handle, SlotMask slots,
                 std::span<const UnavailableSlots> unavailable,
                 std::span<const PartialSumView> sums);
  void CloseEntry(std::uint32_t handle);
  void SendSum(const Entry& entry, std::span<const PartialSumView> sums);
  void SendToParent(const Entry& entry, RecordType type, SlotMask slots,
                    const HashedBytes& payload);
  [[nodiscard]] Bytes MakeSumDropRecord(CombineHeader header) const;
  // Replaces a sum for which the queue has no space.
  void SendAnswer(Port port, const CombineHeader& header, const HashedBytes& payload);

  const ClusterConfig& config_;
  const MachineId machine_;
  Transport& transport_;
  StepStream& stream_;
  StepTraffic& traffic_;
  RelayBuffers& buffers_;
  RelayBuffers::JobSums& job_sums_;
  RelayListener& listener_;
  Slab<Entry> entries_;  // Indexed by handle.
  std::unordered_map<std::uint32_t, std::vector<UnavailableSlots>>
      unavailable_slots_;                // By handle.
  std::size_t open_token_count_ = 0;     // With an entry.
  std::size_t transit_token_count_ = 0;  // Without one.
  std::size_t* total_open_token_count_;
  bool counts_one_call_sums_;  // In `job_sums_`.
  std::ptrdiff_t held_sum_count_ = 0;
  std::ptrdiff_t held_sum_bytes_ = 0;
  std::uint32_t admitted_entry_count_ = kInitialEntryCount;
  std::size_t entry_bytes_ = 0;  // In `buffers_`.
  std::optional<MemoryShortage> shortage_;
  bool drops_rows_ = false;
};

}  // namespace hulmesh
