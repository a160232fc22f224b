#include "net/link/link_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/clock.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A control message may wait this long at each hop.
constexpr Duration kMinInterruptedDelay = 1ms;
// A round with this many link bytes, or an outcome, shows that steps run for the next kActiveTime.
constexpr std::size_t kActiveRoundBytes = 4 << 10;
constexpr Duration kActiveTime = 10s;
// By which PollSet::WaitUntil rounds a timeout up.
constexpr Duration kTimerSlack = 1ms;
// A neighbor that has run this long without a reply has not got the probe.
constexpr Duration kMaxReplyCpuTime = 4ms;

int CountLinks(const PortAddresses& addresses) {
  return static_cast<int>(
      std::ranges::count_if(addresses, [](const auto& link) { return link.has_value(); }));
}

}  // namespace

LinkSet::LinkSet(const StateDirectory& state_directory, const ClusterConfig& config,
                 const Deployment& deployment, MachineId machine, Node& node)
    : config_(config),
      machine_(machine),
      node_(node),
      addresses_(deployment.GetPortAddresses(config, machine)),
      load_keys_(std::bind_front(LoadAcceptedLinkKeys, state_directory.GetCredentialsDirectory())),
      connector_(config, deployment, load_keys_, machine),
      direct_client_(config, deployment, load_keys_),
      cables_(config, deployment, machine),
      heartbeats_(addresses_, std::bind_front(&LinkSet::HandleHeartbeat, this)),
      stalls_(config.link_bytes_per_second, CountLinks(addresses_), ReadClock(),
              thread_times_.Read()) {
  for (Port port = 0; port < kPortCount; ++port) {
    links_.emplace_back(port, config, GetAddresses(port), ReadClock());
  }
}

void LinkSet::SetDeployment(const Deployment& deployment) {
  const PortAddresses addresses = deployment.GetPortAddresses(config_, machine_);
  connector_.SetDeployment(deployment);
  direct_client_.SetDeployment(deployment);
  heartbeats_.SetRemoteAddresses(addresses);
}

void LinkSet::SetFractions(const LinkFractions& fractions) {
  for (Port port = 0; port < kPortCount; ++port)
    links_[port].SetFraction(fractions[port], node_, ReadClock());
  PublishSessions();
}

void LinkSet::SetNominalRate(double rate) {
  for (Link& link : links_) link.SetNominalRate(rate, ReadClock());
  stalls_ = StallMonitor(rate, CountLinks(addresses_), ReadClock(), thread_times_.Read());
}

void LinkSet::StartMeasurement(Duration duration) {
  for (Link& link : links_) link.StartMeasurement(duration, ReadClock());
}

std::array<PortReport, kPortCount> LinkSet::MakeReports() const {
  std::array<PortReport, kPortCount> reports;
  for (Port port = 0; port < kPortCount; ++port) {
    reports[port] = links_[port].MakeReport(node_);
    reports[port].miswired_end = cables_.GetMiswiredEnd(port);
  }
  return reports;
}

template <typename Wait>
bool LinkSet::MeasureWait(Time deadline, Wait wait) {
  const Time start = ReadClock();
  const bool result = wait(deadline);
  const Time end = std::min(ReadClock() - kTimerSlack, deadline) + kTimerSlack;
  stalls_.RecordWait(std::max(start, end) - start);
  return result;
}

void LinkSet::SleepUntil(Time deadline) {
  const auto sleep = [this](Time time) { return heartbeats_.SleepUntil(time); };
  while (MeasureWait(std::min(deadline, GetNextReleaseTime()), sleep) && ReadClock() < deadline) {
    ReleaseFrames();
  }
}

void LinkSet::AddTo(PollSet& poll_set, bool expects_input) {
  for (Link& link : links_) link.AddTo(poll_set, expects_input);
  connector_.AddTo(poll_set);
  direct_client_.AddTo(poll_set);
  direct_server_.AddTo(poll_set);
  heartbeats_.AddTo(poll_set);
}

