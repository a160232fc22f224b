#include "client/outcome_search.h"

namespace hulmesh::internal {
namespace {

constexpr Timeout kProbeInterval{1};

// A paused or evicted node keeps its connections open, but welcomes no new one.
void WaitWhileOwnNodeServes(const GroupDescription& group, const ConnectionPool& connections,
                            ClusterRequests& requests, const RequestLimits& limits) {
  const std::vector<MachineId> ranks(group.ranks.begin(), group.ranks.end());
  while (!limits.IsExpired() && connections.HasReadyConnection()) {
    const RequestLimits probe{std::min(limits.deadline, MakeDeadline(kProbeInterval)), limits.stop};
    if (!requests.IsAnyNodeServing(ranks, probe)) return;
    while (!probe.IsExpired() && connections.HasReadyConnection()) SleepBeforeRetry(probe);
  }
}

// A query fails a step that is not in flight, and the group's other clients may just be slow.
void WaitUntilPeersSubmit(const StepTicket& ticket, ClusterRequests& requests,
                          const RequestLimits& limits) {
  for (; !limits.IsExpired(); SleepBeforeRetry(limits)) {
    try {
      if (requests.GetNextSequence(ticket.group, limits) > ticket.sequence) return;
    } catch (const Error&) {
      // No node is serving at the moment.
    }
  }
}

}  // namespace

std::optional<Outcome> SearchForOutcome(const GroupDescription& group,
                                        const ConnectionPool& connections,
                                        ClusterRequests& requests, const ClientStep& step) {
  const std::stop_token stop = step.background_task_stop.get_token();
  WaitWhileOwnNodeServes(group, connections, requests, {step.deadline, stop});
  if (group.HasPeers()) WaitUntilPeersSubmit(step.ticket, requests, {step.cluster_deadline, stop});
  for (const RequestLimits limits{TimePoint::max(), stop}; !limits.IsExpired();
       SleepBeforeRetry(limits)) {
    try {
      return requests.QueryOutcome(step.ticket, limits);
    } catch (const ResultExpired&) {
      throw;
    } catch (const Error&) {
      // The window stays blocked until the outcome is known, so the search goes on.
    }
  }
  return std::nullopt;
}

}  // namespace hulmesh::internal
