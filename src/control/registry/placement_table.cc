#include "control/registry/placement_table.h"

#include <fmt/core.h>

#include <utility>

#include "topology/expert_sets.h"

namespace hulmesh {
namespace {

// A repeated request arrives within its timeout, and so long before this many others have ended.
constexpr std::size_t kMaxResultCount = 64;

}  // namespace

PlacementRows ListHostedExperts(std::span<const Placement* const> placements, MachineId machine,
                                int machine_count) {
  std::size_t row_count = 1;
  for (const Placement* placement : placements) {
    row_count = std::max(row_count, placement->GetRows().size());
  }
  PlacementRows hosted_rows(row_count);
  for (std::size_t layer = 0; layer < row_count; ++layer) {
    std::vector<ExpertId>& experts = hosted_rows[layer];
    for (const Placement* placement : placements) {
      const PlacementRows& rows = placement->GetRows();
      const std::span<const ExpertId> row = rows[rows.size() == 1 ? 0 : layer];
      const std::size_t slot_count = row.size() / machine_count;
      const auto slots = row.subspan(machine * slot_count, slot_count);
      experts.insert(experts.end(), slots.begin(), slots.end());
    }
    std::erase(experts, kNoExpert);
    std::ranges::sort(experts);
    experts.erase(std::unique(experts.begin(), experts.end()), experts.end());
  }
  return hosted_rows;
}

void PlacementTable::BindConfig(const ClusterConfig& config) {
  config_ = &config;
  current_ = BuildPlacement(stored_current_);
  other_ = phase_ == Phase::kStable ? VersionedPlacement{} : BuildPlacement(stored_other_);
}

VersionedPlacement PlacementTable::BuildPlacement(const StoredPlacement& stored) const {
  return {stored.version,
          std::make_shared<Placement>(stored.version == 0 ? config_->placement : stored.rows,
                                      config_->GetMachineCount(), config_->expert_count,
                                      config_->layer_count)};
}

const VersionedPlacement* PlacementTable::FindPrepared() const {
  return phase_ == Phase::kPrepared ? &other_ : nullptr;
}

const VersionedPlacement* PlacementTable::FindRetiring() const {
  return phase_ == Phase::kRetiring ? &other_ : nullptr;
}

PlacementRows PlacementTable::GetUsedExperts(MachineId machine) const {
  std::vector<const Placement*> placements{current_.placement.get()};
  if (phase_ == Phase::kRetiring) placements.push_back(other_.placement.get());
  PlacementRows experts = ListHostedExperts(placements, machine, GetMachineCount());
  if (machine >= pinned_experts.size() || pinned_experts[machine].empty()) return experts;
  return CombineExperts(experts, pinned_experts[machine], std::ranges::set_union);
}

PlacementRows PlacementTable::GetRequiredExperts(MachineId machine) const {
  if (phase_ != Phase::kPrepared) return GetUsedExperts(machine);
  return CombineExperts(GetUsedExperts(machine),
                        ListHostedExperts({{other_.placement.get()}}, machine, GetMachineCount()),
                        std::ranges::set_union);
}

MachineSet PlacementTable::GetRequiredHosts() const {
  MachineSet hosts = current_.placement->GetAllHosts();
  for (std::size_t machine = 0; machine < pinned_experts.size(); ++machine) {
    if (!pinned_experts[machine].empty()) hosts.Insert(machine);
  }
  return phase_ == Phase::kStable ? hosts : hosts | other_.placement->GetAllHosts();
}

const PlacementResult* PlacementTable::FindResult(std::uint64_t request_id) const {
  const auto found = std::ranges::find(results_, request_id, &PlacementResult::request_id);
  return found == results_.end() ? nullptr : &*found;
}

const PlacementRows& PlacementTable::GetRowsBeforeDrain() const {
  const StoredPlacement& stored = before_drain_ ? *before_drain_ : stored_current_;
  return stored.version == 0 ? config_->placement : stored.rows;
}

std::shared_ptr<const Placement> PlacementTable::BuildPlacementBeforeDrain() const {
  return before_drain_ ? BuildPlacement(*before_drain_).placement : current_.placement;
}

bool PlacementTable::IsPreparationComputed() const {
  return last_computed_request && last_computed_request->request_id == preparation_.request_id;
}

void PlacementTable::SetDraining(const MachineSet& drained, const WorkerTable& workers) {
  if (drained.IsEmpty()) {
    before_drain_.reset();
  } else if (!before_drain_) {
    before_drain_ = stored_current_;
    has_only_drain_changes = true;
  } else if (!drained_machines.IsEmpty() && !drained.IsSubsetOf(drained_machines)) {
    const auto original = BuildPlacementBeforeDrain();
    if (!has_only_drain_changes || HasUnrelatedChange(*original, workers))
      UpdateRowsBeforeDrain(*original);
  }
  drained_machines = drained;
}

// A drain gives its machines' experts to workers that can load them, where each may displace one
// redundant replica. `undrain --keep-placement` leaves a difference without any request.
bool PlacementTable::HasUnrelatedChange(const Placement& original,
                                        const WorkerTable& workers) const {
  const int machine_count = config_->GetMachineCount();
  const Placement* const current = current_.placement.get();
  const std::size_t row_count = std::max(original.GetRows().size(), current->GetRows().size());
  const MachineSet assigned_machines = workers.GetAssignedMachines();
  for (const MachineId machine :
       (MachineSet::MakeFull(machine_count) - drained_machines).ToVector()) {
    const PlacementRows old_rows = ListHostedExperts(std::array{&original}, machine, machine_count);
    const PlacementRows new_rows = ListHostedExperts(std::array{current}, machine, machine_count);
    const bool can_load = !assigned_machines.Contains(machine) ||
                          workers.GetWorker(machine).client.expert_slot_count != 0;
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::vector<ExpertId>& old_experts = old_rows[row % old_rows.size()];
      const std::vector<ExpertId>& new_experts = new_rows[row % new_rows.size()];
      if (new_experts.size() < old_experts.size() ||
          (!can_load && !std::ranges::includes(old_experts, new_experts)))
        return true;
    }
  }
  return false;
}

