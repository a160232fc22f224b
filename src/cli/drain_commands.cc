#include <fmt/format.h>

#include <csignal>
#include <memory>

#include "cli/cluster_flags.h"
#include "cli/command_registry.h"
#include "cli/placement_change.h"
#include "io/retry.h"
#include "operations/monitor/diagnosis.h"
#include "operations/monitor/stop_effects.h"
#include "placer/placement_repair.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

struct DrainOptions {
  std::filesystem::path state_directory;
  std::optional<std::string> host;
  std::vector<std::string> machine_ranges;
  bool keeps_placement = false;
  double timeout_seconds = 600;
};

// Takes the machines of one invocation out of service, or back. Each step can be repeated.
class Drainer {
 public:
  explicit Drainer(const DrainOptions& options)
      : options_(options),
        state_directory_(options.state_directory),
        limits_{internal::MakeDeadline(Timeout(options.timeout_seconds))},
        requests_(state_directory_),
        snapshot_(TakeSnapshot(state_directory_, kStatusTimeout)) {
    SelectMachines();
    Require<Error>(snapshot_.status.has_value(), "the cluster does not serve: {}", snapshot_.error);
    status_ = *snapshot_.status;
  }

  void Drain() {
    WaitForLateWorkers();
    CheckRemainingMachines();
    const MachineSet newly_drained = machines_ - status_.drained;
    const bool could_store_results = !LacksDiskSpace();
    // Until the machines are stoppable, an overlapping command that fails can revert their drain.
    do {
      MoveExperts(newly_drained);
    } while (!TryMarkStoppable());
    if (could_store_results && newly_drained == machines_ && machines_.IsSubsetOf(status_.members))
      RevertIfCopiesDoNotFit();
    try {
      WaitUntilSafeToStop();
      if (host_index_) {
        PrepareEtcdStop(*host_index_);
        WaitUntilSafeToStop();  // The status may be seconds old by now.
      }
    } catch (const Error& error) {
      ThrowUnfinishedDrain(error);
    }
    for (const JobStatus& job : status_.jobs) {
      if (const MachineSet ranks = (job.world - job.lost_ranks) & machines_; !ranks.IsEmpty()) {
        fmt::print("Job {} will lose its ranks {}.\n", job.job, ranks.ToString());
      }
    }
    fmt::print("Machines {} are drained, and safe to stop.\n", machines_.ToString());
  }

  void Undrain() {
    ReturnToService();
    fmt::print("Machines {} are in service.\n", machines_.ToString());
  }

 private:
  static constexpr Timeout kStatusTimeout{10};
  static constexpr const char* kSafeStopCondition =
      "the root, the open steps and the copies of all results have left the machines";

  void ReturnToService() {
    const MachineSet restored_machines =
        options_.keeps_placement ? MachineSet() : machines_ & status_.drained;
    PlacementRows rows;
    if (!restored_machines.IsEmpty()) {
      PlacementReply reply = requests_.GetPlacement(limits_, /*is_before_drain=*/true);
      rows = std::move(reply.rows);
      unloadable_replicas_ = std::move(reply.unloadable_replicas);
      RestorePlacement(rows);
    } else {
      requests_.SetStoppable(machines_, false, limits_);
    }
    requests_.SetDrained(machines_, false, limits_);
    const MachineSet drained = machines_ & requests_.GetStatus(limits_).stoppable_machines;
    Require<Error>(drained.IsEmpty(), "another command has drained machines {} meanwhile",
                   drained.ToString());
    if (needs_second_pass_) RestorePlacementAgain(rows, restored_machines);
  }

