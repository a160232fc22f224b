#include "storage/replication/backup_source.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/registry/decided_calls.h"
#include "storage/replication/disk_health.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

// The first reclamation can coincide with the other ranks' attempts, and busy jobs can give each
// one something to free.
constexpr int kMinReclamationCount = 2;
constexpr int kMaxReclamationCount = 8;
// A further copy costs a disk about the time that it, or another one, has needed for the same call.
// That time is long on a saturated device that machines share, where the copy would only add load.
constexpr int kSlowFactor = 2;
// Until a holder has confirmed, a copy is assumed to take this many times as long as a probe. On a
// saturated device, a probe of an idle machine waits only for one request of each writer.
constexpr int kCopyToProbeRatio = 32;
// Writing this much costs a disk about as much as a sync does.
constexpr std::uint64_t kMaxSmallCopyBytes = 32 << 10;
// A full window can take seconds on a link, where the rows of another job may overtake it. So the
// unconfirmed backups of each job may exceed it by this much, and all jobs by the second limit.
constexpr std::uint64_t kMaxJobExcessBytes = 512 << 10;
constexpr std::uint64_t kMaxExcessBytes = kBackupWindowBytes / 4;

// Returns the limit for the probes of one backup: 2 after 0.2 s, 25 after 2 s, 4,096 after 32 s.
int GetProbeBudget(Duration wait) {
  const double base = 1 + 2 * std::chrono::duration<double>(wait).count();
  return static_cast<int>(std::min<double>(std::ceil(base * base), kMaxMachineCount));
}

}  // namespace

void BackupSource::Backup::CountRow(const StoredRow& row) {
  HULMESH_CHECK(!HasAllRows(), "the call has more than row_count={} rows", row_count);
  ++row_count;
  summary.refused_count += row.refused_slots == 0 ? 0 : 1;
  summary.digest += row.hash;
}

bool BackupSource::Backup::IsConfirmed() const {
  return !holders.empty() && !is_awaiting_space &&
         std::ranges::all_of(
             holders, [](const Holder& holder) { return holder.state == HolderState::kConfirmed; });
}

// Without a confirmation, a probe must still show that a candidate's disk is not the saturated one.
bool BackupSource::Backup::IsLate(const Holder& holder, Duration wait) const {
  return holder.sync_wait >= kSlowSyncTime &&
         wait >= (shortest_disk_time ? kSlowFactor * *shortest_disk_time : kDiskTimeout);
}

bool BackupSource::Backup::HasFastProbe(MachineId machine, Duration wait) const {
  const auto found = probe_results.find(machine);
  if (found == probe_results.end()) return false;
  const Duration copy_time =
      shortest_disk_time.value_or(kCopyToProbeRatio * found->second.sync_wait);
  return kSlowFactor * std::max(copy_time, found->second.disk_time) <= wait;
}

std::vector<MachineId> BackupSource::Backup::ListHolders() const {
  std::vector<MachineId> machines;
  machines.reserve(holders.size());
  for (const Holder& holder : holders) machines.push_back(holder.machine);
  return machines;
}

std::vector<MachineId> BackupSource::Backup::ListConfirmedHolders() const {
  std::vector<MachineId> machines;
  for (const Holder& holder : holders) {
    if (holder.state == HolderState::kConfirmed) machines.push_back(holder.machine);
  }
  return machines;
}

BackupSource::BackupSource(const Dependencies& dependencies, std::uint64_t incarnation)
    : config_(dependencies.config),
      registry_(dependencies.registry),
      outcome_finder_(dependencies.outcome_finder),
      environment_(dependencies.environment),
      peers_(dependencies.peers),
      policy_(dependencies.policy),
      store_(dependencies.store),
      local_holder_(dependencies.local_holder),
      tracker_(dependencies.tracker),
      slow_disks_(dependencies.slow_disks),
      nearby_holders_(ListNearbyHolders(config_, peers_.GetMachine())),
      small_copy_holders_(ListSmallCopyHolders(config_, peers_.GetMachine())),
      all_candidates_(ListHolderCandidates(config_, peers_.GetMachine())),
      next_attempt_(static_cast<std::uint32_t>(MixBits(incarnation))),
      windows_(config_.GetMachineCount()) {}

