#pragma once

#include <deque>
#include <map>

#include "storage/replication/copy_transfer.h"
#include "storage/replication/disk_health.h"

namespace hulmesh {

// Makes, verifies and drops this machine's copies for their trackers. A repair outlasts its
// request, which ends with the epoch or with a timeout, and the tracker then learns of the copy
// from an Inventory.
class RepairTarget {
 public:
  RepairTarget(StorePeers& peers, CopyStore& store, CopyCatalog& catalog, CopyTransfer& transfer,
               DiskHealth& health)
      : peers_(peers), store_(store), catalog_(catalog), transfer_(transfer), health_(health) {}

  void EndEpoch();
  void HandleRequest(const ReplyAddress& address, RepairRequest request);
  // Has a copy of the catalog synced, and then reports it to its tracker, unless the epoch ends.
  void ReportAfterSync(ResultId id) { AwaitSync({id}); }
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Repair {
    std::optional<ReplyAddress> address;  // Empty after the request's epoch.
    RepairRequest request;                // With the holders that remain to be tried.
    std::optional<CopyNumber> number;
    std::uint32_t row_count = 0;  // Known once the first row has arrived.
    bool is_disk_full = false;
    bool has_slow_source = false;
    std::optional<Seal> seal;  // Of a complete download whose copy awaits space.
  };
  struct SyncingCopy {
    ResultId id;
    std::optional<ReplyAddress> address;  // Empty if no request waits.
    Duration timeout{};
    SyncTicket ticket = 0;
  };

  void VerifyCopy(const SyncingCopy& copy, std::uint8_t timeout_count);
  void ContinueRepair(ResultId id);
  void OpenCopy(Repair& repair, const Seal& seal);
  // Seals the copy of a repair that has a `seal`, unless it still awaits space.
  void SealCopy(ResultId id);
  [[nodiscard]] Time GetBacklogDeadline(const Repair& repair) const;
  void EndDownload(ResultId id, DownloadStatus status, const Seal* seal);
  void AwaitSync(SyncingCopy copy);
  void ReportCopy(const SyncingCopy& copy);

  StorePeers& peers_;
  CopyStore& store_;
  CopyCatalog& catalog_;
  CopyTransfer& transfer_;
  DiskHealth& health_;
  Time now_{};
  std::map<ResultId, Repair> repairs_;  // Each has a download or a `seal`.
  std::deque<SyncingCopy> syncing_copies_;
};

}  // namespace hulmesh