// A drained machine keeps exactly its original experts, for which a worker may have started.
void PlacementTable::UpdateRowsBeforeDrain(const Placement& original) {
  const int machine_count = config_->GetMachineCount();
  const Placement& current = *current_.placement;
  const std::size_t row_count = std::max(original.GetRows().size(), current.GetRows().size());
  // The experts by row and machine.
  std::vector hosted_experts(row_count, PlacementRows(machine_count));
  std::size_t slot_count = 1;
  for (int row = 0; row < std::ssize(hosted_experts); ++row) {
    for (int expert = 0; expert < config_->expert_count; ++expert) {
      const MachineSet original_hosts(original.GetHosts(row, expert));
      const MachineSet hosts = (MachineSet(current.GetHosts(row, expert)) - drained_machines) |
                               (original_hosts & drained_machines);
      for (const MachineId host : (hosts.IsEmpty() ? original_hosts : hosts).ToVector()) {
        hosted_experts[row][host].push_back(static_cast<ExpertId>(expert));
        slot_count = std::max(slot_count, hosted_experts[row][host].size());
      }
    }
  }
  PlacementRows rows(row_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    for (const std::vector<ExpertId>& experts : hosted_experts[row]) {
      rows[row].insert(rows[row].end(), experts.begin(), experts.end());
      rows[row].insert(rows[row].end(), slot_count - experts.size(), kNoExpert);
    }
  }
  before_drain_ = {stored_current_.version, std::move(rows)};
  has_only_drain_changes = true;
}

void PlacementTable::ApplyEntry(const PlacementComputed& entry, LogPosition /*position*/) {
  last_computed_request = entry;
}

void PlacementTable::ApplyEntry(const PlacementStaged& entry, LogPosition /*position*/) {
  if (entry.row_count != 0) {
    staged_rows_ = entry.starts_from_current
                       ? stored_current_.rows
                       : PlacementRows(entry.row_count, std::vector(entry.row_length, kNoExpert));
  }
  for (const SlotRun& run : entry.runs) {
    // Version 0.3.0 could record such runs. Without rows, the PlacementPrepared is abandoned.
    if (run.row >= staged_rows_.size() ||
        run.first_slot + run.experts.size() > staged_rows_[run.row].size()) {
      return staged_rows_.clear();
    }
    std::ranges::copy(run.experts, staged_rows_[run.row].begin() + run.first_slot);
  }
}

