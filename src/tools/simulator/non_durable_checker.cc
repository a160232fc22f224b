#include "tools/simulator/non_durable_checker.h"

#include "hulmesh/types.h"

namespace hulmesh {

void NonDurableChecker::CheckCall(const SimulatedCallPointer& call) {
  if (!call->is_complete) return;
  const std::string name = fmt::format("call {} of {}", call->serial, call->client->GetName());
  Require<Error>(!call->FindError<OutcomeUnknown>() &&
                     (!call->outcome || call->outcome->step == kNoStep) &&
                     (!call->id || history_.FindStep({call->id->job, 0}) == nullptr),
                 "P2: the non-durable {} claims or awaits a recorded outcome", name);
  ClientHistory& client = clients_[call->client];
  if (!call->error) return CheckSuccess(call, client);
  const std::optional<StepFailed> error = call->FindError<StepFailed>();
  if (!error || client.latest_failure == call) return;
  const Failure failure{static_cast<FailureCode>(error->GetKind()), error->what()};
  // The calls that the caller has made before it got an earlier call's exception fail with it.
  const std::span<const SimulatedCallPointer> previous =
      call->id && call->id->index > 0 ? history_.GetCalls({call->id->job, call->id->index - 1})
                                      : std::span<const SimulatedCallPointer>();
  const bool is_consequence = call->outcome && !previous.empty() && previous[0]->outcome &&
                              previous[0]->outcome->failure == call->outcome->failure;
  if (!client.latest_failure || client.latest_failure->serial < call->serial)
    client.latest_failure = call;
  if (is_consequence) return;
  Require<Error>(IsFailureExplained(*call, failure.code, client),
                 "availability: nothing explains that {} ends with: {}", name, failure.message);
  if (on_failure) on_failure(failure);
}

void NonDurableChecker::CheckSuccess(const SimulatedCallPointer& call,
                                     ClientHistory& client) const {
  if (client.latest_success == call) return;
  const std::string name = fmt::format("call {} of {}", call->serial, call->client->GetName());
  Require<Error>(!client.latest_success || client.latest_success->serial < call->serial,
                 "P2: {} completes out of order", name);
  client.latest_success = call;
  const SimulatedCallPointer& failed = client.latest_failure;
  Require<Error>(!failed || failed->serial > call->serial || !failed->id ||
                     failed->id->job != call->id.value().job ||
                     failed->previous_error_count < call->previous_error_count,
                 "pairing: {} succeeds without an exception for a failed step", name);
  const std::vector<MachineId>& ranks = call->client->GetOptions().ranks;
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    if (call->HasRows(index)) {
      client.calls[ranks[index]] = call;
    } else {
      Require<Error>(MayBeLost(*call, index, client), "P1: {} omits the live rank={}", name,
                     ranks[index]);
    }
  }
}

bool NonDurableChecker::MayBeLost(const SimulatedCall& call, std::size_t rank_index,
                                  const ClientHistory& client) const {
  const MachineId rank = call.client->GetOptions().ranks[rank_index];
  const auto latest = client.calls.find(rank);
  if (latest == client.calls.end() &&
      (history_.GetRegistry().epoch > 1 || !call.rank_data[rank_index].is_sent))
    return true;
  const SimulatedCall& earlier = latest == client.calls.end() ? call : *latest->second;
  return call.client->GetConnectedTime(rank_index) >= earlier.start_time ||
         !history_.GetMemberBounds(earlier.first_epoch).certain.Contains(rank);
}

bool NonDurableChecker::IsFailureExplained(const SimulatedCall& call, FailureCode code,
                                           const ClientHistory& client) const {
  const bool has_other_worker =
      call.id && std::ranges::any_of(history_.GetRuns(call.id->job), &JobRun::has_other_worker);
  switch (code) {
    case FailureCode::kRejected:
      return call.is_cancelled || call.client->IsLeaving() ||
             call.client->GetSession().GetFatalError();
    case FailureCode::kTimeout:
      return history_.GetTime() >= call.start_time + call.description.timeout / 2;
    case FailureCode::kOwnerChange:
      return has_other_worker;
    case FailureCode::kModelMismatch:
      return has_other_worker ||
             (call.id && history_.GetRuns(call.id->job).empty() &&
              !call.client->GetOptions().client.HasModel() && history_.MayNodeSeeTwoModels()) ||
             std::ranges::any_of(history_.GetClients(), [&](const SimulatedClient* other) {
               return other->GetOptions().client.model_id == kOtherModelId ||
                      other->HasChangedModel();
             });
    case FailureCode::kNoCapacity:
      return history_.has_lacked_memory;
    case FailureCode::kAbandoned:
      for (std::size_t index = 0; index < call.ranks.size(); ++index) {
        if (!MayBeLost(call, index, client)) return false;
      }
      return true;
    default:
      return false;
  }
}

}  // namespace hulmesh
