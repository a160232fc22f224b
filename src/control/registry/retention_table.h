#pragma once

#include <vector>

#include "base/range_set.h"
#include "protocol/log_entries.h"

namespace hulmesh {

// The state of the log at a RetentionAdvanced entry.
struct RetentionMarker {
  LogPosition position = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t serving_milliseconds = 0;
  HULMESH_FIELDS(position, decided_step_count, serving_milliseconds)
};

// The outcomes of [begin_step, end_step) stay until `machines` have returned and identified their
// copies. Later outcomes cannot match the seals that they hold.
struct OutcomePin {
  MachineSet machines;
  StepId begin_step = 0;
  StepId end_step = 0;
  HULMESH_FIELDS(machines, begin_step, end_step)
};

// An entry of the decision log. It replaces the outcomes that are kept for a member whose disk has
// not synced what they mean for its copies.
struct MemberOutcomesPinned {
  MachineId machine = 0;
  RangeSet::Range steps;  // Empty for none.
  HULMESH_FIELDS(machine, steps)
};

// Says which outcomes etcd must keep, as a function of the log.
class RetentionTable {
 public:
  // Returns the marker whose position the members must make durable next.
  [[nodiscard]] const RetentionMarker& GetLatestMarker() const { return markers_.back(); }
  // Ascending; without those before the expired steps.
  [[nodiscard]] const std::vector<RetentionMarker>& GetMarkers() const { return markers_; }
  [[nodiscard]] RangeSet GetPinnedSteps() const;
  // Returns those of the machine's latest MemberOutcomesPinned.
  [[nodiscard]] RangeSet::Range GetPinnedSteps(MachineId member) const;
  // Returns the steps that have not expired, or that have been pinned since before their expiry.
  [[nodiscard]] RangeSet GetRetainedSteps(std::uint64_t decided_step_count) const;
  [[nodiscard]] std::uint64_t GetExpiredStepCount() const { return expired_step_count_; }

  // Keeps the pins that begin before `awaited_end_step`, below which outcomes may still be
  // imported.
  void ApplyEntry(const RetentionAdvanced& entry, const RetentionMarker& marker,
                  const MachineSet& members, StepId awaited_end_step = 0);
  void PinOutcomes(const MachineSet& evicted_machines, std::uint64_t decided_step_count);
  void ApplyEntry(const MemberOutcomesPinned& entry);

  // A trailing field of the snapshot, which is not part of this class's encoding.
  std::vector<MemberOutcomesPinned> member_pins;

 private:
  std::vector<RetentionMarker> markers_ = std::vector<RetentionMarker>(1);
  std::vector<OutcomePin> pins_;
  std::uint64_t durable_step_count_ = 0;
  std::uint64_t expired_step_count_ = 0;

 public:
  HULMESH_FIELDS(markers_, pins_, durable_step_count_, expired_step_count_)
};

}  // namespace hulmesh
