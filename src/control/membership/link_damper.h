#pragma once

#include <array>

#include "protocol/control_messages.h"
#include "topology/topology.h"

namespace hulmesh {

// Holds down the links of one machine that keep failing, since each of their epochs restarts the
// transfers in flight. The root omits a held-down link from its epochs, unless the
// members need it to stay connected.
class LinkDamper {
 public:
  // `topology` must outlive the damper.
  LinkDamper(const Topology& topology, MachineId machine)
      : topology_(topology), machine_(machine) {}

  // Counts the links of the previous epoch that have failed while both ends stayed members.
  // `state` is this machine's present one.
  void HandleEpochBegin(const EpochRecord& record, const LinkState& state, Time now);
  // The link's connection is open, but delivers next to nothing.
  void RecordStall(Port port, Time now);
  // Takes the sessions and capacities of `state`, and sets its held-down and slow ports.
  void UpdateState(LinkState& state, Time now);

 private:
  // Starts with the second failure within a few minutes, and doubles with each further one.
  class HoldDown {
   public:
    void RecordFailure(Time now);
    // The link has not been healthy until `now`, so an active hold-down starts again.
    void Restart(Time now);
    [[nodiscard]] bool IsActive(Time now) const { return now < end_time_; }

   private:
    Duration duration_{};
    Time expiry_time_{};  // Of the earlier failures.
    Time end_time_{};
  };

  struct Link {
    HoldDown failures;
    HoldDown slowdowns;
    std::array<std::uint64_t, 2> incarnations{};  // Of both ends, in the latest epoch.
    std::uint32_t epoch_session = 0;              // 0 if that epoch lacks the link.
    std::uint32_t session = 0;
    bool is_slow = false;
  };

  const Topology& topology_;
  const MachineId machine_;
  Epoch epoch_ = 0;
  std::array<Link, kPortCount> links_;
};

}  // namespace hulmesh
