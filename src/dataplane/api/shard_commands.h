#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "dataplane/api/forwarding_snapshot.h"
#include "dataplane/api/source_batch.h"
#include "protocol/link_records.h"

// What the control plane tells a shard. A shard ignores a command for a decided call.
namespace hulmesh {

// One submission of this machine's rank. A call can have several in turn; no id is used twice.
struct SourceId {
  CallId call;
  std::uint64_t number = 0;
  bool operator==(const SourceId&) const = default;
};

namespace shard_command {

// Closes the decided calls, fails the requests of a worker that has gone or paused, and moves the
// slots of two-call steps off lost ranks.
struct InstallSnapshot {
  std::shared_ptr<const ForwardingSnapshot> snapshot;
};

// Stops the sources until their next round. It must be applied before the shard's transport begins
// the next epoch.
struct EndEpoch {};

// Stops the expert work for all machines but `sources`.
struct RetainSources {
  MachineSet sources;
};

// Two-call mode: the tokens that arrive, and those that came earlier, go to `connection`. If it is
// 0, they are answered as unavailable.
struct SetCaller {
  SourceId source;
  ConnectionId connection = 0;
};

// Gives the shard its tokens of a batch. Their results go to `connection`.
struct OpenSource {
  SourceId source;
  StepTag tag;
  ConnectionId connection = 0;
  std::shared_ptr<const SourceBatch> batch;
  std::vector<std::uint32_t> token_indexes;  // Ascending, not empty, and without padding.
  // Until then, a token whose last host has no worker is retried instead of refused.
  Time worker_deadline{};
  // The rows of the tokens from this index on may be read after CompleteSource.
  std::uint32_t row_count = UINT32_MAX;
};

// The batch of an open source now has all its rows.
struct CompleteSource {
  CallId call;
};

// Sends the tokens of an open source that are neither finished nor in flight. It comes once in each
// epoch.
struct BeginRound {
  CallId call;
  Epoch epoch = 0;
  std::vector<MachineId> backup_holders;
};

// Ends the source and the caller. The shard goes on relaying and hosting for the other ranks.
struct DropSource {
  CallId call;
};

// All ranks of a two-call step have delivered their tokens. Answered with BarrierPassed if the
// shard has the call's caller.
struct PassBarrier {
  CallId call;
};

// The call has timed out. A worker that still has requests of it counts as busy until its running
// expert calls have ended.
struct HandleTimeout {
  CallId call;
};

// Closes the calls of non-durable jobs before these. A step tag has the same effect on its job.
struct CloseCalls {
  std::vector<CallId> first_open_calls;
};

// Answered with CallInspected.
struct InspectCall {
  std::uint64_t request_id = 0;
  CallId call;
  bool needs_wait = false;  // Otherwise the telemetry.
};

}  // namespace shard_command

using ShardCommand = std::variant<
    shard_command::InstallSnapshot, shard_command::EndEpoch, shard_command::RetainSources,
    shard_command::SetCaller, shard_command::OpenSource, shard_command::CompleteSource,
    shard_command::BeginRound, shard_command::DropSource, shard_command::PassBarrier,
    shard_command::HandleTimeout, shard_command::CloseCalls, shard_command::InspectCall>;

}  // namespace hulmesh
