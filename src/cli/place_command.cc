#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>

#include "cli/command_registry.h"
#include "cli/output_files.h"
#include "cli/place_from_statistics.h"
#include "cli/placement_change.h"
#include "cli/workload_flags.h"
#include "hulmesh/client.h"
#include "operations/cluster/host_file.h"
#include "operations/monitor/diagnosis.h"
#include "operations/monitor/snapshot.h"
#include "placer/counts_workload.h"
#include "placer/placement_repair.h"
#include "placer/placement_search.h"
#include "topology/placement_file.h"

namespace hulmesh {
namespace {

constexpr const char* kExamples =
    "Examples:\n"
    "  hulmesh place --trace trace.npy --layers 58 --slots 1024 --output placement.json\n"
    "  hulmesh place --counts counts.json --torus 8x8x8 --slots 512 --output placement.json\n"
    "  hulmesh place --state-dir /tmp/mesh --placement placement.json --apply\n"
    "  hulmesh place --state-dir /tmp/mesh --slots 512 --max-moves 32 --apply\n"
    "  hulmesh place --state-dir /tmp/mesh --exclude-dead --apply";

class PlaceCommand {
 public:
  explicit PlaceCommand(CLI::App& command) : command_(command), flags_(command) {
    command.description("Compute an expert placement that suits the topology, or install one");
    command.footer(kExamples);
    command.remove_option(command.get_option("--fault"));
    command.remove_option(command.get_option("--json"));
    // These stay valid, so that the flags of a `plan` command can be reused, but have no effect.
    for (const char* name :
         {"--hidden", "--dispatch-dtype", "--link-rate", "--policy", "--expert-mode",
          "--allow-faults", "--window", "--copies", "--retain-steps", "--retain-unclaimed",
          "--fsync", "--compression", "--rebalance-slots"}) {
      command.get_option(name)->group("");
    }
    command.get_option("--placement")->excludes("--workload", "--trace", "--counts");
    command.add_option("--first-step", first_step_,
                       "The first step to read of a trace or workload");
    command.add_option("--slots", slot_count_,
                       "Replicas of all experts in a layer (default: as in the current placement)");
    command
        .add_option("--sweeps", search_options_.sweep_count, "Search effort; time grows with it")
        ->check(CLI::Range(1, 100000));
    command.add_option("-o,--output", output_path_, "Writes the placement to this JSON file");
    CLI::Option* const state_directory = command.add_option(
        "--state-dir", state_directory_, "Takes the topology and the model from a running cluster");
    command.add_option("--host-file", host_file_, "Gives the hosts and racks for --min-replicas")
        ->excludes(state_directory);
    command
        .add_option("--max-moves", max_move_count_,
                    "Replicas of a layer that may be loaded anew, when placing for a cluster's "
                    "recent tokens")
        ->check(CLI::Range(0, INT_MAX))
        ->needs(state_directory)
        ->excludes("--workload", "--trace", "--counts", "--placement");
    command.add_flag("--apply", applies_, "Installs the placement while the cluster serves")
        ->needs(state_directory);
    command
        .add_flag("--exclude-dead", excludes_dead_,
                  "Uses live machines only. Without --trace, --workload or --counts, moves only "
                  "the experts that have no live host or fall short of --min-replicas")
        ->needs(state_directory);
    command.add_option("--timeout", timeout_seconds_, "Seconds to wait for the cluster")
        ->check(CLI::Range(0.05, 86400.0));
  }

  int Run() {
    ValidateFlags();
    if (!state_directory_.empty()) UpdateSnapshot();
    // The eviction of a machine that has just died is recorded before the placement at the latest.
    do {
      PlaceExperts();
    } while (applies_ && excludes_dead_ && UpdateSnapshot());
    return 0;
  }

 private:
  // Returns whether machines have left the cluster since the previous snapshot.
  bool UpdateSnapshot() {
    const MachineSet members = snapshot_.status ? snapshot_.status->members : MachineSet();
    snapshot_ = TakeSnapshot(state_directory_, Timeout(timeout_seconds_));
    Require<Error>(snapshot_.status.has_value(), "the cluster of --state-dir {} does not serve: {}",
                   state_directory_.string(), snapshot_.error);
    if (WasGiven("--min-replicas")) {
      snapshot_.config.min_replica_count = command_.get_option("--min-replicas")->as<int>();
      ValidateClusterConfig(snapshot_.config);
    }
    return !members.IsSubsetOf(snapshot_.status->members);
  }

