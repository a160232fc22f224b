#include "storage/replication/backup_holder.h"

#include <algorithm>
#include <utility>

#include "control/registry/decided_calls.h"

namespace hulmesh {
namespace {

// A rank that is later than this must not make the others look late.
constexpr Duration kMaxCopyWait = std::chrono::milliseconds(250);
constexpr std::uint64_t kCreditsPerWindow = 8;
// After drops, a window grows by one byte for each this many that arrive.
constexpr std::uint64_t kBytesPerWindowIncrement = 8;
// A backlog takes this much whatever the memory, so each repetition of rows makes progress.
constexpr std::size_t kMinBacklogBytes = 1 << 20;
constexpr Duration kBacklogReportInterval = kSlowSyncTime / 4;

std::uint32_t CountMilliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

}  // namespace

bool BackupHolder::PendingCopy::HasToken(std::uint32_t token_index) const {
  Require<CorruptData>(token_index < kMaxBatchTokenCount, "token_index={} is outside [0, {})",
                       token_index, kMaxBatchTokenCount);
  return ContainsToken(token_bitmap, token_index);
}

void BackupHolder::PendingCopy::AddToken(std::uint32_t token_index) {
  ++stored_row_count;
  if (token_index / 8 >= token_bitmap.size()) token_bitmap.resize(token_index / 8 + 1);
  token_bitmap[token_index / 8] |= 1U << (token_index % 8);
}

bool BackupHolder::Credit::IsDue() const {
  return unsent_bytes * kCreditsPerWindow >= kBackupWindowBytes - withheld_bytes;
}

void BackupHolder::AddRecoveredCopy(const SealRecord& record) {
  copies_[record.seal.call].push_back({.rank = record.seal.rank, .number = record.copy});
}

void BackupHolder::EndEpoch() {
  deferred_confirmations_.clear();
  deferral_end_time_ = kNever;
  confirmations_.clear();
  new_probes_.clear();
  probes_.clear();
  credits_.clear();
  for (auto& [call, copies] : copies_) {
    std::erase_if(copies, [](const PendingCopy& copy) { return !copy.number; });
    for (PendingCopy& copy : copies) {
      copy.is_sealed = copy.is_in_epoch = copy.has_discarded_rows = false;
      copy.awaited_seal.reset();
    }
  }
}

// The calls were undecided when the epoch began, so none of the seals so far can commit.
void BackupHolder::BeginEpoch() {
  for (auto& [call, copies] : copies_) {
    for (PendingCopy& copy : copies) {
      if (!copy.attempt || !peers_.IsMember(copy.rank)) DropRows(copy);
    }
  }
}

void BackupHolder::HandleOutcome(const Outcome& outcome) {
  for (const CopyNumber number : TakeSealedCopies(outcome.call)) {
    catalog_.ApplyOutcome(number, &outcome);
  }
}

void BackupHolder::HandleRegistryChanged() {
  for (const CallId& call : FindDecidedCalls(copies_, registry_.jobs)) {
    for (const CopyNumber number : TakeSealedCopies(call)) catalog_.IdentifyCopy(number);
  }
  const auto is_decided = [&](const Confirmation& probe) {
    return registry_.jobs.IsDecided(probe.id.call);
  };
  std::erase_if(new_probes_, is_decided);
  std::erase_if(probes_, is_decided);
  std::erase_if(requested_calls_, [&](const auto& entry) {
    return registry_.jobs.IsDecided({entry.first, entry.second});
  });
  has_deferral_changed_ = true;
}

void BackupHolder::RequestSync(const CallId& call) {
  CallIndex& index = requested_calls_[call.job];
  index = std::max(index, call.index);
  has_deferral_changed_ = true;
}

// The call is its job's next one, although a silent link may keep that from this machine's log.
void BackupHolder::HandleReservation(MachineId rank, const BackupReservation& message) {
  if (OpenCopy(rank, message.id, message.row_count) != nullptr) RequestSync(message.id.call);
}

void BackupHolder::HandleRow(MachineId rank, const BackupRow& message) {
  StoreRow(rank, message);
  AddCredit(rank, kRowRecordHeadBytes + message.row.bytes.size());
}

void BackupHolder::StoreRow(MachineId rank, const BackupRow& message) {
  PendingCopy* copy = OpenCopy(rank, message.id, message.row_count);
  if (copy == nullptr || copy->HasToken(message.row.token_index)) return;
  Require<CorruptData>(copy->stored_row_count < copy->row_count,
                       "the backup of rank={} has more than row_count={} rows", rank,
                       copy->row_count);
  if (!AdmitRows(*copy, message.row.bytes.size())) return;
  if (!store_.AppendRow(copy->number.value(), message.row)) return RefuseCopy(*copy, message.id);
  copy->AddToken(message.row.token_index);
  SealIfComplete(*copy, message.id);
}

void BackupHolder::HandleBlock(MachineId rank, const BackupBlock& message) {
  AddCredit(rank, message.rows->GetRecords().size());
  PendingCopy* copy = OpenCopy(rank, message.id, message.row_count);
  if (copy == nullptr) return;
  const std::span<const StoredRow> rows = message.rows->GetRows();
  const auto is_stored = [&](const StoredRow& row) { return copy->HasToken(row.token_index); };
  if (copy->stored_row_count + rows.size() > copy->row_count ||
      std::ranges::any_of(rows, is_stored)) {
    for (const StoredRow& row : rows) StoreRow(rank, {message.id, message.row_count, row});
    return;
  }
  if (!AdmitRows(*copy, message.rows->GetRecords().size())) return;
  if (!store_.AppendBlock(copy->number.value(), *message.rows))
    return RefuseCopy(*copy, message.id);
  for (const StoredRow& row : rows) copy->AddToken(row.token_index);
  SealIfComplete(*copy, message.id);
}

// The window keeps one byte, with which a source may send one row or block.
void BackupHolder::HandleDrop(MachineId rank, const BackupDrop& message) {
  peers_.SendBackupMessage(rank, message.request);
  Credit& credit = credits_[rank];
  const std::uint64_t withheld_bytes =
      std::min(message.byte_count, kBackupWindowBytes - 1 - credit.withheld_bytes);
  credit.withheld_bytes += withheld_bytes;
  credit.unsent_bytes += message.byte_count - withheld_bytes;
  has_due_credit_ |= credit.IsDue();
  SendDueCredits();
}

void BackupHolder::HandleSeal(MachineId rank, const BackupSeal& message) {
  const Seal& seal = message.seal;
  Require<CorruptData>(seal.rank == rank && seal.epoch == peers_.GetEpoch(),
                       "machine={} has sealed rank={} in epoch={}", rank, seal.rank, seal.epoch);
  const BackupId id{seal.call, message.attempt};
  // A seal from before a refusal can arrive beside its repetition, whose write could drop the copy.
  if (PendingCopy* copy = OpenCopy(rank, id, seal.row_count); copy != nullptr && !copy->is_sealed) {
    copy->awaited_seal = seal;
    copy->seal_backlog_time = store_.GetBacklogTime();
    copy->report_wait = kSlowSyncTime;
    SealIfComplete(*copy, id);
  }
}

void BackupHolder::HandleInquiry(MachineId rank, const BackupInquiry& message) {
  if (const PendingCopy* copy = OpenCopy(rank, message.id, message.row_count, &message)) {
    peers_.SendBackupMessage(rank,
                             BackupReply{message.id, BackupStatus::kAccepted, copy->token_bitmap});
  }
}

// On a saturated device, a machine that has finished its own copies can sync one row quickly, so
// the answer includes the disk time of those copies.
void BackupHolder::HandleProbe(MachineId rank, const BackupProbe& message) {
  Duration initial_busy_time = store_.GetLog().GetDiskBusyTime();
  if (const auto found = copies_.find(message.id.call); found != copies_.end()) {
    for (const PendingCopy& copy : found->second) {
      if (copy.number && copy.is_in_epoch)
        initial_busy_time = std::min(initial_busy_time, copy.initial_busy_time);
    }
  }
  new_probes_.push_back({.rank = rank, .id = message.id, .initial_busy_time = initial_busy_time});
  probe_write_time_ = {};
}

void BackupHolder::HandleCancellation(MachineId rank, const BackupCancellation& message) {
  bool is_new = false;
  PendingCopy* copy = FindOrAddCopy(rank, message.id, is_new);
  if (copy == nullptr) return;
  if (message.is_slow) health_.MarkSlow(copy->row_count);
  DropRows(*copy);
}

void BackupHolder::Poll(Time now) {
  ContinueAwaitingCopies(now);
  SendDueCredits();
  ReportBacklog(now);
  RequestDueSync(now);
  if (now >= probe_write_time_) WriteNewProbes(now);
  const auto send_status = [&](const Confirmation& confirmation, BackupStatus status) {
    SendProgress(confirmation, status, now - confirmation.request_time);
  };
  for (; !confirmations_.empty() && store_.GetLog().IsSynced(confirmations_.front().ticket);
       confirmations_.pop_front()) {
    send_status(confirmations_.front(), BackupStatus::kConfirmed);
  }
  for (; !probes_.empty() && store_.GetLog().IsSynced(probes_.front().ticket);
       probes_.pop_front()) {
    send_status(probes_.front(), BackupStatus::kProbed);
  }
  if (confirmations_.empty()) report_time_ = kNever;
  if (now < report_time_) return;
  report_time_ = kNever;
  for (Confirmation& confirmation : confirmations_) {
    if (!copies_.contains(confirmation.id.call)) continue;
    if (now >= confirmation.report_time) {
      send_status(confirmation, BackupStatus::kSyncing);
      confirmation.report_time = now + (now - confirmation.request_time) / 4;
    }
    report_time_ = std::min(report_time_, confirmation.report_time);
  }
}

Time BackupHolder::GetNextDeadline() const {
  if (has_deferral_changed_ && !deferred_confirmations_.empty()) return {};
  if (store_.IsBacklogged() ? backlog_report_time_ == kNever && !copies_.empty() : has_due_credit_)
    return {};
  return std::min({deferral_end_time_, probe_write_time_, report_time_, backlog_report_time_});
}

void BackupHolder::SendProgress(const Confirmation& confirmation, BackupStatus status,
                                Duration wait) {
  const Duration busy_time = store_.GetLog().GetDiskBusyTime() - confirmation.initial_busy_time;
  peers_.SendBackupMessage(confirmation.rank,
                           BackupReply{.id = confirmation.id,
                                       .status = status,
                                       .sync_milliseconds = CountMilliseconds(wait),
                                       .disk_milliseconds = CountMilliseconds(busy_time)});
}

// This machine's own source sees the backlog itself.
void BackupHolder::AddCredit(MachineId rank, std::uint64_t byte_count) {
  if (rank == peers_.GetMachine()) return;
  Credit& credit = credits_[rank];
  const std::uint64_t increment =
      std::min(credit.withheld_bytes, byte_count / kBytesPerWindowIncrement);
  credit.withheld_bytes -= increment;
  credit.unsent_bytes += byte_count + increment;
  has_due_credit_ |= credit.IsDue();
  SendDueCredits();
}

// Each source may send a window without credit, and a holder can have any number of sources.
bool BackupHolder::AdmitRows(PendingCopy& copy, std::size_t byte_count) {
  if (!store_.IsBacklogged()) backlog_bytes_ = 0;
  if (copy.rank == peers_.GetMachine()) return true;
  if (backlog_bytes_ < kMinBacklogBytes || peers_.HasBacklogMemory(backlog_bytes_)) {
    backlog_bytes_ += byte_count;
    return true;
  }
  copy.has_discarded_rows = has_discarded_rows_ = has_due_credit_ = true;
  return false;
}

void BackupHolder::RequestDiscardedRows() {
  for (auto& [call, copies] : copies_) {
    for (PendingCopy& copy : copies) {
      if (!std::exchange(copy.has_discarded_rows, false) || !copy.number) continue;
      peers_.SendBackupMessage(
          copy.rank,
          BackupReply{{call, copy.attempt.value()}, BackupStatus::kAccepted, copy.token_bitmap});
    }
  }
}

void BackupHolder::SendDueCredits() {
  if (!has_due_credit_ || store_.IsBacklogged()) return;
  has_due_credit_ = false;
  backlog_bytes_ = 0;
  if (std::exchange(has_discarded_rows_, false)) RequestDiscardedRows();
  for (auto& [rank, credit] : credits_) {
    if (credit.IsDue())
      peers_.SendBackupMessage(rank, BackupCredit{std::exchange(credit.unsent_bytes, 0)});
  }
}

void BackupHolder::ContinueAwaitingCopies(Time now) {
  const bool is_overdue = now >= store_.GetLog().GetAllocationDeadline(kDiskTimeout);
  for (const CallId& call : std::exchange(awaiting_calls_, {})) {
    const auto found = copies_.find(call);
    if (found == copies_.end()) continue;
    for (PendingCopy& copy : found->second) {
      if (!copy.number || !copy.attempt) continue;
      const SpaceState state = store_.GetSpaceState(*copy.number);
      if (state == SpaceState::kLacking ||
          (state == SpaceState::kAwaited && is_overdue && !copy.accepts_slow_disk)) {
        RefuseCopy(copy, {call, *copy.attempt});
        continue;
      }
      try {
        SealIfComplete(copy, {call, *copy.attempt});
      } catch (const CorruptData&) {
        // No link is left to blame, so the source starts over.
        DropRows(copy);
        copy.is_refused = true;
        peers_.SendBackupMessage(copy.rank,
                                 BackupReply{{call, *copy.attempt}, BackupStatus::kDiskSlow});
      }
    }
  }
}

// Only the time with a backlog counts, since the rows may otherwise wait for a slow link.
void BackupHolder::ReportBacklog(Time now) {
  if (!store_.IsBacklogged() || copies_.empty()) {
    backlog_report_time_ = kNever;
    return;
  }
  if (backlog_report_time_ != kNever && now < backlog_report_time_) return;
  backlog_report_time_ = now + kBacklogReportInterval;
  for (auto& [call, copies] : copies_) {
    for (PendingCopy& copy : copies) {
      const Duration wait = store_.GetBacklogTime() - copy.seal_backlog_time;
      if (!copy.number || !copy.awaited_seal || wait < copy.report_wait) continue;
      copy.report_wait = wait + wait / 4;
      SendProgress({.rank = copy.rank,
                    .id = {call, copy.attempt.value()},
                    .initial_busy_time = copy.initial_busy_time},
                   BackupStatus::kSyncing, wait);
    }
  }
}

BackupHolder::PendingCopy* BackupHolder::FindOrAddCopy(MachineId rank, const BackupId& id,
                                                       bool& is_new) {
  auto entry = copies_.find(id.call);
  if (entry == copies_.end()) {
    if (registry_.jobs.IsDecided(id.call)) return nullptr;
    entry = copies_.try_emplace(id.call).first;
  }
  std::vector<PendingCopy>& copies = entry->second;
  const auto found = std::ranges::find_if(copies, [&](const PendingCopy& copy) {
    return copy.rank == rank && copy.attempt == id.attempt;
  });
  is_new = found == copies.end();
  return is_new ? &copies.emplace_back(PendingCopy{rank, id.attempt}) : &*found;
}

BackupHolder::PendingCopy* BackupHolder::OpenCopy(MachineId rank, const BackupId& id,
                                                  std::uint32_t row_count,
                                                  const BackupInquiry* inquiry) {
  Require<CorruptData>(row_count <= kMaxBatchTokenCount, "row_count={} is above {}", row_count,
                       kMaxBatchTokenCount);
  bool is_new = false;
  PendingCopy* copy = FindOrAddCopy(rank, id, is_new);
  if (copy == nullptr) return nullptr;
  if (is_new || (inquiry != nullptr && copy->is_refused)) {
    *copy = {.rank = rank, .attempt = id.attempt, .row_count = row_count};
    BeginCopy(*copy, id, inquiry);
  }
  if (!copy->number) return nullptr;
  copy->is_in_epoch = true;
  return copy;
}

void BackupHolder::BeginCopy(PendingCopy& copy, const BackupId& id, const BackupInquiry* inquiry) {
  copy.accepts_slow_disk = inquiry != nullptr && inquiry->accepts_slow_disk;
  const bool is_stalled = health_.IsStalled();
  const bool is_accepted =
      is_stalled ? inquiry != nullptr && inquiry->accepts_stalled_disk : copy.accepts_slow_disk;
  copy.is_refused = health_.IsSlow() && !is_accepted;
  if (copy.is_refused) {
    return peers_.SendBackupMessage(
        copy.rank,
        BackupReply{id, is_stalled ? BackupStatus::kDiskStalled : BackupStatus::kDiskSlow});
  }
  if (const std::optional<Failure> failure = peers_.AdmitCopy(copy.row_count)) {
    copy.is_refused = true;
    return peers_.SendBackupMessage(
        copy.rank,
        BackupReply{.id = id, .status = BackupStatus::kDiskFull, .memory_error = failure->message});
  }
  copy.initial_busy_time = store_.GetLog().GetDiskBusyTime();
  copy.number = store_.BeginCopy(copy.row_count);
  if (!copy.number) return RefuseCopy(copy, id);
  SealIfComplete(copy, id);
}

// Only a sync that starts after the seal is written can confirm it.
void BackupHolder::SealIfComplete(PendingCopy& copy, const BackupId& id) {
  const CopyNumber number = copy.number.value();
  const auto awaits_space = [&] {
    if (store_.GetSpaceState(number) == SpaceState::kAvailable) return false;
    has_deferral_changed_ |= awaiting_calls_.insert(id.call).second;
    return true;
  };
  if (awaits_space() || !copy.awaited_seal || copy.stored_row_count < copy.row_count) return;
  const Seal seal = *copy.awaited_seal;
  copy.awaited_seal.reset();
  Require<CorruptData>(store_.HasRowsOf(number, seal),
                       "the rows of rank={} do not match their seal", copy.rank);
  if (!store_.SealCopy(number, seal, std::nullopt)) {
    if (!awaits_space()) return RefuseCopy(copy, id);
    copy.awaited_seal = seal;
    return;
  }
  copy.is_sealed = true;
  deferred_confirmations_.push_back(
      {.rank = copy.rank, .id = id, .initial_busy_time = copy.initial_busy_time});
  has_deferral_changed_ = true;
}

bool BackupHolder::ExpectsFurtherSeal(const CallId& call) const {
  if (awaiting_calls_.contains(call)) return false;  // The file may take much longer than a sync.
  const auto found = copies_.find(call);
  return found != copies_.end() && std::ranges::any_of(found->second, [](const PendingCopy& copy) {
           return copy.number && copy.is_in_epoch && !copy.is_sealed;
         });
}

// A call cannot commit before the earlier ones of its job, nor before its other copies here are
// synced, so an earlier sync would only be in the way of the one that counts. The
// exception is a call that is requested together with the earlier ones.
void BackupHolder::RequestDueSync(Time now) {
  if (!std::exchange(has_deferral_changed_, false) && now < deferral_end_time_) return;
  bool has_next_call = false;
  bool is_due = false;
  for (const Confirmation& confirmation : deferred_confirmations_) {
    const Job* job = registry_.jobs.FindJob(confirmation.id.call.job);
    const auto requested = requested_calls_.find(confirmation.id.call.job);
    if (job != nullptr && confirmation.id.call.index > job->next_index &&
        (requested == requested_calls_.end() || confirmation.id.call.index > requested->second)) {
      continue;
    }
    has_next_call = true;
    is_due |=
        now >= deferral_end_time_ || has_silent_links_ || !ExpectsFurtherSeal(confirmation.id.call);
  }
  deferral_end_time_ =
      has_next_call && !is_due ? std::min(deferral_end_time_, now + kMaxCopyWait) : kNever;
  // Each small write would delay a layer of the pipelined pass. Measurements:
  // journal/time-decode.md.
  if (!has_next_call && !deferred_confirmations_.empty()) store_.GetLog().DeferWriteBack();
  if (!is_due) return;
  const SyncTicket ticket = store_.GetLog().RequestSync();
  report_time_ = std::min(report_time_, now + kSlowSyncTime);
  for (Confirmation& confirmation : deferred_confirmations_) {
    confirmation.ticket = ticket;
    confirmation.request_time = now;
    confirmation.report_time = now + kSlowSyncTime;
    confirmations_.push_back(confirmation);
  }
  deferred_confirmations_.clear();
}

// A sync without a write would not reach the disk. One row serves all new probes.
void BackupHolder::WriteNewProbes(Time now) {
  probe_write_time_ = kNever;
  if (new_probes_.empty()) return;
  const std::optional<SyncTicket> ticket = health_.WriteProbe(/*row_count=*/1);
  if (!ticket) {
    probe_write_time_ = now + kSlowSyncTime;
    return;
  }
  for (Confirmation& probe : std::exchange(new_probes_, {})) {
    probe.ticket = *ticket;
    probe.request_time = now;
    probes_.push_back(probe);
  }
}

void BackupHolder::RefuseCopy(PendingCopy& copy, const BackupId& id) {
  const bool is_slow = copy.number && store_.GetSpaceState(*copy.number) == SpaceState::kAwaited;
  DropRows(copy);
  copy.is_refused = true;
  if (!is_slow) health_.MarkFull(copy.row_count);
  peers_.SendBackupMessage(
      copy.rank,
      is_slow ? BackupReply{id, BackupStatus::kDiskStalled}
              : BackupReply{id, BackupStatus::kDiskFull, {}, store_.GetLog().GetAvailableBytes()});
}

void BackupHolder::DropRows(PendingCopy& copy) {
  if (copy.number) store_.DropCopy(*copy.number);
  copy.number.reset();
  has_deferral_changed_ = true;
}

std::vector<CopyNumber> BackupHolder::TakeSealedCopies(const CallId& call) {
  std::vector<CopyNumber> numbers;
  const auto entry = copies_.extract(call);
  if (entry.empty()) return numbers;
  for (PendingCopy& copy : entry.mapped()) {
    if (copy.number && store_.FindSeal(*copy.number) != nullptr) {
      numbers.push_back(*copy.number);
    } else {
      DropRows(copy);
    }
  }
  return numbers;
}

}  // namespace hulmesh
