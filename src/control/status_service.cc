#include "control/status_service.h"

#include <utility>

#include "control/status_builder.h"
#include "membership/root_election.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A status reply is large and has control priority, so clients that poll would otherwise starve the
// steps on the root's links. Replies use at most this share of one link; see journal/many-hosts.md.
constexpr double kStatusLinkShare = 0.5;
// Clients repeat a request that has no reply, so a long queue would hold only abandoned ones.
constexpr std::size_t kMaxRemoteQueryCount = 4;
// A round of telemetry uses at most this share of one link, and starts at most once in the
// interval.
constexpr double kTelemetryLinkShare = 0.02;
constexpr Duration kMinTelemetryInterval = 20ms;
constexpr Duration kTelemetryIntervalPerMachine = 1ms;
constexpr double kTelemetryBytesPerMachine = 95;
constexpr Duration kTelemetryTimeout = 500ms;

Duration ComputeTransferTime(const ClusterConfig& config, double byte_count, double link_share) {
  if (config.link_bytes_per_second == 0) return {};
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(byte_count / (link_share * config.link_bytes_per_second)));
}

}  // namespace

void StatusService::AddRequest(const Requester& requester, const StatusRequest& request, Time now) {
  // The status of a side that cannot continue would contradict that of the cluster.
  const MachineSet component = state_.link_states.FindComponent();
  if (!state_.IsServing() ||
      !HasQuorum(component, state_.view.members, state_.config.GetMachineCount())) {
    return;
  }
  new_queries_.push_back({requester, request});
  if (state_.IsRoot() && state_.view.members.IsSubsetOf(component) && IsTelemetryStale(now)) {
    round_time_ = now;
    round_step_count_ = state_.registry.decided_step_count;
    telemetry_.StartRound();
  }
  Poll(now);
}

bool StatusService::IsTelemetryStale(Time now) const {
  if (round_step_count_ == state_.registry.decided_step_count || telemetry_.IsRoundOpen()) {
    return false;
  }
  const int member_count = state_.view.members.GetCount();
  // Earlier loads must not appear next to a link's new rate, nor hide the first traffic.
  const bool has_degraded_link = std::ranges::any_of(
      state_.view.link_capacities, [](float capacity) { return capacity > 0 && capacity < 1; });
  const bool has_loads =
      std::ranges::any_of(telemetry_.GetResult(), [](const MachineTelemetry& machine) {
        return std::ranges::max(machine.step.links, {}, &LinkLoad::step_bytes).step_bytes > 0;
      });
  return round_step_count_ == 0 || has_degraded_link || !has_loads ||
         now - round_time_ >=
             std::max({kMinTelemetryInterval, member_count * kTelemetryIntervalPerMachine,
                       ComputeTransferTime(state_.config, member_count * kTelemetryBytesPerMachine,
                                           kTelemetryLinkShare)});
}

void StatusService::HandleEpochEnd() {
  if (telemetry_.IsRoundOpen()) round_step_count_ = 0;
  new_queries_.clear();
  remote_queries_.clear();
}

std::size_t StatusService::SendReply(const Query& query) {
  const Bytes client_message = EncodeClientMessage(
      StatusReply{query.request.request_id,
                  BuildStatus(state_, replica_, commit_times_, telemetry_.GetResult(), host_)});
  channel_.SendReply(query.requester, client_message);
  return client_message.size();
}

void StatusService::Poll(Time now) {
  if (!new_queries_.empty() &&
      (!telemetry_.IsRoundOpen() || now >= round_time_ + kTelemetryTimeout)) {
    for (const Query& query : std::exchange(new_queries_, {})) {
      if (query.requester.machine == state_.machine || state_.config.link_bytes_per_second == 0) {
        SendReply(query);
      } else {
        if (remote_queries_.size() == kMaxRemoteQueryCount) remote_queries_.pop_front();
        remote_queries_.push_back(query);
      }
    }
  }
  if (remote_queries_.empty() || now < next_reply_time_) return;
  const auto reply_bytes = static_cast<double>(SendReply(remote_queries_.front()));
  remote_queries_.pop_front();
  next_reply_time_ = now + ComputeTransferTime(state_.config, reply_bytes, kStatusLinkShare);
}

Time StatusService::GetNextDeadline() const {
  return std::min(new_queries_.empty() ? kNever : round_time_ + kTelemetryTimeout,
                  remote_queries_.empty() ? kNever : next_reply_time_);
}

}  // namespace hulmesh