void BackupSource::EndEpoch() {
  is_active_ = false;
  std::ranges::fill(windows_, Window());
  std::erase_if(backups_, [](const auto& entry) { return entry.second.is_abandoned; });
  for (auto& [call, backup] : backups_) {
    backup.full_disks = backup.stalled_disks = {};
    backup.probed_machines = {};
    backup.probe_results.clear();
    backup.is_awaiting_space = false;
    for (Holder& holder : backup.holders) holder.state = HolderState::kAwaitingInventory;
  }
}

// The calls were undecided when the epoch began, so no new seal supersedes a committed one.
void BackupSource::BeginEpoch() {
  is_active_ = true;
  for (auto& [call, backup] : backups_) {
    if (backup.failure) continue;
    std::ranges::stable_sort(backup.holders, {}, &Holder::is_overdue);
    const std::vector<MachineId> previous_holders = backup.ListHolders();
    backup.holders.clear();
    if (!AddHolders(backup, HolderState::kAwaitingInventory, previous_holders))
      FailWithoutHolders(backup);
  }
}

void BackupSource::AvoidHolders(const MachineSet& machines, std::vector<LinkId> links) {
  if (machines == avoided_holders_ && links == avoided_links_) return;
  avoided_holders_ = machines;
  avoided_links_ = std::move(links);
  if (!is_active_) return;
  for (auto& [call, backup] : backups_) {
    if (backup.is_abandoned || backup.is_awaiting_space) continue;
    std::vector<MachineId> holders;
    for (const Holder& holder : backup.holders) {
      if (holder.state == HolderState::kConfirmed ||
          (!machines.Contains(holder.machine) && !HasAvoidedLink(holder.path_links))) {
        holders.push_back(holder.machine);
      }
    }
    if (holders.size() == backup.holders.size()) continue;
    const std::vector<MachineId> candidates = SortNearbyCandidates(backup);
    while (!policy_.IsSufficient(holders)) {
      const std::optional<MachineId> holder = SelectResponsiveHolder(backup, holders, candidates);
      if (!holder) break;
      holders.push_back(*holder);
      AddHolder(backup, {*holder});
    }
  }
}

void BackupSource::HandleOutcome(const Outcome& outcome) { EndBackup(outcome.call, &outcome); }

void BackupSource::HandleRegistryChanged() {
  for (const CallId& call : FindDecidedCalls(backups_, registry_.jobs)) EndBackup(call, nullptr);
  // A job's next call precedes its other undecided ones.
  for (auto entry = backups_.begin(); entry != backups_.end();
       entry = backups_.upper_bound({entry->first.job, UINT64_MAX})) {
    Backup& backup = entry->second;
    if (backup.is_next_call || !IsNextCall(entry->first)) continue;
    backup.is_next_call = true;
    for (const Holder& holder : backup.holders) {
      if (holder.state == HolderState::kStreaming) AnnounceBackup(backup, holder.machine);
    }
  }
}

void BackupSource::HandleReply(MachineId sender, const BackupReply& reply) {
  const auto found = backups_.find(reply.id.call);
  if (found == backups_.end() || found->second.id.attempt != reply.id.attempt) return;
  Backup& backup = found->second;
  const Duration wait = std::chrono::milliseconds(reply.sync_milliseconds);
  const Duration disk_time =
      std::max<Duration>(wait, std::chrono::milliseconds(reply.disk_milliseconds));
  if (reply.status == BackupStatus::kProbed) {
    backup.probe_results.emplace(sender, ProbeResult{wait, disk_time});
    return ReplaceOverdueHolders(backup);
  }
  const auto holder = std::ranges::find(backup.holders, sender, &Holder::machine);
  if (holder == backup.holders.end() || holder->state == HolderState::kConfirmed) return;

  if (reply.status == BackupStatus::kDiskFull || reply.status == BackupStatus::kDiskSlow ||
      reply.status == BackupStatus::kDiskStalled) {
    backup.holders.erase(holder);
    ReplaceRefusingHolder(backup, sender, reply);
  } else if (reply.status == BackupStatus::kAccepted) {
    const bool is_first =
        std::exchange(holder->state, HolderState::kStreaming) != HolderState::kStreaming;
    if (is_first) AnnounceBackup(backup, sender);
    SendMissingRows(backup, *holder, reply.token_bitmap);
    if (is_first && backup.HasAllRows()) SendToHolder(backup, sender, {}, true);
  } else if (holder->state == HolderState::kStreaming && backup.HasAllRows()) {
    if (std::exchange(holder->disk_milliseconds, reply.disk_milliseconds) !=
        reply.disk_milliseconds)
      holder->progress_wait = wait;
    holder->sync_wait = backup.shortest_disk_time
                            ? wait
                            : std::max(holder->sync_wait, wait - holder->progress_wait);
    if (wait >= kDiskTimeout) slow_disks_.ListDisk(sender);
    const bool is_late = backup.IsLate(*holder, wait);
    if (is_late && backup.shortest_disk_time) slow_disks_.AvoidDisk(sender);
    if (reply.status == BackupStatus::kConfirmed) {
      backup.shortest_disk_time =
          std::min(disk_time, backup.shortest_disk_time.value_or(disk_time));
      *holder = {sender, HolderState::kConfirmed};
      ConfirmIfComplete(backup);
    } else {
      holder->is_overdue |= is_late && holder->sync_wait >= holder->previous_wait;
      ReplaceOverdueHolders(backup);
    }
  }
}

