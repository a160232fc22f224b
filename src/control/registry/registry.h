#pragma once

#include <variant>

#include "control/registry/epoch_history.h"
#include "control/registry/job_table.h"
#include "control/registry/placement_table.h"
#include "control/registry/repair_history.h"
#include "control/registry/result_retention.h"
#include "control/registry/retention_table.h"
#include "control/registry/static_expert_table.h"
#include "control/registry/worker_table.h"
#include "protocol/epoch_record.h"

namespace hulmesh {

// An entry of the decision log. The index of the alternative is stored, so new ones go last.
using LogEntry =
    std::variant<EpochRecord, CallDecided, JobCreated, ClientAttached, RanksLost, JobStarted,
                 CallRejected, JobEnded, WorkersDetached, ServingTimeAdvanced, PlacementStaged,
                 PlacementPrepared, PlacementSwitched, PlacementAbandoned, PlacementRetired,
                 RetentionAdvanced, FormatUpgraded, ResultRetentionUpdated, CommitDelayed,
                 MemberOutcomesPinned, JobDispatched, PlacementComputed, RepairCompleted,
                 RepairResumed, SettingsChanged, ExpiredSteps, StoppableChanged>;

// Sums over all outcomes of format version 2.
struct StepTotals {
  std::uint64_t failed_step_count = 0;
  std::uint64_t token_count = 0;
  std::uint64_t refused_token_count = 0;
  HULMESH_FIELDS(failed_step_count, token_count, refused_token_count)
};

// The replicated state machine: everything that follows from a prefix of the decision log. Its
// encoding is part of the log's snapshot, and is fixed: new state goes into the snapshot's trailing
// fields (TieTrailingFields in commit/log_format.cc). Call `placements.BindConfig` before using
// `placements`.
struct Registry {
  LogPosition position = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t format1_step_count = 0;  // Steps decided before the upgrade to format version 2.
  std::uint64_t serving_milliseconds = 0;
  ClusterId cluster_id = 0;
  Epoch epoch = 0;
  MachineSet members;
  EpochHistory epochs;
  JobTable jobs;
  WorkerTable workers;
  PlacementTable placements;
  RetentionTable retention;
  ResultRetention results;
  StepTotals totals;
  HULMESH_FIELDS(position, decided_step_count, format1_step_count, serving_milliseconds, cluster_id,
                 epoch, members, epochs, jobs, workers, placements, retention, results, totals)
  // Trailing fields of the snapshot.
  StaticExpertTable static_experts;
  RepairHistory repairs;
  SettingOverrides setting_overrides;
  LogPosition recovery_position = 0;  // At which the latest recovery has continued the log.

  // True if the absence of an outcome of `job` proves nothing: etcd members that a recovery has
  // omitted may have it, and its results may still be retained.
  [[nodiscard]] bool MayLackOutcomes(JobId job) const {
    return jobs.recovered_jobs.Contains(job) && results.MayRetainSkippedStep();
  }
  MachineSet joined_machines;  // The members of all epochs.

  void ApplyEntry(const LogEntry& entry);
};

}  // namespace hulmesh
