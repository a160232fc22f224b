#pragma once

#include <functional>
#include <optional>

#include "storage/archive_client.h"
#include "storage/backup_source.h"

namespace hulmesh {

// Settles the pending copies of earlier epochs. A copy whose outcome left the history while this
// machine was absent is committed with its record from the outcome archive. Only then are the
// copies dropped that no source claims in the new epoch.
class CopyIdentifier {
 public:
  // `handle_identified_copies` is called after the archive has added committed copies.
  CopyIdentifier(StoreContext& context, BackupSource& source, ArchiveClient& archive,
                 std::function<void()> handle_identified_copies);

  // Requires that the requests of `archive` are canceled. `has_missed_steps` is true if steps may
  // have been decided while this machine was not a member.
  void BeginEpoch(bool has_missed_steps);
  // Requires a machine that has caught up.
  void Poll(Time now);

  // Counts the copies, of `rank` or of all ranks, that the archive may yet show to be committed.
  [[nodiscard]] std::uint32_t CountUnidentifiedCopies(std::optional<MachineId> rank) const;

 private:
  enum class Phase : std::uint8_t { kNotStarted, kReadArchive, kAwaitClaims, kDone };

  void ApplyMissedCommits(const std::vector<KeyValue>& entries);

  StoreContext& context_;
  BackupSource& source_;
  ArchiveClient& archive_;
  std::function<void()> handle_identified_copies_;
  Phase phase_ = Phase::kNotStarted;
  bool has_missed_steps_ = false;
  Time claim_deadline_ = kNever;
};

}  // namespace hulmesh
