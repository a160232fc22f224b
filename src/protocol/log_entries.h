#pragma once

#include <string>
#include <vector>

#include "base/machine_set.h"
#include "topology/live_settings.h"
#include "topology/placement.h"

// The entries of the decision log that change the placement and the log itself. They are stored in
// etcd, so a change needs a new format version.
namespace hulmesh {

using PlacementVersion = std::uint32_t;  // 0 is the placement of the cluster's settings.

// Consecutive slots of one row of a placement.
struct SlotRun {
  std::uint32_t row = 0;
  std::uint32_t first_slot = 0;
  std::vector<ExpertId> experts;
  HULMESH_FIELDS(row, first_slot, experts)
};

// A part of the rows of the next PlacementPrepared. The first part has a nonzero `row_count`, and
// starts from the current rows or from empty slots.
struct PlacementStaged {
  std::uint32_t row_count = 0;
  std::uint32_t row_length = 0;
  bool starts_from_current = false;
  std::vector<SlotRun> runs;
  HULMESH_FIELDS(row_count, row_length, starts_from_current, runs)
};

// The workers load the additional experts of the staged rows.
struct PlacementPrepared {
  std::uint64_t request_id = 0;
  std::uint32_t timeout_milliseconds = 0;
  HULMESH_FIELDS(request_id, timeout_milliseconds)
};

// Precedes the PlacementPrepared of a request that has a basis.
struct PlacementComputed {
  std::uint64_t request_id = 0;
  bool is_for_drain = false;  // As in ApplyPlacementRequest.
  HULMESH_FIELDS(request_id, is_for_drain)
};

// Sources use the prepared placement for their next calls and retries.
struct PlacementSwitched {
  HULMESH_FIELDS()
};

// The request, whether prepared or not, changes nothing.
struct PlacementAbandoned {
  std::uint64_t request_id = 0;
  std::string error;  // Empty if the requested placement is already in use.
  HULMESH_FIELDS(request_id, error)
};

// No undecided call uses the previous placement, so the workers drop its experts.
struct PlacementRetired {
  HULMESH_FIELDS()
};

// Adds to PlacementTable::stoppable_machines those of `machines` that qualify, or removes them.
struct StoppableChanged {
  MachineSet machines;
  bool is_stoppable = false;
  HULMESH_FIELDS(machines, is_stoppable)
};

// All members have stored what the outcomes before the previous such entry mean for their copies.
// The outcomes of earlier steps than `expired_step_count` are deleted, unless they are pinned.
struct RetentionAdvanced {
  std::uint64_t expired_step_count = 0;
  HULMESH_FIELDS(expired_step_count)
};

// The transaction of the previous batch was slow, which its outcomes could not say.
struct CommitDelayed {
  std::uint32_t microseconds = 0;
  HULMESH_FIELDS(microseconds)
};

// The complete list, which replaces the previous one.
struct SettingsChanged {
  SettingOverrides overrides;
  HULMESH_FIELDS(overrides)
};

// The first entry of a cluster that was created with format version 1.
struct FormatUpgraded {
  ClusterId cluster_id = 0;
  Epoch epoch = 0;
  MachineSet members;
  std::uint64_t decided_step_count = 0;
  PlacementVersion placement_version = 0;
  PlacementRows placement;  // Empty if `placement_version` is 0.
  HULMESH_FIELDS(cluster_id, epoch, members, decided_step_count, placement_version, placement)
};

}  // namespace hulmesh
