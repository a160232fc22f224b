#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <optional>

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_protobuf.h"

namespace hulmesh {

// Decides when a writer starts an election before etcd's own timeout of 1 to 2 s. While a write is
// overdue, it probes the members' status, which needs neither a disk nor a quorum. The leader has
// failed if both followers answer and it does not. Uses no socket or clock. A wrong decision costs
// one election, and Raft keeps it safe. Measurements: journal/etcd-failover.md.
class EtcdLeaderMonitor {
 public:
  // A request is overdue after this time at the earliest.
  static constexpr Duration kSlowRequestTime = std::chrono::milliseconds(100);

  struct Election {
    int candidate = 0;
    EtcdMemberStatus status;  // The candidate's, with the term that Raft has now.
    std::uint64_t failed_leader_id = 0;
  };
  struct Actions {
    bool must_probe = false;  // Each member that has no open probe.
    std::optional<Election> election;
    bool has_new_leader = false;  // The overdue write should be repeated.
  };

  // `is_runnable` returns true for a member that is known to run or to wait for a CPU.
  explicit EtcdLeaderMonitor(std::function<bool(int)> is_runnable)
      : is_runnable_(std::move(is_runnable)) {}

  void RecordWrite(Time now);
  void RecordWriteResult(std::uint64_t raft_term, Duration latency);
  void RecordStatus(int member, const EtcdMemberStatus& status, Time now);
  // The member has closed or refused a connection.
  void RecordConnectionFailure(int member, bool had_open_probe, Time now);
  [[nodiscard]] Actions Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return outage_ ? outage_->probe_time : kNever; }

 private:
  struct Member {
    Time unanswered_probe_time = kNever;  // The oldest.
    Time answered_probe_time = Time::min();
    Duration response_time{};
    EtcdMemberStatus status;
    bool has_failed = false;
  };
  // From a write to the next result of one.
  struct Outage {
    Time start_time{};
    Time probe_time{};  // Of the next round.
    bool is_probing = false;
    std::array<Member, kEtcdMemberCount> members{};
    std::optional<Election> first_election{};
    Time election_time{};
    bool has_second_election = false;
  };

  [[nodiscard]] Duration GetTimeout() const { return std::max(kSlowRequestTime, 2 * latency_); }
  [[nodiscard]] std::optional<Election> SelectFirstElection(Outage& outage) const;
  [[nodiscard]] std::optional<Election> SelectSecondElection(const Outage& outage) const;

  std::function<bool(int)> is_runnable_;
  // Of the latest result. An outage consumes it, so each new leader must first complete a write.
  std::uint64_t raft_term_ = 0;
  Duration latency_{};  // A decaying maximum of the writes in `raft_term_`.
  std::optional<Outage> outage_;
};

}  // namespace hulmesh
