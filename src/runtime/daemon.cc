#include "runtime/daemon.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/chunk_pool.h"
#include "base/parallel.h"
#include "dataplane/api/buffer_limit.h"
#include "io/clock.h"
#include "io/memory_usage.h"
#include "io/runnable_time.h"
#include "io/splice_sender.h"
#include "io/yielding_poller.h"
#include "net/link/link_connector.h"
#include "net/link/link_fault.h"
#include "net/link/link_set.h"
#include "node/node.h"
#include "operations/etcd/deployment_watcher.h"
#include "operations/etcd/etcd_client.h"
#include "runtime/admin_server.h"
#include "runtime/batching_policy.h"
#include "runtime/client_server.h"
#include "runtime/data_thread.h"
#include "runtime/file_disk.h"
#include "runtime/memory_floor.h"
#include "runtime/memory_trimmer.h"
#include "runtime/polling_policy.h"

namespace hulmesh {
namespace {

// A process that wakes up then does not preempt another in the middle of its round, which would
// evict that round's data from the cache. But each hop waits for the time slice of a busy program,
// so it suits only nodes that share CPUs. It affects only speed, so a refusal is ignored.
// Measurements: journal/time-decode.md.
void SelectBatchScheduling() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
}

// Once a process has several threads, each growth of this table waits for an RCU grace period. The
// connections of data threads make it grow in the first steps. A refusal only costs that time.
void ReserveDescriptorTable() {
  const FileDescriptor last(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kDaemonDescriptorCount / 2 - 1));
}

// Returns those of the node's thread, of its data threads, and of its clients' I/O threads.
std::vector<PollingLayout> SelectPollingLayouts(const ClusterConfig& config,
                                                const Deployment& deployment, MachineId machine,
                                                int data_thread_count) {
  const std::vector<MachineId> local_machines = deployment.GetLocalMachines(config);
  const auto index =
      std::ranges::count_if(local_machines, [&](MachineId other) { return other < machine; });
  return MakePollingLayouts(static_cast<int>(index),
                            static_cast<int>(std::max(index + 1, std::ssize(local_machines))),
                            data_thread_count + 2);
}

// True if the node has two planes, and only the second has the home CPU of the worker.
bool IsSecondPlaneShared(const ClusterConfig& config, std::span<const PollingLayout> layouts) {
  return config.GetPlaneCount() == 2 && layouts.size() == 4 &&
         config.expert_mode == ExpertMode::kClient && layouts[2] == layouts.back() &&
         layouts[1] != layouts.back();
}

// On a host with more nodes, their huge pages would be gigabytes that small batches never use, and
// a quarter of the start's CPU time. Measurements: journal/scale-4096.md.
constexpr int kMaxHugePageNodeCount = 1024;
constexpr Duration kStartWaitPerNode = std::chrono::milliseconds(2);

constexpr Duration kLayoutCheckInterval = std::chrono::seconds(1);

// A write to another host costs about as much as the local writes of this many nodes.
constexpr int kTcpNodesPerCpu = 4;

// True on one of several hosts, unless each node and its client have a CPU, and one is left.
bool IsShortOfCpus(const ClusterConfig& config, const Deployment& deployment) {
  const auto node_count = std::ssize(deployment.GetLocalMachines(config));
  return node_count < config.GetMachineCount() && GetAvailableCpuCount() <= 2 * node_count;
}