  // Drains the machines and empties them. After a failure, `newly_drained` return to service.
  void MoveExperts(const MachineSet& newly_drained) {
    requests_.SetDrained(machines_, true, limits_);
    bool is_stop_possible = false;
    try {
      // Another command may have drained further machines since the first check.
      status_ = requests_.GetStatus(limits_);
      status_.members = status_.members - status_.suspected;
      CheckRemainingMachines();
      is_stop_possible = true;
      InstallPlacement(
          requests_, snapshot_.config, limits_,
          [&](PlacementState& state) { return ComputeDrainedRows(state); }, machines_);
    } catch (const OutcomeUnknown& error) {
      ThrowUnfinishedDrain(error);
    } catch (const PlacementNotRestored& error) {
      ThrowUnfinishedDrain(error);  // The root keeps the earlier placement only while it lasts.
    } catch (const Error& error) {
      // Their tokens are refused in any case, and no durable step commits unless they stay drained.
      if (is_stop_possible && (machines_ & status_.members).IsEmpty() &&
          DescribeMissingDomain(status_.drained - machines_)) {
        ThrowUnfinishedDrain(error);
      }
      const internal::RequestLimits limits{internal::MakeDeadline(kStatusTimeout)};
      // Another command may have moved the experts.
      if (!is_stop_possible ||
          !(ListHosts(requests_.GetPlacement(limits).rows) & machines_).IsEmpty()) {
        requests_.SetDrained(newly_drained, false, limits);
        const MachineSet undrained = newly_drained - requests_.GetStatus(limits).stoppable_machines;
        throw Error(fmt::format("{}{}: {}", DescribeRevertedDrain(undrained),
                                is_stop_possible ? ", because their experts cannot move" : "",
                                error.what()));
      }
    }
  }

  [[nodiscard]] bool TryMarkStoppable() {
    try {
      requests_.SetStoppable(machines_, true, limits_);
      status_ = requests_.GetStatus(limits_);
    } catch (const Error& error) {
      ThrowUnfinishedDrain(error);
    }
    return machines_.IsSubsetOf(status_.stoppable_machines);
  }

  void RestorePlacement(const PlacementRows& rows) {
    const MachineSet hosts = machines_ & status_.drained & ListHosts(rows);
    WaitUntil(fmt::format("machines {} are members, with their workers", hosts.ToString()),
              [&] { return hosts.IsSubsetOf(ListUsableHosts()); });
    WaitUntil(fmt::format("the two-call jobs have their ranks among {} again", hosts.ToString()),
              [&] { return !NeedsLostRank(rows, hosts); });
    const auto compute_rows = [&](PlacementState& state) {
      needs_second_pass_ |= !state.basis.drained.IsSubsetOf(machines_) ||
                            !state.status.failing_replicas.IsEmpty() ||
                            !state.status.failing_hosts.IsEmpty();
      return ComputeRestoredRows(rows, machines_ & state.basis.drained,
                                 state.basis.drained - machines_, state);
    };
    requests_.SetStoppable(machines_, false, limits_);
    try {
      InstallPlacement(requests_, snapshot_.config, limits_, compute_rows, machines_);
    } catch (const PlacementNotRestored& error) {
      throw Error(
          fmt::format("machines {} stay drained, but have experts again, and are not safe to "
                      "stop; repeat the command: {}",
                      hosts.ToString(), error.what()));
    } catch (const OutcomeUnknown&) {
      throw;
    } catch (const Error&) {
      requests_.SetStoppable(machines_ & status_.stoppable_machines, true,
                             {internal::MakeDeadline(kStatusTimeout)});
      throw;
    }
  }

  // While `machines` were still drained, another undrain may have emptied them again. And the
  // probes of their loads have shown which further replicas are needed.
  void RestorePlacementAgain(const PlacementRows& rows, const MachineSet& machines) {
    const auto compute_rows = [&](PlacementState& state) {
      return ComputeRestoredRows(rows, machines, state.basis.drained, state);
    };
    try {
      InstallPlacement(requests_, snapshot_.config, limits_, compute_rows, MachineSet());
    } catch (const Error& error) {
      const PlacementReply current =
          requests_.GetPlacement({internal::MakeDeadline(kStatusTimeout)});
      const MachineSet empty_machines = (machines & ListHosts(rows)) - ListHosts(current.rows);
      Require<Error>(empty_machines.IsEmpty(),
                     "machines {} are in service, but have no experts; see `hulmesh place`: {}",
                     empty_machines.ToString(), error.what());
      fmt::print(stderr, "hulmesh: warning: the placement may differ from the earlier one: {}\n",
                 error.what());
    }
  }