void BackupSource::HandleCredit(MachineId sender, const BackupCredit& credit) {
  Window& window = windows_.at(sender);
  window.used_bytes -= std::min(window.used_bytes, credit.byte_count);
  if (window.has_unsent_rows) SendUnsentRows(sender);
}

// A holder that does not stream names its missing rows before it gets any.
void BackupSource::HandleResendRequest(MachineId sender, const BackupResendRequest& request) {
  Backup* const backup = FindOpenBackup(request.id.call);
  if (backup == nullptr || backup->id.attempt != request.id.attempt) return;
  const auto holder = std::ranges::find(backup->holders, sender, &Holder::machine);
  if (holder == backup->holders.end() || holder->state != HolderState::kStreaming) return;
  if (DeferRows(*backup, *holder, backup->rows.GetEnd())) {
    holder->resend_requests.push_back(request);
  } else {
    ResendRows(*backup, *holder, request);
  }
}

void BackupSource::Poll() {
  if (CanResumeLocalCopies()) SendUnsentRows(peers_.GetMachine());
}

bool BackupSource::CanResumeLocalCopies() const {
  return windows_[peers_.GetMachine()].has_unsent_rows && !IsWindowFull(peers_.GetMachine());
}

void BackupSource::BeginResults(const ResultDescription& description) {
  AbandonResults(description.call);
  const auto [entry, is_new] = backups_.try_emplace(description.call);
  Backup& backup = entry->second;
  if (!is_new) {
    // An outcome could not tell two contents apart that one rank has sealed in one epoch.
    backup.is_abandoned = false;
    backup.failure = {FailureCode::kAbandoned,
                      fmt::format("rank {} has already run this call", peers_.GetMachine())};
    changed_calls_.push_back(description.call);
    return;
  }
  backup.description = description;
  backup.id = {description.call, next_attempt_++};
  backup.is_next_call = IsNextCall(description.call);
  backup.summary.token_count = description.token_count;
  if (peers_.GetEpoch() == 0) return;
  const bool has_holders =
      AddHolders(backup, is_active_ ? HolderState::kStreaming : HolderState::kAwaitingInventory);
  if (!is_active_) return;  // BeginEpoch selects them again.
  if (!has_holders) return FailWithoutHolders(backup);
  for (const Holder& holder : backup.holders) {
    AnnounceBackup(backup, holder.machine);
    if (backup.HasAllRows()) SendToHolder(backup, holder.machine, {}, true);
  }
}

std::vector<MachineId> BackupSource::GetBackupHolders(const CallId& call) const {
  const auto found = backups_.find(call);
  if (found == backups_.end()) return {};
  std::vector<MachineId> holders = found->second.ListHolders();
  std::erase_if(holders, [&](MachineId holder) {
    return holder == peers_.GetMachine() || !peers_.IsMember(holder);
  });
  holders.resize(std::min<std::size_t>(holders.size(), config_.copy_count - 1));
  return holders;
}

BackupSource::Backup* BackupSource::FindOpenBackup(const CallId& call) {
  const auto found = backups_.find(call);
  if (found == backups_.end() || found->second.failure || found->second.is_abandoned)
    return nullptr;
  return &found->second;
}

