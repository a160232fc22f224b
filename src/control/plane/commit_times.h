#pragma once

#include <map>

#include "base/types.h"

namespace hulmesh {

// How long etcd took to record each of the latest steps that this machine decided.
class CommitTimes {
 public:
  static constexpr std::size_t kMaxStepCount = 128;

  void RecordSteps(StepId begin_step, StepId end_step, Duration duration) {
    for (StepId step = begin_step; step < end_step; ++step) {
      if (durations_.size() == kMaxStepCount) durations_.erase(durations_.begin());
      durations_.emplace_hint(durations_.end(), step, duration);
    }
  }
  // Returns 0 for any other step.
  [[nodiscard]] Duration GetDuration(StepId step) const {
    const auto found = durations_.find(step);
    return found == durations_.end() ? Duration{} : found->second;
  }

 private:
  std::map<StepId, Duration> durations_;
};

}  // namespace hulmesh
