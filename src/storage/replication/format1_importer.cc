#include "storage/replication/format1_importer.h"

#include <algorithm>
#include <utility>

namespace hulmesh {

Format1Importer::Format1Importer(StorePeers& peers, Disk& disk, CopyStore& store,
                                 CopyCatalog& catalog, ArchiveClient& archive)
    : peers_(peers),
      machine_(peers.GetMachine()),
      disk_(disk),
      store_(store),
      catalog_(catalog),
      archive_(archive) {
  std::array<Bytes, 2> checkpoints;
  std::array<Bytes, 2> ledgers;
  for (const FileDescription& file : disk.ListFiles()) {
    for (std::size_t index = 0; index < checkpoints.size(); ++index) {
      const bool is_checkpoint = file.name == format1::kCheckpointNames[index];
      if (!is_checkpoint && file.name != format1::kRetentionNames[index]) continue;
      (is_checkpoint ? checkpoints : ledgers)[index] = ReadFileContent(disk, file);
      metadata_files_.push_back(file.name);
    }
    if (!format1::IsCopyName(file.name)) continue;
    if (auto copy = format1::DecodeCopy(ReadFileContent(disk, file), file.name)) {
      copy->rows = std::vector<TokenResult>();
      copies_.push_back({file, std::move(*copy)});
    } else {
      unused_files_.push_back(file.name);
    }
  }
  checkpoint_ = format1::DecodeCheckpoint(checkpoints);
  ledger_ = format1::DecodeRetentionLedger(ledgers);
  if (copies_.empty() && unused_files_.empty() && metadata_files_.empty()) {
    state_ = State::kComplete;
  }
}

void Format1Importer::StartVerification(std::uint64_t step_count) {
  if (state_ != State::kNew) return;
  state_ = State::kVerifying;
  RequireMatch(checkpoint_.decided_step_count <= step_count, "its checkpoint",
               checkpoint_.decided_step_count - 1);
  RangeSet decided_releases;
  for (const auto& [begin, end] : ledger_.released_steps.GetRanges()) {
    if (begin < step_count) decided_releases.InsertRange({begin, std::min(end, step_count)});
  }
  ledger_.released_steps = std::move(decided_releases);
  for (const auto& [file, copy, is_verified] : copies_) {
    if (copy.step) RequireMatch(*copy.step < step_count, file.name, *copy.step);
  }
  archive_.ReadRanges({format1::MakeMissedCommitRange(machine_), format1::MakeOutcomeRange()},
                      [this](const std::vector<KeyValue>& values) { CompareOutcomes(values); });
}

void Format1Importer::Poll() {
  if (!HasWork()) return;
  if (std::exchange(state_, State::kConverting) == State::kVerified) ImportReceipts();
  for (const std::string& name : std::exchange(unused_files_, {})) disk_.RemoveFile(name);
  if (!copies_.empty()) {
    ImportCopy(copies_.back());
    unused_files_.push_back(copies_.back().file.name);
    copies_.pop_back();
  } else if (!metadata_files_.empty()) {
    if (store_.WriteState()) {
      (ledger_.released_steps.IsEmpty() ? unused_files_ : release_files_) = metadata_files_;
    }
    metadata_files_.clear();
  } else {
    state_ = State::kComplete;
  }
  ticket_ = store_.GetLog().RequestSync();
}

bool Format1Importer::HasWork() const {
  return IsVerified() && !IsComplete() && store_.GetLog().IsSynced(ticket_);
}

void Format1Importer::LogReleases() {
  if (ledger_.released_steps.IsEmpty()) return;
  peers_.SendRequest(peers_.GetRoot(), LogReleaseRequest{ledger_.released_steps},
                     [this](EmptyReply) {
                       ledger_.released_steps = {};
                       for (const std::string& name : std::exchange(release_files_, {}))
                         disk_.RemoveFile(name);
                     });
}

void Format1Importer::RequireMatch(bool matches, std::string_view subject, StepId step) const {
  Require<IoError>(matches,
                   "the data directory {} belongs to another cluster: {} contradicts the recorded "
                   "outcome of step {}. It is left unchanged; move it away to start this machine",
                   disk_.GetName(), subject, step);
}

void Format1Importer::CompareOutcomes(const std::vector<KeyValue>& values) {
  for (const auto& [key, value] : values) {
    if (!key.starts_with(format1::MakeOutcomeRange().begin)) {
      for (const auto& commit : Decode<std::vector<format1::CommitRecord>>(value)) {
        CompareCommit(commit);
      }
      continue;
    }
    const auto outcome = Decode<format1::StepOutcome>(value);
    if (outcome.step + 1 == checkpoint_.decided_step_count) {
      RequireMatch(HashBytes(value) == checkpoint_.log_hash, "its checkpoint", outcome.step);
    }
    for (const format1::RankResult& result : outcome.results) {
      CompareCommit({outcome.step, outcome.key, result});
    }
    for (const auto& [file, copy, is_verified] : copies_) {
      RequireMatch(copy.step != outcome.step || is_verified, file.name, outcome.step);
    }
  }
  CompareSummaries(0);
}

void Format1Importer::CompareCommit(const format1::CommitRecord& commit) {
  for (auto& [file, copy, is_verified] : copies_) {
    if (copy.rank != commit.result.rank) continue;
    const bool matches = copy.key == commit.key && copy.summary == commit.result.summary;
    RequireMatch(matches || copy.step != commit.step, file.name, commit.step);
    if (!matches || copy.step.value_or(commit.step) != commit.step) continue;
    copy.step = commit.step;
    is_verified = true;
  }
}

void Format1Importer::CompareSummaries(std::size_t index) {
  while (index < copies_.size() && (!copies_[index].copy.step || copies_[index].is_verified)) {
    ++index;
  }
  if (index == copies_.size()) {
    state_ = State::kVerified;
    return;
  }
  const StepId step = copies_[index].copy.step.value();
  archive_.ReadRanges(
      format1::MakeSummaryReads(step), [this, index, step](const std::vector<KeyValue>& values) {
        const std::optional<format1::StepSummary> summary = format1::DecodeSummary(values, step);
        RequireMatch(!summary || summary->ranks.Contains(copies_[index].copy.rank),
                     copies_[index].file.name, step);
        CompareSummaries(index + 1);
      });
}

void Format1Importer::ImportReceipts() {
  for (const auto& [rank, steps] : ledger_.received_steps) store_.AddReceipt({rank, steps});
}

void Format1Importer::ImportCopy(const CopyFile& copy_file) {
  const auto& [file, header, is_verified] = copy_file;
  if (!header.step) return;
  const ResultId id{*header.step, header.rank};
  if (catalog_.FindCopy(id) || ledger_.released_steps.Contains(id.step) ||
      (id.step < ledger_.first_recent_step && ledger_.received_steps[id.rank].Contains(id.step))) {
    return;
  }
  const Bytes content = ReadFileContent(disk_, file);
  const std::optional<format1::Copy> copy = format1::DecodeCopy(content, file.name);
  if (!copy) return;
  const CopyNumber number = store_.BeginUnreservedCopy();
  Bytes buffer;
  const Seal seal{
      .rank = id.rank, .row_count = copy->summary.token_count, .summary = copy->summary};
  const bool is_stored = std::ranges::all_of(copy->rows, [&](const TokenResult& result) {
    return store_.AppendRow(number, EncodeStoredRow(result, /*compresses=*/true, buffer));
  });
  Require<IoError>(is_stored && store_.SealCopy(number, seal, id.step),
                   "converting {} in {} to storage format version {} needs {} bytes, but the disk "
                   "is full",
                   file.name, disk_.GetName(), kStorageFormatVersion, 2 * file.size);
  catalog_.AddCopy(id, 0, number);
}

}  // namespace hulmesh
