#pragma once

#include <array>
#include <optional>

#include "control/commit/log_reader.h"
#include "control/plane/control_channel.h"
#include "control/plane/control_environment.h"

namespace hulmesh {

// Applies the log to this machine's registry, and passes it down the commit tree: each child gets
// the batches from its position on, or a snapshot if they are gone. All methods that take a part of
// the log throw CorruptData, and Error if it contradicts this machine's checkpoint.
class LogFollower : public LogConsumer {
 public:
  // The references must outlive the follower.
  LogFollower(ClusterState& state, const LogLimits& limits, ControlChannel& channel,
              ControlEnvironment& environment)
      : state_(state),
        channel_(channel),
        environment_(environment),
        replica_(state.config, limits, state.registry) {}

  [[nodiscard]] const LogReplica& GetReplica() const { return replica_; }
  // Returns the latest decisions that this machine has seen, in this process or an earlier one.
  [[nodiscard]] const Checkpoint& GetCheckpoint() const { return checkpoint_; }
  void SetCheckpoint(const Checkpoint& checkpoint) { checkpoint_ = checkpoint; }
  // Returns this machine's part in the latest committed step.
  [[nodiscard]] const StepTelemetry& GetLatestTelemetry() const { return telemetry_; }

  void HandleEpochEnd() {
    child_positions_ = {};
    parent_port_.reset();
  }
  // Applies the epoch's entry if it is the next one, and subscribes to the parent.
  void HandleEpochBegin();
  // Moves the subscription to the parent in the commit tree.
  void UpdateSubscription();
  void HandleSubscription(Port port, const LogSubscription& subscription);
  void HandleMessage(const LogBatchMessage& message);
  void HandleMessage(const LogSnapshotMessage& message);
  void AdoptBatch(ByteView encoded_batch) override;
  void AdoptSnapshot(ByteView encoded_snapshot) override;

 private:
  void SendBacklogs();
  void PublishRegistry();

  ClusterState& state_;
  ControlChannel& channel_;
  ControlEnvironment& environment_;
  LogReplica replica_;
  SettingOverrides applied_overrides_;
  Checkpoint checkpoint_;
  StepTelemetry telemetry_;
  // Set for a child that has subscribed in this epoch: the end of what it has or has been sent.
  std::array<std::optional<LogPosition>, kPortCount> child_positions_;
  std::optional<Port> parent_port_;  // That has this machine's subscription.
};

}  // namespace hulmesh
