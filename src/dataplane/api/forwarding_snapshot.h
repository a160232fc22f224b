#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/machine_set.h"
#include "base/shared_vector.h"
#include "protocol/cluster_status.h"
#include "protocol/control_messages.h"
#include "protocol/log_entries.h"
#include "protocol/outcome.h"
#include "topology/placement.h"

namespace hulmesh {

// A rank takes part in the calls [begin_index, end_index) of its job.
struct RankCalls {
  MachineId rank = 0;
  CallIndex begin_index = 0;
  CallIndex end_index = 0;

  [[nodiscard]] bool Contains(CallIndex index) const {
    return index >= begin_index && index < end_index;
  }
  bool operator==(const RankCalls&) const = default;
};

// A job that has not ended.
struct JobSnapshot {
  JobId id = 0;
  std::uint32_t version = 0;                  // Changes whenever `ranks` do.
  CallIndex next_index = 0;                   // The first undecided call.
  std::optional<LogPosition> start_position;  // Set while the job runs.
  RankCalls local_calls;                      // Empty if this machine is not a rank.
  ClientId serving_client = 0;                // The client of this rank, if it serves experts.
  SharedVector<RankCalls> ranks;
  LogPosition first_start_position = UINT64_MAX;
  bool has_own_model = false;  // A client names it, so no later start accepts another one.

  [[nodiscard]] MachineSet GetCallRanks(CallIndex index) const;
};

// The placement that new tokens use.
struct PlacementSnapshot {
  PlacementVersion version = 0;
  std::shared_ptr<const Placement> current;
  // Of the latest log entry that has prepared, switched or retired a placement.
  LogPosition change_position = 0;
  PlacementRows required_experts;  // Of this machine, in any placement that may be in use.
};

// What the link states say about the workers. It affects only the choice among replicas, and which
// experts a refusal names.
struct HostSnapshot {
  MachineSet avoided_hosts;  // Their workers seem unavailable.
  MachineSet busy_hosts;     // Avoided, but they may still serve.
  SharedVector<ComputeLoad> compute_loads;
  MachineSet failing_hosts;  // They do not serve, but get tokens, which show their recovery.
};

// What the link states say about the tokens in flight.
struct LinkSnapshot {
  SharedVector<LinkLoss> losses;  // Ascending by link, and equal for both directions.
  // These three only steer tokens, and never refuse one.
  std::vector<LinkId> unresponsive_links;  // Ascending, with both directions.
  MachineSet suspects;  // Other machines that have not answered a neighbor in time.
  MachineSet unresponsive_workers;

  // Returns 0 if the link has lost nothing.
  [[nodiscard]] Epoch GetLossEpoch(LinkId link) const;
  [[nodiscard]] bool IsUnresponsive(LinkId link) const {
    return std::ranges::binary_search(unresponsive_links, link);
  }
  bool operator==(const LinkSnapshot&) const = default;
};

// This machine's worker.
struct WorkerSnapshot {
  bool is_recorded = false;          // The log has a worker attached.
  bool awaits_reconnection = false;  // That worker has not yet connected to this process.
  LogPosition detach_position = 0;
  // Increases when a confirmed expert is withdrawn; see ShardStatus::drained_withdrawal_count.
  std::uint64_t withdrawal_count = 0;

  ConnectionId connection = 0;  // 0 without a worker; the following fields then have no meaning.
  ClientId client = 0;
  std::uint64_t model_hash = 0;
  LogPosition change_position = 0;  // Of its attachment if it has no model id, and else 0.
  Time attach_time{};
  bool is_paused = false;
  bool is_loading = false;
  bool holds_current_experts = false;
  std::shared_ptr<const PlacementRows> confirmed_experts;

  bool operator==(const WorkerSnapshot&) const = default;
};

// Everything that a shard knows about the cluster. It is immutable, so any thread may read it.
// Parts that rarely change are shared between consecutive snapshots.
struct ForwardingSnapshot {
  bool is_serving = false;  // The log has reached the current epoch, which has this machine.
  LogPosition log_position = 0;
  LogPosition admission_position = 0;  // Of the latest epoch that has added this machine.
  MachineSet members;                  // Of the latest epoch in the log.
  MachineSet drained_machines;
  std::vector<JobSnapshot> jobs;  // Ascending by id.
  JobId next_job_id = 1;
  // For each machine, the model of its latest worker, or 0. It may be shorter.
  SharedVector<std::uint64_t> worker_model_hashes;
  std::shared_ptr<const PlacementSnapshot> placement;
  std::shared_ptr<const HostSnapshot> hosts;
  std::shared_ptr<const LinkSnapshot> links;
  WorkerSnapshot worker;
  std::uint64_t worker_version = 0;  // Increases with each change of `worker`.

  // Returns nullptr if there is none.
  [[nodiscard]] const JobSnapshot* FindJob(JobId id) const;
  // Returns the machines whose worker seems unavailable, or has another model than `model_hash`.
  [[nodiscard]] MachineSet FindAvoidedHosts(std::uint64_t model_hash) const;
  // True if the call has an outcome, or belongs to a job that has ended.
  [[nodiscard]] bool IsDecided(const CallId& call) const;
};

// Returns whether `rows`, which has one ascending row or one for each layer, contains `expert`.
[[nodiscard]] bool ContainsExpert(const PlacementRows& rows, int layer, ExpertId expert);

}  // namespace hulmesh