// Connects a Node to sockets, files, etcd and the clock, on one thread, and to its data threads.
class Daemon final : public NodeEnvironment, public ClientServer::Handler {
 public:
  Daemon(const StateDirectory& state_directory, const ClusterConfig& config, MachineId machine,
         CpuContention& contention)
      : state_directory_(state_directory),
        contention_(contention),
        config_(config),
        deployment_(LoadDeployment(state_directory)),
        thread_plan_(PlanDataThreads(config_,
                                     static_cast<int>(deployment_.GetLocalMachines(config_).size()),
                                     GetAvailableCpuCount())),
        layouts_(SelectPollingLayouts(config_, deployment_, machine, thread_plan_.thread_count)),
        options_{.machine = machine,
                 .incarnation = DrawRandomBits() | 1U,
                 .is_second_plane_shared = IsSecondPlaneShared(config_, layouts_),
                 .explicit_setting_keys = deployment_.explicit_setting_keys},
        links_(state_directory_, config_, deployment_, machine, node_),
        clients_(state_directory.GetClientSocketPath(machine)),
        admin_(state_directory_, machine, node_,
               [this](const AdminRequest& request) { return HandleAdminRequest(request); }),
        etcd_(deployment_, state_directory),
        disk_(state_directory.GetDataDirectory(machine), config_.fsync,
              state_directory.GetEtcdRoot()),
        poller_(layouts_.front()),
        is_short_of_cpus_(IsShortOfCpus(config_, deployment_)),
        batching_(
            config_.link_bytes_per_second, config_.emulates_links,
            std::max<int>(layouts_.front().nodes_per_cpu, is_short_of_cpus_ ? kTcpNodesPerCpu : 0)),
        polling_(layouts_.front().nodes_per_cpu, is_short_of_cpus_),
        node_(config_, options_, *this, disk_, ReadClock()) {
    node_.GetMemoryAdmission().SetReleaseCallback([this] { clients_.ReleaseOutputPages(); });
    const std::uint64_t margin_bytes = thread_plan_.thread_count * kDataThreadMarginBytes;
    node_.GetMemoryAdmission().AddMarginBytes(margin_bytes);
    clients_.SetMemoryFloor(kThreadFloorBytes + margin_bytes);
    disk_.SetMemoryCheck(std::bind_front(&BufferLimit::HasSpace, &write_limit_));
    // The network stack competes with threads that would fill all CPUs.
    if (deployment_.host_ips.size() > 1 && layouts_.front().home_cpu != PollingLayout::kAnyCpu)
      contention_.SetAlwaysContended();
    for (int index = 0; index < thread_plan_.thread_count; ++index) {
      data_threads_.emplace_back(config_, machine, thread_plan_, index, node_, links_, clients_,
                                 polling_, contention_, poller_.MakePeer(layouts_[1 + index]));
    }
    runnable_time_.AddCallingThread();
    // The data threads have equal shares, so the first stands for all.
    if (!data_threads_.empty()) {
      std::once_flag flag;
      data_threads_.front().RunTask([&](PlaneLinks& /*links*/) {
        std::call_once(flag, [this] { runnable_time_.AddCallingThread(); });
      });
    }
    LoadFaults();
    SetHostAddresses(deployment_);
  }

  // Waits for input or a deadline, reads all sockets, polls the node, and writes to all sockets.
  void RunRound() {
    WaitForEvents();
    FollowDeployment();
    const Time start = ReadClock();
    std::size_t link_bytes = DeliverInput();
    poll_time_ = ReadClock();
    links_.ReportSchedulingDelay(poll_time_);
    node_.Poll(poll_time_);
    FollowLinkRate();
    // Threads that need no wake-up can work while this one writes to the links. So can the root's
    // own client, while the outcome goes down the spanning tree.
    if (IsPolling() || poll_set_.IsReadable(etcd_.GetEventDescriptor())) SendLocalOutput();
    link_bytes += links_.Transmit(poll_set_);
    SendLocalOutput();
    const StepProgress progress = node_.GetStepProgress();
    next_round_time_ = batching_.FinishRound(link_bytes, start, progress);
    links_.FinishRound(link_bytes, next_round_time_ - start);
    const bool may_batch = !node_.HasUrgentTraffic();
    is_periodic_ =
        may_batch && next_round_time_ - start >= BatchingPolicy::kMinPeriod && link_bytes > 0;
    contention_.RecordStall(poller_.TakeStallTime(), start);
    const std::size_t open_bytes = node_.GetInlineTokenCount() * config_.GetResultRowBytes();
    const bool expects_input = polling_.ExpectsInputAfter(
        {{start, link_bytes, open_bytes, progress.minimum_duration},
         next_round_time_ - start,
         node_.HasStepInFlight(),
         node_.GetSentStepBytes(),
         clients_.IsAnyComputing(),
         !data_threads_.empty() && open_bytes > 0 && !node_.HasBusyPlanes()});
    poller_.FinishRound(link_bytes, expects_input, poll_time_);
    if (has_client_backlog_) next_round_time_ = start;
    next_round_time_ = std::max(
        next_round_time_, batching_.GetPipelinedRoundTime(link_bytes, start, progress, open_bytes));
    if (!may_batch) next_round_time_ = start;
    trimmer_.FinishRound(link_bytes, start, node_.HasBusyPlanes());
  }

