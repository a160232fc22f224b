#pragma once

#include <array>

#include "control/membership/link_state_database.h"

namespace hulmesh {

// Tells the root that it keeps losing all of its links, as a process that is paused repeatedly
// does. It can return before a successor has recorded an epoch, so no other machine would evict it.
class RootOutages {
 public:
  // Takes each epoch that this machine is about to propose, the current one, and its own link
  // state. Returns true if it should resign instead, and then counts from zero.
  [[nodiscard]] bool RecordProposal(const EpochRecord& proposal, const EpochRecord& current,
                                    const LinkState& state, Time now);
  // Outages between which steps commit are no reason to resign.
  void HandleCommit() { outage_count_ = 0; }

 private:
  std::array<std::uint32_t, kPortCount> sessions_{};  // At the latest proposal.
  int outage_count_ = 0;
  Time outage_time_{};  // Of the latest one.
};

}  // namespace hulmesh
