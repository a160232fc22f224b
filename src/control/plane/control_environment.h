#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/log_level.h"
#include "control/registry/registry.h"
#include "protocol/checkpoint.h"
#include "protocol/cluster_status.h"
#include "protocol/etcd_messages.h"

namespace hulmesh {

// What the other components of a node tell its control plane. Read in each Poll.
struct LocalFacts {
  bool has_available_worker = false;  // Always true with built-in experts.
  bool has_busy_worker = false;       // As in LinkState.
  bool has_awaited_worker = false;
  bool has_unresponsive_worker = false;
  bool has_failing_experts = false;
  bool has_probation_worker = false;
  bool has_abandoned_load = false;
  std::vector<LayerExpert> failing_experts;
  bool has_full_disk = false;
  bool has_stalled_disk = false;
  // The store has synced what the outcomes up to this position mean for its copies.
  LogPosition durable_position = 0;
  // The worker holds all of PlacementTable::GetRequiredExperts, or there is no worker to wait for.
  bool are_experts_loaded = true;
  std::string load_error;  // Of loading the present required experts.
  // The oldest that an undecided call of this machine uses.
  std::optional<PlacementVersion> oldest_placement_version;
  bool has_step_in_flight = false;      // On the root, it delays an epoch that only adds machines.
  bool has_undecided_call = false;      // Of this machine's rank, or one that it relays.
  std::uint64_t call_event_count = 0;   // Grows while such calls make progress.
  bool is_etcd_short_of_space = false;  // On the root, it lowers the rate of outcomes.
  ComputeLoad compute_load;             // For the status.
  ComputeLoad published_compute_load;   // For the link state.
};

// What the control plane needs from its node. A method may call only ControlPlane::FindOutcome.
class ControlEnvironment {
 public:
  virtual ~ControlEnvironment() = default;

  // The current epoch is about to end.
  virtual void HandleEpochEnd() = 0;
  // The ClusterState and the transport have the new epoch. The registry follows, at once or later.
  virtual void HandleEpochBegin() = 0;
  // The view, the link losses, the absent workers or the compute loads have changed.
  virtual void HandleViewChanged() = 0;
  // The registry has just applied `outcome`. A snapshot skips outcomes.
  virtual void HandleOutcome(const Outcome& outcome) = 0;
  // Follows each batch and each snapshot, also on a machine that is not a member.
  virtual void HandleRegistryChanged() = 0;

  [[nodiscard]] virtual LocalFacts GetLocalFacts() const = 0;
  // As in NodeEnvironment.
  [[nodiscard]] virtual bool HasLocalNodeExited(MachineId machine) = 0;
  // Calls the handler, at once or later, with this machine's part in a committed call. It precedes
  // the call's HandleOutcome.
  virtual void RequestTelemetry(const CallId& call,
                                std::function<void(StepTelemetry)> handle_telemetry) = 0;
  // Adds the jobs, the pending steps, the links' weights and, on the root, the result counts.
  virtual void AddStatus(ClusterStatus& status) const = 0;
  // Called in each Poll of the serving root once all earlier entries are applied. The entries are
  // applied in order and before any other. If not all of them are, a new epoch follows; they share
  // one transaction unless they exceed LogLimits::max_batch_bytes.
  [[nodiscard]] virtual std::vector<LogEntry> ProposeEntries() = 0;

  // Called only on a member, after HandleEpochBegin.
  virtual void SaveCheckpoint(const Checkpoint& checkpoint) = 0;
  virtual void SendToClient(ConnectionId connection, ByteView messages) = 0;
  // The request ids are below 2^63.
  virtual void SendEtcdRequest(const EtcdRequest& request) = 0;
  [[nodiscard]] virtual UnixMilliseconds GetUnixTime() const = 0;
  virtual void Log(LogLevel level, std::string_view message) = 0;
};

}  // namespace hulmesh
