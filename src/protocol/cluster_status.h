#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/machine_set.h"
#include "base/serialization.h"
#include "base/types.h"
#include "protocol/step_time_histogram.h"
#include "protocol/step_timing.h"
#include "topology/host_group.h"
#include "topology/live_settings.h"
#include "topology/replica_set.h"

namespace hulmesh {

struct LinkLoad {
  std::uint64_t step_bytes = 0;  // Of dispatch and combine records.
  std::uint32_t peak_queue_bytes = 0;
  std::uint16_t rate_permille = 1000;  // Of the nominal rate, as measured at the step's commit.
  HULMESH_FIELDS(step_bytes, peak_queue_bytes, rate_permille)
};

struct ExpertLoad {
  ExpertId expert = 0;
  std::uint32_t token_count = 0;
  HULMESH_FIELDS(expert, token_count)
};

// How fast one machine's experts are.
struct ComputeLoad {
  bool is_bound = false;                // They compute for most of the steps' time.
  std::uint32_t row_nanoseconds = 0;    // 0 if it is unknown.
  std::uint32_t step_microseconds = 0;  // What they compute in a step.
  HULMESH_FIELDS(is_bound, row_nanoseconds, step_microseconds)
  bool operator==(const ComputeLoad&) const = default;
};

// What one machine has sent and computed in one step.
struct StepTelemetry {
  std::array<LinkLoad, kPortCount> links;
  std::vector<ExpertLoad> experts;  // An expert may occur several times.
  HULMESH_FIELDS(links, experts)
};

// One directed link of the topology. Loads are those of a recent committed step.
struct LinkStatus {
  LinkId link = 0;
  bool is_live = false;
  float measured_fraction = 1;  // Of the nominal rate; below 1 only for a degraded link.
  float weight = 1;             // Cost in hops.
  std::uint64_t step_bytes = 0;
  std::uint32_t peak_queue_bytes = 0;
  float step_fraction = 1;  // What the link and its sender's CPU allowed at that step's commit.
  HULMESH_FIELDS(link, is_live, measured_fraction, weight, step_bytes, peak_queue_bytes,
                 step_fraction)
};

struct StepStatus {
  StepId step = 0;
  Epoch epoch = 0;
  std::uint16_t layer = 0;
  bool is_committed = false;
  std::uint32_t token_count = 0;
  std::uint32_t refused_count = 0;
  double seconds = 0;  // From the first submission to the recorded outcome.
  StepTiming timing;   // Ends before the transaction in etcd.
  HULMESH_FIELDS(step, epoch, layer, is_committed, token_count, refused_count, seconds, timing)
};

// Sums over steps of non-durable jobs. All but `failed_step_count` are over the completed ones.
struct NonDurableTotals {
  std::uint64_t step_count = 0;
  std::uint64_t failed_step_count = 0;
  std::uint64_t token_count = 0;
  std::uint64_t refused_token_count = 0;
  std::uint64_t total_microseconds = 0;
  HULMESH_FIELDS(step_count, failed_step_count, token_count, refused_token_count,
                 total_microseconds)
  bool operator==(const NonDurableTotals&) const = default;

