#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "dataplane/api/shard_commands.h"

// What a shard tells the control plane. An event may describe a state that later commands have
// already changed, so each says what it is valid for.
namespace hulmesh {

// The shortest time over which a host's load is measured. A stalled worker computes no rows and
// must still show as busy, so a wait of this length also causes a RowsComputed.
inline constexpr Duration kMinLoadWindowTime = std::chrono::milliseconds(20);

// What a call waits for at this machine.
struct CallWait {
  MachineSet awaited_holders;  // That have not confirmed this rank's finished results.
  // This machine's worker or two-call client has requests of the call that it could answer.
  bool has_open_requests = false;
  MachineSet loading_hosts;  // This rank's tokens wait for these workers to connect or to load.
  MachineSet
      awaited_hosts;  // The hosts of this rank's unfinished one-call tokens, if it has kept them.
  MachineSet machines_without_memory;  // They, or their workers, have dropped this rank's tokens.
};

namespace shard_event {

// The state of the shard's tokens of a source.
struct SourceProgress {
  SourceId source;
  bool are_tokens_finished = false;  // Final. All results are stored and sent to the client.
  // Two-call mode: each token is refused or has reached hosts that are in the call. It is valid
  // only for `epoch` and `job_version`.
  bool is_delivered = false;
  Epoch epoch = 0;
  std::uint32_t job_version = 0;
  // Two-call mode: the other ranks have passed the barrier without this one. Final.
  bool has_missed_barrier = false;
  std::uint32_t refused_count = 0;
  std::uint64_t digest = 0;  // Of a non-durable call's results so far, as in ResultSummary.
};

// The call must fail. The shard sends no more tokens of the source.
struct SourceFailed {
  SourceId source;
  // For a worker with other weights, its answer; only the control plane can name that worker.
  std::variant<Failure, UnavailableSlots> cause;
};

// The caller has got all the requests that this shard has for it.
struct BarrierPassed {
  SourceId source;
};

struct CallInspected {
  std::uint64_t request_id = 0;
  CallWait wait;
  StepTelemetry telemetry;
};

// The work of this machine's experts since the previous such event.
struct RowsComputed {
  int row_count = 0;
  Duration compute_time{};
  Duration wait_time{};  // In which they had a batch to answer.
};

// Follows each change of its fields.
struct ShardStatus {
  // The oldest that an unfinished token uses, or else that of the snapshot.
  PlacementVersion oldest_placement_version = 0;
  std::vector<JobId> retiring_jobs;  // Those with tokens on an older one than the snapshot's.
  std::uint64_t worker_version = 0;  // Of the snapshot.
  // No open request needs an expert that was withdrawn up to this count, and no later one will.
  std::uint64_t drained_withdrawal_count = 0;
  ConnectionId busy_worker = 0;         // It is in an expert call that is blocked or has timed out.
  bool is_worker_abandoned = false;     // Requests of `busy_worker` were cancelled or timed out.
  bool is_worker_unresponsive = false;  // It has open requests, and has been unusually silent.
  bool has_step_in_flight = false;

  bool operator==(const ShardStatus&) const = default;
};

}  // namespace shard_event

using ShardEvent =
    std::variant<shard_event::SourceProgress, shard_event::SourceFailed, shard_event::BarrierPassed,
                 shard_event::CallInspected, shard_event::RowsComputed, shard_event::ShardStatus>;

}  // namespace hulmesh