  void SendToClient(ConnectionId client, ByteView bytes, ByteView row) override {
    clients_.SendToClient(client, bytes, row);
  }
  [[nodiscard]] std::size_t GetUnreadBytes(ConnectionId client) const override {
    return clients_.GetUnreadBytes(client);
  }
  [[nodiscard]] std::size_t GetBufferedBytes(ConnectionId client) override {
    return clients_.GetBufferedBytes(client);
  }
  [[nodiscard]] std::shared_ptr<const void> RetainClientBytes(ConnectionId client) override {
    return clients_.RetainClientBytes(client);
  }
  [[nodiscard]] bool IsClientOwner(ConnectionId client) const override {
    return clients_.IsClientOwner(client);
  }
  [[nodiscard]] bool IsClientRunnable(ConnectionId client) const override {
    return clients_.IsClientRunnable(client);
  }
  [[nodiscard]] bool IsPolling() const override {
    return poller_.IsPolling(poll_time_) && !contention_.IsContended(poll_time_);
  }
  void CloseClient(ConnectionId client) override { clients_.CloseClient(client); }
  void RunInBackground(std::function<void()> task) override {
    background_thread_ = std::jthread(std::move(task));
  }
  void ResetLink(Port port) override { links_.RequestReset(port); }
  void SendEtcdRequest(const EtcdRequest& request) override {
    if (request.condition) {  // Only a root writes the log.
      watcher_.RequestSettingsPublication();
      if (!watcher_.AreSettingsAccepted()) return;  // The node repeats the request, or resigns.
    }
    etcd_.SendRequest(request);
  }
  void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                         ByteView message) override {
    links_.GetDirectClient().SendRequest(request_id, destination, message, ReadClock());
  }
  void SendDirectResponse(std::uint64_t request_id, ByteView message) override {
    links_.GetDirectServer().SendResponse(request_id, message, ReadClock());
  }
  bool HasLocalNodeExited(MachineId machine) override {
    return IsLocalMachine(config_, deployment_, machine) &&
           IsLocalNodeAbsent(deployment_.GetNodeAddress(config_, machine));
  }
  std::uint64_t GetAvailableMemory() override { return MeasureAvailableMemory(); }
  std::uint64_t GetSharedMemory() override { return MeasureSharedMemory(); }
  Duration ReadRunnableTime() override { return runnable_time_.ReadTotalTime(); }
  Duration GetWallClockTime() override { return ReadWallClock(); }
  void Log(LogLevel level, std::string_view message) override {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
    spdlog::log(kLevels[static_cast<std::size_t>(level)], "{}", message);
  }
  // tools/history_checker parses this line.
  void LogPlacement(PlacementVersion version, const Placement& placement, Time now) override {
    spdlog::trace("placement version={} monotonic_seconds={:.6f} rows={}", version,
                  ConvertToSeconds(now), placement.GetRows());
  }

  std::size_t HandleClientBytes(ConnectionId client, ByteView bytes) override {
    if (!std::exchange(has_had_client_, true)) {
      std::error_code ignored;  // The guard could then delete nothing either.
      std::filesystem::remove(GetUnusedMarkerPath(state_directory_), ignored);
    }
    return node_.HandleClientBytes(client, bytes, ReadClock());
  }
  void HandleClientClosed(ConnectionId client) override {
    node_.HandleClientClosed(client, ReadClock());
  }

 private:
  void FollowDeployment() {
    if (!watcher_.HasServed() && node_.GetStatus().is_serving) watcher_.ConfirmSettings();
    const std::optional<Deployment> deployment = watcher_.TakeChange();
    if (!deployment) return;
    RequireUnreplacedHost(*deployment);
    links_.SetDeployment(*deployment);
    etcd_.SetDeployment(*deployment);
    SetHostAddresses(*deployment);
  }

  void FollowLinkRate() {
    const double rate = node_.GetConfig().link_bytes_per_second;
    if (std::exchange(link_rate_, rate) == rate) return;
    // A thread reads the node's links while it starts.
    for (DataThread& thread : data_threads_) thread.RunTask([](PlaneLinks& /*links*/) {});
    links_.SetNominalRate(rate);
    for (DataThread& thread : data_threads_)
      thread.RunTask([&](PlaneLinks& links) { links.SetNominalRate(rate, links_); });
    batching_.SetLinkRate(rate);
  }

  // Applies the saved faults of the emulated wires, if the cluster allows faults.
  void LoadFaults() {
    if (!config_.allow_faults) return;
    LinkFractions fractions;
    for (Port port = 0; port < kPortCount; ++port)
      fractions[port] = LoadLinkFraction(state_directory_, options_.machine, port);
    for (DataThread& thread : data_threads_)
      thread.RunTask([&](PlaneLinks& links) { links.SetFractions(fractions); });
    links_.SetFractions(fractions);
  }

  void SendLocalOutput() {
    clients_.Flush(poll_set_);
    for (PlaneConnection& connection : links_.TakePlaneConnections()) {
      DataThread& thread = data_threads_[connection.shard_index % data_threads_.size()];
      thread.SendConnection(std::move(connection));
    }
    for (DataThread& thread : data_threads_) thread.SendInput(poll_time_);
  }

  void SetHostAddresses(const Deployment& deployment) {
    if (deployment.host_ips.size() == 1) return;
    std::vector<HostAddress> addresses;
    for (MachineId machine = 0; machine < config_.GetMachineCount(); ++machine) {
      addresses.push_back(deployment.GetHostAddress(GetHostIndex(config_, machine)));
    }
    node_.SetHostAddresses(std::move(addresses), ReadClock());
  }

  void PreparePollSet() {
    poll_set_.Clear();
    links_.AddTo(poll_set_, is_periodic_);
    clients_.AddTo(poll_set_);
    admin_.AddTo(poll_set_);
    for (const DataThread& thread : data_threads_) thread.AddTo(poll_set_);
    poll_set_.Add(etcd_.GetEventDescriptor());
    poll_set_.Add(disk_.GetCompletionDescriptor());
  }

  // Under load, each round finds input on most links, so only the clock starts it.
  void WaitForNextPeriod() {
    clients_.SetPollingHint({});
    if (node_.GetNextDeadline() > poll_time_ && next_round_time_ > ReadClock()) {
      links_.SleepUntil(next_round_time_);
    } else {
      sched_yield();
    }
    PreparePollSet();
    links_.WaitUntil(poll_set_, Time::zero());
  }

  void WaitForEvents() {
    if (is_periodic_ || next_round_time_ > poll_time_) runnable_time_.RecordSleep();
    if (is_periodic_) return WaitForNextPeriod();
    const Time node_deadline = node_.GetNextDeadline();
    if (node_deadline > poll_time_ && next_round_time_ > ReadClock())
      links_.SleepUntil(next_round_time_);
    PreparePollSet();
    const Time deadline =
        std::min({node_deadline, links_.GetNextDeadline(), trimmer_.GetNextDeadline()});
    if (PollUntil(deadline)) return;
    runnable_time_.RecordSleep();
    const bool may_sleep =
        clients_.PrepareToWait() && std::ranges::all_of(data_threads_, &DataThread::PrepareToWait);
    links_.WaitUntil(poll_set_, may_sleep ? deadline : Time{});
  }

  // The process's cpuset or affinity may change while it runs.
  void UpdateLayouts(Time now) {
    if (now < layout_check_time_) return;
    layout_check_time_ = now + kLayoutCheckInterval;
    auto layouts =
        SelectPollingLayouts(config_, deployment_, options_.machine, thread_plan_.thread_count);
    if (layouts == layouts_) return;
    layouts_ = std::move(layouts);
    for (std::size_t index = 0; index < data_threads_.size(); ++index)
      data_threads_[index].SendLayout(layouts_[1 + index]);
  }

  // Returns false if the loop should sleep instead.
  bool PollUntil(Time deadline) {
    const Time start = ReadClock();
    if (poller_.IsPolling(start)) UpdateLayouts(start);
    // Beside other programs, the kernel chooses the CPUs, and the sleeping planes leave it some.
    const auto select_layout = [&](PollingLayout layout) {
      const bool has_several_cpus = layouts_.front().home_cpu != layouts_.back().home_cpu;
      if (has_several_cpus && contention_.IsContended(start))
        layout.home_cpu = PollingLayout::kAnyCpu;
      return layout;
    };
    poller_.SetLayout(select_layout(layouts_.front()));
    if (poller_.IsPolling(start)) clients_.SetPollingHint(select_layout(layouts_.back()));
    Time release_time = links_.GetNextReleaseTime();
    const bool is_round_due = poller_.PollUntil(deadline, [&](Time now) {
      if (now >= release_time) {
        if (!links_.ReleaseFrames()) return true;
        release_time = links_.GetNextReleaseTime();
      }
      return poll_set_.CheckEvents() || clients_.HasInput() ||
             std::ranges::any_of(data_threads_, &DataThread::HasOutput);
    });
    links_.RecordPolling(ReadClock() - start);
    if (!is_round_due) clients_.SetPollingHint({});
    return is_round_due;
  }

  // Returns the bytes received on links.
  std::size_t DeliverInput() {
    for (DataThread& thread : data_threads_) thread.DeliverOutput(poll_set_);
    // A resumed worker's heartbeat must precede the tokens that would otherwise be refused.
    has_client_backlog_ = clients_.Receive(poll_set_, *this);
    const std::size_t link_bytes = links_.Receive(poll_set_);
    if (poll_set_.IsReadable(etcd_.GetEventDescriptor())) {
      for (const EtcdResponse& response : etcd_.TakeResponses()) {
        node_.HandleEtcdResponse(response, ReadClock());
      }
    }
    if (poll_set_.IsReadable(disk_.GetCompletionDescriptor())) {
      disk_.ClearCompletionDescriptor();
      node_.HandleDiskEvent();
    }
    admin_.HandleEvents(poll_set_);
    return link_bytes;
  }

  NodeReport HandleAdminRequest(const AdminRequest& request) {
    if (request.command == AdminCommand::kReloadLinkFaults) LoadFaults();
    if (request.command == AdminCommand::kMeasureLinks) links_.StartMeasurement(request.duration);
    NodeReport report{.incarnation = options_.incarnation,
                      .status = node_.GetStatus(),
                      .may_be_evicted = node_.MayBeEvicted(),
                      .ports = links_.MakeReports()};
    for (DataThread& thread : data_threads_)
      thread.RunTask([&](const PlaneLinks& links) { links.AddToReports(report.ports); });
    return report;
  }

  MemoryTrimmer trimmer_;  // First, because other members start threads.
  const StateDirectory state_directory_;
  bool has_had_client_ = false;
  CpuContention& contention_;
  const ClusterConfig& config_;
  const Deployment deployment_;
  const DataThreadPlan thread_plan_;
  std::vector<PollingLayout> layouts_;
  Time layout_check_time_{};
  const NodeOptions options_;
  DeploymentWatcher watcher_{state_directory_, config_, deployment_, options_.machine};
  LinkSet links_;  // Before the other sockets: its port excludes a second process.
  ClientServer clients_;
  AdminServer admin_;
  EtcdClient etcd_;
  FileDisk disk_;
  PollSet poll_set_;
  YieldingPoller poller_;
  const bool is_short_of_cpus_;
  BatchingPolicy batching_;
  PollingPolicy polling_;
  RunnableTimeMeter runnable_time_;
  double link_rate_ = config_.link_bytes_per_second;
  bool has_client_backlog_ = false;
  bool is_periodic_ = false;
  Time poll_time_{};
  Time next_round_time_{};
  std::jthread background_thread_;
  Node node_;  // After these, because its constructor may use the environment.
  BufferLimit write_limit_{node_.GetMemoryAdmission(), poll_time_, /*sharing_count=*/1};
  std::deque<DataThread> data_threads_;
};

}  // namespace

void RunDaemon(const StateDirectory& state_directory, const ClusterConfig& config,
               MachineId machine, CpuContention& contention, StartBarrier& barrier) {
  RaiseDescriptorLimit(kDaemonDescriptorCount);
  ReserveDescriptorTable();
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const auto node_count = std::ssize(LoadDeployment(state_directory).GetLocalMachines(config));
  if (node_count > GetAvailableCpuCount()) SelectBatchScheduling();
  if (node_count > kMaxHugePageNodeCount) {
    ChunkPool::DisableHugePages();
    SpliceSender::ReleaseChunksEarly();
  }
  Daemon daemon(state_directory, config, machine, contention);
  malloc_trim(0);  // A control group counts the buffers that the recovery has freed.
  RequireFreeMemory((2 + config.GetPlaneCount()) * kThreadFloorBytes + kMaxUnwrittenBytes,
                    "its start");
  barrier.WaitForOthers(node_count * kStartWaitPerNode);
  try {
    while (true) daemon.RunRound();
  } catch (const std::bad_alloc&) {
    spdlog::critical("an allocation has failed (std::bad_alloc); raise the limit on memory");
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
  }
}

}  // namespace hulmesh