  void SelectMachines() {
    const ClusterConfig& config = snapshot_.config;
    if (options_.host) {
      const Deployment& deployment = snapshot_.deployment;
      for (int index = 0; index < std::ssize(deployment.host_ips); ++index) {
        if (deployment.GetHostName(index) == *options_.host) host_index_ = index;
      }
      Require(host_index_.has_value(), "--host {} is not a name in the cluster's host file",
              *options_.host);
      machines_ = ListMachinesOfHost(host_index_.value_or(0));
    }
    machines_ = machines_ | ParseMachineRanges(options_.machine_ranges, config);
  }

  [[nodiscard]] std::optional<std::string> DescribeMissingDomain(const MachineSet& drained) const {
    return DescribeMissingFailureDomain(snapshot_.config, status_.members,
                                        drained | status_.absent_machines);
  }

  void CheckRemainingMachines() const {
    const std::optional<std::string> missing_domain =
        DescribeMissingDomain(status_.drained | machines_);
    Require<Error>(!missing_domain || DescribeMissingDomain(status_.drained - machines_),
                   "no durable step could commit without machines {}: {}", machines_.ToString(),
                   missing_domain.value_or(""));
    const int member_count = status_.members.GetCount();
    const MachineSet remaining = status_.members - status_.drained - machines_;
    const int required_count = std::max(snapshot_.config.copy_count, (member_count + 1) / 2);
    Require<Error>(
        remaining.GetCount() >= required_count,
        "{} of {} members would remain in service, but the root's quorum and --copies={} need {}",
        remaining.GetCount(), member_count, snapshot_.config.copy_count, required_count);
    Require<Error>(AreConnected(remaining),
                   "the other members are connected only through machines {}",
                   (status_.drained | machines_).ToString());
    if (!host_index_) return;
    Require<Error>(!WouldLoseEtcdQuorum(snapshot_, *host_index_),
                   "etcd would lose its quorum without --host {}", options_.host.value_or(""));
    RequireEtcdQuorumWithoutDrainedHosts(*host_index_);
  }

  [[nodiscard]] bool WouldLoseEtcdQuorum(const Snapshot& snapshot, int host_index) const {
    return HoldsEtcdQuorum(snapshot, host_index) && MayHaveEtcdVoter(state_directory_, host_index);
  }

  // An earlier drain has called its host safe to stop, so that host's members do not remain either.
  void RequireEtcdQuorumWithoutDrainedHosts(int host_index) const {
    Snapshot remaining = snapshot_;
    std::set<std::string> names;
    for (EtcdMemberHealth& health : remaining.etcd_members) {
      const int host = snapshot_.deployment.etcd_host_indexes.at(health.member);
      const MachineSet machines = ListMachinesOfHost(host);
      if (host == host_index || machines.IsEmpty() || !machines.IsSubsetOf(status_.drained))
        continue;
      health.error = "its host is drained";
      names.insert(snapshot_.deployment.GetHostName(host));
    }
    Require<Error>(!WouldLoseEtcdQuorum(remaining, host_index),
                   "etcd would lose its quorum without --host {} and the drained host {}; undrain "
                   "that one, or see `hulmesh move-etcd`",
                   options_.host.value_or(""), fmt::join(names, ", "));
  }

  [[nodiscard]] MachineSet ListMachinesOfHost(int host_index) const {
    MachineSet machines;
    for (int machine = 0; machine < snapshot_.config.GetMachineCount(); ++machine) {
      if (GetHostIndex(snapshot_.config, machine) == host_index) machines.Insert(machine);
    }
    return machines;
  }

  [[noreturn]] void ThrowUnfinishedDrain(const Error& cause) const {
    throw Error(fmt::format(
        "machines {} are drained, but not safe to stop; repeat the command, or run undrain: {}",
        machines_.ToString(), cause.what()));
  }

