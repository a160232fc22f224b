#include "simulator/simulated_client.h"

#include <algorithm>
#include <utility>

#include "simulator/simulated_worker.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// How long after the first notice of an outcome the client waits for its other nodes' rows.
constexpr Duration kNoticeGracePeriod = 100ms;
constexpr Duration kWatchInterval = 300ms;
// The client's own deadline follows the one that it gives to the cluster.
constexpr Duration kQueryDelay = 500ms;
constexpr std::size_t kRowsMessageBytes = 64 << 10;

}  // namespace

SimulatedClient::SimulatedClient(SimulatedCluster& cluster, SimulatedRequester& requester,
                                 ClientDelegate& delegate, std::uint64_t group, MachineSet world,
                                 const std::vector<MachineId>& ranks)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      requester_(requester),
      delegate_(delegate),
      group_(group),
      world_(std::move(world)) {
  for (const MachineId rank : ranks) {
    connections_.try_emplace(rank, cluster, rank, group, /*serves_experts=*/false,
                             std::bind_front(&SimulatedClient::HandleMessage, this, rank));
  }
}

void SimulatedClient::StartCall(Duration timeout) {
  const std::uint32_t sequence = next_sequence_++;
  Call& call = calls_[sequence];
  call.deadline = scheduler_.GetTime() + timeout;
  call.earliest_step = next_earliest_step_;
  call.result.key = {group_, sequence};
  for (auto& [rank, connection] : connections_) SendSubmission(call, connection);
  scheduler_.ScheduleAfter(delegate_.IsDecided(call.result.key) ? 10ms : kWatchInterval,
                           [this, sequence] { WatchCall(sequence); });
}

void SimulatedClient::SendReceipt(MachineId rank, StepId step) {
  connections_.at(rank).SendMessage(ResultsReceived{step});
}

SimulatedClient::Call* SimulatedClient::FindCall(std::uint32_t sequence) {
  const auto found = calls_.find(sequence);
  return found == calls_.end() ? nullptr : &found->second;
}

void SimulatedClient::SendSubmission(Call& call, NodeConnection& connection) {
  if (!connection.IsReady() || call.is_decided) return;
  const MachineId rank = connection.GetMachine();
  const CallId key = call.result.key;
  const RankInput& input = delegate_.GetInput(key, rank);
  if (input.is_absent) return;
  Submit submit = input.submit;
  submit.sequence = key.sequence;
  submit.world = world_;
  submit.timeout_milliseconds = std::max(call.deadline - scheduler_.GetTime(), Duration{}) / 1ms;
  scheduler_.Trace("client submits group={} sequence={} to machine {}", group_, key.sequence, rank);
  call.held_replies.erase(rank);
  connection.SendMessage(submit);
  const std::size_t row_bytes = cluster_.GetConfig().GetDispatchRowBytes();
  const std::size_t message_bytes = std::max(kRowsMessageBytes / row_bytes, 1UL) * row_bytes;
  for (ByteView rows = input.rows; !rows.empty();) {
    if (scheduler_.DrawBool(upload_failure_probability)) {
      connection.Reconnect();
      return;
    }
    const std::size_t size = std::min(rows.size(), message_bytes);
    connection.SendMessage(TokenRows{key.sequence, rows.first(size)});
    rows = rows.subspan(size);
  }
  cluster_.ReachPoint(ProtocolPoint::kSubmitted, rank);
}

void SimulatedClient::HandleMessage(MachineId rank, const ClientMessageView& message) {
  if (message.type == Welcome::kType) {
    for (auto& [sequence, call] : calls_) SendSubmission(call, connections_.at(rank));
  } else if (message.type == ResultRow::kType) {
    const auto row = Decode<ResultRow>(message.body);
    Call* call = FindCall(row.sequence);
    if (call == nullptr || call->is_collected) return;
    const std::uint32_t token_count = delegate_.GetInput(call->result.key, rank).submit.token_count;
    // A restarted node computes the tokens again, and may refuse others.
    call->result.outputs[rank].AddResult(cluster_.GetConfig(), token_count, row.result, true);
    delegate_.HandleResultRow(call->result.key);
    cluster_.ReachPoint(ProtocolPoint::kResultReturned, rank);
    if (call->is_decided) CollectResultsIfDelivered(*call);
  } else if (message.type == OutcomeNotice::kType) {
    const Outcome outcome = Decode<OutcomeNotice>(message.body).outcome;
    Require<Error>(outcome.key.group == group_, "group={} got the outcome of group={}", group_,
                   outcome.key.group);
    if (Call* call = FindCall(outcome.key.sequence)) call->notified_ranks.Insert(rank);
    DecideCall(outcome.key.sequence, outcome);
  } else if (message.type == OutcomeExpired::kType) {
    DecideCall(Decode<OutcomeExpired>(message.body).key.sequence, std::nullopt);
  } else {
    HandleTwoCallMessage(rank, message);
  }
}

