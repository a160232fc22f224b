#pragma once

#include <map>
#include <set>

#include "control/jobs/client_channel.h"
#include "control/jobs/job_messages.h"
#include "control/registry/registry.h"

namespace hulmesh {

// Sends each call's outcome to the connections that wait for it.
class OutcomeNotifier {
 public:
  // The references must outlive the notifier, and `registry` and `clients` must outlive the
  // requests to `finder`.
  OutcomeNotifier(const Registry& registry, OutcomeFinder& finder, ClientChannel& clients,
                  JobOutbox& outbox)
      : registry_(registry),
        jobs_(registry.jobs),
        finder_(finder),
        clients_(clients),
        outbox_(outbox) {}

  void AddWaiter(ConnectionId connection, const OutcomeQuery& query);
  void HandleConnectionClosed(ConnectionId connection);
  void HandleOutcome(const Outcome& outcome);
  void HandleEpochEnd() { sent_inquiries_.clear(); }
  // Looks up the outcomes that a snapshot has skipped, and asks the root for the forced ones.
  // Requires that this machine is serving.
  void UpdateWaiters();

 private:
  using Waiters = std::map<std::pair<CallId, ConnectionId>, OutcomeQuery>;

  // Counts the waiters of one job. No count of a client is 0.
  struct JobWaiters {
    std::size_t forcing_count = 0;
    std::map<ClientId, std::size_t> client_counts;
  };

  // True if a waiter may need an answer or an inquiry although its call is undecided.
  [[nodiscard]] bool HasActiveWaiter(JobId job) const;
  // Returns false if the answer has to wait for the log.
  bool AnswerQuery(ConnectionId connection, const OutcomeQuery& query);
  Waiters::iterator RemoveWaiter(Waiters::iterator waiter);

  const Registry& registry_;
  const JobTable& jobs_;
  OutcomeFinder& finder_;
  ClientChannel& clients_;
  JobOutbox& outbox_;
  Waiters waiters_;
  std::map<JobId, JobWaiters> job_waiters_;
  std::map<ConnectionId, std::size_t> waiter_counts_;
  std::set<std::pair<CallId, std::uint32_t>> sent_inquiries_;  // With the job's version.
};

}  // namespace hulmesh