  [[nodiscard]] std::string DescribeRevertedDrain(const MachineSet& newly_drained) const {
    std::vector<std::string> parts;
    if (!newly_drained.IsEmpty())
      parts.push_back(fmt::format("machines {} stay in service", newly_drained.ToString()));
    if (newly_drained != machines_) {
      parts.push_back(
          fmt::format("machines {} stay drained until an undrain, but are not safe to stop",
                      (machines_ - newly_drained).ToString()));
    }
    return fmt::to_string(fmt::join(parts, ", and "));
  }

  // Such a worker is known to serve, or to be blocked, only once it answers or the step ends.
  void WaitForLateWorkers() {
    MachineSet workers = (FindLateWorkers(status_) & status_.available_workers) - machines_;
    if (workers.IsEmpty()) return;
    WaitUntil(
        fmt::format("the workers of machines {} have answered a stuck step", workers.ToString()),
        [&] {
          workers = workers & FindLateWorkers(status_) & status_.available_workers;
          return workers.IsEmpty();
        });
    status_.members = status_.members - status_.suspected;
  }

  // True if too many of the disks in service are full for a further step.
  [[nodiscard]] bool LacksDiskSpace() const {
    return !CanStoreCopies(snapshot_.config, status_, status_.members, status_.full_disks);
  }

  // A refused repair may fit after a reclamation, so full disks end the wait only with a failed
  // step. No result expires while no step commits.
  void RevertIfCopiesDoNotFit() {
    try {
      WaitUntil(kSafeStopCondition, [&] {
        return IsSafeToStop() || (status_.has_capacity_failure && LacksDiskSpace());
      });
      if (IsSafeToStop()) return;
    } catch (const Error& error) {
      if (!LacksDiskSpace()) ThrowUnfinishedDrain(error);
    }
    limits_.deadline = internal::MakeDeadline(Timeout(options_.timeout_seconds));
    const std::string cause = fmt::format(
        "their copies do not fit on the disks of machines {}; free space, for example with "
        "`hulmesh results release`",
        status_.full_disks.ToString());
    try {
      ReturnToService();
    } catch (const Error& error) {
      ThrowUnfinishedDrain(Error(fmt::format("{}; their return failed: {}", cause, error.what())));
    }
    throw Error(fmt::format("{}, because {}", DescribeRevertedDrain(machines_), cause));
  }

  void WaitUntilSafeToStop() {
    WaitUntil(kSafeStopCondition, [&] { return IsSafeToStop(); });
    // Others may have failed during the wait. With too few in service, no copy needs a repair.
    CheckRemainingMachines();
    // A result whose copies are all on dead machines counts as lost, and not as one to repair.
    const MachineSet dead_machines = machines_ - status_.members;
    const std::uint64_t lost_count = status_.result_counts.value().lost_count;
    Require<Error>(dead_machines.IsEmpty() || lost_count == 0,
                   "{} results have no live copy, and the dead machines {} may have their last "
                   "one; start them first, or see `hulmesh results`",
                   lost_count, dead_machines.ToString());
    const MachineSet holders = machines_ & status_.sole_holders.value();
    if (const auto risk = DescribeUncountedRisk(snapshot_.config, status_, machines_))
      throw Error(*risk);
    Require<Error>(holders.IsEmpty(),
                   "the absent machines {} may have the last copy of unclaimed results; start "
                   "them first, or keep their data for the time of --retain-unclaimed",
                   holders.ToString());
  }

  void PrepareEtcdStop(int host_index) {
    snapshot_.etcd_members = ReadEtcdHealth(state_directory_);
    CheckRemainingMachines();
    const std::vector<int> members = snapshot_.deployment.GetEtcdMembers(host_index);
    TransferEtcdLeadership(state_directory_, snapshot_.etcd_members, members);
    RequireEtcdQuorumWithout(state_directory_, snapshot_.etcd_members, members);
  }

  [[nodiscard]] bool IsSafeToStop() const {
    const std::optional<ResultCounts>& counts = status_.result_counts;
    return machines_.IsSubsetOf(status_.stoppable_machines) && !machines_.Contains(status_.root) &&
           (machines_ & status_.required_hosts).IsEmpty() && status_.suspected.IsEmpty() &&
           counts && counts->repair_count == 0 && status_.sole_holders;
  }

