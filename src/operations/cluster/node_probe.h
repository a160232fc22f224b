#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "io/file_descriptor.h"
#include "io/state_directory.h"
#include "runtime/admin_messages.h"

// Observes the node processes of this host from outside.
namespace hulmesh {

enum class ProcessState : std::uint8_t { kDead, kRunning, kPaused };

// A machine on another host is kDead.
[[nodiscard]] ProcessState GetNodeProcessState(const StateDirectory& state_directory,
                                               MachineId machine);

// Returns the summed PSS of the live nodes. The kernel walks their page tables, which takes about
// 1 ms per node under load, so do not call it inside a timed interval.
[[nodiscard]] std::uint64_t MeasureNodeMemoryBytes(const StateDirectory& state_directory);
// Returns the user and system time of the live nodes since their start.
[[nodiscard]] double MeasureNodeCpuSeconds(const StateDirectory& state_directory);

// Queries the nodes in parallel over connections that it keeps open. Not thread-safe.
class NodeProbe {
 public:
  explicit NodeProbe(const StateDirectory& state_directory);

  // Returns one entry per machine of the cluster. It is empty for a machine that is dead, paused,
  // on another host, or silent until `timeout`.
  [[nodiscard]] std::vector<std::optional<NodeReport>> ReadReports(
      Duration timeout = std::chrono::seconds(5));
  // Like ReadReports, but sends `command`, and to `machines` only.
  std::vector<std::optional<NodeReport>> SendCommand(AdminCommand command,
                                                     std::span<const MachineId> machines,
                                                     Duration timeout = std::chrono::seconds(5)) {
    return ExchangeMessages({.command = command}, machines, timeout);
  }

 private:
  std::vector<std::optional<NodeReport>> ExchangeMessages(AdminRequest request,
                                                          std::span<const MachineId> machines,
                                                          Duration timeout);
  bool SendRequest(MachineId machine, const AdminRequest& request);

  StateDirectory state_directory_;
  std::vector<MachineId> local_machines_;
  std::vector<FileDescriptor> connections_;  // Per machine.
  std::uint64_t request_count_ = 0;
};

}  // namespace hulmesh
