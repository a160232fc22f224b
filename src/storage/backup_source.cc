#include "storage/backup_source.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr std::uint64_t kResendBatchBytes = 64 << 10;

}  // namespace

BackupSource::BackupSource(StoreContext& context, std::uint64_t incarnation)
    : context_(context), next_attempt_id_(static_cast<std::uint32_t>(MixBits(incarnation))) {}

void BackupSource::BeginEpoch() {
  holders_ = context_.GetHolders(context_.machine);
  std::erase(holders_, context_.machine);
  for (auto& [key, attempt] : attempts_) {
    if (attempt.copy == nullptr) continue;
    attempt.confirmed_digests = {};
    attempt.copy->last_used_epoch = context_.epoch;
    attempt.epoch_start_offset = attempt.copy->segment->GetEndOffset();
    if (attempt.epoch_start_offset == Segment::kFirstRecordOffset) continue;
    for (const MachineId holder : holders_) {
      context_.SendMessage(holder, InventoryRequest{key, attempt.id});
    }
  }
}

void BackupSource::BeginResults(const CallId& key, std::uint32_t token_count) {
  EndResults(key);
  Attempt attempt{.id = next_attempt_id_++};
  if (token_count > 0) {
    attempt.copy =
        &context_.catalog.CreatePending({key, context_.machine, attempt.id}, token_count);
    attempt.copy->last_used_epoch = context_.epoch;
  }
  attempts_.emplace(key, attempt);
}

void BackupSource::AppendResult(const CallId& key, const TokenResult& result,
                                const BackupPaths& paths) {
  const auto found = attempts_.find(key);
  if (found == attempts_.end()) return;  // The step is already decided.
  HULMESH_CHECK(found->second.copy != nullptr, "sequence={} has no tokens", key.sequence);
  Segment& segment = *found->second.copy->segment;
  const bool is_new = segment.AppendRecord(result);
  HULMESH_CHECK(is_new, "sequence={} token_index={} is appended twice", key.sequence,
                result.token_index);
  if (context_.epoch == 0) return;
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    SendRecord(index, segment, result, paths[index]);
  }
}

std::optional<RankResult> BackupSource::GetConfirmedResult(const CallId& key) const {
  const auto found = attempts_.find(key);
  if (found == attempts_.end() || context_.epoch == 0) return std::nullopt;
  const Attempt& attempt = found->second;
  RankResult result{.rank = context_.machine};
  if (attempt.copy == nullptr) return result;

  const Segment& segment = *attempt.copy->segment;
  if (!segment.IsComplete()) return std::nullopt;
  result.token_count = segment.GetHeader().token_count;
  result.refused_count = segment.GetRefusedCount();
  result.digest = segment.GetDigest();
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    if (attempt.confirmed_digests[index] != result.digest) return std::nullopt;
    result.backup_holders[index] = holders_[index];
  }
  return result;
}

void BackupSource::EndResults(const CallId& key) {
  const auto entry = attempts_.extract(key);
  if (entry.empty()) return;
  const PendingCopy* ended_copy = entry.mapped().copy;
  if (ended_copy == nullptr || ended_copy->segment->IsComplete()) return;
  context_.catalog.DropPendingIf([&](const PendingCopy& copy) { return &copy == ended_copy; });
}

void BackupSource::HandleConfirmation(MachineId sender, const BackupConfirmation& confirmation) {
  Attempt* attempt = FindAttempt(confirmation.key, confirmation.attempt);
  const auto holder = std::ranges::find(holders_, sender);
  if (attempt == nullptr || holder == holders_.end()) return;
  attempt->confirmed_digests[holder - holders_.begin()] = confirmation.digest;
}

void BackupSource::HandleInventory(MachineId sender, const InventoryReply& inventory) {
  const Attempt* attempt = FindAttempt(inventory.key, inventory.attempt);
  const auto holder = std::ranges::find(holders_, sender);
  if (attempt == nullptr || holder == holders_.end()) return;
  Segment& segment = *attempt->copy->segment;
  const auto resend_if_missing = [&](const TokenResult& result) {
    if (ContainsToken(inventory.token_bitmap, result.token_index)) return;
    SendRecord(holder - holders_.begin(), segment, result, {});
  };
  for (std::uint64_t offset = Segment::kFirstRecordOffset; offset < attempt->epoch_start_offset;) {
    const std::optional<std::uint64_t> next_offset = segment.ReadRecords(
        offset, std::min(kResendBatchBytes, attempt->epoch_start_offset - offset),
        resend_if_missing);
    if (!next_offset) {
      throw IoError(fmt::format("file {} of a step in flight is corrupt after offset={}",
                                segment.GetFileName(), offset));
    }
    offset = *next_offset;
  }
}

void BackupSource::MarkReceived(StepId step) {
  if (!context_.IsDecided(step)) return;
  context_.ledger.AddReceivedStep({step, context_.machine});
  context_.catalog.DropExpired(context_.ledger);
  if (const Outcome* outcome = context_.host.FindOutcome(step)) {
    const RankResult* result = outcome->FindResult(context_.machine);
    if (result == nullptr || result->token_count == 0) return;
  }
  needs_receipt_.fill(true);
}

void BackupSource::SendReceipts() {
  if (context_.epoch == 0) return;
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    if (!std::exchange(needs_receipt_[index], false)) continue;
    context_.SendMessage(holders_[index], context_.MakeReceipt(context_.machine));
  }
}

BackupSource::Attempt* BackupSource::FindAttempt(const CallId& key, std::uint32_t id) {
  const auto found = attempts_.find(key);
  if (found == attempts_.end()) return nullptr;
  return found->second.id == id && found->second.copy != nullptr ? &found->second : nullptr;
}

void BackupSource::SendRecord(std::size_t holder_index, const Segment& segment,
                              const TokenResult& result, std::span<const Port> path) {
  const SegmentHeader& header = segment.GetHeader();
  message_buffer_.clear();
  AppendStorageMessage(BackupRecord{header.id.key, header.id.attempt, header.token_count, result},
                       message_buffer_);
  if (std::exchange(needs_receipt_[holder_index], false)) {
    AppendStorageMessage(context_.MakeReceipt(context_.machine), message_buffer_);
  }
  context_.host.SendStorageMessage(holders_[holder_index], StoragePriority::kBackup, path,
                                   message_buffer_);
}

}  // namespace hulmesh
