#include "replication/copy_transfer.h"

#include <utility>

namespace hulmesh {
namespace {

constexpr std::size_t kWindowBytes = 256 << 10;
// A link sends a message whole, so a larger one would delay control messages.
constexpr std::size_t kChunkBytes = 8 << 10;

}  // namespace

void CopyTransfer::EndEpoch() {
  downloads_.clear();
  syncing_repairs_.clear();
  for (const Repair& repair : std::exchange(repairs_, {})) {
    if (repair.number) store_.DropCopy(*repair.number);
  }
}

std::uint64_t CopyTransfer::StartDownload(ResultId id, MachineId holder, RowHandler handle_row,
                                          EndHandler handle_end) {
  downloads_[++download_id_] = {id, holder, std::move(handle_row), std::move(handle_end)};
  RequestWindow(download_id_);
  return download_id_;
}

void CopyTransfer::DiscardCorruptCopy(ResultId id) {
  if (catalog_.FindCopy(id)) {
    host_.LogWarning(fmt::format("the copy of step {} and rank {} is corrupt, and is dropped",
                                 id.step, id.rank));
    catalog_.DropCopy(id);
  }
  peers_.SendNotice(peers_.GetTracker(id.rank), CopyMissing{id});
}

void CopyTransfer::HandleReadRequest(const ReplyAddress& address, const ReadRequest& request) {
  const auto report_missing_copy = [this, address, id = request.id] {
    DiscardCorruptCopy(id);
    peers_.SendReply(address, ReadRequest::Reply{}, StoragePriority::kBulk);
  };
  const std::optional<CopyNumber> number = catalog_.FindCopy(request.id);
  if (!number) return report_missing_copy();
  store_.StartRead(*number, request.row_index, kWindowBytes,
                   [=, this, epoch = peers_.GetEpoch(), seal = *store_.FindSeal(*number)](
                       std::optional<std::span<const StoredRow>> rows) {
                     if (epoch != peers_.GetEpoch()) return;
                     if (!rows) return report_missing_copy();
                     SendWindow(address, request.download_id, seal, *rows);
                   });
}

void CopyTransfer::HandleRowChunk(const RowChunk& chunk) {
  const auto found = downloads_.find(chunk.download_id);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  for (Reader reader(chunk.rows); !reader.GetRemainingBytes().empty();) {
    const auto row = reader.Take<StoredRow>();
    ++download.row_count;
    download.digest += row.hash;
    download.handle_row(chunk.seal, row);
  }
}

void CopyTransfer::HandleRepairRequest(const ReplyAddress& address, RepairRequest request) {
  if (health_.IsSlow() && !request.accepts_slow_disk) {
    return peers_.SendReply(address, RepairRequest::Reply::kDiskSlow);
  }
  ContinueRepair(repairs_.insert(repairs_.end(), {address, std::move(request)}));
}

void CopyTransfer::CompleteSyncedRepairs() {
  for (; !syncing_repairs_.empty() && store_.GetLog().IsSynced(syncing_repairs_.front().ticket);
       syncing_repairs_.pop_front()) {
    peers_.SendReply(syncing_repairs_.front().address, RepairRequest::Reply::kSynced);
  }
}

void CopyTransfer::SendWindow(const ReplyAddress& address, std::uint64_t download_id,
                              const Seal& seal, std::span<const StoredRow> rows) {
  Bytes chunk;
  for (const StoredRow& row : rows) {
    Writer(chunk).Write(row);
    if (chunk.size() < kChunkBytes && &row != &rows.back()) continue;
    peers_.SendNotice(address.machine, RowChunk{download_id, seal, chunk}, StoragePriority::kBulk);
    chunk.clear();
  }
  peers_.SendReply(address, ReadRequest::Reply{seal}, StoragePriority::kBulk);
}

void CopyTransfer::RequestWindow(std::uint64_t download_id) {
  const Download& download = downloads_.at(download_id);
  const std::uint32_t first_index = download.row_count;
  peers_.SendRequest(download.holder, ReadRequest{download_id, download.id, first_index},
                     [this, download_id, first_index](const ReadRequest::Reply& reply) {
                       const auto found = downloads_.find(download_id);
                       if (found == downloads_.end()) return;
                       const std::optional<Seal>& seal = reply.seal;
                       const std::uint32_t row_count = found->second.row_count;
                       if (seal && row_count > first_index && row_count < seal->row_count) {
                         return RequestWindow(download_id);
                       }
                       const Download ended = std::move(downloads_.extract(found).mapped());
                       const bool is_complete = seal && seal->rank == ended.id.rank &&
                                                row_count == seal->row_count &&
                                                ended.digest == seal->summary.digest;
                       ended.handle_end(is_complete ? &*seal : nullptr);
                     });
}

void CopyTransfer::ContinueRepair(std::list<Repair>::iterator repair) {
  std::vector<MachineId>& holders = repair->request.holders;
  if (catalog_.FindCopy(repair->request.id)) {
    syncing_repairs_.push_back({store_.GetLog().RequestSync(), repair->address});
  } else if (repair->is_disk_full) {
    peers_.SendReply(repair->address, RepairRequest::Reply::kDiskFull);
  } else if (holders.empty()) {
    peers_.SendReply(repair->address, RepairRequest::Reply::kUnavailable);
  } else {
    const auto store_row = [this, repair](const Seal& seal, const StoredRow& row) {
      OpenRepairCopy(*repair, seal);
      if (!repair->is_disk_full && !store_.AppendRow(repair->number.value(), row)) {
        repair->is_disk_full = true;
      }
    };
    StartDownload(repair->request.id, holders.back(), store_row,
                  [this, repair](const Seal* seal) { EndRepairDownload(repair, seal); });
    holders.pop_back();
    return;
  }
  repairs_.erase(repair);
}

void CopyTransfer::OpenRepairCopy(Repair& repair, const Seal& seal) {
  if (repair.number || repair.is_disk_full) return;
  Require<CorruptData>(seal.row_count <= kMaxBatchTokenCount, "row_count={} is above {}",
                       seal.row_count, kMaxBatchTokenCount);
  repair.number = store_.BeginCopy(seal.row_count);
  repair.is_disk_full = !repair.number;
}

void CopyTransfer::EndRepairDownload(std::list<Repair>::iterator repair, const Seal* seal) {
  if (seal != nullptr) OpenRepairCopy(*repair, *seal);
  if (const std::optional<CopyNumber> number = std::exchange(repair->number, std::nullopt)) {
    const ResultId id = repair->request.id;
    const bool is_complete = seal != nullptr && !repair->is_disk_full;
    if (is_complete && store_.SealCopy(*number, *seal, id.step)) {
      catalog_.AddCopy(id, seal->call.job, *number);
    } else {
      repair->is_disk_full |= is_complete;
      store_.DropCopy(*number);
    }
  }
  ContinueRepair(repair);
}

}  // namespace hulmesh
