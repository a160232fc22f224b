#pragma once

#include <unordered_map>

#include "protocol/client_messages.h"

namespace hulmesh {

// Decides when the requests that are queued for a worker become a batch. Each batch costs two
// wake-ups and a call of the worker's function, and its replies travel in frames of their own. So
// the requests wait for those of the other sources that send many rows in every call, and for all
// that a source has announced.
//
// A cycle has at most one call of each source; it is one step if they all belong to one job.
// Measurements: journal/expert-batching.md.
class ExpertBatcher {
 public:
  // A batch of this size and its outputs still fit the cache of a core.
  static constexpr std::size_t kMaxBatchBytes = 768 << 10;
  // A source that had this many slots in each of the last two cycles rarely has none in the next.
  static constexpr std::uint32_t kMinAwaitedSlotCount = 8;
  // The delay is also limited to half of the previous cycle.
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);

  void AddRequest(MachineId source, const CallId& call, std::span<const SlotAssignment> slots,
                  std::size_t byte_count, Time now);
  // Returns when to call EndBatch, or kNever if no request is queued.
  [[nodiscard]] Time GetDeadline() const;
  ExpertBatchEnd EndBatch();

 private:
  struct SourceHistory {
    CallId call;
    std::uint32_t slot_count = 0;  // In this cycle.
    std::uint32_t previous_slot_count = 0;
    // Its announced slots that are missing or, until its first request, those of the last cycle.
    std::uint32_t awaited_slot_count = 0;
  };

  void BeginCycle(Time now);

  std::unordered_map<MachineId, SourceHistory> sources_;
  std::uint32_t awaited_slot_count_ = 0;    // Of all sources.
  std::uint32_t remaining_slot_count_ = 0;  // Until this cycle is as large as the previous one.
  bool has_unannounced_slots_ = false;      // In this cycle.
  Time cycle_start_{};
  Duration max_delay_{};
  Time batch_start_ = kNever;
  std::size_t batch_bytes_ = 0;
};

// Returns for each expert how many of `expert_ids` go to its host, or 0 if they are too few to
// announce or depend on a choice among replicas. Returns nothing in a large cluster, where a source
// is a small part of any batch.
[[nodiscard]] std::vector<std::uint16_t> CountAnnouncedSlots(const Placement& placement,
                                                             int machine_count, int layer,
                                                             std::span<const ExpertId> expert_ids);

}  // namespace hulmesh