void BackupSource::AppendBlock(const CallId& call, ResultBlock block) {
  Backup* const backup = FindOpenBackup(call);
  if (backup == nullptr) return;
  // A path of an earlier epoch may have a link that is down, which would lose the rows.
  if (block.epoch != peers_.GetEpoch()) block.paths = {};
  for (const StoredRow& row : block.rows->GetRows()) backup->CountRow(row);
  const BackupRows::Cursor cursor = backup->rows.GetEnd();
  block.epoch = peers_.GetEpoch();
  BackupRows::Block& stored_block = backup->rows.AppendBlock(std::move(block));
  // The local log can take the block without a copy only before a plane reads it.
  for (const bool is_local : {true, false}) {
    for (Holder& holder : backup->holders) {
      if (holder.state != HolderState::kStreaming ||
          (holder.machine == peers_.GetMachine()) != is_local) {
        continue;
      }
      if (!DeferRows(*backup, holder, cursor)) SendBlock(*backup, holder, stored_block);
      if (backup->HasAllRows()) SendToHolder(*backup, holder.machine, {}, true);
    }
  }
}

void BackupSource::AppendRow(const CallId& call, const StoredRow& row, const BackupPaths& paths) {
  Backup* const found = FindOpenBackup(call);
  if (found == nullptr) return;
  Backup& backup = *found;
  backup.CountRow(row);
  const BackupRow row_message{backup.id, backup.description.row_count, row};
  const BackupRows::Cursor cursor = backup.rows.GetEnd();
  const ByteView message = backup.rows.AppendRow(row_message, peers_.GetEpoch(), paths,
                                                 backup.description.row_count - backup.row_count,
                                                 config_.GetResultRowBytes());
  for (Holder& holder : backup.holders) {
    if (holder.state != HolderState::kStreaming) continue;
    const bool is_deferred = DeferRows(backup, holder, cursor);
    if (is_deferred || holder.machine == peers_.GetMachine()) {
      if (!is_deferred) local_holder_.HandleRow(holder.machine, row_message);
      if (backup.HasAllRows()) SendToHolder(backup, holder.machine, {}, true);
    } else {
      UseWindow(holder, kRowRecordHeadBytes + row.bytes.size());
      SendToHolder(backup, holder.machine, message, backup.HasAllRows(), TakePath(paths, holder));
    }
  }
}

BackupState BackupSource::GetBackupState(const CallId& call) const {
  const auto found = backups_.find(call);
  if (found == backups_.end() || found->second.is_abandoned) return {};
  const Backup& backup = found->second;
  if (backup.failure) return {.failure = backup.failure};
  BackupState state{.is_confirmed = backup.IsConfirmed()};
  if (backup.HasAllRows()) state.summary = backup.summary;
  for (const Holder& holder : backup.holders) {
    if (holder.state != HolderState::kConfirmed) state.awaited_holders.Insert(holder.machine);
  }
  if (backup.is_awaiting_space) state.awaited_holders.Insert(backup.last_full_disk);
  return state;
}

std::vector<CallId> BackupSource::TakeChangedCalls() { return std::exchange(changed_calls_, {}); }

void BackupSource::AbandonResults(const CallId& call) {
  const auto found = backups_.find(call);
  if (found == backups_.end() || registry_.jobs.IsDecided(call)) return;
  Backup& backup = found->second;
  // The root may still commit a confirmed backup, even in an epoch that has ended here.
  if (is_active_ && !backup.IsConfirmed()) CancelHolders(backup);
  if (is_active_ && backup.seal_epoch == peers_.GetEpoch()) {
    backup.is_abandoned = true;
    backup.rows = {};
  } else {
    backups_.erase(found);
  }
}

bool BackupSource::AddHolders(Backup& backup, HolderState state,
                              std::span<const MachineId> preferred_holders) {
  std::vector<MachineId> candidates = SortNearbyCandidates(backup);
  candidates.insert(candidates.begin(), preferred_holders.begin(), preferred_holders.end());
  while (!policy_.IsSufficient(backup.ListHolders())) {
    std::optional<MachineId> holder;
    if (!avoided_holders_.IsEmpty())
      holder = SelectResponsiveHolder(backup, backup.ListHolders(), candidates);
    for (const bool accepts_stalled_disk : {false, true}) {
      if (holder) break;
      holder = policy_.SelectHolder(
          backup.ListHolders(), candidates, all_candidates_,
          {backup.full_disks, slow_disks_.GetAvoidedDisks()}, [&](MachineId machine) {
            return accepts_stalled_disk || !backup.stalled_disks.Contains(machine);
          });
    }
    if (!holder) return false;
    AddHolder(backup, {*holder, state});
  }
  return true;
}

std::optional<MachineId> BackupSource::SelectResponsiveHolder(
    const Backup& backup, std::span<const MachineId> other_holders,
    std::span<const MachineId> candidates) const {
  const MachineSet slow_disks = slow_disks_.GetAvoidedDisks();
  const MachineSet excluded = avoided_holders_ | slow_disks | MachineSet(backup.ListHolders());
  return policy_.SelectHolder(other_holders, candidates, all_candidates_,
                              {backup.full_disks, slow_disks},
                              [&](MachineId machine) { return !excluded.Contains(machine); });
}

