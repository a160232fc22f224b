#include "control/jobs/outcome_notifier.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

// Of one connection, whose client may still await calls from before it joined.
constexpr std::size_t kMaxWaiterCount = 4 * kMaxOpenCallCount;

}  // namespace

void OutcomeNotifier::AddWaiter(ConnectionId connection, const OutcomeQuery& query) {
  if (AnswerQuery(connection, query)) return;
  std::size_t& waiter_count = waiter_counts_[connection];
  Require<CorruptData>(waiter_count < kMaxWaiterCount,
                       "the connection already waits for the maximum of {} outcomes",
                       kMaxWaiterCount);
  const auto [waiter, is_new] = waiters_.try_emplace({query.call, connection}, query);
  JobWaiters& job_waiters = job_waiters_[query.call.job];
  if (query.forces_outcome && (is_new || !std::exchange(waiter->second.forces_outcome, true)))
    ++job_waiters.forcing_count;
  if (!is_new) return;
  ++waiter_count;
  ++job_waiters.client_counts[query.client];
}

OutcomeNotifier::Waiters::iterator OutcomeNotifier::RemoveWaiter(Waiters::iterator waiter) {
  const OutcomeQuery& query = waiter->second;
  JobWaiters& job_waiters = job_waiters_.at(query.call.job);
  job_waiters.forcing_count -= query.forces_outcome ? 1 : 0;
  if (--job_waiters.client_counts.at(query.client) == 0)
    job_waiters.client_counts.erase(query.client);
  if (job_waiters.client_counts.empty()) job_waiters_.erase(query.call.job);
  --waiter_counts_.at(waiter->first.second);
  return waiters_.erase(waiter);
}

bool OutcomeNotifier::HasActiveWaiter(JobId job) const {
  const JobWaiters& job_waiters = job_waiters_.at(job);
  return job_waiters.forcing_count > 0 ||
         std::ranges::any_of(job_waiters.client_counts, [&](const auto& entry) {
           return jobs_.abandoned_calls.IsReplaced(job, entry.first);
         });
}

bool OutcomeNotifier::AnswerQuery(ConnectionId connection, const OutcomeQuery& query) {
  const AbandonedCalls& abandoned = jobs_.abandoned_calls;
  const bool is_decided = jobs_.IsDecided(query.call);
  if (abandoned.IsReplacedBefore(query.call, query.client) ||
      (is_decided && abandoned.HasJobEndedBefore(query.call))) {
    clients_.SendMessage(connection, CallAbandoned{query.call});
    return true;
  }
  if (!is_decided) return false;
  const StepId first_step = query.client == 0 ? 0 : abandoned.GetForgottenEndStep();
  finder_.FindOutcome(query.call, [&clients = clients_, &registry = registry_, connection,
                                   call = query.call, first_step](const Outcome* outcome) {
    if (outcome != nullptr && outcome->step >= first_step) {
      clients.SendMessage(connection, OutcomeNotice{*outcome});
    } else {
      clients.SendMessage(connection, OutcomeExpired{call, outcome == nullptr &&
                                                               registry.MayLackOutcomes(call.job)});
    }
  });
  return true;
}

void OutcomeNotifier::HandleConnectionClosed(ConnectionId connection) {
  const auto count = waiter_counts_.find(connection);
  if (count == waiter_counts_.end()) return;
  for (auto waiter = waiters_.begin(); count->second > 0;)
    waiter = waiter->first.second == connection ? RemoveWaiter(waiter) : std::next(waiter);
  waiter_counts_.erase(count);
}

void OutcomeNotifier::HandleOutcome(const Outcome& outcome) {
  auto waiter = waiters_.lower_bound({outcome.call, 0});
  while (waiter != waiters_.end() && waiter->first.first == outcome.call) {
    const ConnectionId connection = waiter->first.second;
    if (jobs_.abandoned_calls.IsReplacedBefore(outcome.call, waiter->second.client)) {
      clients_.SendMessage(connection, CallAbandoned{outcome.call});
    } else {
      clients_.SendMessage(connection, OutcomeNotice{outcome});
    }
    waiter = RemoveWaiter(waiter);
  }
}

void OutcomeNotifier::UpdateWaiters() {
  std::erase_if(sent_inquiries_, [&](const auto& entry) { return jobs_.IsDecided(entry.first); });
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const auto [call, connection] = waiter->first;
    if (AnswerQuery(connection, waiter->second)) {
      waiter = RemoveWaiter(waiter);
      continue;
    }
    if (!HasActiveWaiter(call.job)) {  // Its later calls are undecided too.
      waiter =
          waiters_.upper_bound({{call.job, UINT64_MAX}, std::numeric_limits<ConnectionId>::max()});
      continue;
    }
    const Job* job = waiter->second.forces_outcome ? jobs_.FindJob(call.job) : nullptr;
    ++waiter;
    if (job == nullptr || call.index >= job->next_index + kMaxOpenCallCount) continue;
    // Calls are decided in order, so the earlier ones need an outcome first.
    const CallId next_call{job->id, job->next_index};
    if (sent_inquiries_.emplace(next_call, job->version).second) {
      outbox_.to_root.emplace_back(InquiryRequest{next_call, job->version, InquiryReason::kQueried,
                                                  ConvertToMicroseconds(kSubmissionGracePeriod)});
    }
  }
}

}  // namespace hulmesh
