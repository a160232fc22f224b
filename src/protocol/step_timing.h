#pragma once

#include <algorithm>

#include "base/serialization.h"
#include "base/types.h"

// These types are stored in etcd, so a change needs a new format version.
namespace hulmesh {

using Microseconds = std::uint32_t;     // A duration, which saturates at 71 minutes.
using UnixMilliseconds = std::int64_t;  // A time on the root's wall clock, for display only.

[[nodiscard]] inline Microseconds ConvertToMicroseconds(Duration duration) {
  return std::clamp<std::int64_t>(duration / std::chrono::microseconds(1), 0, UINT32_MAX);
}

// Where a step has spent its time. The phases are those of the rank that finished last, and what
// they leave of `total` is the time before that rank could start.
struct StepTiming {
  Microseconds total = 0;     // From the first rank's submission to the root's decision.
  Microseconds exchange = 0;  // From the rank's start until its tokens were finished.
  Microseconds backup = 0;    // From then until all its copies were confirmed.
  Microseconds report = 0;    // From then until the decision.
  MachineId last_rank = kNoMachine;
  bool has_epoch_change = false;  // An epoch ended while a rank had the call.
  UnixMilliseconds decision_time = 0;
  HULMESH_FIELDS(total, exchange, backup, report, last_rank, has_epoch_change, decision_time)
  bool operator==(const StepTiming&) const = default;

  // While a step is undecided, `total` and `report` end at the present.
  void AddElapsedTime(Duration elapsed) {
    total = ConvertToMicroseconds(std::chrono::microseconds(total) + elapsed);
    report = ConvertToMicroseconds(std::chrono::microseconds(report) + elapsed);
  }
  // `other` is of further ranks, and ends at the same time.
  void Merge(const StepTiming& other) {
    const StepTiming previous = *this;
    if (last_rank == kNoMachine || other.report <= report) *this = other;
    total = std::max(previous.total, other.total);
    has_epoch_change = previous.has_epoch_change || other.has_epoch_change;
  }
};

}  // namespace hulmesh
