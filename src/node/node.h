#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/log_level.h"
#include "base/types.h"
#include "control/commit/log_limits.h"
#include "dataplane/api/step_progress.h"
#include "dataplane/transport/link_endpoint.h"
#include "dataplane/transport/link_monitor.h"
#include "node/plane_messages.h"
#include "protocol/admin_message.h"
#include "protocol/call_times.h"
#include "protocol/cluster_status.h"
#include "protocol/etcd_messages.h"
#include "protocol/log_entries.h"
#include "storage/store/disk.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Executes the actions of a Node. No method may call back into the Node.
class NodeEnvironment {
 public:
  virtual ~NodeEnvironment() = default;

  // Appends `bytes` and `row` to the connection's output. Ignored if the connection is closed.
  virtual void SendToClient(ConnectionId connection, ByteView bytes, ByteView row) = 0;
  // Returns the connection's output that waits in this process. By default there is none.
  [[nodiscard]] virtual std::size_t GetUnreadBytes(ConnectionId /*connection*/) const { return 0; }
  // As in StorageEnvironment.
  [[nodiscard]] virtual std::size_t GetBufferedBytes(ConnectionId /*connection*/) { return 0; }
  // Within HandleClientBytes: returns an object that keeps those bytes valid, and that any thread
  // may destroy, or nullptr if they must be copied. The client may have to wait until then.
  [[nodiscard]] virtual std::shared_ptr<const void> RetainClientBytes(ConnectionId /*connection*/) {
    return nullptr;
  }
  // As in ClientChannel.
  [[nodiscard]] virtual bool IsClientRunnable(ConnectionId /*connection*/) const { return false; }
  // Returns whether the client runs as the cluster's owner or as root, and not only in its group.
  [[nodiscard]] virtual bool IsClientOwner(ConnectionId /*connection*/) const { return true; }
  // Closes the connection after its output is written. HandleClientClosed is not called.
  virtual void CloseClient(ConnectionId connection) = 0;
  // Closes the link's connection and starts to reconnect. HandleLinkDown is not called.
  virtual void ResetLink(Port port) = 0;
  // Makes one attempt, which ends in exactly one HandleEtcdResponse within a few seconds. The node
  // repeats slow requests, so several may be outstanding; a repetition should try another member.
  virtual void SendEtcdRequest(const EtcdRequest& request) = 0;
  // Sends `message` over the management network to Node::HandleDirectRequest of any other machine,
  // which may get it more than once. Ends in exactly one HandleDirectResponse, also if that machine
  // is dead or paused.
  virtual void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                                 ByteView message) = 0;
  virtual void SendDirectResponse(std::uint64_t request_id, ByteView message) = 0;
  // Returns the bytes that this process can still allocate and use. The planes' threads call it
  // too.
  [[nodiscard]] virtual std::uint64_t GetAvailableMemory() = 0;
  // The same without the limits that apply only to this process.
  [[nodiscard]] virtual std::uint64_t GetSharedMemory() { return GetAvailableMemory(); }
  // True if `machine` belongs to this host, and certainly has no process.
  [[nodiscard]] virtual bool HasLocalNodeExited(MachineId /*machine*/) { return false; }
  // Returns whether the planes would get a message without a wake-up, or soon will.
  [[nodiscard]] virtual bool IsPolling() const { return false; }
  // Returns the total time in which the busiest thread has run or waited for a CPU.
  [[nodiscard]] virtual Duration ReadRunnableTime() { return {}; }
  // Runs `task` outside the event loop. The node's previous task has ended or is about to, and the
  // configuration must outlive this one. By default it runs at once, which is deterministic.
  virtual void RunInBackground(std::function<void()> task) { std::move(task)(); }
  // Returns the time since 1970. It only dates the history of steps and events.
  [[nodiscard]] virtual Duration GetWallClockTime() = 0;
  // Events of the whole cluster are logged at kInfo or above by the root only.
  virtual void Log(LogLevel level, std::string_view message) = 0;
  // The node's sources use `placement` from `now` on. By default it is not logged.
  virtual void LogPlacement(PlacementVersion /*version*/, const Placement& /*placement*/,
                            Time /*now*/) {}
};

inline constexpr std::size_t kMaxInlineBatchBytes = 256 << 10;

