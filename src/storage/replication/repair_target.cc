#include "storage/replication/repair_target.h"

#include <utility>

namespace hulmesh {
namespace {

using Reply = RepairRequest::Reply;

}  // namespace

void RepairTarget::EndEpoch() {
  syncing_copies_.clear();
  for (auto& [id, repair] : repairs_) repair.address.reset();
}

void RepairTarget::HandleRequest(const ReplyAddress& address, RepairRequest request) {
  if (request.action == RepairRequest::Action::kDrop) {
    catalog_.DropCopy(request.id);
    return peers_.SendReply(address, Reply::kUnavailable);
  }
  const Duration timeout = ScaleTimeout(kDiskTimeout, request.timeout_count);
  if ((health_.IsSlow() && !request.accepts_slow_disk) ||
      now_ >= health_.GetStallDeadline(timeout)) {
    return peers_.SendReply(address, Reply::kDiskSlow);
  }
  if (request.action == RepairRequest::Action::kVerify) {
    return VerifyCopy({request.id, address, timeout}, request.timeout_count);
  }
  const auto [entry, is_new] = repairs_.try_emplace(request.id);
  entry->second.address = address;
  entry->second.request = std::move(request);
  if (is_new) ContinueRepair(entry->first);
}

void RepairTarget::Poll(Time now) {
  now_ = now;
  std::vector<ResultId> downloaded_ids;
  for (auto& [id, repair] : repairs_) {
    if (repair.seal) downloaded_ids.push_back(id);
    if (!repair.address || now < GetBacklogDeadline(repair)) continue;
    peers_.SendReply(*repair.address, Reply::kDiskSlow);
    repair.address.reset();
  }
  for (const ResultId id : downloaded_ids) SealCopy(id);
  const ResultLog& log = store_.GetLog();
  for (; !syncing_copies_.empty() && log.IsSynced(syncing_copies_.front().ticket);
       syncing_copies_.pop_front()) {
    ReportCopy(syncing_copies_.front());
  }
  for (SyncingCopy& copy : syncing_copies_) {
    if (!copy.address || now < log.GetSyncDeadline(copy.timeout)) continue;
    peers_.SendReply(*copy.address, Reply::kDiskSlow);
    copy.address.reset();
  }
}

Time RepairTarget::GetNextDeadline() const {
  Time deadline = kNever;
  for (const auto& [id, repair] : repairs_) {
    if (repair.address) deadline = std::min(deadline, GetBacklogDeadline(repair));
  }
  for (const SyncingCopy& copy : syncing_copies_) {
    if (copy.address) deadline = std::min(deadline, store_.GetLog().GetSyncDeadline(copy.timeout));
  }
  return deadline;
}

Time RepairTarget::GetBacklogDeadline(const Repair& repair) const {
  return store_.GetBacklogDeadline(ScaleTimeout(kDiskTimeout, repair.request.timeout_count));
}

// A download from this machine checks each row and the digest, and drops a corrupt copy.
void RepairTarget::VerifyCopy(const SyncingCopy& copy, std::uint8_t timeout_count) {
  const auto end_download = [this, copy, epoch = peers_.GetEpoch()](DownloadStatus status,
                                                                    const Seal* /*seal*/) {
    if (epoch != peers_.GetEpoch()) return;
    if (status == DownloadStatus::kComplete) return AwaitSync(copy);
    peers_.SendReply(copy.address.value(), Reply::kUnavailable);
  };
  transfer_.StartDownload({copy.id, peers_.GetMachine(), timeout_count,
                           [](const Seal&, const StoredRow&) {}, end_download});
}

void RepairTarget::ContinueRepair(ResultId id) {
  Repair& repair = repairs_.at(id);
  std::vector<MachineId>& holders = repair.request.holders;
  std::erase_if(holders, [&](MachineId holder) { return !peers_.IsMember(holder); });
  std::optional<DirectSource>& direct_source = repair.request.direct_source;
  if (catalog_.FindCopy(id)) {
    AwaitSync({id, repair.address, ScaleTimeout(kDiskTimeout, repair.request.timeout_count)});
  } else if (!repair.is_disk_full && (!holders.empty() || direct_source)) {
    const auto store_row = [this, &repair](const Seal& seal, const StoredRow& row) {
      OpenCopy(repair, seal);
      repair.is_disk_full = repair.is_disk_full || !store_.AppendRow(repair.number.value(), row);
    };
    CopyTransfer::DownloadRequest download{id, kNoMachine, repair.request.timeout_count, store_row,
                                           std::bind_front(&RepairTarget::EndDownload, this, id)};
    if (direct_source) {
      download.holder = direct_source->machine;
      download.direct_key = direct_source->key;
      direct_source.reset();
    } else {
      download.holder = holders.back();
      holders.pop_back();
    }
    transfer_.StartDownload(std::move(download));
    return;
  } else if (repair.address) {
    if (repair.is_disk_full) health_.MarkFull(repair.row_count);
    const Reply source_reply = repair.has_slow_source ? Reply::kSourceSlow : Reply::kUnavailable;
    peers_.SendReply(*repair.address, repair.is_disk_full ? Reply::kDiskFull : source_reply);
  }
  repairs_.erase(id);
}

void RepairTarget::OpenCopy(Repair& repair, const Seal& seal) {
  if (repair.number || repair.is_disk_full) return;
  Require<CorruptData>(seal.row_count <= kMaxBatchTokenCount, "row_count={} is above {}",
                       seal.row_count, kMaxBatchTokenCount);
  if (!peers_.AdmitCopy(seal.row_count)) repair.number = store_.BeginCopy(seal.row_count);
  repair.row_count = seal.row_count;
  repair.is_disk_full = !repair.number;
}

void RepairTarget::EndDownload(ResultId id, DownloadStatus status, const Seal* seal) {
  Repair& repair = repairs_.at(id);
  repair.has_slow_source |= status == DownloadStatus::kDiskSlow;
  if (seal != nullptr) OpenCopy(repair, *seal);
  if (seal != nullptr && !repair.is_disk_full) {
    repair.seal = *seal;
    return SealCopy(id);
  }
  if (const auto number = std::exchange(repair.number, std::nullopt)) store_.DropCopy(*number);
  ContinueRepair(id);
}

void RepairTarget::SealCopy(ResultId id) {
  Repair& repair = repairs_.at(id);
  const CopyNumber number = repair.number.value();
  const Seal seal = repair.seal.value();
  if (store_.GetSpaceState(number) == SpaceState::kAvailable &&
      store_.SealCopy(number, seal, id.step)) {
    catalog_.AddCopy(id, seal.call.job, number);
  } else if (store_.GetSpaceState(number) == SpaceState::kAwaited) {
    return;
  } else {
    repair.is_disk_full = true;
    store_.DropCopy(number);
  }
  repair.number.reset();
  repair.seal.reset();
  ContinueRepair(id);
}

void RepairTarget::AwaitSync(SyncingCopy copy) {
  copy.ticket = store_.GetLog().RequestSync();
  syncing_copies_.push_back(copy);
}

// The copy may have been dropped meanwhile, or even replaced.
void RepairTarget::ReportCopy(const SyncingCopy& copy) {
  const std::optional<CopyDescription> description = catalog_.DescribeSyncedCopy(copy.id);
  if (copy.address) {
    peers_.SendReply(*copy.address, description ? Reply::kSynced : Reply::kUnavailable);
  } else if (description) {
    peers_.SendRequest(peers_.GetTracker(copy.id.rank), Inventory{{copy.id.rank}, {*description}},
                       [](EmptyReply) {});
  }
}

}  // namespace hulmesh
