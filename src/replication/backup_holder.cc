#include "replication/backup_holder.h"

#include <algorithm>
#include <ranges>

#include "replication/decided_calls.h"
#include "replication/slow_disk_list.h"

namespace hulmesh {

void BackupHolder::AddRecoveredCopy(const SealRecord& record) {
  copies_[record.seal.call].push_back({.rank = record.seal.rank, .number = record.copy});
}

void BackupHolder::EndEpoch() {
  deferred_confirmations_.clear();
  confirmations_.clear();
  for (auto& [call, copies] : copies_) {
    std::erase_if(copies, [](const PendingCopy& copy) { return !copy.number; });
    for (PendingCopy& copy : copies) copy.awaited_seal.reset();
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
  RequestDueSync();
}

void BackupHolder::HandleRow(MachineId rank, const BackupRow& message) {
  const std::uint32_t token_index = message.row.token_index;
  Require<CorruptData>(token_index < kMaxBatchTokenCount, "token_index={} is outside [0, {})",
                       token_index, kMaxBatchTokenCount);
  PendingCopy* copy = OpenCopy(rank, message.id, message.row_count);
  if (copy == nullptr || ContainsToken(copy->token_bitmap, token_index)) return;
  const CopyNumber number = copy->number.value();
  Require<CorruptData>(store_.GetRowCount(number) < copy->row_count,
                       "the backup of rank={} has more than row_count={} rows", rank,
                       copy->row_count);
  if (!store_.AppendRow(number, message.row)) return RefuseCopy(*copy, message.id);
  if (token_index / 8 >= copy->token_bitmap.size()) copy->token_bitmap.resize(token_index / 8 + 1);
  copy->token_bitmap[token_index / 8] |= 1U << (token_index % 8);
  SealIfComplete(*copy, message.id);
}

void BackupHolder::HandleSeal(MachineId rank, const BackupSeal& message) {
  const Seal& seal = message.seal;
  Require<CorruptData>(seal.rank == rank && seal.epoch == peers_.GetEpoch(),
                       "machine={} has sealed rank={} in epoch={}", rank, seal.rank, seal.epoch);
  const BackupId id{seal.call, message.attempt};
  if (PendingCopy* copy = OpenCopy(rank, id, seal.row_count)) {
    copy->awaited_seal = seal;
    SealIfComplete(*copy, id);
  }
}

void BackupHolder::HandleInquiry(MachineId rank, const BackupInquiry& message) {
  if (const PendingCopy* copy = OpenCopy(rank, message.id, message.row_count)) {
    peers_.SendBackupMessage(rank,
                             BackupReply{message.id, BackupStatus::kAccepted, copy->token_bitmap});
  }
}

void BackupHolder::HandleCancellation(MachineId rank, const BackupCancellation& message) {
  bool is_new = false;
  if (PendingCopy* copy = FindOrAddCopy(rank, message.id, is_new)) DropRows(*copy);
}

void BackupHolder::Poll(Time now) {
  for (Confirmation& confirmation : std::views::reverse(confirmations_)) {
    if (confirmation.seal_time != kNever) break;
    confirmation.seal_time = now;
  }
  const auto send_status = [&](const Confirmation& confirmation, BackupStatus status) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(now - confirmation.seal_time);
    peers_.SendBackupMessage(
        confirmation.rank,
        BackupReply{.id = confirmation.id,
                    .status = status,
                    .sync_milliseconds = static_cast<std::uint32_t>(wait.count())});
  };
  for (; !confirmations_.empty() && store_.GetLog().IsSynced(confirmations_.front().ticket);
       confirmations_.pop_front()) {
    send_status(confirmations_.front(), BackupStatus::kConfirmed);
    report_time_ = {};
  }
  if (now < GetNextDeadline()) return;
  for (const Confirmation& confirmation : confirmations_) {
    send_status(confirmation, BackupStatus::kSyncing);
  }
  report_time_ = now + (now - confirmations_.front().seal_time) / 4;
}

Time BackupHolder::GetNextDeadline() const {
  if (confirmations_.empty()) return kNever;
  const Time seal_time = confirmations_.front().seal_time;
  return seal_time == kNever ? Time{} : std::max(report_time_, seal_time + kSlowSyncTime);
}

BackupHolder::PendingCopy* BackupHolder::FindOrAddCopy(MachineId rank, const BackupId& id,
                                                       bool& is_new) {
  if (!copies_.contains(id.call) && registry_.jobs.IsDecided(id.call)) return nullptr;
  std::vector<PendingCopy>& copies = copies_[id.call];
  const auto found = std::ranges::find_if(copies, [&](const PendingCopy& copy) {
    return copy.rank == rank && copy.attempt == id.attempt;
  });
  is_new = found == copies.end();
  return is_new ? &copies.emplace_back(PendingCopy{rank, id.attempt}) : &*found;
}

BackupHolder::PendingCopy* BackupHolder::OpenCopy(MachineId rank, const BackupId& id,
                                                  std::uint32_t row_count) {
  Require<CorruptData>(row_count <= kMaxBatchTokenCount, "row_count={} is above {}", row_count,
                       kMaxBatchTokenCount);
  bool is_new = false;
  PendingCopy* copy = FindOrAddCopy(rank, id, is_new);
  if (is_new) {
    copy->row_count = row_count;
    copy->number = store_.BeginCopy(row_count);
    if (!copy->number) RefuseCopy(*copy, id);
  }
  return copy != nullptr && copy->number ? copy : nullptr;
}

// Only a sync that starts after the seal is written can confirm it.
void BackupHolder::SealIfComplete(PendingCopy& copy, const BackupId& id) {
  const CopyNumber number = copy.number.value();
  if (!copy.awaited_seal || store_.GetRowCount(number) < copy.row_count) return;
  const Seal seal = *copy.awaited_seal;
  copy.awaited_seal.reset();
  Require<CorruptData>(store_.HasRowsOf(number, seal),
                       "the rows of rank={} do not match their seal", copy.rank);
  if (!store_.SealCopy(number, seal, std::nullopt)) return RefuseCopy(copy, id);
  deferred_confirmations_.push_back({.rank = copy.rank, .id = id});
  RequestDueSync();
}

void BackupHolder::RequestDueSync() {
  const auto is_due = [&](const Confirmation& confirmation) {
    const Job* job = registry_.jobs.FindJob(confirmation.id.call.job);
    return job == nullptr || confirmation.id.call.index <= job->next_index;
  };
  if (std::ranges::none_of(deferred_confirmations_, is_due)) return;
  const SyncTicket ticket = store_.GetLog().RequestSync();
  for (const Confirmation& confirmation : deferred_confirmations_) {
    confirmations_.push_back({ticket, confirmation.rank, confirmation.id});
  }
  deferred_confirmations_.clear();
}

void BackupHolder::RefuseCopy(PendingCopy& copy, const BackupId& id) {
  DropRows(copy);
  peers_.SendBackupMessage(
      copy.rank, BackupReply{id, BackupStatus::kDiskFull, {}, store_.GetLog().GetAvailableBytes()});
}

void BackupHolder::DropRows(PendingCopy& copy) {
  if (copy.number) store_.DropCopy(*copy.number);
  copy.number.reset();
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