std::vector<MachineId> BackupSource::SortNearbyCandidates(const Backup& backup) const {
  std::vector<MachineId> candidates = nearby_holders_;
  std::erase_if(candidates, [&](MachineId machine) { return !peers_.IsMember(machine); });
  environment_.SortBackupHolders(backup.description.layer, candidates);
  candidates.insert(candidates.begin(), peers_.GetMachine());
  if (config_.fsync && IsNextCall(backup.id.call) &&
      store_.GetRequiredBytes(backup.description.row_count) <= kMaxSmallCopyBytes) {
    candidates.insert(candidates.begin(), small_copy_holders_.begin(), small_copy_holders_.end());
  }
  return candidates;
}

void BackupSource::AddHolder(Backup& backup, const Holder& holder) {
  backup.holders.push_back(holder);
  if (is_active_ && holder.state == HolderState::kAwaitingInventory) {
    peers_.SendBackupMessage(holder.machine,
                             BackupInquiry{backup.id, backup.description.row_count,
                                           slow_disks_.IsAvoided(holder.machine),
                                           backup.stalled_disks.Contains(holder.machine)});
  }
}

void BackupSource::ReplaceOverdueHolders(Backup& backup) {
  if (backup.is_awaiting_space) return;
  std::vector<MachineId> machines = backup.ListHolders();
  for (const Holder& holder : std::vector(backup.holders)) {
    if (!holder.is_overdue) continue;
    std::erase(machines, holder.machine);
    if (policy_.IsSufficient(machines)) continue;
    machines.push_back(
        AddReplacement(backup, machines, holder.GetTotalWait()).value_or(holder.machine));
  }
}

std::optional<MachineId> BackupSource::AddReplacement(Backup& backup,
                                                      std::span<const MachineId> other_holders,
                                                      Duration wait) {
  const std::vector<MachineId> candidates = SortNearbyCandidates(backup);
  const MachineSet holders(backup.ListHolders());
  // SelectHolder prefers the hosts without such a disk.
  DiskConditions disks{backup.full_disks, slow_disks_.GetAvoidedDisks()};
  for (const Holder& holder : backup.holders) {
    if (holder.is_overdue) disks.slow_disks.Insert(holder.machine);
  }
  const auto select_holder = [&](const MachinePredicate& is_allowed) {
    return policy_.SelectHolder(
        other_holders, candidates, all_candidates_, disks,
        [&](MachineId machine) { return !holders.Contains(machine) && is_allowed(machine); });
  };
  const std::optional<MachineId> replacement =
      select_holder([&](MachineId machine) { return backup.HasFastProbe(machine, wait); });
  if (replacement) {
    AddHolder(backup, {.machine = *replacement, .previous_wait = wait});
    return replacement;
  }
  while (backup.probed_machines.GetCount() < GetProbeBudget(wait)) {
    disks.slow_disks = disks.slow_disks | backup.probed_machines;
    const std::optional<MachineId> candidate =
        select_holder([&](MachineId machine) { return !backup.probed_machines.Contains(machine); });
    if (!candidate) break;
    backup.probed_machines.Insert(*candidate);
    peers_.SendBackupMessage(*candidate, BackupProbe{backup.id});
  }
  return std::nullopt;
}

void BackupSource::ConfirmIfComplete(Backup& backup) {
  std::vector<MachineId> kept_holders = backup.ListConfirmedHolders();
  if (!policy_.IsSufficient(kept_holders)) return;
  backup.is_awaiting_space = false;
  std::ignore = policy_.ExtractSurplusHolders(peers_.GetMachine(), kept_holders);
  std::erase_if(backup.holders, [&](const Holder& holder) {
    if (std::ranges::count(kept_holders, holder.machine) > 0) return false;
    peers_.SendBackupMessage(holder.machine, BackupCancellation{backup.id, holder.is_overdue});
    return true;
  });
  changed_calls_.push_back(backup.id.call);
}

