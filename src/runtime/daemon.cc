#include "runtime/daemon.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/parallel.h"
#include "io/clock.h"
#include "io/memory_usage.h"
#include "node/node.h"
#include "runtime/admin_server.h"
#include "runtime/batching_policy.h"
#include "runtime/client_server.h"
#include "runtime/etcd_client.h"
#include "runtime/file_disk.h"
#include "runtime/heartbeat_channel.h"
#include "runtime/interruptible_sleep.h"
#include "runtime/link.h"
#include "runtime/link_fault.h"
#include "runtime/memory_trimmer.h"
#include "runtime/polling_policy.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A control message may wait this long at each hop.
constexpr Duration kMinInterruptedDelay = 1ms;

// A process that wakes up then does not preempt another in the middle of its round, which would
// evict that round's data from the cache. It affects only speed, so a refusal is ignored.
void SelectBatchScheduling() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
}

ClusterIdentity LoadIdentity(const StateDirectory& state_directory, ClusterConfig config) {
  // Each host tunes these with its own math library, and sources need not agree on them.
  config.static_link_prices.clear();
  return {.secret = LoadClusterSecret(state_directory.GetCredentialsDirectory()),
          .config_digest = HashBytes(Encode(ConvertConfigToJson(config).dump())),
          .authority = LoadAuthorityFingerprint(state_directory.GetCredentialsDirectory())};
}

// Connects a Node to sockets, files, etcd and the clock, on one thread.
class Daemon final : public NodeEnvironment, public ClientServer::Handler {
 public:
  Daemon(const StateDirectory& state_directory, MachineId machine)
      : state_directory_(state_directory),
        config_(LoadClusterConfig(state_directory)),
        deployment_(LoadDeployment(state_directory)),
        options_{.machine = machine, .incarnation = DrawRandomBits() | 1U},
        connector_(config_, deployment_, LoadIdentity(state_directory, config_), machine),
        links_(CreateLinks()),
        clients_(state_directory.GetClientSocketPath(machine)),
        admin_(state_directory.GetAdminSocketPath(machine),
               [this](AdminCommand command) { return HandleAdminCommand(command); }),
        etcd_(deployment_, state_directory),
        disk_(state_directory.GetDataDirectory(machine), config_.fsync),
        heartbeats_(deployment_.GetNodeAddress(config_, machine), ListNeighbors()),
        sleep_(deployment_.GetNodeAddress(config_, machine)),
        batching_(config_.link_bytes_per_second),
        polling_(static_cast<double>(deployment_.GetLocalMachines(config_).size()) /
                 GetAvailableCpuCount()),
        node_(config_, options_, *this, disk_, ReadClock()) {
    LoadLinkFaults();
  }

  // Waits for input or a deadline, reads all sockets, polls the node, and writes to all sockets.
  void RunRound() {
    WaitForEvents();
    const Time start = ReadClock();
    std::size_t link_bytes = DeliverInput();
    poll_time_ = ReadClock();
    node_.GetLinkMonitor().RecordSchedulingDelay(heartbeats_.TakeSchedulingDelay(poll_time_),
                                                 poll_time_);
    node_.Poll(poll_time_);
    // The root's own client can return while the outcome goes down the spanning tree.
    if (poll_set_.IsReadable(etcd_.GetEventDescriptor())) clients_.Flush(poll_set_);
    link_bytes += TransmitFrames();
    PublishLinkStates();
    clients_.Flush(poll_set_);
    next_round_time_ = batching_.FinishRound(link_bytes, start, node_.GetStepProgress());
    WakeNeighbors(next_round_time_ - start);
    if (has_client_backlog_) next_round_time_ = start;
    should_poll_ = polling_.FinishRound(link_bytes, start, node_.GetDecidedStepCount());
    trimmer_.FinishRound(link_bytes, start);
    if (BatchingPolicy::ShouldYield(link_bytes)) sched_yield();
  }

  void SendToClient(ConnectionId client, ByteView bytes) override {
    clients_.SendToClient(client, bytes);
  }
  void CloseClient(ConnectionId client) override { clients_.CloseClient(client); }
  void ResetLink(Port port) override { links_[port].RequestReset(); }
  void SendStoreRequest(const StoreRequest& request) override { etcd_.SendRequest(request); }
  std::uint64_t GetAvailableMemory() override { return MeasureAvailableMemory(); }
  void Log(LogLevel level, std::string_view message) override {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
    spdlog::log(kLevels[static_cast<std::size_t>(level)], "{}", message);
  }

  std::size_t HandleClientBytes(ConnectionId client, ByteView bytes) override {
    return node_.HandleClientBytes(client, bytes, ReadClock());
  }
  void HandleClientClosed(ConnectionId client) override {
    node_.HandleClientClosed(client, ReadClock());
  }

 private:
  [[nodiscard]] HeartbeatChannel::Neighbors ListNeighbors() const {
    HeartbeatChannel::Neighbors neighbors;
    for (Port port = 0; port < kPortCount; ++port) {
      const MachineId peer =
          config_.topology.GetEndpoint(MakeLinkId(options_.machine, port)).machine;
      if (peer == kNoMachine) continue;
      neighbors[port] = {deployment_.GetNodeAddress(config_, peer),
                         !IsLocalMachine(config_, deployment_, peer)};
    }
    return neighbors;
  }

  [[nodiscard]] std::vector<Link> CreateLinks() const {
    std::vector<Link> links;
    for (const auto& neighbor : ListNeighbors()) {
      links.emplace_back(static_cast<Port>(links.size()), config_.link_bytes_per_second,
                         neighbor && neighbor->is_remote, ReadClock());
    }
    return links;
  }

