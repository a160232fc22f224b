#include "control/plane/status_service.h"

#include <utility>

#include "control/plane/status_builder.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinUpdateInterval = 10ms;  // Bounds the root's CPU time on fast links.
// A round of telemetry uses at most this share of one link, and starts at most once in the
// interval.
constexpr double kTelemetryLinkShare = 0.02;
constexpr Duration kTelemetryIntervalPerMachine = 1ms;
constexpr double kTelemetryBytesPerMachine = 107;

Duration ComputeTransferTime(const ClusterConfig& config, double byte_count, double link_share) {
  if (config.link_bytes_per_second == 0) return {};
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(byte_count / (link_share * config.link_bytes_per_second)));
}

// Exchanges the fields that each machine derives from its link states and the telemetry.
void SwapLoads(ClusterStatus& first, ClusterStatus& second) {
  std::swap(first.links, second.links);
  std::swap(first.expert_counts, second.expert_counts);
  std::swap(first.load_step_count, second.load_step_count);
}

}  // namespace

void StatusService::AddRequest(ConnectionId connection, const StatusRequest& request, Time now) {
  const Duration timeout = std::chrono::milliseconds(request.root_timeout_milliseconds);
  requests_.push_back(
      {connection, request.request_id, RequestQuery(), now + std::max(timeout, kRootTimeout)});
}

void StatusService::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(requests_,
                [&](const ClientRequest& request) { return request.connection == connection; });
}

void StatusService::HandleQuery(Port port, const StatusQuery& query) {
  Child& child = children_[port];
  if (!child.telemetry_version) child.telemetry_version = query.telemetry_version;
  const std::uint64_t sequence = RequestQuery();
  if (!child.queries.empty() && child.queries.back().sequence == sequence) child.queries.pop_back();
  child.queries.push_back({query.sequence, sequence});
}

void StatusService::HandleUpdate(StatusUpdate update) {
  if (update.telemetry) telemetry_.SetResult(*std::move(update.telemetry));
  AnswerChildren(update.sequence, update.root_status);
  const std::size_t request_count =
      std::ranges::upper_bound(requests_, update.sequence, {}, &ClientRequest::sequence) -
      requests_.begin();
  if (request_count == 0 || !state_.IsServing()) return;
  auto status = Decode<ClusterStatus>(update.root_status);
  ClusterStatus local_status = BuildLocalStatus();
  SwapLoads(status, local_status);
  AnswerClients(request_count, std::move(status));
}

void StatusService::HandleEpochEnd() {
  if (telemetry_.IsRoundOpen()) round_step_count_ = 0;
  children_ = {};
  needs_query_ = !requests_.empty();
}

void StatusService::Poll(Time now) {
  etcd_probe_.Poll(now);
  deadline_ = kNever;
  if (!state_.IsServing() || (requests_.empty() && !HasChildQuery())) return;
  // The status of a side that cannot continue would contradict that of the cluster.
  if (!state_.IsEpochConfirmed(now)) {
    deadline_ = state_.confirmation_time;
    return;
  }
  const MachineSet component = state_.link_states.FindComponent();
  const bool has_suspected_members = !state_.view.members.IsSubsetOf(component);
  if (std::exchange(needs_query_, false)) StartQuery(has_suspected_members, now);
  if (state_.IsRoot()) return AnswerAsRoot(has_suspected_members, now);

  // While members are suspected, the root or the path to it may be dead.
  AnswerLateRequests(has_suspected_members ? kNever : now);
}

void StatusService::AnswerLateRequests(Time now) {
  const auto is_late = [&](const ClientRequest& request) { return request.deadline <= now; };
  if (std::ranges::any_of(requests_, is_late)) {
    StatusReply reply{.status = BuildLocalStatus()};
    for (const ClientRequest& request : requests_) {
      reply.request_id = request.request_id;
      if (is_late(request))
        environment_.SendToClient(request.connection, EncodeClientMessage(reply));
    }
    std::erase_if(requests_, is_late);
  }
  for (const ClientRequest& request : requests_) deadline_ = std::min(deadline_, request.deadline);
}

bool StatusService::HasChildQuery() const {
  return std::ranges::any_of(children_, [](const Child& child) { return !child.queries.empty(); });
}

