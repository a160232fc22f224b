#pragma once

#include <optional>
#include <string_view>

#include "base/log_level.h"
#include "protocol/control_messages.h"
#include "protocol/store_messages.h"
#include "routing/weight_controller.h"

namespace hulmesh {

// The item of a telemetry report.
struct MachineTelemetry {
  MachineId machine = 0;
  std::array<LinkTelemetry, kPortCount> links;
  HULMESH_FIELDS(machine, links)
};

// What the root's classes need from the control plane.
class RootHost {
 public:
  virtual ~RootHost() = default;

  // Both take a decision that etcd has recorded, update the ClusterState, and pass it on.
  virtual void AdoptEpoch(const EpochAnnouncement& announcement) = 0;
  virtual void AdoptOutcome(const OutcomeAnnouncement& announcement) = 0;
  // Sends an encoded control message. One that the root sends to itself goes down the tree.
  virtual void SendControl(MachineId destination, ByteView message) = 0;
  virtual void SendStoreRequest(const StoreRequest& request) = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

}  // namespace hulmesh