struct NodeOptions {
  MachineId machine = 0;
  std::uint64_t incarnation = 0;  // Random, nonzero, and new with each start of the process.
  LogLimits log_limits;
  // Unless the planes poll, a batch with at most this many bytes of results stays on the node's
  // thread: they would take longer to wake up than they save. Measurements:
  // journal/data-threads.md.
  std::size_t max_inline_batch_bytes = kMaxInlineBatchBytes;
  bool is_second_plane_shared = false;              // As in ShardSet::SmallBatchRule.
  std::optional<std::size_t> min_overlapped_bytes;  // Replaces kMinOverlappedBytes.
  // The settings of the configuration that come from flags of this start, and not from a file.
  std::set<std::string> explicit_setting_keys;
  std::size_t min_buffer_bytes = MemoryAdmission::kMinBufferBytes;
  std::uint64_t buffer_margin_bytes = MemoryAdmission::kBufferMarginBytes;
};

struct NodeStatus {
  Epoch epoch = 0;
  MachineId root = kNoMachine;
  int member_count = 0;
  bool is_serving = false;  // A member of its latest epoch whose log has reached it.
  // Each link is in use in that epoch, is connected and held down, or leads to an absent machine.
  bool has_all_links = false;
  int expected_member_count = 0;  // All machines but the absent ones.
  std::uint64_t decided_step_count = 0;
  std::size_t open_token_count = 0;  // Tokens for which this machine waits for partial sums.
  std::optional<ResultCounts> result_counts;  // On the root, once all members have counted.
  CallTimes latest_call_times;                // Of the last call that this rank has finished.
};

struct NodeComponents;

// The logic of one machine, as a state machine without sockets, clock or threads. The driver
// repeats: deliver inputs, call Poll, drain the links with FillFrame, wait for input or for
// GetNextDeadline. Bad input from a link or a client closes that connection. An exception from any
// method means that the machine must stop: its disk failed, or etcd contradicts its history.
// With several data threads, the driver also runs a ShardPlane for each. Not thread-safe.
class Node final : public LinkEndpoint {
 public:
  // Tokens also change what the other parts observe, such as loads and free space.
  static constexpr Duration kMaxBusyPollInterval = std::chrono::milliseconds(20);

  // The references must outlive the node.
  Node(const ClusterConfig& config, const NodeOptions& options, NodeEnvironment& environment,
       Disk& disk, Time now);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node() override;

  // Takes the address of each machine's host: before any input, and after each change. A cluster
  // of one host needs no call.
  void SetHostAddresses(std::vector<HostAddress> addresses, Time now);

  // The port's connections, of this node and of all its planes, have completed two-way handshakes.
  // Both ends pass the same nonzero `session`, which differs from that of earlier connections. Each
  // connection delivers bytes in order.
  void HandleLinkUp(Port port, std::uint32_t session, Time now);
  void HandleLinkDown(Port port, Time now) override;
  [[nodiscard]] std::size_t HandleLinkBytes(Port port, ByteView bytes, Time now) override;
  [[nodiscard]] std::size_t GetQueuedBytes(Port port) const override;
  [[nodiscard]] bool HasUrgentRecord(Port port) const override;
  [[nodiscard]] int GetWireWeight(Port port) const override;
  [[nodiscard]] Frame FillFrame(Port port, std::size_t budget_bytes, Time now) override;
  void SetCacheBypass(Port port, bool bypasses_cache) override;
  [[nodiscard]] bool HasWireMemory(std::size_t byte_count) override;
  void SendPadding(Port port, std::size_t size) override;
  void HandleInterfaceCounters(Port port, const InterfaceCounters& counters) override;
  [[nodiscard]] LinkByteCounts GetLinkByteCounts(Port port) const override;
  // As in LinkMonitor::RecordUnlimitedLinkEstimate.
  void HandleUnlimitedLinkEstimate(Port port, float fraction, std::optional<double> backlog_rate,
                                   bool is_backlog_steady);

  // Any call may add input for the planes.
  [[nodiscard]] std::vector<PlaneInput> TakePlaneInput(int shard_index);
  // The clients' input that is ready by now must follow before the next Poll and TakePlaneInput.
  void HandlePlaneOutput(int shard_index, PlaneOutput output, Time now);
  [[nodiscard]] MemoryAdmission& GetMemoryAdmission();

