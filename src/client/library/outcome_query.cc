#include "client/library/outcome_query.h"

namespace hulmesh::internal {
namespace {

// Returns the id of the call, once a query cannot fail it, nor the earlier calls of this client.
CallId WaitForSubmission(ClientCore& core, const StepTicket& ticket, TimePoint deadline) {
  SessionDriver& driver = core.GetDriver();
  const std::uint64_t undecided_serial = driver.Inspect([&](const ClientSession& session) {
    const CallPointer call = session.FindCall(ticket);
    return call == nullptr || call->IsDecided() ? 0 : call->serial;
  });
  if (Clock::now() < deadline) core.DiscardEarlierSteps(undecided_serial);
  const auto is_submitted = [&](const ClientSession& session) {
    const CallPointer call = session.FindCall(ticket);
    return call == nullptr || !session.IsQueued(*call);
  };
  const bool has_submitted = core.WaitInterruptibly(deadline, [&](TimePoint end) {
    return driver.WaitUntil(end, is_submitted, /*follows_connections=*/true);
  });
  Require<Unavailable>(has_submitted,
                       "timeout while the call waits for earlier steps, or for its job to start");
  return driver.Inspect([&](const ClientSession& session) { return session.GetCallId(ticket); });
}

}  // namespace

StepOutcome ResolveTicket(ClientCore& core, const StepTicket& ticket,
                          std::optional<Timeout> timeout) {
  Require(ticket.job != kNoTicket.job || ticket.index != kNoTicket.index,
          "the ticket names no recorded step: wait for a step that is not durable, or repeat it; "
          "call get_placement after apply_placement; and repeat set_model_id");
  Require(ticket.client != 0 && ticket.cluster != 0,
          "the ticket has client={} and cluster={}, so it could name another process's call; keep "
          "all of its fields",
          ticket.client, ticket.cluster);
  const RequestLimits limits = core.MakeLimits(timeout);
  const bool has_ranks = !core.GetGroup().ranks.empty();
  CallId call{ticket.job, ticket.index};
  Require(call.job != 0 || call.index == 0 ||
              (has_ranks && ticket.client == core.GetGroup().session.client.id),
          "the ticket with job=0 and index={} is that of a call without an index, which only "
          "its own client resolves",
          ticket.index);
  const auto record_unanswered_query = [&] {
    if (!has_ranks) return;
    core.GetDriver().Update(
        [&](ClientSession& session, Time) { session.RecordUnansweredQuery(ticket); });
  };
  std::optional<Outcome> outcome;
  try {
    if (has_ranks && call != CallId{}) call = WaitForSubmission(core, ticket, limits.deadline);
    if (call.job == 0) return {kNoStep, false, "the call ended before the client could send it"};
    outcome = core.GetRequests().QueryOutcome(call, ticket, limits);
    // An interrupt that is still pending would keep the outcome from the caller.
    limits.check_interrupt();
  } catch (const ClientRejected&) {
    throw;
  } catch (const Unavailable& error) {
    record_unanswered_query();
    throw OutcomeUnknown(error.what(), ticket);
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    record_unanswered_query();
    throw;
  }
  if (!outcome) {
    return {kNoStep,
            false,
            "the call has no step: its job has ended, or its client was replaced",
            {},
            FailureKind::kAbandoned};
  }
  if (has_ranks) {
    core.GetDriver().Update(
        [&](ClientSession& session, Time) { session.RecordOutcomeDelivery(*outcome); });
  }
  if (const std::optional<Failure>& failure = outcome->failure) {
    return {outcome->step, false, failure->message, {}, ConvertFailureCode(failure->code)};
  }
  const std::vector<MachineId> ranks = outcome->ranks.ToSet().ToVector();
  return {outcome->step, true, {}, {ranks.begin(), ranks.end()}};
}

}  // namespace hulmesh::internal
