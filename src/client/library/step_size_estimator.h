#pragma once

#include <algorithm>
#include <unordered_map>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Estimates how many slots the current step still sends to a worker's rank, from the smaller of the
// last two steps. An ExpertBatchEnd covers only its own shard, and the others may not have begun.
// A step has at most one call of each source. Not thread-safe. Measurements:
// journal/client-path.md.
class StepSizeEstimator {
 public:
  void AddRequest(MachineId source, const CallId& call, std::uint32_t slot_count) {
    SourceHistory& history = sources_[source];
    if (history.call.job != call.job || history.call.index < call.index) {
      if (history.step_number == step_number_) BeginStep();
      history = {call, step_number_};
    }
    slot_count_ += slot_count;
  }

  [[nodiscard]] std::uint32_t GetRemainingSlotCount() const {
    return expected_slot_count_ - std::min(expected_slot_count_, slot_count_);
  }

 private:
  struct SourceHistory {
    CallId call;  // The latest one.
    std::uint64_t step_number = 0;
  };

  void BeginStep() {
    ++step_number_;
    expected_slot_count_ = std::min(previous_slot_count_, slot_count_);
    previous_slot_count_ = std::exchange(slot_count_, 0);
  }

  std::unordered_map<MachineId, SourceHistory> sources_;
  std::uint64_t step_number_ = 1;
  std::uint32_t slot_count_ = 0;
  std::uint32_t previous_slot_count_ = 0;
  std::uint32_t expected_slot_count_ = 0;
};

}  // namespace hulmesh::internal
