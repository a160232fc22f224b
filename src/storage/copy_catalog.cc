#include "storage/copy_catalog.h"

#include <algorithm>
#include <charconv>
#include <utility>

namespace hulmesh {
namespace {

// Creating a file costs far more than a step's writes, and overwriting one whose pages are cached
// needs no allocation in the kernel. Measurements: journal/result-storage.md.
constexpr std::size_t kMaxFreeFileCount = 32;

}  // namespace

CopyCatalog::CopyCatalog(const ClusterConfig& config, std::uint64_t incarnation, Disk& disk)
    : config_(config), disk_(disk), nonce_counter_(MixBits(incarnation)) {
  std::vector<std::string> unused_files;
  for (const std::string& name : disk.ListFiles()) {
    if (!name.starts_with(Segment::kFilePrefix)) continue;
    std::uint64_t file_index = 0;
    std::from_chars(name.data() + Segment::kFilePrefix.size(), name.data() + name.size(),
                    file_index);
    next_file_index_ = std::max(next_file_index_, file_index + 1);

    auto segment = Segment::Recover(disk, name, config.GetResultRowBytes(), config.fsync);
    if (!segment || segment->GetHeader().id.rank >= config.GetMachineCount()) {
      unused_files.push_back(name);
    } else if (segment->GetCommit()) {
      AddCommitted(std::move(segment));
    } else if (PendingCopy& copy = pending_[segment->GetHeader().id]; !copy.segment) {
      copy.segment = std::move(segment);
    } else {
      unused_files.push_back(name);
    }
  }
  // The first steps find their files ready, as all later ones do.
  const std::size_t expected_file_count = std::min<std::size_t>(
      kMaxFreeFileCount, config.copy_count * (config.retained_step_count + config.window + 1UL));
  while (unused_files.size() + free_files_.size() + pending_.size() + committed_.size() <
         expected_file_count) {
    disk.WriteFile(unused_files.emplace_back(MakeFileName()), 0, {});
  }
  std::ranges::reverse(unused_files);  // The last free file is used first.
  for (const std::string& name : unused_files) RecycleFile(name);
}

std::unique_ptr<Segment> CopyCatalog::CreateSegment(const AttemptId& id,
                                                    std::uint32_t token_count) {
  if (free_files_.empty()) free_files_.push_back(MakeFileName());
  const SegmentHeader header{.nonce = MixBits(++nonce_counter_),
                             .id = id,
                             .token_count = token_count,
                             .row_bytes = static_cast<std::uint32_t>(config_.GetResultRowBytes())};
  auto segment = std::make_unique<Segment>(disk_, free_files_.back(), header, config_.fsync);
  free_files_.pop_back();
  return segment;
}

void CopyCatalog::RecycleSegment(std::unique_ptr<Segment> segment) {
  RecycleFile(segment->GetFileName());
}

PendingCopy* CopyCatalog::FindPending(const AttemptId& id) {
  const auto found = pending_.find(id);
  return found == pending_.end() ? nullptr : &found->second;
}

PendingCopy& CopyCatalog::CreatePending(const AttemptId& id, std::uint32_t token_count) {
  const auto [entry, is_new] = pending_.emplace(id, PendingCopy{CreateSegment(id, token_count)});
  HULMESH_CHECK(is_new, "rank={} attempt={} exists", id.rank, id.attempt);
  return entry->second;
}

void CopyCatalog::DropPendingIf(const std::function<bool(const PendingCopy&)>& predicate) {
  std::erase_if(pending_, [&](const auto& entry) {
    if (!predicate(entry.second)) return false;
    RecycleFile(entry.second.segment->GetFileName());
    return true;
  });
}

void CopyCatalog::ApplyOutcome(const Outcome& outcome) {
  // A recovered commit record counts only if the recorded outcome agrees with it.
  auto committed = committed_.lower_bound({outcome.step, 0});
  while (committed != committed_.end() && committed->first.step == outcome.step) {
    const RankResult* result = outcome.FindResult(committed->first.rank);
    const bool matches = result != nullptr && committed->second->Matches(*result);
    committed = matches ? std::next(committed) : EraseCommitted(committed);
  }

  auto pending = pending_.lower_bound({.key = outcome.key});
  while (pending != pending_.end() && pending->first.key == outcome.key) {
    const RankResult* result = outcome.FindResult(pending->first.rank);
    if (result != nullptr && pending->second.segment->Matches(*result)) {
      pending = MoveToCommitted(pending, {outcome.step, outcome.key, *result});
    } else {
      RecycleSegment(std::move(pending->second.segment));
      pending = pending_.erase(pending);
    }
  }
}

bool CopyCatalog::CommitPending(const CommitRecord& commit) {
  const auto pending = std::ranges::find_if(pending_, [&](const auto& entry) {
    return entry.first.key == commit.key && entry.second.segment->Matches(commit.result);
  });
  if (pending == pending_.end()) return false;
  MoveToCommitted(pending, commit);
  return true;
}

CopyCatalog::PendingCopies::iterator CopyCatalog::MoveToCommitted(PendingCopies::iterator entry,
                                                                  const CommitRecord& commit) {
  entry->second.segment->SetCommit(commit);
  AddCommitted(std::move(entry->second.segment));
  return pending_.erase(entry);
}

void CopyCatalog::AddCommitted(std::unique_ptr<Segment> segment) {
  const std::optional<CommitRecord>& commit = segment->GetCommit();
  HULMESH_CHECK(commit.has_value(), "file={} has no commit record", segment->GetFileName());
  std::unique_ptr<Segment>& entry = committed_[commit->GetResultId()];
  if (entry) {
    RecycleSegment(std::move(segment));
  } else {
    entry = std::move(segment);
  }
}

Segment* CopyCatalog::FindCommitted(ResultId id) {
  const auto found = committed_.find(id);
  return found == committed_.end() ? nullptr : found->second.get();
}

void CopyCatalog::DropCommitted(ResultId id) {
  if (const auto found = committed_.find(id); found != committed_.end()) EraseCommitted(found);
}

void CopyCatalog::DropExpired(const RetentionLedger& ledger) {
  for (auto entry = committed_.begin(); entry != committed_.end();) {
    entry = ledger.IsExpired(entry->first) ? EraseCommitted(entry) : std::next(entry);
  }
}

void CopyCatalog::StoreCommits() {
  for (const auto& [id, segment] : committed_) segment->StoreCommit();
}

std::string CopyCatalog::MakeFileName() {
  return fmt::format("{}{}", Segment::kFilePrefix, next_file_index_++);
}

void CopyCatalog::RecycleFile(const std::string& file_name) {
  if (free_files_.size() < kMaxFreeFileCount) {
    free_files_.push_back(file_name);
  } else {
    disk_.RemoveFile(file_name);
  }
}

CopyCatalog::CommittedCopies::iterator CopyCatalog::EraseCommitted(
    CommittedCopies::iterator entry) {
  RecycleFile(entry->second->GetFileName());
  return committed_.erase(entry);
}

}  // namespace hulmesh
