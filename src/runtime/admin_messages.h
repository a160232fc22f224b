#pragma once

#include <array>

#include "base/types.h"
#include "io/state_directory.h"
#include "net/link/port_report.h"
#include "node/node.h"
#include "protocol/wire_sizes.h"

// The protocol of a node's admin socket. Both ends are the same program on the same host, so the
// messages are plain structs. The reply to an AdminRequest is one NodeReport, unless its command or
// its destination says otherwise.
namespace hulmesh {

enum class AdminCommand : std::uint8_t {
  kReport,
  kReloadLinkFaults,
  kMeasureLinks,
  kReadMeasurements,  // The reply is the file at GetMeasurementsPath, or empty.
};

struct AdminRequest {
  std::uint64_t request_id = 0;
  AdminCommand command = AdminCommand::kReport;
  Duration duration{};  // Of kMeasureLinks.
  StepId step = 0;      // Of kReadMeasurements.
  // If it is set, that machine executes the request, and a RemoteReplyHeader precedes the reply.
  MachineId destination = kNoMachine;
};

struct RemoteReplyHeader {
  MachineId machine = 0;
  bool is_member = false;  // Otherwise the request was not delivered.
  std::uint64_t content_size = 0;
};

// Names what `hulmesh bench` has measured on this host in the batch that follows `step`.
[[nodiscard]] inline std::filesystem::path GetMeasurementsPath(
    const StateDirectory& state_directory, StepId step) {
  return state_directory.GetMachineDirectory(ListLocalMachines(state_directory).at(0)) /
         "measurements" / std::to_string(step);
}

struct NodeReport {
  std::uint64_t request_id = 0;
  // An upgrade may have left the node running. Before version 0.4.0, the report lacks this field.
  std::uint64_t protocol_version = kProtocolVersion;
  std::uint64_t incarnation = 0;  // Changes with a restart, which resets the counters.
  NodeStatus status;
  bool may_be_evicted = false;  // As in ClusterState.
  std::array<PortReport, kPortCount> ports;
};

}  // namespace hulmesh
