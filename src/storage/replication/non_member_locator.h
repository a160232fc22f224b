#pragma once

#include <functional>
#include <map>
#include <vector>

#include "storage/replication/store_peers.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Finds committed copies on the machines that are not members, for fetches and for repair.
class NonMemberLocator {
 public:
  struct Location {
    CopyKey key;
    MachineId holder = kNoMachine;  // The first machine that has reported a copy.
    std::uint32_t token_count = 0;
    bool is_received = false;
  };
  struct SearchResult {
    std::vector<Location> locations;   // One per result.
    MachineSet machines_without_copy;  // They have answered, and have none of the results.
  };
  using Handler = std::function<void(const SearchResult&)>;

  NonMemberLocator(const ClusterConfig& config, const Registry& registry,
                   OutcomeFinder& outcome_finder, StorePeers& peers)
      : config_(config), registry_(registry), outcome_finder_(outcome_finder), peers_(peers) {}

  // Cancels all searches.
  void EndEpoch() { searches_.clear(); }
  // Returns the non-members that have been members since `step` was decided.
  [[nodiscard]] MachineSet ListPossibleHolders(StepId step) const;
  // Asks `machines` until each of `ids` has a holder, or each request has ended. Requires 1 to
  // DirectLocateQuery::kMaxKeyCount committed results. A later Poll calls `handle_result`. Returns
  // an id for CancelSearch.
  std::uint64_t StartSearch(std::span<const ResultId> ids, const MachineSet& machines,
                            Handler handle_result);
  void CancelSearch(std::uint64_t search_id) { searches_.erase(search_id); }
  // Both require an epoch.
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Search {
    Handler handle_result;
    SearchResult result;
    std::vector<MachineId> machines;  // The likely holders first.
    std::size_t pending_lookup_count = 0;
    std::size_t request_count = 0;
    std::size_t response_count = 0;
    std::size_t located_count = 0;

    [[nodiscard]] bool IsComplete() const {
      return located_count == result.locations.size() || response_count == machines.size();
    }
  };

  void LookUpCommit(std::uint64_t search_id, std::size_t index);
  [[nodiscard]] bool CanSendQuery(const Search& search) const;
  void SendQuery(std::uint64_t search_id, Search& search);
  void HandleReply(std::uint64_t search_id, MachineId machine,
                   const std::optional<DirectLocateQuery::Reply>& reply);

  const ClusterConfig& config_;
  const Registry& registry_;
  OutcomeFinder& outcome_finder_;
  StorePeers& peers_;
  std::uint64_t search_id_ = 0;
  std::map<std::uint64_t, Search> searches_;
};

}  // namespace hulmesh
