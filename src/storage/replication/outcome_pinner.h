#pragma once

#include <optional>

#include "storage/replication/copy_catalog.h"
#include "storage/replication/store_peers.h"

namespace hulmesh {

// etcd deletes no outcome until all members have synced their commit records. A member whose disk
// is stalled or full therefore has the outcomes of those records pinned, and then lets the others
// go.
class OutcomePinner {
 public:
  OutcomePinner(const Registry& registry, StorePeers& peers, const CopyCatalog& catalog)
      : registry_(registry), peers_(peers), catalog_(catalog) {}

  void EndEpoch();
  // Requires that the registry has reached the epoch, and what CopyCatalog::UpdateDurablePosition
  // does.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return pin_time_; }
  // Returns a position up to which each commit record is synced, or has a pinned outcome.
  [[nodiscard]] LogPosition GetCoveredPosition() const { return covered_position_; }

 private:
  void RequestPin(RangeSet::Range steps);

  const Registry& registry_;
  StorePeers& peers_;
  const CopyCatalog& catalog_;
  std::optional<RangeSet::Range> requested_steps_;  // Until the registry has them.
  StepId first_unsynced_step_ = 0;
  Time pin_time_ = kNever;  // If that step is still unsynced.
  LogPosition covered_position_ = 0;
};

}  // namespace hulmesh
