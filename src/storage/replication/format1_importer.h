#pragma once

#include <vector>

#include "storage/format/format1.h"
#include "storage/replication/archive_client.h"
#include "storage/replication/copy_catalog.h"
#include "storage/replication/store_peers.h"

namespace hulmesh {

// Converts the files of format version 1 to the result log, and removes each once its content is
// synced there. It first checks them against etcd, since they do not name their cluster.
class Format1Importer {
 public:
  // Reads the files, and changes none.
  Format1Importer(StorePeers& peers, Disk& disk, CopyStore& store, CopyCatalog& catalog,
                  ArchiveClient& archive);

  [[nodiscard]] const Checkpoint& GetCheckpoint() const { return checkpoint_; }
  // `step_count` is the number of steps that the cluster has decided in format version 1. This
  // method or the handlers that it passes to the archive throw IoError for a foreign directory.
  void StartVerification(std::uint64_t step_count);
  [[nodiscard]] bool IsVerified() const { return state_ >= State::kVerified; }
  // Converts or removes the next file. Requires IsVerified and an open log.
  void Poll();
  [[nodiscard]] bool HasWork() const;
  [[nodiscard]] bool IsComplete() const { return state_ == State::kComplete; }
  // Version 1 has its releases only in the machines' files, and a machine that was absent lacks
  // some. This has the root record them in the decision log, and then removes those files. Call it
  // in each epoch, once IsComplete.
  void LogReleases();
  [[nodiscard]] bool IsReleased(StepId step) const { return ledger_.released_steps.Contains(step); }

 private:
  enum class State : std::uint8_t { kNew, kVerifying, kVerified, kConverting, kComplete };
  struct CopyFile {
    FileDescription file;
    format1::Copy copy;  // Without its rows.
    bool is_verified = false;
  };

  void RequireMatch(bool matches, std::string_view subject, StepId step) const;
  void CompareOutcomes(const std::vector<KeyValue>& values);
  void CompareCommit(const format1::CommitRecord& commit);
  // Checks the copies from `index` on that are older than the outcomes.
  void CompareSummaries(std::size_t index);
  void ImportReceipts();
  void ImportCopy(const CopyFile& copy_file);

  StorePeers& peers_;
  const MachineId machine_;
  Disk& disk_;
  CopyStore& store_;
  CopyCatalog& catalog_;
  ArchiveClient& archive_;
  State state_ = State::kNew;
  Checkpoint checkpoint_;
  format1::RetentionLedger ledger_;
  std::vector<CopyFile> copies_;
  std::vector<std::string> unused_files_;  // To be removed after the sync of `ticket_`.
  std::vector<std::string> metadata_files_;
  std::vector<std::string>
      release_files_;  // To be removed once the releases are in the decision log.
  SyncTicket ticket_ = 0;
};

}  // namespace hulmesh
