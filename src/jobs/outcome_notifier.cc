#include "jobs/outcome_notifier.h"

#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A member that has the call, and takes longer than this to say so, loses it.
constexpr std::chrono::microseconds kInquiryTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxWaiterCount = 64 * kMaxOpenCallCount;

}  // namespace

void OutcomeNotifier::AddWaiter(ConnectionId connection, const OutcomeQuery& query) {
  if (jobs_.IsDecided(query.call)) return LookUpOutcome(connection, query.call);
  Require<CorruptData>(waiters_.size() < kMaxWaiterCount,
                       "clients already wait for the maximum of {} outcomes", kMaxWaiterCount);
  waiters_[{query.call, connection}] |= query.forces_outcome;
}

void OutcomeNotifier::LookUpOutcome(ConnectionId connection, const CallId& call) {
  finder_.FindOutcome(call, [&clients = clients_, connection, call](const Outcome* outcome) {
    if (outcome != nullptr) {
      clients.SendMessage(connection, OutcomeNotice{*outcome});
    } else {
      clients.SendMessage(connection, OutcomeExpired{call});
    }
  });
}

void OutcomeNotifier::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(waiters_, [&](const auto& entry) { return entry.first.second == connection; });
}

void OutcomeNotifier::HandleOutcome(const Outcome& outcome) {
  auto waiter = waiters_.lower_bound({outcome.call, 0});
  while (waiter != waiters_.end() && waiter->first.first == outcome.call) {
    clients_.SendMessage(waiter->first.second, OutcomeNotice{outcome});
    waiter = waiters_.erase(waiter);
  }
}

void OutcomeNotifier::UpdateWaiters() {
  std::erase_if(sent_inquiries_, [&](const auto& entry) { return jobs_.IsDecided(entry.first); });
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const auto [call, connection] = waiter->first;
    if (jobs_.IsDecided(call)) {
      waiter = waiters_.erase(waiter);
      LookUpOutcome(connection, call);
      continue;
    }
    const Job* job = waiter->second ? jobs_.FindJob(call.job) : nullptr;
    ++waiter;
    if (job == nullptr || call.index >= job->next_index + kMaxOpenCallCount) continue;
    // Calls are decided in order, so the earlier ones need an outcome first.
    const CallId next_call{job->id, job->next_index};
    if (sent_inquiries_.emplace(next_call, job->version).second) {
      outbox_.to_root.emplace_back(InquiryRequest{next_call, job->version, InquiryReason::kQueried,
                                                  kInquiryTimeout.count()});
    }
  }
}

}  // namespace hulmesh
