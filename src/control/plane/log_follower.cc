#include "control/plane/log_follower.h"

#include <cmath>

#include "control/commit/checkpoint_checks.h"

namespace hulmesh {
namespace {

// No log reaches this position.
constexpr LogPosition kUnsubscribed = UINT64_MAX;

const Outcome* FindLastCommit(const LogBatch& batch) {
  const Outcome* last_commit = nullptr;
  for (const LogEntry& entry : batch.entries) {
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision != nullptr && decision->outcome.IsCommitted()) last_commit = &decision->outcome;
  }
  return last_commit;
}

void RecordLinkRates(const ClusterState& state, StepTelemetry& telemetry) {
  for (Port port = 0; port < kPortCount && state.is_member; ++port) {
    const float capacity = state.view.link_capacities[MakeLinkId(state.machine, port)];
    if (capacity > 0)
      telemetry.links[port].rate_permille = std::max(1L, std::lround(1000 * capacity));
  }
}

}  // namespace

void LogFollower::HandleEpochBegin() {
  const EpochRecord& record = state_.record;
  const bool is_next = record.base.position == state_.registry.position;
  // An empty replica must compare a whole registry with a checkpoint before it applies anything.
  if (is_next && (record.base.position != 0 || checkpoint_.epoch == 0)) {
    AdoptBatch(Encode(LogBatch{record.base, {record}}));
  } else if (state_.IsServing()) {
    PublishRegistry();
  }
  UpdateSubscription();
}

// The batches that the old parent has sent meanwhile are duplicates, or precede the new parent's.
void LogFollower::UpdateSubscription() {
  const std::optional<Port> port = state_.commit_tree.parent_port;
  const std::optional<Port> old_port = std::exchange(parent_port_, port);
  if (port == old_port) return;
  if (old_port)
    channel_.SendToNeighbor(*old_port, EncodeControlMessage(LogSubscription{kUnsubscribed}));
  if (port)
    channel_.SendToNeighbor(*port, EncodeControlMessage(LogSubscription{state_.registry.position}));
}

void LogFollower::HandleSubscription(Port port, const LogSubscription& subscription) {
  child_positions_[port] = subscription.position;
  SendBacklogs();
}

void LogFollower::HandleMessage(const LogBatchMessage& message) {
  Require<CorruptData>(HashBytes(message.batch) == message.hash,
                       "a batch of the log fails its hash");
  AdoptBatch(message.batch);
}

void LogFollower::HandleMessage(const LogSnapshotMessage& message) {
  Require<CorruptData>(HashBytes(message.snapshot) == message.hash,
                       "a snapshot of the log fails its hash");
  AdoptSnapshot(message.snapshot);
}

void LogFollower::AdoptBatch(ByteView encoded_batch) {
  const auto batch = Decode<LogBatch>(encoded_batch);
  if (!replica_.IsNextBatch(batch)) return;
  // The children do not wait for this machine's own work on the batch.
  Bytes message;
  for (Port port = 0; port < kPortCount; ++port) {
    if (child_positions_[port] != batch.base.position || batch.base.position == 0) continue;
    if (message.empty())
      message = EncodeControlMessage(LogBatchMessage{encoded_batch, HashBytes(encoded_batch)});
    channel_.SendToNeighbor(port, message);
    child_positions_[port] = batch.base.position + batch.entries.size();
  }
  if (const Outcome* outcome = FindLastCommit(batch)) {
    environment_.RequestTelemetry(outcome->call, [this](StepTelemetry telemetry) {
      telemetry_ = std::move(telemetry);
      RecordLinkRates(state_, telemetry_);
    });
  }
  replica_.ApplyBatch(batch, encoded_batch,
                      [&](const Outcome& outcome) { environment_.HandleOutcome(outcome); });
  SendBacklogs();
  PublishRegistry();
}

void LogFollower::AdoptSnapshot(ByteView encoded_snapshot) {
  auto snapshot = DecodeSnapshot(encoded_snapshot);
  if (snapshot.registry.position <= state_.registry.position) return;
  CheckRegistry(checkpoint_, snapshot.registry);
  replica_.InstallSnapshot(std::move(snapshot));
  telemetry_ = {};
  SendBacklogs();
  PublishRegistry();
}

void LogFollower::SendBacklogs() {
  const std::deque<LogReplica::TailBatch>& tail = replica_.GetTail();
  Bytes snapshot_message;
  for (Port port = 0; port < kPortCount; ++port) {
    std::optional<LogPosition>& position = child_positions_[port];
    if (!position || *position >= state_.registry.position) continue;
    if (*position != 0 && !tail.empty() && tail.front().base_position <= *position) {
      for (auto batch =
               std::ranges::lower_bound(tail, *position, {}, &LogReplica::TailBatch::base_position);
           batch != tail.end(); ++batch) {
        channel_.SendToNeighbor(
            port, EncodeControlMessage(LogBatchMessage{batch->encoded_batch, batch->hash}));
      }
    } else if (state_.registry.epoch >= state_.record.epoch) {
      if (snapshot_message.empty()) {
        const Bytes snapshot = replica_.EncodeSnapshot();
        snapshot_message = EncodeControlMessage(LogSnapshotMessage{snapshot, HashBytes(snapshot)});
      }
      channel_.SendToNeighbor(port, snapshot_message);
    } else {
      continue;  // An earlier state could be behind the child's checkpoint.
    }
    position = state_.registry.position;
  }
}

void LogFollower::PublishRegistry() {
  checkpoint_ = MakeCheckpoint(state_.registry);
  if (applied_overrides_ != state_.registry.setting_overrides) {
    applied_overrides_ = state_.registry.setting_overrides;
    ApplyOverrides(state_.initial_config, applied_overrides_, state_.config);
  }
  environment_.HandleRegistryChanged();
  if (state_.is_member) environment_.SaveCheckpoint(checkpoint_);
}

}  // namespace hulmesh