Time LinkSet::GetNextDeadline() const {
  Time deadline = std::min({connector_.GetNextDeadline(GetDemands()), cables_.GetNextDeadline(),
                            direct_client_.GetNextDeadline(), direct_server_.GetNextDeadline()});
  for (const Link& link : links_) deadline = std::min(deadline, link.GetNextDeadline(node_));
  return deadline;
}

Time LinkSet::GetNextReleaseTime() const {
  Time time = kNever;
  for (const Link& link : links_) time = std::min(time, link.GetNextReleaseTime());
  return time;
}

void LinkSet::WaitUntil(PollSet& poll_set, Time deadline) {
  while (GetNextReleaseTime() - kTimerSlack < deadline && GetNextReleaseTime() != kNever) {
    const Time time = std::min(deadline, GetNextReleaseTime());
    if (MeasureWait(time, std::bind_front(&PollSet::WaitExactlyUntil, &poll_set)) ||
        time == deadline || !ReleaseFrames()) {
      return;
    }
  }
  MeasureWait(deadline, std::bind_front(&PollSet::WaitUntil, &poll_set));
}

std::size_t LinkSet::Receive(const PollSet& poll_set) {
  std::size_t received_bytes = 0;
  for (Link& link : links_) received_bytes += link.Receive(poll_set, node_);
  for (auto& connection : connector_.HandleEvents(poll_set, GetDemands(), ReadClock())) {
    if (connection.is_direct) {
      direct_server_.AddConnection(std::move(connection.socket), ReadClock());
    } else {
      node_.HandleLinkUp(connection.port, connection.session, ReadClock());
      links_[connection.port].Attach(std::move(connection.socket), node_, ReadClock());
      for (int index = 0; BufferedSocket & socket : connection.plane_sockets) {
        plane_connections_.push_back(
            {index++, connection.port, connection.session, std::move(socket)});
      }
    }
  }
  const Time now = ReadClock();
  direct_server_.HandleEvents(poll_set, now, [this](std::uint64_t request_id, ByteView message) {
    node_.HandleDirectRequest(request_id, message, ReadClock());
  });
  direct_client_.HandleEvents(poll_set, now, [this](std::uint64_t request_id, ByteView message) {
    node_.HandleDirectResponse(request_id, message, ReadClock());
  });
  cables_.Poll(GetDemands(), now);
  heartbeats_.Receive(poll_set);
  return received_bytes;
}

std::size_t LinkSet::Transmit(const PollSet& poll_set) {
  std::size_t sent_bytes = 0;
  for (Link& link : links_) sent_bytes += link.Transmit(poll_set, node_);
  stalls_.RecordSentBytes(sent_bytes);
  if (node_.GetConfig().link_bytes_per_second == 0) CompareUnlimitedLinks();
  PublishSessions();
  return sent_bytes;
}

void LinkSet::CompareUnlimitedLinks() {
  LinkComparator::Links links;
  for (Port port = 0; port < kPortCount; ++port)
    links[port] = {links_[port].GetRateEstimator(), node_.GetLinkMonitor().GetPeerRates(port)};
  if (std::ranges::none_of(links, &LinkComparator::Link::estimator)) return;
  comparator_.CompareLinks(links, ReadClock());
  for (Port port = 0; port < kPortCount; ++port) {
    RateEstimator* estimator = links[port].estimator;
    if (estimator == nullptr) continue;
    const double fraction = comparator_.IsDegraded(port) ? estimator->GetFraction() : 1;
    node_.HandleUnlimitedLinkEstimate(port, static_cast<float>(fraction),
                                      estimator->TakeBacklogRate(),
                                      estimator->GetSteadyTime() > Duration{});
  }
}

