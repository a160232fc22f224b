#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/client_messages.h"
#include "storage/store/memory_disk.h"
#include "tools/simulator/simulated_etcd.h"
#include "tools/simulator/simulated_management_network.h"
#include "tools/simulator/simulated_network.h"
#include "tools/simulator/simulated_process.h"

namespace hulmesh {

// Only these delays and the links take virtual time. The defaults describe ideal machines.
struct SimulationOptions {
  Duration link_latency{};  // In addition to that of the config.
  Duration link_jitter{};
  Duration max_client_latency{};
  Duration max_scheduling_delay{};
  double split_probability = 0;  // That a frame or a client's write arrives in two parts.
  Duration commit_latency = std::chrono::microseconds(2500);  // Of a request to etcd.
  Duration min_sync_delay{};
  Duration max_sync_delay{};
  Duration record_time{};  // That a node needs for each record that it sends on a link.
  LogLimits log_limits;
  // Of a batch between a node and one of its planes, and in addition of a plane's frame.
  Duration max_shard_delay{};
  std::size_t max_inline_batch_bytes = kMaxInlineBatchBytes;  // These two are as in NodeOptions.
  std::optional<std::size_t> min_overlapped_bytes;
  std::size_t rows_message_bytes = 64 << 10;  // Of a client. A message has at least one row.
  Duration max_rows_delay{};                  // Before each further message of a batch.
  std::uint64_t available_memory_bytes = std::uint64_t{64} << 30U;  // Whatever a node has in use.
  std::size_t min_buffer_bytes = MemoryAdmission::kMinBufferBytes;
  std::uint64_t buffer_margin_bytes = MemoryAdmission::kBufferMarginBytes;
  std::size_t max_queue_bytes = SIZE_MAX;  // A longer queue of a connection stops its process.
};

// A moment in the work of one machine at which a fault can be injected.
enum class ProtocolPoint : std::uint8_t {
  kSubmitted,        // A client has sent a step to the machine.
  kRelaying,         // It waits for partial sums.
  kExpertRequested,  // Its worker has got a token.
  kResultReturned,   // Its client has received a finished token.
  kSyncStarted,      // It has written results or metadata, which are not yet durable.
  kOutcomeProposed,  // It is the root and has sent an outcome to etcd.
  kOutcomeAdopted,
  kJobEntryProposed,  // Any other entry about a job, a worker or the placement.
  kEpochProposed,
  kEpochAdopted,
  kRepairing,
};

// The machines, links and etcd of one simulation. Starts all processes.
class SimulatedCluster {
 public:
  // `scheduler` must outlive the cluster, and must run no event afterwards.
  SimulatedCluster(Scheduler& scheduler, ClusterConfig config, const SimulationOptions& options);

  [[nodiscard]] Scheduler& GetScheduler() { return scheduler_; }
  [[nodiscard]] const ClusterConfig& GetConfig() const { return config_; }
  [[nodiscard]] const SimulationOptions& GetOptions() const { return options_; }
  [[nodiscard]] SimulatedNetwork& GetNetwork() { return network_; }
  [[nodiscard]] SimulatedEtcd& GetEtcd() { return etcd_; }
  [[nodiscard]] SimulatedManagementNetwork& GetManagementNetwork() { return management_network_; }
  [[nodiscard]] MemoryDisk& GetDisk(MachineId machine) { return disks_[machine]; }
  // Returns nullptr if the machine is down.
  [[nodiscard]] SimulatedProcess* FindProcess(MachineId machine) const {
    return processes_[machine].get();
  }
  // Includes the bytes of the machine's earlier processes.
  [[nodiscard]] LinkByteCounts GetLinkByteCounts(LinkId link) const;
  // True if all machines serve in one epoch that has all links, and no repair is outstanding.
  [[nodiscard]] bool IsHealthy() const;

  // Each of these three does nothing if the machine is already in that state.
  void StartMachine(MachineId machine);
  // If `is_silent`, as after a power loss, the neighbors see no connection close.
  void KillMachine(MachineId machine, bool is_silent = false);
  void SetPaused(MachineId machine, bool is_paused);
  // Replaces the disk of a machine that is down.
  void SetDisk(MachineId machine, MemoryDisk disk);

  // Returns nullptr if the machine is down.
  [[nodiscard]] std::shared_ptr<SimulatedSocket> ConnectClient(MachineId machine);
  void SendToNode(SimulatedSocket& socket, Bytes bytes);
  void CloseSocket(SimulatedSocket& socket);

  // For the parts of the simulation.
  [[nodiscard]] Duration DrawSchedulingDelay();
  [[nodiscard]] Time DrawClientArrivalTime(OrderedChannel& channel);
  void TraceMessages(const SimulatedSocket& socket, ByteView bytes, bool is_from_node);
  void HandleProcessError(MachineId machine, const Error& error);
  void ReachPoint(ProtocolPoint point, MachineId machine) const {
    if (on_protocol_point) on_protocol_point(point, machine);
  }

  // Faults: these machines' syncs take over a second, and these have no memory for a new batch.
  MachineSet slow_disks;
  MachineSet machines_without_memory;

  // The handler must schedule faults and not inject them directly.
  std::function<void(ProtocolPoint, MachineId)> on_protocol_point;
  // Called after a process has stopped because its node threw. By default the error is rethrown.
  std::function<void(MachineId, const Error&)> on_process_error;
  // For fuzzing: may change each frame, and each write of a client, but not to 0 bytes.
  std::function<void(Bytes&)> edit_frame;
  std::function<void(Bytes&)> edit_client_bytes;

 private:
  Scheduler& scheduler_;
  const ClusterConfig config_;
  const SimulationOptions options_;
  SimulatedEtcd etcd_;
  SimulatedNetwork network_;
  SimulatedManagementNetwork management_network_{*this};
  std::vector<MemoryDisk> disks_;
  std::vector<std::shared_ptr<SimulatedProcess>> processes_;
  std::vector<LinkByteCounts> ended_process_counts_;  // Per LinkId.
  ConnectionId client_count_ = 0;
};

}  // namespace hulmesh
