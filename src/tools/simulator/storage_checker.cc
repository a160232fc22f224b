#include "tools/simulator/storage_checker.h"

#include <algorithm>

#include "storage/store/copy_store.h"

namespace hulmesh {

StorageChecker::StorageChecker(const RunHistory& history, OutputChecker& output_checker)
    : history_(history),
      config_(history.GetCluster().GetConfig()),
      output_checker_(output_checker) {}

void StorageChecker::CheckStoredCopies(const RecordedStep& step) const {
  const DiskFaults& faults = history_.disk_faults;
  if (step.calls.empty() || faults.has_lost_data) return;
  const Outcome& outcome = step.outcome;
  const MachineId rank =
      std::next(step.calls.begin(), static_cast<int>(MixBits(outcome.step) % step.calls.size()))
          ->first;
  const MachineSet& members = history_.GetRegistry().members;
  const int expected_count = std::min(
      {config_.copy_count, members.GetCount(), faults.full_disks.IsEmpty() ? kMaxCopyCount : 2});
  // The holders are near the rank, so this order reads few disks.
  std::vector<MachineId> machines = members.ToVector();
  std::ranges::sort(machines, {}, [&](MachineId machine) { return std::abs(machine - rank); });
  int count = 0;
  for (const MachineId machine : machines) {
    MemoryDisk disk = history_.GetCluster().GetDisk(machine);
    disk.EndProcess();
    if (config_.fsync) disk.LoseAllUnsyncedData();
    count += std::ranges::any_of(
        ListStoredCopies(disk, config_.GetResultRowBytes()), [&](const SealRecord& record) {
          const Seal& seal = record.seal;
          return seal.call == outcome.call && seal.rank == rank && seal.epoch == outcome.epoch;
        });
    if (count == expected_count) return;
  }
  throw Error(fmt::format("P4: step={} commits with {} durable copies of rank={}, expected {}",
                          outcome.step, count, rank, expected_count));
}

void StorageChecker::CheckCommitRecords() const {
  for (int machine = 0; machine < config_.GetMachineCount(); ++machine) {
    MemoryDisk disk = history_.GetCluster().GetDisk(machine);
    for (const SealRecord& record : ListStoredCopies(disk, config_.GetResultRowBytes())) {
      if (!record.step) continue;
      const Outcome& outcome = history_.GetSteps().at(*record.step).outcome;
      Require<Error>(outcome.call == record.seal.call && outcome.epoch == record.seal.epoch &&
                         outcome.IsCommitted() && outcome.ranks.Contains(record.seal.rank),
                     "P4: machine={} takes a stale copy for that of step={} rank={}", machine,
                     outcome.step, record.seal.rank);
    }
  }
}

void StorageChecker::RecordAcknowledgement(const SimulatedCall& call) {
  const std::vector<MachineId>& ranks = call.client->GetOptions().ranks;
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    if (call.HasRows(index)) received_results_.emplace(call.outcome.value().step, ranks[index]);
  }
}

bool StorageChecker::HasLiveClient(const RecordedStep& step) const {
  return std::ranges::any_of(step.calls, [&](const auto& entry) {
    const auto& [rank, call] = entry;
    return call->client->GetConnectedTime(call->client->FindRankIndex(rank).value()) <
               call->start_time &&
           history_.GetMemberBounds(call->first_epoch).certain.Contains(rank);
  });
}

bool StorageChecker::MustBeRetained(StepId step, MachineId rank) const {
  const std::vector<RecordedStep>& steps = history_.GetSteps();
  const RecordedStep& recorded = steps[step];
  const auto call = recorded.calls.find(rank);
  if (released_steps_.contains(step) || call == recorded.calls.end()) return false;
  // A caller that discards its handle gives up its results.
  const bool is_unclaimed =
      !received_results_.contains({step, rank}) && !call->second->is_discarded;
  if (is_unclaimed && (!config_.unclaimed_retention ||
                       history_.GetTime() < recorded.time + *config_.unclaimed_retention)) {
    return true;
  }
  int cluster_step_count = 0;
  int job_step_count = 0;
  for (const RecordedStep& newer : std::span(steps).subspan(step + 1)) {
    if (!newer.outcome.IsCommitted()) continue;
    ++cluster_step_count;
    if (newer.outcome.call.job == recorded.outcome.call.job) ++job_step_count;
  }
  return cluster_step_count < config_.GetRetainedStepCount(/*is_job_live=*/false) ||
         (job_step_count < config_.GetRetainedStepCount(/*is_job_live=*/true) &&
          (history_.GetRegistry().jobs.FindJob(recorded.outcome.call.job) != nullptr ||
           HasLiveClient(recorded)));
}

void StorageChecker::CheckFetch(const FetchRecord& fetch) {
  const auto require_status = [&](bool is_valid) {
    Require<Error>(is_valid, "P4: fetch has the wrong status={}: step={} rank={}",
                   static_cast<int>(fetch.reply.status), fetch.step, fetch.rank);
  };
  if (fetch.reply.status == FetchStatus::kUndecided) {
    return require_status(fetch.step >= fetch.announced_step_count);
  }
  require_status(fetch.step < history_.GetSteps().size());
  const RecordedStep& step = history_.GetSteps()[fetch.step];
  const auto entry = step.calls.find(fetch.rank);
  const bool has_result = entry != step.calls.end();
  const DiskFaults& faults = history_.disk_faults;
  // Without the outcome, nothing says that the rank had no result.
  const bool may_be_lost =
      has_result ? !MustBeRetained(fetch.step, fetch.rank) : history_.IsOutcomeExpired(fetch.step);
  switch (fetch.reply.status) {
    case FetchStatus::kOk: {
      require_status(has_result);
      const SimulatedCall& call = *entry->second;
      require_status(fetch.reply.digest == fetch.rows.GetDigest() &&
                     fetch.reply.client == call.client->GetOptions().client.id);
      return output_checker_.CheckRows(call, call.client->FindRankIndex(fetch.rank).value(),
                                       fetch.rows);
    }
    case FetchStatus::kStepFailed:
      return require_status(!step.outcome.IsCommitted());
    case FetchStatus::kRankMissing:
      return require_status(step.outcome.IsCommitted() && !has_result);
    case FetchStatus::kExpired:
    case FetchStatus::kLost:
      return require_status(may_be_lost);
    default: {
      // All holders must have lost their disks, or be both absent and unable to answer over the
      // management network. A partition of the torus is no reason.
      const MachineSet absent_machines = MachineSet::MakeFull(config_.GetMachineCount()) -
                                         history_.GetMemberBounds(fetch.first_epoch).certain;
      const MachineSet silent_machines =
          fetch.reply.absent_machines &
          history_.GetCluster().GetManagementNetwork().ListSilentMachines(fetch.start_time);
      const bool has_few_copies = config_.copy_count == 1 || faults.has_lost_data;
      return require_status(
          (has_result || may_be_lost) && !fetch.reply.absent_machines.IsEmpty() &&
          fetch.reply.absent_machines.IsSubsetOf(absent_machines) &&
          (may_be_lost || silent_machines.GetCount() >= (has_few_copies ? 1 : 2)));
    }
  }
}

}  // namespace hulmesh