  void PlaceExperts() {
    if (!applies_) {
      std::ignore = ComputeRows();
      return;
    }
    internal::ClusterRequests requests{StateDirectory(state_directory_)};
    internal::RequestLimits limits{internal::MakeDeadline(Timeout(timeout_seconds_))};
    PlacementRows rows;
    const auto compute_rows = [&](const PlacementState& state) {
      std::vector<int> slot_limits = state.ListTargetLimits(
          HasDemand() || UsesStatistics() ? state.FindHostsExcludedFromSearch()
                                          : state.basis.drained);
      std::vector<HostGroup> host_groups = state.ListHostGroups(state.basis.drained);
      // A search takes seconds, in which the rebalancer could change the placement again.
      const bool is_search = HasDemand() || (UsesStatistics() && !WasGiven("--max-moves"));
      if (is_search && !rows.empty() && slot_limits == slot_limits_ && host_groups == host_groups_)
        return rows;
      slot_limits_ = std::move(slot_limits);
      host_groups_ = std::move(host_groups);
      model_groups_ = state.model_groups;
      worker_group_ = {state.assigned_machines, state.assigned_machines &
                                                    state.status.available_workers &
                                                    (state.status.members - state.basis.drained)};
      serving_hosts_ = state.serving_hosts;
      snapshot_.config = state.config;
      snapshot_.status = state.status;
      snapshot_.status->drained = state.basis.drained;
      const auto start_time = internal::Clock::now();
      rows = ComputeRows();
      limits.deadline += internal::Clock::now() - start_time;  // --timeout is for the cluster only.
      return rows;
    };
    if (WasGiven("--placement")) {
      requests.ApplyPlacement(compute_rows(QueryPlacementState(requests, snapshot_.config, limits)),
                              limits);
    } else {
      InstallPlacement(requests, ClusterConfig(snapshot_.config), limits, compute_rows);
    }
    fmt::print("The cluster uses the new placement.\n");
    if (excludes_dead_ && !HasDemand() && !UsesStatistics()) {
      const std::vector<std::string> errors = RepairDegradedGroups(requests, limits);
      Require<Error>(errors.empty(), "{}", fmt::join(errors, "\n"));
      RequireUsableHosts(rows);
    }
    const MachineSet dead_hosts =
        MachineSet::MakeFull(snapshot_.config.GetMachineCount()) - snapshot_.status->members;
    if (!excludes_dead_ && WasGiven("--placement") && !dead_hosts.IsEmpty())
      fmt::print("Machines {} are dead; --exclude-dead moves their experts.\n",
                 dead_hosts.ToString());
  }

  // Uses one change for each group, so that a failed load does not abandon the repair of another.
  // Returns the errors.
  [[nodiscard]] std::vector<std::string> RepairDegradedGroups(
      internal::ClusterRequests& requests, const internal::RequestLimits& limits) const {
    std::vector<std::string> errors;
    for (const HostGroup& group :
         QueryPlacementState(requests, snapshot_.config, limits).ListDegradedGroups()) {
      try {
        RepairGroup(requests, limits, group);
      } catch (const OutcomeUnknown&) {
        throw;
      } catch (const Error& error) {
        errors.emplace_back(error.what());
      }
    }
    return errors;
  }

  void RepairGroup(internal::ClusterRequests& requests, const internal::RequestLimits& limits,
                   const HostGroup& group) const {
    ClusterConfig config;
    bool is_changed = false;
    InstallPlacement(requests, snapshot_.config, limits, [&](const PlacementState& state) {
      std::vector<HostGroup> groups = state.ListHostGroups(state.basis.drained);
      for (HostGroup& each : groups) each.needs_all_experts = false;
      groups.push_back(group);
      config = state.config;
      const MachineSet machines = MachineSet::MakeFull(config.GetMachineCount());
      const MachineSet hosts =
          state.status.members - state.basis.drained - (group.machines - group.serving_hosts);
      // A live machine keeps its experts for the return of its worker.
      PlacementRows rows =
          RepairPlacement(config, hosts, {EstimateExpertCounts()},
                          state.ListTargetLimits(machines - (group.serving_hosts & hosts)),
                          machines - hosts, groups, state.status.failing_replicas);
      const Placement placement(rows, config.GetMachineCount(), config.expert_count,
                                config.layer_count);
      if (CountMovedSlots(config.MakePlacement(), placement, config.layer_count) > 0) {
        fmt::print("Loading the experts that machines {} lack.\n", group.serving_hosts.ToString());
        std::fflush(stdout);
        config.placement = std::move(rows);
        is_changed = true;
      }
      return config.placement;
    });
    if (is_changed) WriteOutput(config.placement);
    // RequireUsableHosts reports the experts that remain on dead machines.
    const MachineSet absent_hosts = (group.machines & GetUsableMachines()) - group.serving_hosts;
    std::vector<int> experts;
    std::ranges::set_difference(FindUnhostedExperts(config, group.machines - absent_hosts),
                                FindUnhostedExperts(config, group.machines),
                                std::back_inserter(experts));
    Require<Error>(experts.empty(), "no worker can take experts {}; {}", fmt::join(experts, ", "),
                   kNoTargetReason);
  }

