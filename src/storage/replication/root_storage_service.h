#pragma once

#include <map>
#include <vector>

#include "storage/replication/store_peers.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// The part of a result store that runs on the root: it starts an epoch's repair, adds up the
// counts, and writes releases and the retention limits to the log.
class RootStorageService {
 public:
  RootStorageService(const ClusterConfig& config, const Registry& registry, StorePeers& peers);

  void EndEpoch();
  void HandleInventoryComplete(MachineId sender, const InventoryComplete& notice);
  void HandleCountReport(MachineId sender, const CountReport& report);
  void HandleReleaseRequest(const ReplyAddress& address, const LogReleaseRequest& request);
  void HandlePinNotice(MachineId sender, const PinNotice& notice) {
    pins_.push_back({sender, notice.steps});
  }
  void HandleRegistryChanged();

  // These have the contracts of the ResultStore methods with the same names.
  void ProposeEntries(std::vector<LogEntry>& entries);
  [[nodiscard]] std::optional<ResultCounts> GetClusterCounts() const;
  [[nodiscard]] std::optional<MachineSet> FindSoleHolders() const;
  [[nodiscard]] MachineSet GetSlowDisks() const;
  [[nodiscard]] bool IsEtcdShortOfSpace() const { return !etcd_shortages_.IsEmpty(); }

 private:
  struct Release {
    ReplyAddress address;
    RangeSet steps;
    std::optional<std::uint64_t> update_count;  // Of ResultRetention, once its entry is applied.
  };

  void StartRepairIfReady();
  // Returns RepairStart::file_system_indexes.
  [[nodiscard]] std::vector<std::uint16_t> NumberFileSystems() const;
  void ProposeRepairState(std::vector<LogEntry>& entries) const;
  // Has no effect until all members have reported.
  void ProposeRepairCompletion(std::vector<LogEntry>& entries) const;

  const ClusterConfig& config_;
  const Registry& registry_;
  StorePeers& peers_;
  MachineSet inventoried_members_;
  std::map<MachineId, std::uint64_t> file_system_ids_;
  std::vector<ExpiredSteps> unlogged_expiries_;  // That are not proposed yet.
  std::uint64_t expiry_update_count_ =
      0;  // Of ResultRetention, once the proposed ones are applied.
  std::map<MachineId, CountReport> reports_;
  MachineSet repairing_members_;   // Those whose report has a `repair_count`.
  MachineSet unresolved_holders_;  // Their reports have `has_unresolved_copies`.
  MachineSet etcd_shortages_;  // The members that report one. It outlasts the reports of an epoch.
  std::vector<Release> releases_;
  std::vector<MemberOutcomesPinned> pins_;  // That are not proposed yet.
};

}  // namespace hulmesh