void BackupSource::ReplaceRefusingHolder(Backup& backup, MachineId machine,
                                         const BackupReply& reply) {
  if (reply.status != BackupStatus::kDiskFull) {
    if (reply.status == BackupStatus::kDiskStalled) backup.stalled_disks.Insert(machine);
    slow_disks_.AvoidDisk(machine);
    // A probe is too small to show a capped bandwidth, so the refusal outweighs it.
    backup.probe_results[machine].disk_time = kDiskTimeout;
  } else {
    backup.full_disks.Insert(machine);
    backup.last_full_disk = machine;
    backup.free_bytes = reply.free_bytes;
    backup.memory_error = reply.memory_error;
  }
  if (!backup.is_awaiting_space) RestoreHolders(backup);
  ReplaceOverdueHolders(backup);
}

void BackupSource::RequestSpace(Backup& backup) {
  backup.is_awaiting_space = true;
  const auto retry_holders = [this, id = backup.id](const ReclaimRequest::Reply& reply) {
    const auto found = backups_.find(id.call);
    if (found == backups_.end() || found->second.id.attempt != id.attempt) return;
    Backup& backup = found->second;
    if (!std::exchange(backup.is_awaiting_space, false)) return;
    ++backup.reclamation_count;
    backup.may_get_space = backup.reclamation_count <
                           (reply.has_freed_space ? kMaxReclamationCount : kMinReclamationCount);
    backup.full_disks = {};
    RestoreHolders(backup);
  };
  peers_.SendRequest(peers_.GetRoot(),
                     ReclaimRequest{store_.GetRequiredBytes(backup.description.row_count)},
                     retry_holders);
}

void BackupSource::RestoreHolders(Backup& backup) {
  if (AddHolders(backup, HolderState::kAwaitingInventory)) return ConfirmIfComplete(backup);
  if (backup.may_get_space) return RequestSpace(backup);
  if (!backup.memory_error.empty()) {
    return FailBackup(backup, {FailureCode::kNoCapacity,
                               backup.memory_error + "; raise its limit on memory, or free some "
                                                     "with `hulmesh results release`"});
  }
  FailBackup(
      backup,
      {FailureCode::kNoCapacity,
       fmt::format("the results of rank {} need {} bytes on each holder's disk, but machine {} has "
                   "only {} bytes free beyond the reserve for etcd and logs, and machines {} all "
                   "lack the space; free some with "
                   "`hulmesh results release`, or submit fewer tokens",
                   peers_.GetMachine(), store_.GetRequiredBytes(backup.description.row_count),
                   backup.last_full_disk, backup.free_bytes, backup.full_disks.ToString())});
}

void BackupSource::FailWithoutHolders(Backup& backup) {
  FailBackup(
      backup,
      {FailureCode::kTooFewMachines,
       fmt::format("the members {} cannot store --copies={} of the results of rank {}",
                   peers_.GetMemberSet().ToString(), config_.copy_count, peers_.GetMachine())});
}

void BackupSource::FailBackup(Backup& backup, Failure failure) {
  CancelHolders(backup);
  backup.rows = {};
  backup.failure = std::move(failure);
  changed_calls_.push_back(backup.id.call);
}

void BackupSource::CancelHolders(Backup& backup) {
  backup.is_awaiting_space = false;
  for (const Holder& holder : std::exchange(backup.holders, {})) {
    peers_.SendBackupMessage(holder.machine, BackupCancellation{backup.id});
  }
}

std::span<const Port> BackupSource::TakePath(const BackupPaths& paths, Holder& holder) {
  thread_local std::vector<LinkId> links;
  for (const std::vector<Port>& path : paths) {
    links.clear();
    MachineId machine = peers_.GetMachine();
    for (const Port port : path)
      machine = config_.topology.GetEndpoint(links.emplace_back(MakeLinkId(machine, port))).machine;
    if (machine != holder.machine || HasAvoidedLink(links)) continue;
    for (const LinkId link : links) {
      if (std::ranges::count(holder.path_links, link) == 0) holder.path_links.push_back(link);
    }
    return path;
  }
  return {};
}

bool BackupSource::HasAvoidedLink(std::span<const LinkId> links) const {
  return std::ranges::any_of(
      links, [&](LinkId link) { return std::ranges::binary_search(avoided_links_, link); });
}

bool BackupSource::IsNextCall(const CallId& call) const {
  const Job* job = registry_.jobs.FindJob(call.job);
  return job != nullptr && call.index == job->next_index;
}

// The later calls of a pipelined job share their syncs anyway.
void BackupSource::AnnounceBackup(const Backup& backup, MachineId holder) {
  if (!config_.fsync || !backup.is_next_call) return;
  const BackupReservation message{backup.id, backup.description.row_count};
  if (holder == peers_.GetMachine()) return local_holder_.HandleReservation(holder, message);
  peers_.SendBackupBytes(backup.id.call.job, holder, {}, Encode(BackupReservation::kType, message));
}

