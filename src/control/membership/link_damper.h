#pragma once

#include <array>

#include "protocol/control_messages.h"
#include "topology/topology.h"

namespace hulmesh {

// The cluster's only flap damping. After repeated failures, a link's next connection must last
// twice as long as the failed ones. Until then the link has one or both of two flags:
// - Held down, if the cable has failed: epochs omit it, unless the members need it.
// - On probation, whatever has failed: no machine joins through it unless a member needs that,
//   and the root must not need it. This flag lasts as long after a connection's end.
// See journal/flap-damping.md.
class LinkDamper {
 public:
  // `topology` must outlive the damper.
  LinkDamper(const Topology& topology, MachineId machine)
      : topology_(topology), machine_(machine) {}

  // Counts the links of the previous epoch that have failed while both ends stayed members.
  // `state` is this machine's present one.
  void HandleEpochBegin(const EpochRecord& record, const LinkState& state);
  // The link's connection is open, but delivers next to nothing.
  void RecordStall(Port port, Time now);
  void ClearHoldDown(Port port) { links_[port].cable_failures = {}; }
  // Takes the sessions of `state`, and sets its two flags.
  void UpdateState(LinkState& state, Time now);

 private:
  struct Policy;
  struct FailureHistory {
    void RecordFailure(const Policy& policy, Duration uptime);

    int failure_count = 0;
    Duration required_uptime{};
  };
  struct Link {
    FailureHistory cable_failures;
    FailureHistory connection_failures;
    std::uint32_t session = 0;
    Time start_time{};  // Of the session, or its latest stall.
    Duration previous_uptime{};
    std::array<std::uint64_t, 2> incarnations{};  // Of both ends, in the latest epoch.
    std::uint32_t epoch_session = 0;              // 0 if that epoch lacks the link.
  };

  static const Policy kHoldDown;
  static const Policy kProbation;

  const Topology& topology_;
  const MachineId machine_;
  Epoch epoch_ = 0;
  std::array<Link, kPortCount> links_;
};

}  // namespace hulmesh
