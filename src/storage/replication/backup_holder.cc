#include "storage/replication/backup_holder.h"

#include <algorithm>
#include <utility>

#include "storage/replication/decided_calls.h"

namespace hulmesh {
namespace {

// A rank that is later than this must not make the others look late.
constexpr Duration kMaxCopyWait = std::chrono::milliseconds(250);

std::uint32_t CountMilliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

}  // namespace

void BackupHolder::AddRecoveredCopy(const SealRecord& record) {
  copies_[record.seal.call].push_back({.rank = record.seal.rank, .number = record.copy});
}

void BackupHolder::EndEpoch() {
  deferred_confirmations_.clear();
  deferral_end_time_ = kNever;
  confirmations_.clear();
  for (auto& [call, copies] : copies_) {
    std::erase_if(copies, [](const PendingCopy& copy) { return !copy.number; });
    for (PendingCopy& copy : copies) {
      copy.is_sealed = copy.is_in_epoch = false;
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
  std::erase_if(requested_calls_, [&](const auto& entry) {
    return registry_.jobs.IsDecided({entry.first, entry.second});
  });
  has_deferral_changed_ = true;
}

void BackupHolder::RequestSync(const CallId& call) {
  requested_calls_[call.job] = call.index;
  has_deferral_changed_ = true;
}

void BackupHolder::HandleReservation(MachineId rank, const BackupReservation& message) {
  std::ignore = OpenCopy(rank, message.id, message.row_count);
}

void BackupHolder::HandleRow(MachineId rank, const BackupRow& message) {
  const std::uint32_t token_index = message.row.token_index;
  Require<CorruptData>(token_index < kMaxBatchTokenCount, "token_index={} is outside [0, {})",
                       token_index, kMaxBatchTokenCount);
  PendingCopy* copy = OpenCopy(rank, message.id, message.row_count);
  if (copy == nullptr || ContainsToken(copy->token_bitmap, token_index)) return;
  Require<CorruptData>(copy->stored_row_count < copy->row_count,
                       "the backup of rank={} has more than row_count={} rows", rank,
                       copy->row_count);
  if (!store_.AppendRow(copy->number.value(), message.row)) return RefuseCopy(*copy, message.id);
  ++copy->stored_row_count;
  if (token_index / 8 >= copy->token_bitmap.size()) copy->token_bitmap.resize(token_index / 8 + 1);
  copy->token_bitmap[token_index / 8] |= 1U << (token_index % 8);
  SealIfComplete(*copy, message.id);
}

void BackupHolder::HandleSeal(MachineId rank, const BackupSeal& message) {
  const Seal& seal = message.seal;
  Require<CorruptData>(seal.rank == rank && seal.epoch == peers_.GetEpoch(),
                       "machine={} has sealed rank={} in epoch={}", rank, seal.rank, seal.epoch);
  const BackupId id{seal.call, message.attempt};
  // A seal from before a refusal can arrive beside its repetition, whose write could drop the copy.
  if (PendingCopy* copy = OpenCopy(rank, id, seal.row_count); copy != nullptr && !copy->is_sealed) {
    copy->awaited_seal = seal;
    SealIfComplete(*copy, id);
  }
}

void BackupHolder::HandleInquiry(MachineId rank, const BackupInquiry& message) {
  if (const PendingCopy* copy = OpenCopy(rank, message.id, message.row_count, &message)) {
    peers_.SendBackupMessage(rank,
                             BackupReply{message.id, BackupStatus::kAccepted, copy->token_bitmap});
  }
}

void BackupHolder::HandleCancellation(MachineId rank, const BackupCancellation& message) {
  bool is_new = false;
  PendingCopy* copy = FindOrAddCopy(rank, message.id, is_new);
  if (copy == nullptr) return;
  if (message.is_slow) health_.MarkSlow(copy->row_count);
  DropRows(*copy);
}

void BackupHolder::Poll(Time now) {
  RequestDueSync(now);
  const auto send_status = [&](const Confirmation& confirmation, BackupStatus status) {
    const Duration busy_time = store_.GetLog().GetDiskBusyTime() - confirmation.initial_busy_time;
    peers_.SendBackupMessage(
        confirmation.rank,
        BackupReply{.id = confirmation.id,
                    .status = status,
                    .sync_milliseconds = CountMilliseconds(now - confirmation.request_time),
                    .disk_milliseconds = CountMilliseconds(busy_time)});
  };
  for (; !confirmations_.empty() && store_.GetLog().IsSynced(confirmations_.front().ticket);
       confirmations_.pop_front()) {
    send_status(confirmations_.front(), BackupStatus::kConfirmed);
    report_time_ = {};
  }
  if (now < GetReportTime()) return;
  for (const Confirmation& confirmation : confirmations_) {
    if (copies_.contains(confirmation.id.call)) send_status(confirmation, BackupStatus::kSyncing);
  }
  report_time_ = now + (now - confirmations_.front().request_time) / 4;
}

Time BackupHolder::GetNextDeadline() const {
  if (has_deferral_changed_ && !deferred_confirmations_.empty()) return {};
  return std::min(deferral_end_time_, GetReportTime());
}

Time BackupHolder::GetReportTime() const {
  if (confirmations_.empty()) return kNever;
  return std::max(report_time_, confirmations_.front().request_time + kSlowSyncTime);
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
    BeginCopy(*copy, id, inquiry != nullptr && inquiry->accepts_slow_disk);
  }
  if (!copy->number) return nullptr;
  copy->is_in_epoch = true;
  return copy;
}

void BackupHolder::BeginCopy(PendingCopy& copy, const BackupId& id, bool accepts_slow_disk) {
  copy.is_refused = health_.IsSlow() && !accepts_slow_disk;
  if (copy.is_refused) {
    return peers_.SendBackupMessage(copy.rank, BackupReply{id, BackupStatus::kDiskSlow});
  }
  copy.initial_busy_time = store_.GetLog().GetDiskBusyTime();
  copy.number = store_.BeginCopy(copy.row_count, accepts_slow_disk ? AllocationWait::kUnlimited
                                                                   : AllocationWait::kUntilTimeout);
  if (!copy.number) RefuseCopy(copy, id);
}

// Only a sync that starts after the seal is written can confirm it.
void BackupHolder::SealIfComplete(PendingCopy& copy, const BackupId& id) {
  const CopyNumber number = copy.number.value();
  if (!copy.awaited_seal || copy.stored_row_count < copy.row_count) return;
  const Seal seal = *copy.awaited_seal;
  copy.awaited_seal.reset();
  Require<CorruptData>(store_.HasRowsOf(number, seal),
                       "the rows of rank={} do not match their seal", copy.rank);
  if (!store_.SealCopy(number, seal, std::nullopt)) return RefuseCopy(copy, id);
  copy.is_sealed = true;
  deferred_confirmations_.push_back(
      {.rank = copy.rank, .id = id, .initial_busy_time = copy.initial_busy_time});
  has_deferral_changed_ = true;
}

bool BackupHolder::HasUnsealedCopy(const CallId& call) const {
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
    is_due |= now >= deferral_end_time_ || !HasUnsealedCopy(confirmation.id.call);
  }
  deferral_end_time_ =
      has_next_call && !is_due ? std::min(deferral_end_time_, now + kMaxCopyWait) : kNever;
  if (!is_due) return;
  const SyncTicket ticket = store_.GetLog().RequestSync();
  // The backoff of earlier reports must not delay the replacement of these copies.
  report_time_ = std::min(report_time_, now + kSlowSyncTime);
  for (Confirmation& confirmation : deferred_confirmations_) {
    confirmation.ticket = ticket;
    confirmation.request_time = now;
    confirmations_.push_back(confirmation);
  }
  deferred_confirmations_.clear();
}

void BackupHolder::RefuseCopy(PendingCopy& copy, const BackupId& id) {
  DropRows(copy);
  copy.is_refused = true;
  ResultLog& log = store_.GetLog();
  peers_.SendBackupMessage(
      copy.rank, log.IsAllocating()
                     ? BackupReply{id, BackupStatus::kDiskSlow}
                     : BackupReply{id, BackupStatus::kDiskFull, {}, log.GetAvailableBytes()});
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