void BackupSource::SendToHolder(Backup& backup, MachineId holder, ByteView row_message, bool seals,
                                std::span<const Port> path) {
  const MachineId machine = peers_.GetMachine();
  if (holder == machine && !row_message.empty()) {
    local_holder_.HandleRow(machine, Decode<BackupRow>(row_message.subspan(1)));
  }
  if (!seals) {
    if (holder != machine) peers_.SendBackupBytes(backup.id.call.job, holder, path, row_message);
    return;
  }
  const ResultDescription& description = backup.description;
  backup.seal_epoch = peers_.GetEpoch();
  const BackupSeal seal{backup.id.attempt,
                        {description.call, machine, description.client, peers_.GetEpoch(),
                         description.row_count, backup.summary},
                        tracker_.TakeUnsentReceipt(holder)};
  if (holder == machine) return local_holder_.HandleSeal(machine, seal);
  message_buffer_.assign(row_message.begin(), row_message.end());
  Writer writer(message_buffer_);
  writer.Write(BackupSeal::kType);
  writer.Write(seal);
  peers_.SendBackupBytes(backup.id.call.job, holder, path, message_buffer_);
}

bool BackupSource::IsWindowFull(MachineId holder) const {
  return holder == peers_.GetMachine() ? store_.IsBacklogged()
                                       : windows_[holder].used_bytes >= kBackupWindowBytes;
}

bool BackupSource::CanSendRow(const Backup& backup, const Holder& holder) const {
  const Window& window = windows_[holder.machine];
  if (!window.has_unsent_rows && !IsWindowFull(holder.machine)) return true;
  if (holder.machine == peers_.GetMachine() ||
      window.used_bytes >= kBackupWindowBytes + kMaxExcessBytes) {
    return false;
  }
  const JobId job = backup.id.call.job;
  std::uint64_t excess_bytes = 0;
  for (auto entry = backups_.lower_bound({job, 0});
       entry != backups_.end() && entry->first.job == job; ++entry) {
    for (const Holder& other : entry->second.holders) {
      if (other.machine == holder.machine) excess_bytes += other.excess_bytes;
    }
  }
  return excess_bytes < kMaxJobExcessBytes;
}

bool BackupSource::DeferRows(const Backup& backup, Holder& holder,
                             const BackupRows::Cursor& cursor) {
  if (!holder.unsent_rows && CanSendRow(backup, holder)) return false;
  windows_[holder.machine].has_unsent_rows = true;
  if (!holder.unsent_rows) holder.unsent_rows = cursor;
  return true;
}

void BackupSource::UseWindow(Holder& holder, std::uint64_t byte_count) {
  if (holder.machine == peers_.GetMachine()) return;
  if (IsWindowFull(holder.machine)) holder.excess_bytes += byte_count;
  windows_[holder.machine].used_bytes += byte_count;
}

// A path of an earlier epoch may have a link that is down, which would lose the row.
void BackupSource::SendRow(Backup& backup, Holder& holder, const BackupRows::Row& row) {
  if (ContainsToken(holder.token_bitmap, row.fields.row.token_index)) return;
  UseWindow(holder, kRowRecordHeadBytes + row.fields.row.bytes.size());
  SendToHolder(
      backup, holder.machine, row.message, false,
      row.epoch == peers_.GetEpoch() ? TakePath(row.paths, holder) : std::span<const Port>());
}

void BackupSource::SendBlockRow(Backup& backup, Holder& holder, const StoredRow& row) {
  if (ContainsToken(holder.token_bitmap, row.token_index)) return;
  const BackupRow message{backup.id, backup.description.row_count, row};
  if (holder.machine == peers_.GetMachine())
    return local_holder_.HandleRow(holder.machine, message);
  SendRow(backup, holder, {.message = Encode(BackupRow::kType, message), .fields = message});
}

