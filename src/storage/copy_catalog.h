#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/retention_ledger.h"
#include "storage/segment.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Results of an undecided step.
struct PendingCopy {
  std::unique_ptr<Segment> segment;
  Epoch last_used_epoch = 0;  // The latest epoch in which the source has worked on this attempt.
};

// Owns the segment files of one machine: pending copies, committed copies, and free files.
class CopyCatalog {
 public:
  using PendingCopies = std::map<AttemptId, PendingCopy>;
  using CommittedCopies = std::map<ResultId, std::unique_ptr<Segment>>;

  // Verifies all segment files on `disk`. Incomplete and corrupt ones become free files, and
  // empty ones are added up to the number that a healthy cluster needs.
  CopyCatalog(const ClusterConfig& config, std::uint64_t incarnation, Disk& disk);

  // Returns an empty segment that the catalog does not list until it is added.
  [[nodiscard]] std::unique_ptr<Segment> CreateSegment(const AttemptId& id,
                                                       std::uint32_t token_count);
  void RecycleSegment(std::unique_ptr<Segment> segment);

  [[nodiscard]] PendingCopy* FindPending(const AttemptId& id);
  PendingCopy& CreatePending(const AttemptId& id, std::uint32_t token_count);
  [[nodiscard]] const PendingCopies& GetPendingCopies() const { return pending_; }
  void DropPendingIf(const std::function<bool(const PendingCopy&)>& predicate);

  // Commits the pending copies that match `outcome` and drops all other copies of its step.
  void ApplyOutcome(const Outcome& outcome);
  // Commits a pending copy that matches `commit`, and returns true if there is one.
  bool CommitPending(const CommitRecord& commit);
  // Requires a segment with a commit record. A duplicate is recycled.
  void AddCommitted(std::unique_ptr<Segment> segment);
  [[nodiscard]] Segment* FindCommitted(ResultId id);
  [[nodiscard]] const CommittedCopies& GetCommittedCopies() const { return committed_; }
  void DropCommitted(ResultId id);
  void DropExpired(const RetentionLedger& ledger);
  // Writes the commit records that are only in memory.
  void StoreCommits();

 private:
  [[nodiscard]] std::string MakeFileName();
  void RecycleFile(const std::string& file_name);
  PendingCopies::iterator MoveToCommitted(PendingCopies::iterator entry,
                                          const CommitRecord& commit);
  CommittedCopies::iterator EraseCommitted(CommittedCopies::iterator entry);

  const ClusterConfig& config_;
  Disk& disk_;
  std::uint64_t nonce_counter_;
  std::uint64_t next_file_index_ = 0;
  PendingCopies pending_;
  CommittedCopies committed_;
  std::vector<std::string> free_files_;
};

}  // namespace hulmesh