  void Add(const NonDurableTotals& other) {
    step_count += other.step_count;
    failed_step_count += other.failed_step_count;
    token_count += other.token_count;
    refused_token_count += other.refused_token_count;
    total_microseconds += other.total_microseconds;
  }
  void RaiseTo(const NonDurableTotals& other) {
    step_count = std::max(step_count, other.step_count);
    failed_step_count = std::max(failed_step_count, other.failed_step_count);
    token_count = std::max(token_count, other.token_count);
    refused_token_count = std::max(refused_token_count, other.refused_token_count);
    total_microseconds = std::max(total_microseconds, other.total_microseconds);
  }
};

struct NonDurableSteps {
  NonDurableTotals totals;    // Since all nodes were last stopped at once.
  StepTiming recent_slowest;  // Of the latest StepSummary that has a step.
  HULMESH_FIELDS(totals, recent_slowest)
};

struct JobStatus {
  JobId job = 0;
  CallIndex next_index = 0;
  bool is_running = false;
  MachineSet world;
  MachineSet awaited_ranks;
  MachineSet joining_ranks;
  MachineSet lost_ranks;
  double pending_seconds = 0;  // The age of the next call once it is a few seconds old; else 0.
  std::string awaited;         // What that call waits for.
  // The connected ranks, if the job has made a two-call step: only they can compute its experts.
  MachineSet two_call_ranks;
  std::string model_id;  // That of the first client that names one.
  bool has_started = false;
  MachineSet late_workers;  // Those that have not answered requests of a call that is stuck.
  HULMESH_FIELDS(job, next_index, is_running, world, awaited_ranks, joining_ranks, lost_ranks,
                 pending_seconds, awaited, two_call_ranks, model_id, has_started, late_workers)
};

// Counts of results, each of one rank in one step. They are those of the current epoch.
struct ResultCounts {
  std::uint64_t under_replicated_count = 0;
  std::uint64_t lost_count = 0;
  std::uint64_t unclaimed_count = 0;  // No client has received them.
  std::uint64_t repair_count = 0;     // They still need a copy that an undrained member could hold.
  HULMESH_FIELDS(under_replicated_count, lost_count, unclaimed_count, repair_count)
  bool operator==(const ResultCounts&) const = default;
};

struct HotExpert {
  ExpertId expert = 0;
  float mean_ratio = 0;  // Its tokens over the mean expert's.
  std::uint16_t replica_count = 0;
  HULMESH_FIELDS(expert, mean_ratio, replica_count)
};

// The load of one layer's recent tokens, on the replicas that serve now.
struct LayerStatus {
  std::uint16_t layer = 0;
  std::uint32_t replica_count = 0;
  MachineId busiest_machine = 0;
  float busiest_mean_ratio = 0;  // Its tokens over the mean member's, if replicas share equally.
  std::vector<HotExpert> hot_experts;  // The hottest first.
  HULMESH_FIELDS(layer, replica_count, busiest_machine, busiest_mean_ratio, hot_experts)
};

struct PlacementChange {
  std::uint32_t version = 0;  // In use afterwards.
  StepId step = 0;            // The first one that was decided afterwards.
  std::uint32_t moved_slot_count = 0;
  std::string error;  // Says why the change was abandoned; else empty.
  HULMESH_FIELDS(version, step, moved_slot_count, error)
};

// What delays the Switch or the Retire of a placement change.
struct PlacementWait {
  MachineSet ranks;
  double seconds = 0;  // Since the change's latest log entry.
  HULMESH_FIELDS(ranks, seconds)
};

// The root's view of the cluster; while machines are suspected, that of the answering machine.
struct ClusterStatus {
  Epoch epoch = 0;
  MachineId root = 0;
  MachineSet members;
  MachineSet suspected;  // Members that are unreachable, but whose eviction is not recorded yet.
  MachineSet drained;    // Out of service, whether they are members or not.
  std::uint64_t decided_step_count = 0;
  std::uint32_t pending_step_count = 0;
  std::uint32_t placement_version = 0;
  std::optional<ResultCounts> result_counts;  // Empty until all members have counted.
  MachineSet available_workers;
  MachineSet absent_workers;  // Members whose worker does not serve; if it is gone, only those with
                              // experts.
  MachineSet failing_hosts;   // Their worker keeps raising, or a client has no model.
  MachineSet slow_workers;    // They limit the steps, and take much longer per row than the others.
  MachineSet slow_machines;   // A lack of CPU time limits all of their links.
  MachineSet slow_disks;      // Machines whose disks have recently delayed a step.
  // They, a link to them or their workers have repeatedly fallen silent in the last minute.
  MachineSet unresponsive_machines;
  std::vector<JobStatus> jobs;
  std::uint64_t failed_step_count = 0;
  std::uint64_t token_count = 0;
  std::uint64_t refused_token_count = 0;
  StepTimeHistogram step_times;
  std::vector<StepStatus> recent_steps;            // Oldest first; at most 128.
  std::vector<LinkStatus> links;                   // Ascending; without unconnected ports.
  std::vector<std::uint32_t> expert_counts;        // Token copies per expert in the latest step.
  std::vector<LayerStatus> layers;                 // Those whose counts have been collected.
  std::vector<PlacementChange> placement_changes;  // The latest ones, oldest first.
  bool is_loading_placement = false;
  // The machines with experts in the current, the prepared or the retiring placement.
  MachineSet required_hosts;
  MachineSet stoppable_machines;  // As in PlacementTable.
  ClusterId cluster_id = 0;
  // Since the latest read for which etcd had a quorum. Each query makes the root repeat the read.
  // Empty unless the status is from a root that has not resigned.
  std::optional<double> etcd_answer_age_seconds;
  // If the workers have several models: a group for each required one, and an empty one if a
  // running job's model has no worker left.
  std::vector<HostGroup> model_groups;
  std::uint64_t skipped_step_count =
      0;  // The part of `decided_step_count` that recoveries skipped.
  // The machines that may have the last copy of a result that `result_counts` omits: absent ones,
  // and members whose copies wait for an outcome that a recovery has missed. Has no value until the
  // log has recorded the end of the repair.
  std::optional<MachineSet> sole_holders;
  std::optional<PlacementWait> placement_wait;
  NonDurableSteps non_durable_steps;
  MachineSet absent_machines;  // The deferred machines that have never been members.
  SettingOverrides setting_overrides;
  std::uint64_t load_step_count = 0;  // The `decided_step_count` when the loads were collected.
  MachineSet full_disks;              // Both as in LinkState.
  MachineSet stalled_disks;
  bool has_capacity_failure = false;  // A step since the latest commit has failed with kNoCapacity.
  MachineSet attached_workers;        // Members that have a worker, whether it serves or not.
  MachineSet awaited_workers;         // Those of `absent_workers` that are only in a long call.
  ReplicaSet failing_replicas;        // See LinkState::failing_experts.
  HULMESH_FIELDS(epoch, root, members, suspected, drained, available_workers, decided_step_count,
                 pending_step_count, placement_version, result_counts, absent_workers, slow_workers,
                 slow_machines, slow_disks, unresponsive_machines, jobs, failed_step_count,
                 token_count, refused_token_count, step_times, recent_steps, links, expert_counts,
                 layers, placement_changes, is_loading_placement, required_hosts,
                 stoppable_machines, cluster_id, etcd_answer_age_seconds, model_groups,
                 failing_hosts, full_disks, stalled_disks, has_capacity_failure, skipped_step_count,
                 sole_holders, placement_wait, non_durable_steps, absent_machines,
                 setting_overrides, load_step_count, attached_workers, awaited_workers,
                 failing_replicas)
};

}  // namespace hulmesh
