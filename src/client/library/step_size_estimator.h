#pragma once

#include <unordered_map>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// What the current step still sends to a worker's rank.
struct RemainingSlots {
  std::uint32_t count = 0;     // An estimate.
  bool awaits_source = false;  // Some of them are announced, or of a regular source.
};

// Follows the requests of one rank, from all shards of its node. A step has at most one call of
// each source. Not thread-safe. Measurements: journal/expert-batching.md.
class StepSizeEstimator {
 public:
  void AddRequest(MachineId source, const CallId& call, std::span<const SlotAssignment> slots);
  [[nodiscard]] RemainingSlots GetRemainingSlots() const;

 private:
  struct SourceHistory {
    // Returns `slot_count` if the source has had many slots in two steps in a row, and else 0.
    [[nodiscard]] std::uint32_t GetRegularSlotCount() const;

    CallId call;                    // The latest one.
    std::uint64_t step_number = 0;  // Of its latest request.
    std::uint32_t slot_count = 0;   // In that step.
    std::uint32_t previous_slot_count = 0;
    // Its announced slots that are missing or, until its first request, those of the last step.
    std::uint32_t awaited_slot_count = 0;
  };

  void BeginStep();

  std::unordered_map<MachineId, SourceHistory> sources_;
  std::uint64_t step_number_ = 1;
  // These three are sums over all sources in this step.
  std::uint32_t awaited_slot_count_ = 0;
  std::uint32_t regular_slot_count_ = 0;
  std::uint32_t slot_count_ = 0;
  std::uint32_t previous_slot_count_ = 0;
  // Until this step is as large as the smaller of the last two.
  std::uint32_t remaining_slot_count_ = 0;
  bool has_unannounced_slots_ = false;  // In this step.
};

}  // namespace hulmesh::internal
