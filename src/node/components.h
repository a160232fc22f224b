#pragma once

#include <memory>

#include "control/rebalancer/placement_monitor.h"
#include "control/rebalancer/rebalancer.h"
#include "node/client_gateway.h"
#include "node/node.h"
#include "routing/router.h"
#include "storage/replication/row_removal.h"

namespace hulmesh {

struct NodeComponents;

// Each adapter connects one component to the others and to the environment.
class TransportAdapter final : public TransportListener {
 public:
  explicit TransportAdapter(NodeComponents& node) : node_(node) {}
  void HandleNeighborMessage(Port port, ByteView message) override;
  void HandleUnicast(Channel channel, MachineId sender, ByteView message) override;
  [[nodiscard]] std::optional<Bytes> RemoveRows(ByteView message) override {
    return RemoveStoredRows(message);
  }

 private:
  NodeComponents& node_;
};

class ControlAdapter final : public ControlEnvironment {
 public:
  explicit ControlAdapter(NodeComponents& node) : node_(node) {}
  void HandleEpochEnd() override;
  void HandleEpochBegin() override;
  void HandleViewChanged() override;
  void HandleOutcome(const Outcome& outcome) override;
  void HandleRegistryChanged() override;
  [[nodiscard]] LocalFacts GetLocalFacts() const override;
  [[nodiscard]] bool HasLocalNodeExited(MachineId machine) override;
  void RequestTelemetry(const CallId& call,
                        std::function<void(StepTelemetry)> handle_telemetry) override;
  void AddStatus(ClusterStatus& status) const override;
  [[nodiscard]] std::vector<LogEntry> ProposeEntries() override;
  void SaveCheckpoint(const Checkpoint& checkpoint) override;
  void SendToClient(ConnectionId connection, ByteView messages) override;
  void SendEtcdRequest(const EtcdRequest& request) override;
  [[nodiscard]] UnixMilliseconds GetUnixTime() const override;
  void Log(LogLevel level, std::string_view message) override;

 private:
  NodeComponents& node_;
};

class StorageAdapter final : public StorageEnvironment {
 public:
  explicit StorageAdapter(NodeComponents& node) : node_(node) {}
  void SendStorageMessage(MachineId destination, StoragePriority priority,
                          ByteView message) override;
  void SendBackup(JobId job, MachineId destination, std::span<const Port> path,
                  ByteView message) override;
  void SendBackupBlock(int shard_index, MachineId destination, std::span<const Port> path,
                       const BackupBlock& block) override;
  void SendToClient(ConnectionId connection, ByteView messages) override;
  [[nodiscard]] std::size_t GetUnreadBytes(ConnectionId connection) const override;
  [[nodiscard]] std::size_t GetBufferedBytes(ConnectionId connection) const override;
  [[nodiscard]] std::optional<Failure> AdmitCopy(std::uint32_t row_count) override;
  [[nodiscard]] bool HasBacklogMemory(std::size_t byte_count) override;
  [[nodiscard]] bool HasReadMemory(std::size_t byte_count) override;
  void SendEtcdRequest(const EtcdRequest& request) override;
  void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                         ByteView message) override;
  void SendDirectResponse(std::uint64_t request_id, ByteView message) override;
  void SortBackupHolders(int layer, std::span<MachineId> candidates) override;
  void LogWarning(const std::string& message) override;

 private:
  NodeComponents& node_;
};

class RebalancerAdapter final : public RebalancerEnvironment {
 public:
  explicit RebalancerAdapter(NodeComponents& node) : node_(node) {}
  void RunInBackground(std::function<void()> task) override;
  void RequestPlacement(const ApplyPlacementRequest& request) override;
  [[nodiscard]] std::optional<PlacementWait> FindPlacementWait() const override;
  [[nodiscard]] std::vector<HostGroup> ListTwoCallRanks() const override;
  void Log(LogLevel level, std::string_view message) override;

 private:
  NodeComponents& node_;
};

class ShardAdapter final : public ShardEnvironment {
 public:
  explicit ShardAdapter(NodeComponents& node) : node_(node) {}
  void SendToClient(ConnectionId connection, ByteView messages, ByteView row) override;
  void StoreResult(const SourceId& source, const TokenResult& result,
                   const BackupPaths& paths) override;

 private:
  NodeComponents& node_;
};

class ClientAdapter final : public ClientChannel {
 public:
  explicit ClientAdapter(NodeEnvironment& environment) : environment_(environment) {}
  void SendToClient(ConnectionId connection, ByteView messages) override {
    SendWithRow(connection, messages, {});
  }
  void SendWithRow(ConnectionId connection, ByteView messages, ByteView row) {
    if (connection != 0) environment_.SendToClient(connection, messages, row);
  }
  [[nodiscard]] bool IsClientOwner(ConnectionId connection) const override {
    return environment_.IsClientOwner(connection);
  }
  [[nodiscard]] bool IsClientRunnable(ConnectionId connection) const override {
    return environment_.IsClientRunnable(connection);
  }
  void CloseClient(ConnectionId connection) override { environment_.CloseClient(connection); }

 private:
  NodeEnvironment& environment_;
};

// The parts of a Node, in the order of their dependencies.
struct NodeComponents {
  NodeComponents(const ClusterConfig& initial_config, const NodeOptions& options,
                 NodeEnvironment& node_environment, Disk& disk, Time start_time);

  NodeEnvironment& environment;
  Time now;
  // Since the latest Poll of all parts: input other than tokens, sums and expert replies.
  bool has_control_input = true;
  TransportAdapter transport_adapter{*this};
  ControlAdapter control_adapter{*this};
  StorageAdapter storage_adapter{*this};
  RebalancerAdapter rebalancer_adapter{*this};
  ShardAdapter shard_adapter{*this};
  ClientAdapter clients{environment};
  ClusterState state;
  const ClusterConfig& config = state.config;
  LinkMonitor monitor;
  std::array<Duration, kPortCount> link_busy_times{};
  Transport transport;
  std::unique_ptr<Router> router;
  std::optional<PlacementVersion> routed_placement_version;
  ControlPlane control;
  std::unique_ptr<ResultStore> store;
  MemoryAdmission memory;
  BufferLimit backlog_limit{memory, now, /*sharing_count=*/1};
  BufferLimit wire_limit{memory, now, /*sharing_count=*/kPortCount};
  BufferLimit read_limit{memory, now, /*sharing_count=*/1};
  PlacementAdmission placement_admission{state, transport, control, memory, now};
  NodeShards shards;
  Exchange exchange;
  JobService jobs;
  DemandRecorder demand_recorder;
  DemandCollector demand_collector;
  Rebalancer rebalancer;
  PlacementMonitor placement_monitor{state, demand_collector};
  ClientGateway gateway;
};

}  // namespace hulmesh