  [[nodiscard]] LinkConnector::Demands GetLinkDemands() const {
    LinkConnector::Demands demands{};
    std::ranges::transform(links_, demands.begin(), &Link::GetDemand);
    return demands;
  }

  // The neighbors' batching delays are similar to this node's.
  void WakeNeighbors(Duration batching_delay) {
    for (Port port = 0; port < kPortCount; ++port) {
      if (!links_[port].TakeLocalControlFlag() || batching_delay < kMinInterruptedDelay) continue;
      const MachineId peer =
          config_.topology.GetEndpoint(MakeLinkId(options_.machine, port)).machine;
      sleep_.InterruptNode(deployment_.GetNodeAddress(config_, peer));
    }
  }

  void PublishLinkStates() {
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkMonitor& monitor = node_.GetLinkMonitor();
      const bool is_connected = links_[port].GetDemand() == LinkDemand::kNone;
      heartbeats_.SetLinkState(port, is_connected ? monitor.GetSession(port) : 0,
                               monitor.GetLastSendTime(port));
    }
  }

  void WaitForEvents() {
    const Time node_deadline = node_.GetNextDeadline();
    Time deadline = std::min(
        {node_deadline, connector_.GetNextDeadline(GetLinkDemands()), trimmer_.GetNextDeadline()});
    poll_set_.Clear();
    for (const Link& link : links_) {
      link.AddTo(poll_set_);
      deadline = std::min(deadline, link.GetNextDeadline(node_));
    }
    connector_.AddTo(poll_set_);
    clients_.AddTo(poll_set_);
    admin_.AddTo(poll_set_);
    heartbeats_.AddTo(poll_set_);
    poll_set_.Add(etcd_.GetEventDescriptor());
    poll_set_.Add(disk_.GetCompletionDescriptor());
    const Time now = ReadClock();
    const Time sleep_end = node_deadline <= poll_time_ ? now : std::max(now, next_round_time_);
    sleep_.SleepFor(sleep_end - now);
    if (sleep_end == now && should_poll_) {
      const bool has_events =
          poll_set_.PollUntil(std::min(deadline, now + PollingPolicy::kPollingTime));
      polling_.RecordPolling(now, ReadClock());
      if (has_events) return;
    }
    poll_set_.WaitUntil(deadline);
  }

  // Returns the bytes sent.
  std::size_t TransmitFrames() {
    std::size_t sent_bytes = 0;
    for (Link& link : links_) sent_bytes += link.Transmit(poll_set_, node_);
    return sent_bytes;
  }

  // Returns the bytes received on links.
  std::size_t DeliverInput() {
    std::size_t link_bytes = 0;
    for (Link& link : links_) link_bytes += link.Receive(poll_set_, node_);
    for (auto& connection : connector_.HandleEvents(poll_set_, GetLinkDemands(), ReadClock())) {
      Link& link = links_[connection.port];
      link.Attach(std::move(connection), node_, ReadClock());
    }
    heartbeats_.Receive(poll_set_, [this](std::uint32_t session) {
      node_.GetLinkMonitor().RecordHeartbeat(session, ReadClock());
    });
    has_client_backlog_ = clients_.Receive(poll_set_, *this);
    if (poll_set_.IsReadable(etcd_.GetEventDescriptor())) {
      for (const StoreResponse& response : etcd_.TakeResponses()) {
        node_.HandleStoreResponse(response, ReadClock());
      }
    }
    if (poll_set_.IsReadable(disk_.GetCompletionDescriptor())) disk_.ClearCompletionDescriptor();
    admin_.HandleEvents(poll_set_);
    return link_bytes;
  }

  void LoadLinkFaults() {
    if (!config_.allow_faults) return;
    for (Port port = 0; port < kPortCount; ++port) {
      links_[port].SetFraction(LoadLinkFraction(state_directory_, options_.machine, port), node_,
                               ReadClock());
    }
    PublishLinkStates();
  }

  NodeReport HandleAdminCommand(AdminCommand command) {
    if (command == AdminCommand::kReloadLinkFaults) LoadLinkFaults();
    NodeReport report{.incarnation = options_.incarnation, .status = node_.GetStatus()};
    for (Port port = 0; port < kPortCount; ++port) {
      report.ports[port] = links_[port].MakeReport(node_);
    }
    return report;
  }

  MemoryTrimmer trimmer_;  // First, because other members start threads.
  const StateDirectory state_directory_;
  const ClusterConfig config_;
  const Deployment deployment_;
  const NodeOptions options_;
  LinkConnector connector_;  // Before the other sockets: its port excludes a second process.
  std::vector<Link> links_;
  ClientServer clients_;
  AdminServer admin_;
  EtcdClient etcd_;
  FileDisk disk_;
  HeartbeatChannel heartbeats_;
  InterruptibleSleep sleep_;
  PollSet poll_set_;
  BatchingPolicy batching_;
  PollingPolicy polling_;
  bool has_client_backlog_ = false;
  Time poll_time_{};
  Time next_round_time_{};
  bool should_poll_ = false;
  Node node_;  // Last, because its constructor may use the environment.
};

}  // namespace

void RunDaemon(const StateDirectory& state_directory, MachineId machine) {
  SelectBatchScheduling();
  RaiseDescriptorLimit(kDaemonDescriptorCount);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  Daemon daemon(state_directory, machine);
  while (true) daemon.RunRound();
}

}  // namespace hulmesh
