#include "tools/simulator/simulated_requester.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr Duration kTimeoutIncrement = std::chrono::seconds(1);

}  // namespace

void SimulatedRequester::Fetch(StepId step, MachineId rank,
                               std::function<void(const FetchRecord&)> handle_reply) {
  FetchRecord fetch{.step = step, .rank = rank, .start_time = cluster_.GetScheduler().GetTime()};
  if (on_fetch_start) on_fetch_start(fetch);
  AddRequest(EncodeClientMessage(FetchRequest{.step = step, .rank = rank}),
             [this, handle_reply = std::move(handle_reply),
              fetch](const ClientMessageView& message) mutable {
               if (message.type == Heartbeat::kType) return false;
               if (message.type == FetchRow::kType) {
                 const auto row = Decode<FetchRow>(message.body);
                 fetch.rows.Resize(cluster_.GetConfig(), row.token_count);
                 fetch.rows.AddResult(row.result);
                 return false;
               }
               fetch.reply = Decode<FetchReply>(message.body);
               fetch.rows.Resize(cluster_.GetConfig(), fetch.reply.token_count);
               if (on_fetch_end) on_fetch_end(fetch);
               if (handle_reply) handle_reply(fetch);
               return true;
             });
}

void SimulatedRequester::QueryOutcome(
    const OutcomeQuery& query, std::function<void(const std::optional<Outcome>&)> handle_reply) {
  AddRequest(EncodeClientMessage(query),
             [handle_reply = std::move(handle_reply)](const ClientMessageView& message) {
               handle_reply(message.type != OutcomeNotice::kType
                                ? std::nullopt
                                : std::optional(Decode<OutcomeNotice>(message.body).outcome));
               return true;
             });
}

void SimulatedRequester::SendCommand(Bytes request,
                                     std::function<void(const RequestReply&)> handle_reply) {
  AddRequest(std::move(request),
             [handle_reply = std::move(handle_reply)](const ClientMessageView& message) {
               handle_reply(Decode<RequestReply>(message.body));
               return true;
             });
}

void SimulatedRequester::QueryStatus() {
  AddRequest(EncodeClientMessage(StatusRequest{}), [](const ClientMessageView& message) {
    const ClusterStatus status = Decode<StatusReply>(message.body).status;
    Require<Error>(status.members.Contains(status.root), "the status has root={} and members={}",
                   status.root, status.members.ToString());
    return true;
  });
}

void SimulatedRequester::AddRequest(Bytes message, AnswerHandler handle_answer) {
  StartAttempt(requests_.emplace_back(Request{std::move(message), std::move(handle_answer)}));
}

void SimulatedRequester::StartAttempt(Request& request) {
  if (!request.handle_answer) return;
  Scheduler& scheduler = cluster_.GetScheduler();
  // A healthy cluster must answer through the node that has the request.
  if (request.connection == nullptr || !cluster_.IsHealthy()) {
    const int machine_count = cluster_.GetConfig().GetMachineCount();
    // Like the client library, a retry goes through the machines in turn.
    const auto machine = static_cast<MachineId>(
        request.connection == nullptr ? scheduler.DrawIndex(machine_count)
                                      : (request.connection->GetMachine() + 1) % machine_count);
    if (request.connection != nullptr) request.connection->Close();
    scheduler.Trace("request type={} goes to machine {}", request.message[4], machine);
    request.connection = &connections_.emplace_back(
        cluster_, machine,
        [this, &request](const ClientMessageView& message) { HandleMessage(request, message); });
  }
  request.timeout += kTimeoutIncrement;
  scheduler.ScheduleAfter(request.timeout, [this, &request] { StartAttempt(request); });
}

void SimulatedRequester::HandleMessage(Request& request, const ClientMessageView& message) {
  if (message.type == Welcome::kType) {
    request.connection->SendBytes(request.message);
  } else if (request.handle_answer(message)) {
    request.handle_answer = nullptr;
    request.connection->Close();
    while (answered_count_ < requests_.size() && !requests_[answered_count_].handle_answer) {
      ++answered_count_;
    }
  }
}

}  // namespace hulmesh