  [[nodiscard]] bool AreConnected(const MachineSet& machines) const {
    const MachineId origin = machines.ToVector().front();
    return FindComponent(snapshot_.config.topology, status_, machines, origin) == machines;
  }

  // While no worker is attached, no step needs one. A failing one cannot recover without experts.
  [[nodiscard]] MachineSet ListUsableHosts() const {
    const MachineSet workers =
        status_.available_workers | (status_.failing_hosts & status_.attached_workers);
    return (workers.IsEmpty() ? status_.members : workers) - status_.suspected;
  }

  // True if `rows` leave a two-call job without an expert until its ranks among `hosts` return.
  [[nodiscard]] bool NeedsLostRank(const PlacementRows& rows, const MachineSet& hosts) const {
    PlacementState state{snapshot_.config, status_};
    state.config.placement = rows;
    return std::ranges::any_of(status_.jobs, [&](const JobStatus& job) {
      const MachineSet ranks = state.GetTwoCallRanks(job);
      return !ranks.IsEmpty() && FindUnhostedExperts(state.config, ranks) !=
                                     FindUnhostedExperts(state.config, ranks | (job.world & hosts));
    });
  }

  [[nodiscard]] MachineSet ListHosts(const PlacementRows& rows) const {
    MachineSet hosts;
    for (const std::vector<ExpertId>& row : rows) {
      const std::size_t slot_count = row.size() / snapshot_.config.GetMachineCount();
      for (std::size_t slot = 0; slot < row.size(); ++slot) {
        if (row[slot] != kNoExpert) hosts.Insert(slot / slot_count);
      }
    }
    return hosts;
  }

  // Returns `rows` without `drained`, and with the serving hosts that each expert needs, as far as
  // there is room. A machine that is away for now, and has experts, keeps them. So does a failing
  // worker, which needs tokens to recover.
  [[nodiscard]] PlacementRows RepairRows(PlacementRows rows, const PlacementState& state,
                                         const MachineSet& drained) const {
    const MachineSet hosts = state.serving_hosts - drained;
    Require<Error>(!hosts.IsEmpty(), "no other machine has a worker");
    const MachineSet failing_workers = state.status.failing_hosts & state.status.attached_workers;
    ClusterConfig config = state.config;
    config.placement = std::move(rows);
    return RepairPlacement(config, hosts, {std::vector<double>(config.expert_count, 1)},
                           state.ListTargetLimits(drained),
                           (ListHosts(state.config.placement) | failing_workers) - hosts - drained,
                           state.ListHostGroups(drained), state.status.failing_replicas);
  }

  [[nodiscard]] bool HasAdditionalReplica(const PlacementRows& rows,
                                          const PlacementRows& original_rows) const {
    const ClusterConfig& config = snapshot_.config;
    const auto make_placement = [&](const PlacementRows& each) {
      return Placement(each, config.GetMachineCount(), config.expert_count, config.layer_count);
    };
    return CountMovedSlots(make_placement(original_rows), make_placement(rows),
                           config.layer_count) > 0;
  }

  [[nodiscard]] PlacementRows ComputeDrainedRows(const PlacementState& state) const {
    const MachineSet drained = state.basis.drained | machines_;
    if ((ListHosts(state.config.placement) & machines_).IsEmpty()) return state.config.placement;
    PlacementRows rows = RepairRows(state.config.placement, state, drained);
    Require<Error>((ListHosts(rows) & machines_).IsEmpty(), "no other machine can take them; {}",
                   kNoTargetReason);
    return rows;
  }

