#include "storage/request_coordinator.h"

#include <utility>

namespace hulmesh {
namespace {

template <typename Message>
void SendClientMessage(StorageHost& host, ConnectionId client, const Message& message) {
  Bytes bytes;
  AppendClientMessage(message, bytes);
  host.SendToClient(client, bytes);
}

}  // namespace

void RequestCoordinator::HandleFetch(ConnectionId client, const FetchRequest& request) {
  AddRequest({client, request.request_id, {request.step, request.rank}});
}

void RequestCoordinator::HandleRelease(ConnectionId client, const ReleaseRequest& request) {
  AddRequest({client, request.request_id, {.step = request.step}, /*is_release=*/true});
}

void RequestCoordinator::HandleQueryReply(MachineId sender, const QueryReply& reply) {
  const auto found = requests_.find(reply.round_id);
  if (found == requests_.end() || found->second.awaited_reply_count == 0) return;
  Request& request = found->second;
  --request.awaited_reply_count;
  if (request.phase == Phase::kAskIfDecided) {
    // A majority of the machines may have replaced an epoch of a minority without its knowledge.
    const bool may_be_obsolete =
        2 * context_.members.GetCount() < context_.config.GetMachineCount();
    if (reply.answer == QueryAnswer::kYes || may_be_obsolete) {
      request.phase = Phase::kAwaitOutcome;
      request.awaited_reply_count = 0;
    } else if (request.awaited_reply_count == 0) {
      FinishRequest(reply.round_id, FetchStatus::kUndecided);
    }
  } else if (request.phase == Phase::kRelease) {
    if (request.awaited_reply_count == 0) FinishRequest(reply.round_id, FetchStatus::kOk);
  } else {
    if (reply.answer == QueryAnswer::kYes) request.servers.push_back(sender);
    request.is_expired |= reply.answer == QueryAnswer::kExpired;
    AdvanceFetch(reply.round_id);
  }
}

void RequestCoordinator::Reset() {
  for (auto& [round_id, request] : requests_) {
    request = {request.client, request.client_request_id, request.id, request.is_release};
  }
}

void RequestCoordinator::ResumeRequests() {
  if (requests_.empty() || !context_.IsCaughtUp()) return;
  std::vector<std::uint64_t> round_ids;
  for (const auto& [round_id, request] : requests_) {
    if (request.phase == Phase::kNotStarted ||
        (request.phase == Phase::kAwaitOutcome && context_.IsDecided(request.id.step))) {
      round_ids.push_back(round_id);
    }
  }
  for (const std::uint64_t round_id : round_ids) StartRequest(round_id);
}

void RequestCoordinator::AddRequest(const Request& request) {
  const std::uint64_t round_id = next_round_id_++;
  requests_.emplace(round_id, request);
  if (context_.IsCaughtUp()) StartRequest(round_id);
}

void RequestCoordinator::StartRequest(std::uint64_t round_id) {
  const Request& request = requests_.at(round_id);
  if (!context_.IsDecided(request.id.step)) {
    StartRound(round_id, Phase::kAskIfDecided, QueryKind::kIsDecided, context_.members.ToVector());
  } else if (request.is_release) {
    StartRound(round_id, Phase::kRelease, QueryKind::kRelease, context_.members.ToVector());
  } else {
    StartFetch(round_id);
  }
}

void RequestCoordinator::StartFetch(std::uint64_t round_id) {
  const ResultId id = requests_.at(round_id).id;
  std::optional<FetchStatus> status;
  if (id.rank >= context_.config.GetMachineCount()) {
    status = FetchStatus::kRankMissing;
  } else if (const Outcome* outcome = context_.host.FindOutcome(id.step)) {
    status = FindStatusWithoutCopy(id, SummarizeOutcome(*outcome));
  }
  if (status) {
    FinishRequest(round_id, *status);
  } else if (context_.ledger.IsExpired(id)) {
    FinishWithoutCopy(round_id, FetchStatus::kExpired);
  } else {
    StartRound(round_id, Phase::kAskHolders, QueryKind::kHasCopy, context_.GetHolders(id.rank));
  }
}

std::optional<FetchStatus> RequestCoordinator::FindStatusWithoutCopy(
    ResultId id, const StepSummary& summary) const {
  if (!summary.is_committed) return FetchStatus::kStepFailed;
  if (!summary.ranks.Contains(id.rank)) return FetchStatus::kRankMissing;
  if (!summary.empty_ranks.Contains(id.rank)) return std::nullopt;
  const RetentionLedger& ledger = context_.ledger;
  const bool is_expired = ledger.IsReleased(id.step) || ledger.IsPastRetentionPeriod(id.step);
  return is_expired ? FetchStatus::kExpired : FetchStatus::kOk;
}

void RequestCoordinator::FinishWithoutCopy(std::uint64_t round_id, FetchStatus status) {
  Request& request = requests_.at(round_id);
  const ResultId id = request.id;
  if (context_.host.FindOutcome(id.step) != nullptr) {
    FinishRequest(round_id, status);
    return;
  }
  request.phase = Phase::kReadSummary;
  request.awaited_reply_count = 0;
  archive_.ReadRange({MakeSummaryKey(id.step)}, [=, this](const std::vector<KeyValue>& entries) {
    std::optional<FetchStatus> reason;
    if (!entries.empty()) {
      reason = FindStatusWithoutCopy(id, DecodeSummary(entries.front().value, id.step));
    }
    FinishRequest(round_id, reason.value_or(status));
  });
}

void RequestCoordinator::StartRound(std::uint64_t round_id, Phase phase, QueryKind kind,
                                    const std::vector<MachineId>& machines) {
  auto entry = requests_.extract(round_id);
  entry.key() = next_round_id_++;
  entry.mapped().phase = phase;
  entry.mapped().awaited_reply_count = machines.size();
  const Query query{entry.key(), kind, entry.mapped().id};
  requests_.insert(std::move(entry));
  for (const MachineId machine : machines) context_.SendMessage(machine, query);
}

void RequestCoordinator::AdvanceFetch(std::uint64_t round_id) {
  const Request& request = requests_.at(round_id);
  if (request.is_downloading) return;
  if (request.is_expired) {
    FinishWithoutCopy(round_id, FetchStatus::kExpired);
  } else if (!request.servers.empty()) {
    StartDownload(round_id);
  } else if (request.awaited_reply_count > 0) {
    return;
  } else if (request.phase == Phase::kAskHolders) {
    StartRound(round_id, Phase::kAskMembers, QueryKind::kHasCopy, context_.members.ToVector());
  } else if (request.phase == Phase::kAskMembers) {
    StartRound(round_id, Phase::kAskHoldersAgain, QueryKind::kHasCopy,
               context_.GetHolders(request.id.rank));
  } else {
    FinishWithoutCopy(round_id, FetchStatus::kLost);
  }
}

void RequestCoordinator::StartDownload(std::uint64_t round_id) {
  Request& request = requests_.at(round_id);
  const MachineId server = request.servers.back();
  request.servers.pop_back();
  request.is_downloading = true;
  const auto on_result = [this, &request](const CommitRecord& commit, const TokenResult& result) {
    SendClientMessage(context_.host, request.client,
                      FetchRow{request.client_request_id, commit.result.token_count, result});
  };
  const auto on_finish = [this, &request, round_id](const CommitRecord* commit) {
    request.is_downloading = false;
    if (commit != nullptr) {
      FinishRequest(round_id, FetchStatus::kOk, commit->result);
    } else {
      AdvanceFetch(round_id);
    }
  };
  transfer_.StartDownload(server, request.id, {on_result, on_finish});
}

void RequestCoordinator::FinishRequest(std::uint64_t round_id, FetchStatus status,
                                       const RankResult& result) {
  const auto entry = requests_.extract(round_id);
  const Request& request = entry.mapped();
  if (!request.is_release) {
    SendClientMessage(
        context_.host, request.client,
        FetchReply{request.client_request_id, status, result.token_count, result.digest});
    return;
  }
  RequestReply reply{.request_id = request.client_request_id};
  if (status == FetchStatus::kUndecided) {
    reply.error = fmt::format("step={} cannot be released: it has no outcome yet", request.id.step);
  }
  SendClientMessage(context_.host, request.client, reply);
}

void HandleQuery(StoreContext& context, MachineId sender, const Query& query) {
  QueryReply reply{.round_id = query.round_id, .answer = QueryAnswer::kYes};
  if (query.kind == QueryKind::kIsDecided) {
    if (!context.IsDecided(query.id.step)) reply.answer = QueryAnswer::kNo;
  } else if (query.kind == QueryKind::kRelease) {
    context.ledger.AddReleasedStep(query.id.step);
    context.ledger.Save(context.config.fsync);
    context.catalog.DropExpired(context.ledger);
  } else if (context.ledger.IsExpired(query.id)) {
    reply.answer = QueryAnswer::kExpired;
  } else if (context.catalog.FindCommitted(query.id) == nullptr) {
    reply.answer = QueryAnswer::kNo;
  }
  context.SendMessage(sender, reply);
}

}  // namespace hulmesh
