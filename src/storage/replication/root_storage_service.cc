#include "storage/replication/root_storage_service.h"

#include <algorithm>
#include <utility>

#include "storage/replication/sole_holders.h"

namespace hulmesh {

RootStorageService::RootStorageService(const ClusterConfig& config, const Registry& registry,
                                       StorePeers& peers)
    : config_(config), registry_(registry), peers_(peers) {}

void RootStorageService::EndEpoch() {
  inventoried_members_ = {};
  unlogged_expiries_.clear();
  expiry_update_count_ = 0;
  reports_.clear();
  repairing_members_ = {};
  unresolved_holders_ = {};
  releases_.clear();
  pins_.clear();
}

void RootStorageService::HandleInventoryComplete(MachineId sender,
                                                 const InventoryComplete& notice) {
  if (notice.unlogged_expiry) unlogged_expiries_.push_back(*notice.unlogged_expiry);
  file_system_ids_[sender] = notice.file_system_id;
  inventoried_members_.Insert(sender);
  StartRepairIfReady();
}

void RootStorageService::StartRepairIfReady() {
  if (inventoried_members_ != peers_.GetMemberSet() || !unlogged_expiries_.empty() ||
      registry_.results.GetUpdateCount() < expiry_update_count_) {
    return;
  }
  inventoried_members_ = {};
  const RepairStart notice{NumberFileSystems()};
  for (const MachineId member : peers_.GetMembers()) peers_.SendNotice(member, notice);
}

std::vector<std::uint16_t> RootStorageService::NumberFileSystems() const {
  std::map<int, std::map<std::uint64_t, std::uint16_t>> indexes_by_host;
  std::vector<std::uint16_t> indexes;
  for (const MachineId member : peers_.GetMembers()) {
    auto& host_indexes =
        indexes_by_host[config_.host_indexes.empty() ? 0 : config_.host_indexes[member]];
    const std::uint16_t index =
        host_indexes.emplace(file_system_ids_.at(member), host_indexes.size()).first->second;
    if (index == 0) continue;
    indexes.resize(member + 1);
    indexes[member] = index;
  }
  return indexes;
}

void RootStorageService::HandleCountReport(MachineId sender, const CountReport& report) {
  reports_[sender] = report;
  repairing_members_.Erase(sender);
  if (report.counts.repair_count > 0) repairing_members_.Insert(sender);
  unresolved_holders_.Erase(sender);
  if (report.has_unresolved_copies) unresolved_holders_.Insert(sender);
  etcd_shortages_ = etcd_shortages_ & peers_.GetMemberSet();
  if (report.is_etcd_short_of_space) {
    etcd_shortages_.Insert(sender);
  } else {
    etcd_shortages_.Erase(sender);
  }
}

void RootStorageService::HandleReleaseRequest(const ReplyAddress& address,
                                              const LogReleaseRequest& request) {
  const StepId end_step = request.steps.IsEmpty() ? 0 : request.steps.GetRanges().back().end;
  Require<CorruptData>(end_step <= registry_.decided_step_count,
                       "a release ends at step={}, but only {} steps are decided", end_step,
                       registry_.decided_step_count);
  releases_.push_back({address, request.steps});
}

void RootStorageService::HandleRegistryChanged() {
  // In a later epoch, the count may come from the entries of another root.
  if (registry_.epoch != peers_.GetEpoch()) return;
  std::erase_if(releases_, [&](const Release& release) {
    if (!release.update_count || registry_.results.GetUpdateCount() < *release.update_count) {
      return false;
    }
    peers_.SendReply(release.address, EmptyReply{});
    return true;
  });
  if (expiry_update_count_ != 0) StartRepairIfReady();
}

void RootStorageService::ProposeEntries(std::vector<LogEntry>& entries) {
  ResultRetentionUpdated entry{{static_cast<std::uint32_t>(config_.GetRetainedStepCount(false)),
                                static_cast<std::uint32_t>(config_.GetRetainedStepCount(true))}};
  if (config_.unclaimed_retention) {
    entry.limits.unclaimed_milliseconds =
        std::chrono::ceil<std::chrono::milliseconds>(*config_.unclaimed_retention).count();
  }
  bool is_needed = registry_.results.GetLimits() != entry.limits;
  for (Release& release : releases_) {
    if (release.update_count) continue;
    release.update_count = registry_.results.GetUpdateCount() + 1;
    entry.released_steps.Merge(release.steps);
    is_needed = true;
  }
  if (is_needed) entries.emplace_back(std::move(entry));
  if (!unlogged_expiries_.empty()) {
    ExpiredSteps merged;
    for (const ExpiredSteps& expiry : std::exchange(unlogged_expiries_, {})) {
      merged.first_recent_step = std::max(merged.first_recent_step, expiry.first_recent_step);
      merged.first_unexpired_step =
          std::max(merged.first_unexpired_step, expiry.first_unexpired_step);
      merged.released_steps.Merge(expiry.released_steps);
    }
    entries.emplace_back(std::move(merged));
    expiry_update_count_ = registry_.results.GetUpdateCount() + (is_needed ? 2 : 1);
  }
  entries.insert(entries.end(), pins_.begin(), pins_.end());
  pins_.clear();
  ProposeRepairState(entries);
}

void RootStorageService::ProposeRepairState(std::vector<LogEntry>& entries) const {
  if (registry_.epoch != peers_.GetEpoch() || reports_.empty()) return;
  if (registry_.repairs.IsRepairComplete()) {
    const bool has_changed_holders =
        (registry_.repairs.GetSoleHolders() & registry_.members) != unresolved_holders_;
    if (!repairing_members_.IsEmpty()) {
      entries.emplace_back(RepairResumed{});
    } else if (has_changed_holders) {
      ProposeRepairCompletion(entries);
    }
  } else if (!std::ranges::all_of(registry_.repairs.GetPeriods(),
                                  &RepairHistory::Period::is_degraded) &&
             std::ranges::any_of(reports_, [](const auto& entry) {
               return entry.second.has_result_without_member_copy;
             })) {
    // A departed machine may have the last intact copy, which the tracker forgets at a restart.
    entries.emplace_back(RepairResumed{});
  } else if (repairing_members_.IsEmpty()) {
    ProposeRepairCompletion(entries);
  }
}

void RootStorageService::ProposeRepairCompletion(std::vector<LogEntry>& entries) const {
  if (reports_.size() != peers_.GetMembers().size()) return;
  entries.emplace_back(
      RepairCompleted{ComputeSoleHolders(config_, registry_) | unresolved_holders_});
}

std::optional<MachineSet> RootStorageService::FindSoleHolders() const {
  if (!registry_.repairs.IsRepairComplete()) return std::nullopt;
  return FindHoldersOfUntrackedResults(registry_, registry_.repairs.GetSoleHolders());
}

std::optional<ResultCounts> RootStorageService::GetClusterCounts() const {
  if (reports_.empty() || reports_.size() < peers_.GetMembers().size()) return std::nullopt;
  ResultCounts totals;
  for (const auto& [machine, report] : reports_) {
    totals.under_replicated_count += report.counts.under_replicated_count;
    totals.repair_count += report.counts.repair_count;
    totals.lost_count += report.counts.lost_count;
    totals.unclaimed_count += report.counts.unclaimed_count;
  }
  return totals;
}

MachineSet RootStorageService::GetSlowDisks() const {
  MachineSet machines;
  for (const auto& [machine, report] : reports_) {
    machines = machines | MachineSet(report.slow_disks);
  }
  return machines;
}

}  // namespace hulmesh
