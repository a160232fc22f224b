#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "replication/copy_catalog.h"
#include "replication/disk_health.h"
#include "replication/store_peers.h"

namespace hulmesh {

// Moves committed copies between machines, for fetches and for repair. The receiver pulls one
// window at a time, and the sender keeps no state.
class CopyTransfer {
 public:
  using RowHandler = std::function<void(const Seal&, const StoredRow&)>;
  // Gets nullptr if the holder has no intact copy.
  using EndHandler = std::function<void(const Seal*)>;

  CopyTransfer(StorageHost& host, StorePeers& peers, CopyStore& store, CopyCatalog& catalog,
               const DiskHealth& health)
      : host_(host), peers_(peers), store_(store), catalog_(catalog), health_(health) {}

  // Ends all downloads and repairs, without calling their handlers.
  void EndEpoch();
  // Returns an id for CancelDownload. The handlers are called later.
  std::uint64_t StartDownload(ResultId id, MachineId holder, RowHandler handle_row,
                              EndHandler handle_end);
  void CancelDownload(std::uint64_t download_id) { downloads_.erase(download_id); }
  // Drops this machine's copy, and tells the tracker.
  void DiscardCorruptCopy(ResultId id);

  void HandleReadRequest(const ReplyAddress& address, const ReadRequest& request);
  void HandleRowChunk(const RowChunk& chunk);
  void HandleRepairRequest(const ReplyAddress& address, RepairRequest request);
  void CompleteSyncedRepairs();

 private:
  struct Download {
    ResultId id;
    MachineId holder = 0;
    RowHandler handle_row;
    EndHandler handle_end;
    std::uint32_t row_count = 0;
    std::uint64_t digest = 0;
  };
  struct Repair {
    ReplyAddress address;
    RepairRequest request;
    std::optional<CopyNumber> number;
    bool is_disk_full = false;
  };
  struct SyncingRepair {
    SyncTicket ticket = 0;
    ReplyAddress address;
  };

  void SendWindow(const ReplyAddress& address, std::uint64_t download_id, const Seal& seal,
                  std::span<const StoredRow> rows);
  void RequestWindow(std::uint64_t download_id);
  void ContinueRepair(std::list<Repair>::iterator repair);
  void OpenRepairCopy(Repair& repair, const Seal& seal);
  void EndRepairDownload(std::list<Repair>::iterator repair, const Seal* seal);

  StorageHost& host_;
  StorePeers& peers_;
  CopyStore& store_;
  CopyCatalog& catalog_;
  const DiskHealth& health_;
  std::uint64_t download_id_ = 0;
  std::map<std::uint64_t, Download> downloads_;
  std::list<Repair> repairs_;
  std::deque<SyncingRepair> syncing_repairs_;
};

}  // namespace hulmesh
