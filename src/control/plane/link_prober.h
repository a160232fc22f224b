#pragma once

#include <array>

#include "control/plane/cluster_state.h"
#include "dataplane/transport/decaying_maximum.h"
#include "dataplane/transport/link_monitor.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

// Computes LinkState::unresponsive_ports. While this machine waits for a step, it probes its silent
// links, and otherwise those that have taken a token or a routed record. It reports those whose
// reply is overdue. A false report costs only a detour and a flood,
// so the timeout is far below that of the LinkMonitor. See journal/hedging.md.
class LinkProber {
 public:
  // The references must outlive the prober. `now` is the node's clock.
  LinkProber(const ClusterState& state, Transport& transport, LinkMonitor& monitor, const Time& now)
      : state_(state), transport_(transport), monitor_(monitor), now_(now) {}

  void HandleLinkUp(Port port) { links_[port] = {}; }
  void HandleProbe(Port port, const LinkProbe& probe);
  // `call_event_count` is that of LocalFacts.
  void Poll(bool is_waiting, std::uint64_t call_event_count);
  [[nodiscard]] Time GetNextDeadline() const { return deadline_; }
  [[nodiscard]] std::uint8_t GetUnresponsivePorts() const;
  // True if the cluster's budget allows a report on a machine that is not yet a suspect.
  [[nodiscard]] bool CanReport() const { return now_ >= next_report_time_; }

 private:
  struct Link {
    Time probe_time = kNever;  // Of the unanswered probe.
    Time await_time = kNever;  // Of the first awaited record since the link's latest input.
    bool is_unresponsive = false;
    std::array<Duration, 2> round_trips{};  // The latest ones.
  };

  [[nodiscard]] MachineId GetNeighbor(Port port) const;
  void SendProbe(Port port);
  void RecordDelay(Duration delay);
  void ChargeReports();
  void RecordOutcomes();
  void RecordAwaitedLinks();
  [[nodiscard]] Duration GetStepTime() const;
  [[nodiscard]] Duration GetRoundTrip(Port port) const;
  [[nodiscard]] Duration GetTimeout(Duration round_trip) const;
  // Returns the time of the link's next probe or report.
  [[nodiscard]] Time GetLinkDeadline(Port port) const;

  const ClusterState& state_;
  Transport& transport_;
  LinkMonitor& monitor_;
  const Time& now_;
  std::array<Link, kPortCount> links_;
  DecayingMaximum recent_delay_;  // Of a reply or of Poll.
  Time resumption_time_{};        // After this machine's latest pause.
  Time deadline_ = kNever;
  Time idle_time_{};  // Of the latest Poll without a wait.
  Time outcome_time_{};
  Time progress_time_{};  // Of the latest change of `call_event_count_`.
  std::uint64_t call_event_count_ = 0;
  // Between the latest outcomes, without idle time. The first steps of a cluster count as long, and
  // the first two of a pipelined pass seem so: one follows the caller's pause, and the other's
  // commit is delayed.
  std::array<Duration, 3> step_intervals_{std::chrono::hours(1), std::chrono::hours(1),
                                          std::chrono::hours(1)};
  std::uint64_t decided_step_count_ = 0;
  MachineSet suspects_;                  // That are charged to the budget.
  Time next_report_time_ = Time::min();  // That the cluster's budget allows.
};

}  // namespace hulmesh
