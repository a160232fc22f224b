#include "control/root_service.h"

namespace hulmesh {
namespace {

// A placement must fit one frame and one etcd request.
constexpr std::size_t kMaxPlacementBytes = 1 << 20;
// A status reply is large and has control priority, so clients that poll would otherwise starve the
// steps on the root's links. Replies use at most this share of one link; see journal/many-hosts.md.
constexpr double kStatusLinkShare = 0.5;
// Clients repeat a request that has no reply, so a long queue would hold only abandoned ones.
constexpr std::size_t kMaxStatusQueryCount = 4;
// Telemetry follows its step's outcome, so a prompt reply would show a degraded link with its load
// from before the fault. A new epoch discards telemetry, so the wait ends this long after the
// outcome.
constexpr Duration kTelemetryTimeout = std::chrono::seconds(1);

}  // namespace

RootService::RootService(const ClusterState& state, RootHost& host, WeightController& weights,
                         StatusRecorder& status)
    : state_(state),
      host_(host),
      weights_(weights),
      status_(status),
      steps_(state, host, weights, status) {}

template <typename Message>
std::size_t RootService::SendReply(const Requester& requester, const Message& message) {
  const Bytes client_message = EncodeClientMessage(message);
  host_.SendControl(requester.machine,
                    EncodeControlMessage(RootReply{requester.request_id, client_message}));
  return client_message.size();
}

std::size_t RootService::AnswerStatusQuery(const StatusQuery& query) {
  return SendReply(query.requester,
                   StatusReply{query.request.request_id,
                               status_.MakeStatus(state_, weights_, steps_.GetPendingStepCount())});
}

void RootService::ReleaseStatusQueries(Time now) {
  for (; !queries_awaiting_telemetry_.empty(); queries_awaiting_telemetry_.pop_front()) {
    const StatusQuery& query = queries_awaiting_telemetry_.front();
    if (status_.GetRecordedTelemetryTime() < query.telemetry_time &&
        now < query.telemetry_time + kTelemetryTimeout) {
      return;
    }
    if (query.requester.machine == state_.machine || state_.config.link_bytes_per_second == 0) {
      AnswerStatusQuery(query);
    } else {
      if (status_queries_.size() == kMaxStatusQueryCount) status_queries_.pop_front();
      status_queries_.push_back(query);
    }
  }
}

const PlacementRows* RootService::GetPreparedPlacement() const {
  return proposal_ && proposal_->deadline == kNever ? &proposal_->request.rows : nullptr;
}

bool RootService::IsCurrentProposal(const Report& report) const {
  return proposal_ && report.id.key.sequence == proposal_count_;
}

void RootService::HandleReport(const Report& report, Time now) {
  if (report.id.kind != ReportKind::kPlacement) {
    steps_.HandleReport(report, now);
  } else if (IsCurrentProposal(report)) {
    proposal_->deadline = kNever;
    if (!report.error.empty()) RejectProposal(report.error);
  }
}

void RootService::HandleProgress(const Report& report, Time now) {
  if (report.id.kind != ReportKind::kPlacement) {
    steps_.HandleProgress(report, now);
  } else if (IsCurrentProposal(report)) {
    proposal_->prepared_machines = proposal_->prepared_machines | report.ranks;
  }
}

void RootService::HandleRequest(MachineId sender, const RootRequest& request, Time now) {
  const Requester requester{sender, request.request_id};
  ByteView bytes = request.client_message;
  const std::optional<ClientMessageView> message = TakeClientMessage(bytes);
  Require<CorruptData>(message.has_value(), "request for the root is truncated");
  if (message->type == StatusRequest::kType) {
    queries_awaiting_telemetry_.push_back(
        {requester, Decode<StatusRequest>(message->body), status_.GetExpectedTelemetryTime()});
    ReleaseStatusQueries(now);
  } else if (message->type == OutcomeQuery::kType) {
    HandleOutcomeQuery(requester, Decode<OutcomeQuery>(message->body), now);
  } else {
    HandleApplyPlacement(requester, Decode<ApplyPlacementRequest>(message->body), now);
  }
}

void RootService::HandleOutcomeQuery(const Requester& requester, const OutcomeQuery& query,
                                     Time now) {
  if (const Outcome* outcome = state_.history.Find(query.key)) {
    SendReply(requester, OutcomeNotice{*outcome});
  } else if (state_.history.IsExpired(query.key) ||
             (query.earliest_step < state_.history.GetFirstStep() &&
              state_.history.MayHaveForgotten(query.key.group))) {
    SendReply(requester, OutcomeExpired{query.key});
  } else {
    outcome_requesters_.emplace(query.key, requester);
    steps_.RequireOutcome(query.key, now);
  }
}

void RootService::HandleOutcome(const Outcome& outcome, Time now) {
  steps_.HandleOutcome(outcome, now);
  const auto [begin, end] = outcome_requesters_.equal_range(outcome.key);
  for (auto entry = begin; entry != end; ++entry) SendReply(entry->second, OutcomeNotice{outcome});
  outcome_requesters_.erase(begin, end);
}

// Success is reported in the epoch that installs the placement, when the request is repeated.
void RootService::HandleApplyPlacement(const Requester& requester, ApplyPlacementRequest request,
                                       Time now) {
  if (request.rows == state_.placement->GetRows()) {
    SendReply(requester, RequestReply{request.request_id});
    return;
  }
  const ClusterConfig& config = state_.config;
  const Bytes preparation =
      EncodeControlMessage(PlacementPreparation{proposal_count_ + 1, request.rows});
  try {
    Require(!proposal_, "another placement is being installed");
    Require(preparation.size() <= kMaxPlacementBytes, "placement has {} bytes; the limit is {}",
            preparation.size(), kMaxPlacementBytes);
    const Placement validated(request.rows, config.GetMachineCount(), config.expert_count,
                              config.layer_count);
  } catch (const InvalidArgument& error) {
    SendReply(requester, RequestReply{request.request_id, error.what()});
    return;
  }
  ++proposal_count_;
  proposal_ = {requester, std::move(request), now + kPlacementTimeout};
  host_.SendControl(state_.machine, preparation);
}

void RootService::RejectProposal(const std::string& error) {
  SendReply(proposal_->requester, RequestReply{proposal_->request.request_id, error});
  proposal_.reset();
}

Time RootService::GetNextDeadline() const {
  return std::min({proposal_ ? proposal_->deadline : kNever,
                   status_queries_.empty() ? kNever : next_status_reply_time_,
                   queries_awaiting_telemetry_.empty()
                       ? kNever
                       : queries_awaiting_telemetry_.front().telemetry_time + kTelemetryTimeout});
}

void RootService::Poll(Time now) {
  ReleaseStatusQueries(now);
  if (!status_queries_.empty() && now >= next_status_reply_time_) {
    const std::chrono::duration<double> interval(
        static_cast<double>(AnswerStatusQuery(status_queries_.front())) /
        (kStatusLinkShare * state_.config.link_bytes_per_second));
    status_queries_.pop_front();
    next_status_reply_time_ = now + std::chrono::ceil<Duration>(interval);
  }
  if (!proposal_ || now < proposal_->deadline) return;
  RejectProposal(fmt::format("timeout: the workers of ranks {} have not prepared the placement",
                             (state_.view.members - proposal_->prepared_machines).ToString()));
}

}  // namespace hulmesh