void LinkSet::ReportSchedulingDelay(Time now) {
  LinkMonitor& monitor = node_.GetLinkMonitor();
  monitor.RecordSchedulingDelay(heartbeats_.TakeSchedulingDelay(now), now);
  // One check suffices: a thread that sleeps again has sent its heartbeat, and a later round reads
  // that before the silence is confirmed.
  for (Port port = 0; port < kPortCount; ++port) {
    if (now >= monitor.GetReplyDeadline(port) && IsReplyWaitingForCpu(port))
      monitor.RecordCpuWait(port, now);
    if (!monitor.IsSilenceCheckDue(port, now)) continue;
    const pid_t pid = links_[port].GetNeighborPid();
    if (pid == 0 || !IsHeartbeatThreadRunnable(pid)) continue;
    spdlog::debug("the neighbor at link {} waits for a CPU", FormatDirection(port));
    monitor.RecordHeartbeat(monitor.GetSession(port), now);
  }
}

// Hedges around a neighbor that waits for a CPU would only add to the load of this host.
bool LinkSet::IsReplyWaitingForCpu(Port port) {
  const pid_t pid = links_[port].GetNeighborPid();
  const std::optional<Duration> cpu_time = pid == 0 ? std::nullopt : ReadCpuTimeIfRunnable(pid);
  if (!cpu_time) return false;
  const Time input_time = node_.GetLinkMonitor().GetLastReceiveTime(port);
  OverdueReply& reply = overdue_replies_[port];
  if (reply.input_time != input_time) reply = {input_time, *cpu_time};
  return *cpu_time < reply.cpu_time + kMaxReplyCpuTime;
}

void LinkSet::FinishRound(std::size_t link_bytes, Duration batching_delay) {
  wakes_neighbors_ = batching_delay >= kMinInterruptedDelay;  // Their delays are similar.
  WakeNeighbors();
  const Time now = ReadClock();
  const std::uint64_t step_count = node_.GetEndedStepCount();
  if (std::exchange(decided_step_count_, step_count) != step_count ||
      link_bytes >= kActiveRoundBytes) {
    heartbeats_.SetActiveUntil(now + kActiveTime);
  }
  if (!stalls_.IsWindowComplete(now)) return;
  if (const std::optional<StallReport> report = stalls_.FinishWindow(now, thread_times_.Read())) {
    heartbeats_.SendStallReport(*report);
  }
  LinkMonitor& monitor = node_.GetLinkMonitor();
  monitor.RecordForwardingFraction(stalls_.GetForwardingFraction());
  for (Link& link : links_) link.ReportProgress(monitor, now);
}

LinkConnector::Demands LinkSet::GetDemands() const {
  LinkConnector::Demands demands{};
  std::ranges::transform(links_, demands.begin(), &Link::GetDemand);
  return demands;
}

void LinkSet::HandleHeartbeat(Port port, const LinkHeartbeat& heartbeat) {
  const Time now = ReadClock();
  LinkMonitor& monitor = node_.GetLinkMonitor();
  monitor.RecordSchedulingDelay(heartbeats_.TakeSchedulingDelay(now), now);
  monitor.RecordHeartbeat(heartbeat.session, now, heartbeat.interval_milliseconds * 1ms);
  stalls_.RecordReport(port, heartbeat.stall_report, now);
}

void LinkSet::PublishSessions() {
  const LinkMonitor& monitor = node_.GetLinkMonitor();
  for (Port port = 0; port < kPortCount; ++port) {
    const bool is_connected = links_[port].GetDemand() == LinkDemand::kNone;
    heartbeats_.SetLinkState(port, is_connected ? monitor.GetSession(port) : 0,
                             monitor.GetLastSendTime(port));
  }
}

void LinkSet::WakeNeighbors() {
  for (Port port = 0; port < kPortCount; ++port) {
    if (links_[port].TakeControlFlag() && wakes_neighbors_) heartbeats_.SendWakeUp(port);
  }
}

bool LinkSet::ReleaseFrames() {
  const Time now = ReadClock();
  for (Link& link : links_) link.ReleaseFrames(now);
  WakeNeighbors();
  return std::ranges::none_of(links_, &Link::HasOutput);
}

}  // namespace hulmesh