  void WriteOutput(const PlacementRows& rows) const {
    if (output_path_.empty()) return;
    WritePlacementFile(output_path_, rows);
    fmt::print("Wrote {} ({} x {} slots).\n", output_path_.string(), rows.size(), rows[0].size());
  }

  [[nodiscard]] PlacementRows ComputeRows() {
    PlacementRows rows = HasDemand()        ? SearchRows()
                         : UsesStatistics() ? RefineRows()
                                            : AdaptExistingRows();
    if (applies_ && (HasDemand() || UsesStatistics())) {
      rows = KeepServingReplicas(snapshot_.config, std::move(rows),
                                 serving_hosts_ - snapshot_.status->drained, host_groups_,
                                 snapshot_.status->failing_replicas);
    }
    WriteOutput(rows);
    return rows;
  }

  // Returns the machines that cannot take an expert now. Throws Error if that is all of them.
  [[nodiscard]] MachineSet ListExcludedHosts() const {
    MachineSet machines;
    for (int machine = 0; machine < std::ssize(slot_limits_); ++machine) {
      if (slot_limits_[machine] == 0) machines.Insert(machine);
    }
    Require<Error>(machines.GetCount() < snapshot_.config.GetMachineCount() || !applies_,
                   "no machine can take another expert; {}", kNoTargetReason);
    return machines;
  }

  [[nodiscard]] MachineSet GetUsableMachines() const {
    return snapshot_.status->members - snapshot_.status->drained;
  }
  [[nodiscard]] bool WasGiven(const char* name) const { return command_.count(name) > 0; }
  [[nodiscard]] bool HasDemand() const {
    return WasGiven("--trace") || WasGiven("--workload") || WasGiven("--counts");
  }

  // With only --output, the command saves the placement in use.
  [[nodiscard]] bool UsesStatistics() const {
    return WasGiven("--state-dir") && !HasDemand() && !WasGiven("--placement") &&
           (slot_count_ || WasGiven("--max-moves") ||
            (!excludes_dead_ && (applies_ || output_path_.empty())));
  }

  [[nodiscard]] PlacementRows RefineRows() const {
    const ClusterConfig& config = snapshot_.config;
    const int slot_count = slot_count_.value_or(
        std::max(config.rebalance_slot_count,
                 CountUsableSlots(config, MachineSet::MakeFull(config.GetMachineCount()))));
    std::ignore = ListExcludedHosts();
    return PlaceFromStatistics(
        state_directory_, snapshot_,
        {slot_count, max_move_count_, command_.get_option("--seed")->as<std::uint64_t>(),
         Timeout(timeout_seconds_),
         applies_ ? serving_hosts_ - snapshot_.status->drained : GetUsableMachines(), slot_limits_,
         host_groups_});
  }

  void ValidateFlags() const {
    if (UsesStatistics() && !WasGiven("--replicas")) return;
    Require(applies_ || !output_path_.empty(), "give --output FILE, --apply or both");
    Require(HasDemand() || (WasGiven("--state-dir") && !slot_count_ && !WasGiven("--replicas") &&
                            (excludes_dead_ || WasGiven("--placement") || !applies_)),
            "give --trace, --workload or --counts; or --state-dir with --placement or "
            "--exclude-dead, and without --slots and --replicas");
    ValidateOutputOption(command_, "--output",
                         {"--trace", "--counts", "--topology", "--host-file"});
  }

  [[nodiscard]] PlacementRows SearchRows() {
    const Scenario scenario =
        snapshot_.status ? flags_.MakeScenario(snapshot_.config) : flags_.MakeScenario();
    ClusterConfig config = scenario.config;
    if (!host_file_.empty()) AssignFailureDomains(LoadHostFile(host_file_), config);
    const MachineSet members =
        excludes_dead_
            ? GetUsableMachines()
            : MachineSet::MakeFull(config.GetMachineCount()) -
                  (snapshot_.status ? snapshot_.status->absent_machines : config.deferred_machines);
    const std::vector<LayerDemand> demands =
        EstimateDemands(*scenario.workload, {first_step_, scenario.step_count}, config, members);
    search_options_.excluded_hosts = ListExcludedHosts();
    const MachineSet hosts = members - search_options_.excluded_hosts;
    search_options_.slot_count = slot_count_.value_or(CountUsableSlots(config, hosts));
    search_options_.seed = scenario.spec.seed;
    fmt::print("Placing {} experts in {} slots on {} machines, for {} layers.\n",
               config.expert_count, search_options_.slot_count, hosts.GetCount(), demands.size());
    std::fflush(stdout);
    search_options_.on_layer_placed = [](std::size_t layer) {
      fmt::print("Placed layer {}.\n", layer);
      std::fflush(stdout);
    };
    return model_groups_.empty()
               ? SearchPlacement(config, members, demands, search_options_)
               : SearchGroupPlacement(config, members, demands, search_options_, model_groups_);
  }