void SimulatedClient::HandleTwoCallMessage(MachineId rank, const ClientMessageView& message) {
  if (message.type == ExpertRequest::kType) {
    const auto request = Decode<ExpertRequest>(message.body);
    if (Call* call = FindCall(request.key.sequence)) {
      const Bytes reply = MakeExpertReply(cluster_.GetConfig(), request);
      Bytes& replies = call->held_replies[rank];
      replies.insert(replies.end(), reply.begin(), reply.end());
    }
    return;
  }
  Require<Error>(message.type == DispatchComplete::kType, "rank={} got message type={}", rank,
                 static_cast<int>(message.type));
  Call* call = FindCall(Decode<DispatchComplete>(message.body).sequence);
  if (call == nullptr) return;
  const auto replies = call->held_replies.extract(rank);
  if (!replies.empty()) connections_.at(rank).SendBytes(std::move(replies.mapped()));
}

void SimulatedClient::WatchCall(std::uint32_t sequence) {
  Call* call = FindCall(sequence);
  if (call == nullptr || call->is_decided) return;
  const bool has_ready_connection =
      std::ranges::any_of(connections_, [](const auto& entry) { return entry.second.IsReady(); });
  if (scheduler_.GetTime() >= call->deadline + kQueryDelay ||
      (!has_ready_connection && delegate_.IsDecided(call->result.key))) {
    requester_.QueryOutcome({call->result.key, call->earliest_step},
                            std::bind_front(&SimulatedClient::DecideCall, this, sequence));
  } else {
    scheduler_.ScheduleAfter(kWatchInterval, [this, sequence] { WatchCall(sequence); });
  }
}

void SimulatedClient::DecideCall(std::uint32_t sequence, const std::optional<Outcome>& outcome) {
  if (outcome) delegate_.HandleNotice(*outcome);
  Call* call = FindCall(sequence);
  if (call == nullptr) return;
  if (!std::exchange(call->is_decided, true)) {
    call->result.outcome = outcome;
    if (outcome && outcome->is_committed) {
      next_earliest_step_ = std::max(next_earliest_step_, outcome->step + 1);
    }
    scheduler_.ScheduleAfter(kNoticeGracePeriod, [this, sequence] { CollectResults(sequence); });
  }
  if (!call->is_collected) CollectResultsIfDelivered(*call);
}

// One notice proves the commit, so a rank whose rows match it does not wait for its own node's.
// That node can then get the receipt and the next submission before it has the outcome.
void SimulatedClient::CollectResultsIfDelivered(Call& call) {
  const std::optional<Outcome>& outcome = call.result.outcome;
  const bool awaits_rows = outcome && std::ranges::any_of(connections_, [&](const auto& entry) {
                             const RankResult* result = outcome->FindResult(entry.first);
                             return result != nullptr && entry.second.IsReady() &&
                                    !call.notified_ranks.Contains(entry.first) &&
                                    !call.result.outputs[entry.first].Matches(*result);
                           });
  if (!awaits_rows) CollectResults(call.result.key.sequence);
}

void SimulatedClient::CollectResults(std::uint32_t sequence) {
  Call* call = FindCall(sequence);
  if (call == nullptr || std::exchange(call->is_collected, true)) return;
  const std::optional<Outcome>& outcome = call->result.outcome;
  std::map<MachineId, ReceivedRows>& outputs = call->result.outputs;
  for (const auto& entry : connections_) {
    const MachineId rank = entry.first;
    const RankResult* result = outcome ? outcome->FindResult(rank) : nullptr;
    if (result != nullptr && outputs[rank].Matches(*result)) continue;
    outputs.erase(rank);
    if (result == nullptr) continue;
    ++call->fetch_count;
    requester_.Fetch(outcome->step, rank,
                     [this, call, rank](const FetchReply& reply, ReceivedRows output) {
                       if (reply.status == FetchStatus::kOk) {
                         call->result.outputs[rank] = std::move(output);
                       }
                       --call->fetch_count;
                       EndCalls();
                     });
  }
  EndCalls();
}

void SimulatedClient::EndCalls() {
  while (!calls_.empty()) {
    const Call& oldest = calls_.begin()->second;
    if (!oldest.is_collected || oldest.fetch_count > 0) return;
    delegate_.HandleCallEnd(std::move(calls_.extract(calls_.begin()).mapped().result));
  }
}

}  // namespace hulmesh