  [[nodiscard]] PlacementRows ComputeRestoredRows(const PlacementRows& rows,
                                                  const MachineSet& restored_machines,
                                                  const MachineSet& drained,
                                                  PlacementState& state) const {
    PlacementRows restored_rows = rows;
    // A failing replica that has moved away may pass its probe.
    const ReplicaSet failing_replicas = state.status.failing_replicas;
    const Placement current = state.config.MakePlacement();
    std::erase_if(state.status.failing_replicas.replicas, [&](const Replica& replica) {
      return !replica.IsIn(current) && !state.disproved_hosts.Contains(replica.machine);
    });
    if (const MachineSet lost_hosts = ListHosts(rows) - (state.serving_hosts - drained);
        !lost_hosts.IsEmpty() || !state.status.failing_replicas.IsEmpty()) {
      PlacementRows repaired_rows = RepairRows(rows, state, drained);
      if (!(lost_hosts & drained).IsEmpty() || HasAdditionalReplica(repaired_rows, rows))
        restored_rows = std::move(repaired_rows);
    }
    state.status.failing_replicas = failing_replicas;
    // A worker without a callback gets its experts back. The root verifies that it has them.
    for (const MachineId machine : (restored_machines - drained).ToVector()) {
      if (state.slot_limits[machine] == 0) state.slot_limits[machine] = kUnlimitedSlotCount;
    }
    // The worker of a dead machine would be rejected for these when it returns.
    ReplicaSet omitted_replicas = unloadable_replicas_;
    std::erase_if(omitted_replicas.replicas,
                  [&](const Replica& each) { return state.status.members.Contains(each.machine); });
    return RemoveRedundantReplicas(state.config, std::move(restored_rows), omitted_replicas);
  }

  void WaitUntil(const std::string& description, const std::function<bool()>& condition) {
    RetryUntil(kNever, [&] {
      status_ = requests_.GetStatus(limits_);
      if (condition()) return true;
      Require<Error>(internal::GetRemainingTime(limits_.deadline) > 2 * kMaxRetryDelay,
                     "--timeout {} s has passed before {}", options_.timeout_seconds, description);
      return false;
    });
  }

  const DrainOptions& options_;
  const StateDirectory state_directory_;
  internal::RequestLimits limits_;
  internal::ClusterRequests requests_;
  Snapshot snapshot_;
  ClusterStatus status_;
  MachineSet machines_;
  std::optional<int> host_index_;
  ReplicaSet unloadable_replicas_;  // These two are an undrain's.
  bool needs_second_pass_ = false;
};

std::shared_ptr<DrainOptions> AddDrainOptions(CLI::App& command) {
  auto options = std::make_shared<DrainOptions>();
  AddStateDirectoryOption(command, options->state_directory);
  CLI::Option_group* selection = command.add_option_group("Machines");
  selection->add_option("--host", options->host, "All machines of this host of the host file");
  selection->add_option("--machines", options->machine_ranges, "Machines, such as 12-15 or 3,7")
      ->delimiter(',');
  selection->require_option(1);
  command.add_option("--timeout", options->timeout_seconds, "Seconds for the whole change")
      ->check(CLI::Range(1.0, 86400.0));
  return options;
}

CommandRunner DefineDrain(CLI::App& command) {
  command.description(
      "Move experts, copies, traffic and the root away from machines, to stop them");
  command.footer(
      "The exit code is 0 once it is safe to stop them.\n\n"
      "Example:\n  hulmesh drain --state-dir /tmp/mesh --machines 12-15");
  return [options = AddDrainOptions(command)] {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);  // For the connections to etcd.
    Drainer(*options).Drain();
    return 0;
  };
}

CommandRunner DefineUndrain(CLI::App& command) {
  command.description("Return drained machines to service, with the experts that they had");
  command.footer("Example:\n  hulmesh undrain --state-dir /tmp/mesh --machines 12-15");
  const std::shared_ptr<DrainOptions> options = AddDrainOptions(command);
  command.add_flag("--keep-placement", options->keeps_placement,
                   "Do not restore the placement from before the drain");
  return [options] {
    Drainer(*options).Undrain();
    return 0;
  };
}

const CommandRegistration kDrainRegistration("drain", DefineDrain);
const CommandRegistration kUndrainRegistration("undrain", DefineUndrain);

}  // namespace
}  // namespace hulmesh