  // Returns the used slots of the current placement's fullest layer, as far as `members` have room.
  [[nodiscard]] static int CountUsableSlots(const ClusterConfig& config,
                                            const MachineSet& members) {
    int slot_count = config.expert_count * config.min_replica_count;
    for (const std::vector<ExpertId>& row : config.placement) {
      const auto used_count = std::ssize(row) - std::ranges::count(row, kNoExpert);
      const auto capacity = std::ssize(row) / config.GetMachineCount() * members.GetCount();
      slot_count = std::max(slot_count, static_cast<int>(std::min(used_count, capacity)));
    }
    return slot_count;
  }

  [[nodiscard]] std::vector<double> EstimateExpertCounts() const {
    const ClusterConfig& config = snapshot_.config;
    // The cluster reports the counts of the latest step, which say nothing about other layers.
    std::vector<double> counts(config.expert_count, 1);
    const std::vector<std::uint32_t>& latest_counts = snapshot_.status->expert_counts;
    if (config.layer_count == 1 && latest_counts.size() == counts.size()) {
      std::ranges::transform(latest_counts, counts.begin(), [](double count) { return count + 1; });
    }
    return counts;
  }

  [[nodiscard]] PlacementRows AdaptExistingRows() const {
    ClusterConfig config = snapshot_.config;
    if (WasGiven("--placement")) {
      config.placement = LoadPlacementFileFor(command_.get_option("--placement")->as<std::string>(),
                                              config.topology, config.layer_count);
    }
    if (!excludes_dead_) {
      if (WasGiven("--placement")) RequireRedundantPlacement(config);
      return config.placement;
    }
    std::vector<HostGroup> groups = host_groups_;
    // RepairDegradedGroups replaces the experts of absent workers.
    for (HostGroup& group : groups) group.needs_all_experts &= WasGiven("--placement");
    // A replica on a machine that has never had a worker serves only two-call jobs.
    if (model_groups_.empty() && !worker_group_.serving_hosts.IsEmpty())
      groups.push_back(worker_group_);
    config.placement =
        RepairPlacement(config, GetUsableMachines(), {EstimateExpertCounts()}, slot_limits_, {},
                        groups, snapshot_.status->failing_replicas);
    // A group without room must not prevent the repair of the others.
    if (!FindUnhostedExperts(config, GetUsableMachines()).empty())
      RequireUsableHosts(config.placement);
    return config.placement;
  }

  void RequireUsableHosts(const PlacementRows& rows) const {
    ClusterConfig config = snapshot_.config;
    config.placement = rows;
    const MachineSet hosts = config.MakePlacement().GetAllHosts() - GetUsableMachines();
    Require<Error>(hosts.IsEmpty(), "no machine can take the experts of machines {}; {}",
                   hosts.ToString(), kNoTargetReason);
  }

  const CLI::App& command_;
  WorkloadFlags flags_;
  std::filesystem::path output_path_;
  std::filesystem::path state_directory_;
  std::filesystem::path host_file_;
  std::uint32_t first_step_ = 0;
  std::optional<int> slot_count_;
  int max_move_count_ = INT_MAX;
  SearchOptions search_options_;
  bool applies_ = false;
  bool excludes_dead_ = false;
  double timeout_seconds_ = 60;
  Snapshot snapshot_;  // Has a status if --state-dir was given.
  // With --apply: where experts are computed, and where they can move.
  MachineSet serving_hosts_;
  std::vector<int> slot_limits_;
  std::vector<HostGroup> host_groups_;
  std::vector<HostGroup> model_groups_;
  HostGroup worker_group_;
};

CommandRunner DefinePlaceCommand(CLI::App& command) {
  return [place = std::make_shared<PlaceCommand>(command)] { return place->Run(); };
}

const CommandRegistration kRegistration("place", DefinePlaceCommand);

}  // namespace
}  // namespace hulmesh