void BackupSource::SendBlock(Backup& backup, Holder& holder, BackupRows::Block& block) {
  const MachineId machine = holder.machine;
  const bool is_local = machine == peers_.GetMachine();
  const auto is_stored = [&](const StoredRow& row) {
    return ContainsToken(holder.token_bitmap, row.token_index);
  };
  if ((is_local && block.is_shared) || block.epoch != peers_.GetEpoch() ||
      (!holder.token_bitmap.empty() && std::ranges::any_of(block.rows->GetRows(), is_stored))) {
    for (const StoredRow& row : block.rows->GetRows()) SendBlockRow(backup, holder, row);
    return;
  }
  block.is_shared = true;
  const BackupBlock message{backup.id, backup.description.row_count, block.rows,
                            block.rows->GetRows().front().token_index};
  if (is_local) return local_holder_.HandleBlock(machine, message);
  UseWindow(holder, block.rows->GetRecords().size());
  environment_.SendBackupBlock(block.shard_index, machine, TakePath(block.paths, holder), message);
}

void BackupSource::SendMissingRows(Backup& backup, Holder& holder, ByteView token_bitmap) {
  holder.token_bitmap.assign(token_bitmap.begin(), token_bitmap.end());
  holder.unsent_rows.emplace();
  holder.resend_requests.clear();
  while (holder.unsent_rows && CanSendRow(backup, holder)) SendNextUnsentRow(backup, holder);
  if (holder.unsent_rows) windows_[holder.machine].has_unsent_rows = true;
}

void BackupSource::SendUnsentRows(MachineId machine) {
  std::map<JobId, std::vector<std::pair<Backup*, Holder*>>> queues;  // The oldest backup is last.
  for (auto& [call, backup] : backups_) {
    const auto holder = std::ranges::find(backup.holders, machine, &Holder::machine);
    if (holder != backup.holders.end() && holder->unsent_rows)
      queues[call.job].emplace_back(&backup, &*holder);
  }
  // The difference is right also after the attempts have wrapped around.
  for (auto& [job, queue] : queues) {
    std::ranges::sort(queue, {},
                      [&](const auto& entry) { return next_attempt_ - entry.first->id.attempt; });
  }
  Window& window = windows_[machine];
  while (!queues.empty() && !IsWindowFull(machine)) {
    auto entry = queues.upper_bound(window.last_job);
    if (entry == queues.end()) entry = queues.begin();
    window.last_job = entry->first;
    const auto [backup, holder] = entry->second.back();
    SendNextUnsentRow(*backup, *holder);
    if (!holder->unsent_rows) entry->second.pop_back();
    if (entry->second.empty()) queues.erase(entry);
  }
  window.has_unsent_rows = !queues.empty();
}

void BackupSource::ResendRows(Backup& backup, Holder& holder, const BackupResendRequest& request) {
  std::optional<BackupRows::Cursor> cursor = backup.rows.FindToken(request.token_index);
  if (!cursor) return;
  if (const std::optional<BackupRows::Row> row = backup.rows.TakeRow(*cursor))
    return SendRow(backup, holder, *row);
  BackupRows::Block& block = *backup.rows.TakeBlock(*cursor);
  if (request.is_block) return SendBlock(backup, holder, block);
  SendBlockRow(
      backup, holder,
      *std::ranges::find(block.rows->GetRows(), request.token_index, &StoredRow::token_index));
}

void BackupSource::SendNextUnsentRow(Backup& backup, Holder& holder) {
  BackupRows::Cursor& cursor = holder.unsent_rows.value();
  if (!holder.resend_requests.empty()) {
    ResendRows(backup, holder, holder.resend_requests.back());
    holder.resend_requests.pop_back();
  } else if (const std::optional<BackupRows::Row> row = backup.rows.TakeRow(cursor)) {
    SendRow(backup, holder, *row);
  } else if (BackupRows::Block* block = backup.rows.TakeBlock(cursor)) {
    SendBlock(backup, holder, *block);
  } else {
    holder.unsent_rows.reset();
  }
}

// The copies of an earlier epoch reach the tracker with their holders' inventories.
void BackupSource::EndBackup(const CallId& call, const Outcome* known_outcome) {
  const auto entry = backups_.extract(call);
  if (entry.empty() || !entry.mapped().IsConfirmed()) return;
  const auto track_result =
      [this, epoch = peers_.GetEpoch(), holders = entry.mapped().ListHolders(),
       token_count = entry.mapped().summary.token_count](const Outcome* outcome) {
        const MachineId rank = peers_.GetMachine();
        if (outcome == nullptr || epoch != peers_.GetEpoch() || !outcome->Includes(rank, epoch))
          return;
        tracker_.AddCopies({{outcome->step, rank}, outcome->call.job, token_count}, holders);
      };
  if (known_outcome != nullptr) return track_result(known_outcome);
  outcome_finder_.FindOutcome(call, track_result);
}

}  // namespace hulmesh
