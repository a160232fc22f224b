#pragma once

#include <array>
#include <deque>

#include "base/shared_vector.h"
#include "control/commit/log_replica.h"
#include "control/plane/commit_times.h"
#include "control/plane/control_environment.h"
#include "control/plane/etcd_probe.h"
#include "control/plane/suspects.h"
#include "control/plane/telemetry_collector.h"

namespace hulmesh {

// From a child to its parent: get the root's status as of now or later.
struct StatusQuery {
  static constexpr auto kType = ControlMessageType::kStatusQuery;
  std::uint64_t sequence = 0;
  std::uint64_t telemetry_version = 0;  // The one that the child has.
  HULMESH_FIELDS(sequence, telemetry_version)
};

// Answers all of a child's queries up to `sequence`.
struct StatusUpdate {
  static constexpr auto kType = ControlMessageType::kStatusUpdate;
  std::uint64_t sequence = 0;
  ByteView root_status;                      // An encoded ClusterStatus without links and loads.
  std::optional<TelemetryResult> telemetry;  // If the child has another version.
  HULMESH_FIELDS(sequence, root_status, telemetry)
};

// Answers the status requests of this machine's clients. Queries merge on their way up the spanning
// tree and share one update on the way down, so neither the root's work nor a link's bytes grow
// with the number of clients. If the root is unreachable or late, the machine answers from its own
// replica. Measurements: journal/status-under-polling.md.
class StatusService {
 public:
  // A request waits at least this long for the root's status.
  static constexpr Duration kRootTimeout = std::chrono::milliseconds(800);
  // Updates have control priority, and use at most this share of a link.
  static constexpr double kUpdateLinkShare = 0.05;

  // The references must outlive the service.
  StatusService(const ClusterState& state, const LogReplica& replica,
                const CommitTimes& commit_times, ControlChannel& channel,
                TelemetryCollector& telemetry, ControlEnvironment& environment)
      : state_(state),
        replica_(replica),
        commit_times_(commit_times),
        channel_(channel),
        telemetry_(telemetry),
        environment_(environment),
        etcd_probe_(
            [&environment](const EtcdRequest& request) { environment.SendEtcdRequest(request); }) {}

  void AddRequest(ConnectionId connection, const StatusRequest& request, Time now);
  void RecordSuspects(Time now) { suspect_history_.RecordSuspects(state_, now); }
  void HandleConnectionClosed(ConnectionId connection);
  void HandleQuery(Port port, const StatusQuery& query);
  // Throws CorruptData.
  void HandleUpdate(StatusUpdate update);
  void HandleEtcdResponse(const EtcdResponse& response, Time now) {
    etcd_probe_.HandleResponse(response, now);
  }
  void HandleEpochEnd();

  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const {
    return std::min(deadline_, etcd_probe_.GetNextDeadline());
  }

 private:
  // In both, `sequence` is that of this machine's first query after the arrival.
  struct ClientRequest {
    ConnectionId connection = 0;
    std::uint64_t request_id = 0;
    std::uint64_t sequence = 0;
    Time deadline{};
  };
  struct ChildQuery {
    std::uint64_t child_sequence = 0;
    std::uint64_t sequence = 0;
  };
  struct Child {
    std::deque<ChildQuery> queries;
    std::optional<std::uint64_t> telemetry_version;  // With the updates that are in flight.
  };

  [[nodiscard]] std::uint64_t RequestQuery() {
    needs_query_ = true;
    return sequence_ + 1;
  }
  [[nodiscard]] bool HasChildQuery() const;
  [[nodiscard]] ClusterStatus BuildLocalStatus() const;
  [[nodiscard]] ClusterStatus BuildRootStatus(Time now) const;
  [[nodiscard]] bool IsTelemetryStale(Time now) const;
  void StartQuery(bool has_suspected_members, Time now);
  void AnswerAsRoot(bool has_suspected_members, Time now);
  void AnswerLateRequests(Time now);
  void AnswerChildren(std::uint64_t sequence, ByteView root_status);
  // Answers the first `request_count` requests.
  void AnswerClients(std::size_t request_count, ClusterStatus status);

  const ClusterState& state_;
  const LogReplica& replica_;
  const CommitTimes& commit_times_;
  ControlChannel& channel_;
  TelemetryCollector& telemetry_;
  ControlEnvironment& environment_;
  EtcdProbe etcd_probe_;
  SuspectHistory suspect_history_;
  std::deque<ClientRequest> requests_;  // Oldest first.
  std::array<Child, kPortCount> children_;
  std::uint64_t sequence_ = 0;  // Of the latest query.
  bool needs_query_ = false;
  Time deadline_ = kNever;

  // On the root.
  Time next_update_time_{};
  Time round_time_{};  // The start of the latest round of telemetry, and the state at that time.
  std::uint64_t round_step_count_ = 0;
  std::uint64_t round_token_count_ = 0;
  SharedVector<float> round_capacities_;
};

}  // namespace hulmesh
