#pragma once

#include <vector>

#include "control/membership/link_state_database.h"

namespace hulmesh {

// Tells the root which machines keep leaving soon after they have connected, as in a crash loop.
// Each of their admissions and evictions restarts the steps in flight.
class RestartHistory {
 public:
  // Takes the machines that live links connect to this one, after each change.
  void RecordComponent(const LinkStateDatabase& link_states, const MachineSet& component, Time now);
  // Returns the time from which a machine of the latest component counts as stable, which is zero
  // unless its last stays were all short.
  [[nodiscard]] Time GetStableTime(MachineId machine) const;

 private:
  struct Machine {
    std::uint64_t incarnation = 0;  // 0 while it is not connected.
    Time connection_time{};
    int short_stay_count = 0;  // Consecutive ones.
    Duration longest_short_stay{};
  };

  std::vector<Machine> machines_;
};

}  // namespace hulmesh