ClusterStatus StatusService::BuildLocalStatus() const {
  const TelemetryResult& telemetry = telemetry_.GetResult();
  ClusterStatus status =
      BuildStatus(state_, replica_, commit_times_, telemetry.machines, environment_);
  status.load_step_count = telemetry.step_count;
  return status;
}

ClusterStatus StatusService::BuildRootStatus(Time now) const {
  ClusterStatus status = BuildLocalStatus();
  status.unresponsive_machines = suspect_history_.FindRepeatedSuspects(now) & status.members;
  // A root resigns when its writes time out, even if etcd answers reads.
  if (!state_.link_states.GetState(state_.machine).has_resigned) {
    status.etcd_answer_age_seconds = etcd_probe_.GetAnswerAgeSeconds(now);
  }
  return status;
}

bool StatusService::IsTelemetryStale(Time now) const {
  if (round_step_count_ == state_.registry.decided_step_count || telemetry_.IsRoundOpen()) {
    return false;
  }
  const int member_count = state_.view.members.GetCount();
  // Earlier loads must not appear next to a link's new rate, nor hide the first traffic.
  return round_step_count_ == 0 || round_capacities_ != state_.view.link_capacities ||
         (round_token_count_ == 0 && state_.registry.totals.token_count > 0) ||
         now - round_time_ >=
             std::max({kMinUpdateInterval, member_count * kTelemetryIntervalPerMachine,
                       ComputeTransferTime(state_.config, member_count * kTelemetryBytesPerMachine,
                                           kTelemetryLinkShare)});
}

void StatusService::StartQuery(bool has_suspected_members, Time now) {
  ++sequence_;
  if (state_.IsRoot()) etcd_probe_.Refresh(now);
  if (state_.parent_port) {
    channel_.SendToNeighbor(*state_.parent_port, EncodeControlMessage(StatusQuery{
                                                     sequence_, telemetry_.GetResult().version}));
  } else if (!has_suspected_members && IsTelemetryStale(now)) {
    round_time_ = now;
    round_step_count_ = state_.registry.decided_step_count;
    round_token_count_ = state_.registry.totals.token_count;
    round_capacities_ = state_.view.link_capacities;
    telemetry_.StartRound();
  }
}

void StatusService::AnswerAsRoot(bool has_suspected_members, Time now) {
  const Time telemetry_deadline = round_time_ + kRootTimeout / 2;
  if (!has_suspected_members && telemetry_.IsRoundOpen() && now < telemetry_deadline) {
    deadline_ = telemetry_deadline;
    return;
  }
  if (!requests_.empty()) AnswerClients(requests_.size(), BuildRootStatus(now));
  if (!HasChildQuery()) return;
  if (now < next_update_time_) {
    deadline_ = next_update_time_;
    return;
  }
  ClusterStatus status = BuildRootStatus(now);
  ClusterStatus loads;
  SwapLoads(status, loads);
  const Bytes root_status = Encode(status);
  AnswerChildren(sequence_, root_status);
  next_update_time_ =
      now + std::max(kMinUpdateInterval,
                     ComputeTransferTime(state_.config, static_cast<double>(root_status.size()),
                                         kUpdateLinkShare));
}

void StatusService::AnswerChildren(std::uint64_t sequence, ByteView root_status) {
  const TelemetryResult& telemetry = telemetry_.GetResult();
  for (Port port = 0; port < kPortCount; ++port) {
    auto& [queries, telemetry_version] = children_[port];
    const auto end = std::ranges::upper_bound(queries, sequence, {}, &ChildQuery::sequence);
    if (end == queries.begin()) continue;
    StatusUpdate update{std::prev(end)->child_sequence, root_status};
    if (std::exchange(telemetry_version, telemetry.version) != telemetry.version) {
      update.telemetry = telemetry;
    }
    queries.erase(queries.begin(), end);
    channel_.SendToNeighbor(port, EncodeControlMessage(update));
  }
}

void StatusService::AnswerClients(std::size_t request_count, ClusterStatus status) {
  StatusReply reply{.status = std::move(status)};
  for (; request_count > 0; --request_count) {
    reply.request_id = requests_.front().request_id;
    environment_.SendToClient(requests_.front().connection, EncodeClientMessage(reply));
    requests_.pop_front();
  }
}

}  // namespace hulmesh
