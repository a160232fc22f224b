#pragma once

#include <deque>

#include "protocol/outcome.h"

namespace hulmesh {

// The latest outcomes, without gaps.
class OutcomeHistory {
 public:
  // Machines and etcd keep this many outcomes.
  static constexpr std::size_t kLength = 128;

  [[nodiscard]] std::uint64_t GetDecidedStepCount() const { return first_step_ + outcomes_.size(); }
  [[nodiscard]] StepId GetFirstStep() const { return first_step_; }

  // Requires `outcome.step >= GetDecidedStepCount()`. A gap discards all earlier outcomes.
  const Outcome& Append(Outcome outcome) {
    if (outcome.step > GetDecidedStepCount()) {
      outcomes_.clear();
      first_step_ = outcome.step;
    } else if (outcomes_.size() == kLength) {
      outcomes_.pop_front();
      ++first_step_;
    }
    return outcomes_.emplace_back(std::move(outcome));
  }

  // The lookups return nullptr if nothing matches.
  [[nodiscard]] const Outcome* Find(StepId step) const {
    return step >= first_step_ && step < GetDecidedStepCount() ? &outcomes_[step - first_step_]
                                                               : nullptr;
  }
  [[nodiscard]] const Outcome* Find(const StepKey& key) const {
    return FindLatest([&](const Outcome& outcome) { return outcome.key == key; });
  }
  template <typename Predicate>
  [[nodiscard]] const Outcome* FindLatest(Predicate predicate) const {
    const auto found = std::find_if(outcomes_.rbegin(), outcomes_.rend(), predicate);
    return found == outcomes_.rend() ? nullptr : &*found;
  }
  // Returns the sequence number after all those of `group` in the history.
  [[nodiscard]] std::uint32_t GetNextSequence(std::uint64_t group) const {
    std::uint32_t sequence = 0;
    for (const Outcome& outcome : outcomes_) {
      if (outcome.key.group == group) sequence = std::max(sequence, outcome.key.sequence + 1);
    }
    return sequence;
  }

 private:
  StepId first_step_ = 0;
  std::deque<Outcome> outcomes_;
};

}  // namespace hulmesh