void PlacementTable::ApplyEntry(const PlacementPrepared& entry, LogPosition position) {
  HULMESH_CHECK(phase_ != Phase::kPrepared, "position={} prepares a second placement", position);
  StoredPlacement stored{last_version_ + 1, std::exchange(staged_rows_, {})};
  VersionedPlacement prepared;
  try {
    prepared = BuildPlacement(stored);
  } catch (const InvalidArgument& error) {
    // Version 0.3.0 could record invalid rows. All machines stopped here, so no Switch follows.
    return AppendResult({entry.request_id, error.what()});
  }
  preparation_ = entry;
  if (const MachineSet hosts = prepared.placement->GetAllHosts() & stoppable_machines;
      !hosts.IsEmpty() && IsPreparationComputed()) {
    return AppendResult(
        {entry.request_id,
         fmt::format("machines {} are drained, and may be stopping", hosts.ToString())});
  }
  if (phase_ == Phase::kRetiring) PinRetiringExperts();
  other_ = std::move(prepared);
  phase_ = Phase::kPrepared;
  last_version_ = stored.version;
  stored_other_ = std::move(stored);
  change_position_ = position;
}

void PlacementTable::ApplyEntry(const PlacementSwitched& /*entry*/, LogPosition position) {
  HULMESH_CHECK(phase_ == Phase::kPrepared, "position={} switches to no placement", position);
  if (!IsPreparationComputed() || !last_computed_request->is_for_drain)
    has_only_drain_changes = false;
  phase_ = Phase::kRetiring;
  std::swap(stored_current_, stored_other_);
  std::swap(current_, other_);
  stoppable_machines = stoppable_machines - current_.placement->GetAllHosts();
  change_position_ = position;
  AppendResult({preparation_.request_id});
}

void PlacementTable::ApplyEntry(const PlacementAbandoned& entry, LogPosition position) {
  staged_rows_.clear();
  if (phase_ == Phase::kPrepared && entry.request_id == preparation_.request_id) {
    EndChange(position);
    if (!pinned_experts.empty()) {
      // Their retirement continues.
      phase_ = Phase::kRetiring;
      stored_other_ = stored_current_;
      other_ = current_;
    }
  }
  AppendResult({entry.request_id, entry.error});
}

void PlacementTable::ApplyEntry(const PlacementRetired& /*entry*/, LogPosition position) {
  HULMESH_CHECK(phase_ == Phase::kRetiring, "position={} retires no placement", position);
  pinned_experts.clear();
  EndChange(position);
}

void PlacementTable::ApplyEntry(const StoppableChanged& entry, LogPosition /*position*/) {
  if (!entry.is_stoppable) {
    stoppable_machines = stoppable_machines - entry.machines;
    return;
  }
  MachineSet machines = (entry.machines & drained_machines) - current_.placement->GetAllHosts();
  if (phase_ == Phase::kPrepared) machines = machines - other_.placement->GetAllHosts();
  stoppable_machines = stoppable_machines | machines;
}

void PlacementTable::ApplyEntry(const FormatUpgraded& entry, LogPosition position) {
  last_version_ = entry.placement_version;
  stored_current_ = {entry.placement_version, entry.placement};
  current_ = BuildPlacement(stored_current_);
  change_position_ = position;
}

void PlacementTable::PinRetiringExperts() {
  for (const MachineId machine : GetRequiredHosts().ToVector()) {
    PlacementRows experts = SubtractExperts(
        GetUsedExperts(machine),
        ListHostedExperts({{current_.placement.get()}}, machine, GetMachineCount()));
    if (std::ranges::all_of(experts, std::ranges::empty)) continue;
    pinned_experts.resize(GetMachineCount());
    pinned_experts[machine] = std::move(experts);
  }
}

void PlacementTable::EndChange(LogPosition position) {
  phase_ = Phase::kStable;
  stored_other_ = {};
  other_ = {};
  change_position_ = position;
}

void PlacementTable::AppendResult(PlacementResult result) {
  if (results_.size() == kMaxResultCount) results_.erase(results_.begin());
  results_.push_back(std::move(result));
}

}  // namespace hulmesh
