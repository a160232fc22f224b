#pragma once

#include <deque>
#include <functional>

#include "storage/replication/store_peers.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Reports the unclaimed results of non-members to their trackers, which know from the log only the
// recent ones. It asks the absent machines whose ranks this machine tracks, and only those that may
// have the last copy of an older result.
class NonMemberSurveyor {
 public:
  NonMemberSurveyor(const ClusterConfig& config, const Registry& registry,
                    OutcomeFinder& outcome_finder, StorePeers& peers)
      : config_(config), registry_(registry), outcome_finder_(outcome_finder), peers_(peers) {}

  void EndEpoch() { survey_ = {}; }
  // A later Poll of this epoch calls `handle_end`, once the trackers have the results of each
  // machine that answers. The other machines are asked again periodically.
  void StartSurvey(std::function<void()> handle_end);
  // Both require an epoch.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Page {
    MachineId machine = 0;
    CopyNumber first_copy = 0;
  };
  struct Survey {
    std::function<void()> handle_end;
    std::deque<Page> queued_pages;
    std::deque<Page> failed_pages;
    std::size_t pending_count = 0;  // Of queries, outcome lookups and inventories.
    Time retry_time = kNever;

    [[nodiscard]] bool IsIdle() const { return queued_pages.empty() && pending_count == 0; }
  };

  void HandlePage(Page page, const std::optional<DirectListQuery::Reply>& reply);
  void IdentifyCopy(const Seal& seal);
  void SendInventory(MachineId rank, std::vector<CopyDescription> copies);

  const ClusterConfig& config_;
  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  StorePeers& peers_;
  Survey survey_;
};

}  // namespace hulmesh
