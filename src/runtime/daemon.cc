#include "runtime/daemon.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/hash.h"
#include "base/parallel.h"
#include "etcd/etcd_client.h"
#include "io/clock.h"
#include "io/memory_usage.h"
#include "link/cable_checker.h"
#include "link/heartbeat_channel.h"
#include "link/link.h"
#include "link/link_fault.h"
#include "link/stall_monitor.h"
#include "node/node.h"
#include "runtime/admin_server.h"
#include "runtime/batching_policy.h"
#include "runtime/client_server.h"
#include "runtime/file_disk.h"
#include "runtime/memory_trimmer.h"
#include "runtime/polling_policy.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A control message may wait this long at each hop.
constexpr Duration kMinInterruptedDelay = 1ms;
// A round with this many link bytes, or an outcome, shows that steps run for the next kActiveTime.
constexpr std::size_t kActiveRoundBytes = 4 << 10;
constexpr Duration kActiveTime = 10s;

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
        cables_(config_, deployment_, machine),
        addresses_(deployment_.GetPortAddresses(config_, machine)),
        clients_(state_directory.GetClientSocketPath(machine)),
        admin_(state_directory.GetAdminSocketPath(machine),
               [this](const AdminRequest& request) { return HandleAdminRequest(request); }),
        etcd_(deployment_, state_directory),
        disk_(state_directory.GetDataDirectory(machine), config_.fsync),
        heartbeats_(
            addresses_,
            [this](Port port, const Heartbeat& heartbeat) { HandleHeartbeat(port, heartbeat); }),
        stalls_(config_.link_bytes_per_second,
                static_cast<int>(std::ranges::count_if(
                    addresses_, [](const auto& link) { return link.has_value(); })),
                ReadClock(), thread_times_.Read()),
        batching_(config_.link_bytes_per_second),
        polling_(static_cast<double>(deployment_.GetLocalMachines(config_).size()) /
                 GetAvailableCpuCount()),
        node_(config_, options_, *this, disk_, ReadClock()) {
    for (Port port = 0; port < kPortCount; ++port) {
      links_.emplace_back(port, config_, addresses_[port].value_or(LinkAddresses{}).uses_tcp,
                          ReadClock());
    }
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
    wakes_neighbors_ = next_round_time_ - start >= kMinInterruptedDelay;
    WakeNeighbors();
    if (has_client_backlog_) next_round_time_ = start;
    const std::uint64_t step_count = node_.GetDecidedStepCount();
    idle_action_ = polling_.FinishRound(link_bytes, start, step_count);
    if (std::exchange(decided_step_count_, step_count) != step_count ||
        link_bytes >= kActiveRoundBytes) {
      heartbeats_.SetActiveUntil(start + kActiveTime);
    }
    trimmer_.FinishRound(link_bytes, start);
    MeasureStalls();
  }

  void SendToClient(ConnectionId client, ByteView bytes) override {
    clients_.SendToClient(client, bytes);
  }
  void CloseClient(ConnectionId client) override { clients_.CloseClient(client); }
  void RunInBackground(std::function<void()> task) override {
    background_thread_ = std::jthread(std::move(task));
  }
  void ResetLink(Port port) override { links_[port].RequestReset(); }
  void SendStoreRequest(const StoreRequest& request) override { etcd_.SendRequest(request); }
  std::uint64_t GetAvailableMemory() override { return MeasureAvailableMemory(); }
  Duration GetWallClockTime() override { return ReadWallClock(); }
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
  [[nodiscard]] LinkConnector::Demands GetLinkDemands() const {
    LinkConnector::Demands demands{};
    std::ranges::transform(links_, demands.begin(), &Link::GetDemand);
    return demands;
  }

  void WakeNeighbors() {
    for (Port port = 0; port < kPortCount; ++port) {
      if (links_[port].TakeControlFlag() && wakes_neighbors_) heartbeats_.SendWakeUp(port);
    }
  }

  void HandleHeartbeat(Port port, const Heartbeat& heartbeat) {
    const Time now = ReadClock();
    node_.GetLinkMonitor().RecordHeartbeat(heartbeat.session, now,
                                           heartbeat.interval_milliseconds * 1ms);
    stalls_.RecordReport(port, heartbeat.stall_report, now);
  }

  void MeasureStalls() {
    const Time now = ReadClock();
    if (!stalls_.IsWindowComplete(now)) return;
    if (const auto report = stalls_.FinishWindow(now, thread_times_.Read())) {
      heartbeats_.SendStallReport(*report);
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

  [[nodiscard]] Time GetNextReleaseTime() const {
    Time time = kNever;
    for (const Link& link : links_) time = std::min(time, link.GetNextReleaseTime());
    return time;
  }

  // Passes on the frames that have crossed the emulated wires, without the cost of a round. Returns
  // false if a socket is full, which only the next round can wait for.
  bool ReleaseFrames() {
    const Time now = ReadClock();
    for (Link& link : links_) link.ReleaseFrames(now);
    WakeNeighbors();
    return std::ranges::none_of(links_, &Link::HasOutput);
  }

  // Calls `wait` with `deadline`, and returns its result.
  template <typename Wait>
  bool MeasureWait(Time deadline, Wait wait) {
    const Time start = ReadClock();
    const bool result = wait(deadline);
    stalls_.RecordWait(std::max(start, std::min(ReadClock() - 1ms, deadline) + 1ms) - start);
    return result;
  }

  void SleepUntil(Time deadline) {
    const auto sleep = [this](Time time) { return heartbeats_.SleepUntil(time); };
    while (MeasureWait(std::min(deadline, GetNextReleaseTime()), sleep) && ReadClock() < deadline) {
      ReleaseFrames();
    }
  }

  // Returns the latest time for the next round.
  Time PreparePollSet(Time node_deadline) {
    Time deadline = std::min({node_deadline, connector_.GetNextDeadline(GetLinkDemands()),
                              cables_.GetNextDeadline(), trimmer_.GetNextDeadline()});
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
    return deadline;
  }

  void WaitForEvents() {
    const Time node_deadline = node_.GetNextDeadline();
    const Time start = ReadClock();
    if (idle_action_ != IdleAction::kSleep) sched_yield();
    const Time now = ReadClock();
    polling_.RecordDelay(now - start);
    const bool sleeps = node_deadline > poll_time_ && next_round_time_ > now;
    if (sleeps) SleepUntil(next_round_time_);
    const Time deadline = PreparePollSet(node_deadline);
    if (!sleeps && idle_action_ == IdleAction::kPoll) {
      const bool has_events = poll_set_.PollUntil(
          std::min({deadline, now + PollingPolicy::kPollingTime, GetNextReleaseTime()}));
      polling_.RecordDelay(ReadClock() - start);
      if (has_events) return;
    }
    while (GetNextReleaseTime() < deadline) {
      const auto wait = [this](Time time) { return poll_set_.WaitExactlyUntil(time); };
      if (MeasureWait(GetNextReleaseTime(), wait) || !ReleaseFrames()) return;
    }
    MeasureWait(deadline, [this](Time time) { return poll_set_.WaitUntil(time); });
  }

  // Returns the bytes sent.
  std::size_t TransmitFrames() {
    std::size_t sent_bytes = 0;
    for (Link& link : links_)
      sent_bytes += link.Transmit(poll_set_, node_, stalls_.GetForwardingRate());
    stalls_.RecordSentBytes(sent_bytes);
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
    cables_.Poll(GetLinkDemands(), ReadClock());
    heartbeats_.Receive(poll_set_);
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

  NodeReport HandleAdminRequest(const AdminRequest& request) {
    if (request.command == AdminCommand::kReloadLinkFaults) LoadLinkFaults();
    NodeReport report{.incarnation = options_.incarnation, .status = node_.GetStatus()};
    for (Port port = 0; port < kPortCount; ++port) {
      if (request.command == AdminCommand::kMeasureLinks) {
        links_[port].StartMeasurement(request.duration, ReadClock());
      }
      report.ports[port] = links_[port].MakeReport(node_);
      report.ports[port].miswired_end = cables_.GetMiswiredEnd(port);
    }
    return report;
  }

  MemoryTrimmer trimmer_;  // First, because other members start threads.
  const StateDirectory state_directory_;
  const ClusterConfig config_;
  const Deployment deployment_;
  const NodeOptions options_;
  LinkConnector connector_;  // Before the other sockets: its port excludes a second process.
  CableChecker cables_;
  const PortAddresses addresses_;
  std::deque<Link> links_;
  ClientServer clients_;
  AdminServer admin_;
  EtcdClient etcd_;
  FileDisk disk_;
  HeartbeatChannel heartbeats_;
  ThreadTimeReader thread_times_;
  StallMonitor stalls_;
  PollSet poll_set_;
  BatchingPolicy batching_;
  PollingPolicy polling_;
  bool has_client_backlog_ = false;
  Time poll_time_{};
  Time next_round_time_{};
  bool wakes_neighbors_ = false;  // Their batching delays are similar to this node's.
  IdleAction idle_action_ = IdleAction::kSleep;
  std::uint64_t decided_step_count_ = 0;
  std::jthread background_thread_;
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
