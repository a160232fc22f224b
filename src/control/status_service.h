#pragma once

#include <deque>

#include "commit/log_replica.h"
#include "control/commit_times.h"
#include "control/control_host.h"
#include "control/telemetry_collector.h"

namespace hulmesh {

// Answers status requests, with recent telemetry and within a share of the links' rate.
class StatusService {
 public:
  // The references must outlive the service.
  StatusService(const ClusterState& state, const LogReplica& replica,
                const CommitTimes& commit_times, ControlChannel& channel,
                TelemetryCollector& telemetry, const ControlHost& host)
      : state_(state),
        replica_(replica),
        commit_times_(commit_times),
        channel_(channel),
        telemetry_(telemetry),
        host_(host) {}

  // A machine other than the root takes only its own clients' requests.
  void AddRequest(const Requester& requester, const StatusRequest& request, Time now);
  // The requesters repeat their requests in the next epoch.
  void HandleEpochEnd();
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Query {
    Requester requester;
    StatusRequest request;
  };

  [[nodiscard]] bool IsTelemetryStale(Time now) const;
  // Returns the size of the reply.
  std::size_t SendReply(const Query& query);

  const ClusterState& state_;
  const LogReplica& replica_;
  const CommitTimes& commit_times_;
  ControlChannel& channel_;
  TelemetryCollector& telemetry_;
  const ControlHost& host_;
  std::deque<Query> new_queries_;     // They wait for an open round of telemetry.
  std::deque<Query> remote_queries_;  // They wait for `next_reply_time_`.
  Time next_reply_time_{};
  Time round_time_{};                   // Of the latest round's start.
  std::uint64_t round_step_count_ = 0;  // The decided steps at that time.
};

}  // namespace hulmesh