  // Like HandleLinkBytes. The first call with a new `connection` opens the connection.
  [[nodiscard]] std::size_t HandleClientBytes(ConnectionId connection, ByteView bytes, Time now);
  void HandleClientClosed(ConnectionId connection, Time now);

  void HandleEtcdResponse(const EtcdResponse& response, Time now);

  // Leads to one SendDirectResponse with `request_id`, whether or not this machine is a member.
  void HandleDirectRequest(std::uint64_t request_id, ByteView message, Time now);
  // `message` is empty if the request has failed.
  void HandleDirectResponse(std::uint64_t request_id, ByteView message, Time now);

  // Returns false unless both machines are members. A new epoch drops the message.
  bool SendAdminMessage(MachineId destination, const AdminMessage& message);
  [[nodiscard]] std::vector<ReceivedAdminMessage> TakeAdminMessages();

  // An operation of the Disk has completed.
  void HandleDiskEvent();

  // Runs timers and deferred work. The driver must first deliver the input that is ready.
  void Poll(Time now);
  // Returns the latest time for the next Poll; it is at most `now` if work is pending.
  [[nodiscard]] Time GetNextDeadline() const { return poll_time_; }
  // Tells the driver how much delay the steps in flight can absorb.
  [[nodiscard]] StepProgress GetStepProgress() const;
  // True if this machine has tokens in flight, as a source or as a relay.
  [[nodiscard]] bool HasStepInFlight() const;
  // As in Transport.
  [[nodiscard]] bool HasUrgentTraffic() const;
  // The part of NodeStatus::open_token_count that is never out of date.
  [[nodiscard]] std::size_t GetInlineTokenCount() const;
  // True if the planes have lately reported tokens in flight.
  [[nodiscard]] bool HasBusyPlanes() const;
  // Returns the bytes of all dispatch and combine records that FillFrame has returned.
  [[nodiscard]] std::uint64_t GetSentStepBytes() const;
  // Part of the status, but cheap enough to call after each Poll.
  [[nodiscard]] std::uint64_t GetEndedStepCount() const;

  // With the changes of `hulmesh configure`. The driver gives the links its nominal rate.
  [[nodiscard]] const ClusterConfig& GetConfig() const;
  [[nodiscard]] NodeStatus GetStatus() const;
  // As in ClusterState. It searches all machines.
  [[nodiscard]] bool MayBeEvicted() const;
  // The driver records heartbeats that bypass the links, and its own scheduling delays, in it.
  [[nodiscard]] LinkMonitor& GetLinkMonitor();
  [[nodiscard]] const LinkMonitor& GetLinkMonitor() const;

 private:
  void CloseLink(Port port);
  void ResetLink(Port port, LogLevel level, std::string_view reason);
  // Returns false if the other parts must be polled too.
  [[nodiscard]] bool PollOnlyShard();
  void PollLinks();
  void UpdateLinkCapacity(Port port);
  void HandleOutput(int shard_index, ShardEvent event);
  void HandleOutput(int shard_index, const plane_output::ClientMessages& output);
  void HandleOutput(int shard_index, const plane_output::ClientRefused& output);
  void HandleOutput(int shard_index, plane_output::EncodedResults output);
  void HandleOutput(int shard_index, const plane_output::BackupReceived& output);
  void HandleOutput(int shard_index, const plane_output::BackupDropped& output);
  void HandleOutput(int shard_index, const plane_output::LinkFailed& output);
  void HandleOutput(int shard_index, plane_output::Counters counters);
  void HandleOutput(int shard_index, const plane_output::ClientCheckRequested& output);

  std::unique_ptr<NodeComponents> parts_;
  Time poll_time_;
  Time control_deadline_{};  // The latest time to poll the parts other than the shard.
  Time control_poll_time_{};
  std::bitset<kPortCount> due_mtu_probes_;                  // The link's next heartbeat is one.
  std::array<InterfaceCounters, kPortCount> interfaces_{};  // Without the planes.
  Epoch polled_epoch_ = 0;
  MachineSet polled_members_;
};

}  // namespace hulmesh
