#include "storage/replication/copy_transfer.h"

#include <utility>

#include "storage/replication/read_window.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxWindowBytes = 4 << 20;
// After a drop, each complete window adds a chunk, or this fraction of itself if that is more.
constexpr std::size_t kWindowGrowthDivisor = 8;
// A fetch's window grows only from this round trip on.
constexpr Duration kLongRoundTripTime = std::chrono::milliseconds(20);
constexpr std::size_t kMaxUnreadBytes = 1 << 20;
constexpr Duration kMinPauseTime = std::chrono::microseconds(200);
// No event says that memory has become free.
constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(1);

// The last timeout is unlimited, since the requester would repeat that attempt without a delay.
Duration GetReadTimeout(const ReadRequest& request) {
  return request.timeout_count < kMaxTimeoutCount
             ? ScaleTimeout(kTransferTimeout, request.timeout_count)
             : kNever;
}

}  // namespace

void CopyTransfer::Download::AddRow(const Seal& seal, const StoredRow& row) {
  ++row_count;
  digest += row.hash;
  request.handle_row(seal, row);
}

void CopyTransfer::Download::ResizeWindow(Duration window_duration) {
  if (window_bytes < kInitialWindowBytes) return;
  min_window_duration = std::min(min_window_duration, window_duration);
  const bool is_latency_bound =
      min_window_duration >= kLongRoundTripTime && window_duration <= min_window_duration * 3 / 2;
  window_bytes = std::clamp(is_latency_bound ? 2 * window_bytes : window_bytes / 2,
                            kInitialWindowBytes, kMaxWindowBytes);
}

void CopyTransfer::EndEpoch() {
  waiting_requests_.clear();
  for (PendingRead& read : reads_) read.address.reset();
}

void CopyTransfer::BeginEpoch() {
  std::vector<std::uint64_t> download_ids;
  download_ids.reserve(downloads_.size());
  for (const auto& [id, download] : downloads_) download_ids.push_back(id);
  for (const std::uint64_t id : download_ids) {
    const DownloadRequest& request = downloads_.at(id).request;
    if (request.direct_key || peers_.IsMember(request.holder)) {
      RequestWindow(id);
    } else {
      EndDownload(id, DownloadStatus::kInterrupted);
    }
  }
}

std::uint64_t CopyTransfer::StartDownload(DownloadRequest request) {
  downloads_[++download_id_] = {std::move(request)};
  RequestWindow(download_id_);
  return download_id_;
}

void CopyTransfer::DiscardCorruptCopy(ResultId id) {
  if (catalog_.FindCopy(id)) {
    environment_.LogWarning(fmt::format(
        "the copy of step {} and rank {} is corrupt, and is dropped", id.step, id.rank));
    catalog_.DropCorruptCopy(id);
  }
  peers_.SendNotice(peers_.GetTracker(id.rank), CopyMissing{id});
}

void CopyTransfer::HandleReadRequest(const ReplyAddress& address, const ReadRequest& request) {
  waiting_requests_.emplace_back(address, request);
  StartWaitingReads();
}

// While a read is overdue, the requests go on to get their answer that the disk is slow.
void CopyTransfer::StartWaitingReads() {
  while (!waiting_requests_.empty() &&
         (now_ >= GetReadDeadline(GetReadTimeout(waiting_requests_.front().second)) ||
          environment_.HasReadMemory(read_bytes_))) {
    const auto [address, request] = waiting_requests_.front();
    waiting_requests_.pop_front();
    StartRead(address, request);
  }
}

void CopyTransfer::StartRead(const ReplyAddress& address, const ReadRequest& request) {
  const auto priority = request.is_fetch ? StoragePriority::kFetch : StoragePriority::kBulk;
  const auto report_missing_copy = [this, priority,
                                    id = request.id](const ReplyAddress& requester) {
    DiscardCorruptCopy(id);
    peers_.SendReply(requester, ReadRequest::Reply{}, priority);
  };
  const std::optional<CopyNumber> number = catalog_.FindCopy(request.id);
  if (!number) return report_missing_copy(address);
  const Duration timeout = GetReadTimeout(request);
  if (now_ >= GetReadDeadline(timeout)) return SendSlowReply(address);
  reads_.push_back({address, timeout});
  const RowChunk chunk{request.download_id, *store_.FindSeal(*number),
                       MixBits(incarnation_) + *number, request.row_index};
  const std::size_t window_bytes =
      FitReadWindow(environment_, std::min<std::size_t>(request.window_bytes, kMaxWindowBytes),
                    /*window_count=*/1, read_bytes_);
  read_bytes_ += window_bytes;
  store_.StartRead(*number, request.row_index, window_bytes,
                   [=, this](std::optional<std::span<const StoredRow>> rows) {
                     const std::optional<ReplyAddress> requester = reads_.front().address;
                     reads_.pop_front();
                     read_bytes_ -= window_bytes;
                     if (!requester) return;
                     if (!rows) return report_missing_copy(*requester);
                     SendWindow(*requester, priority, chunk, *rows);
                   });
}

void CopyTransfer::HandleRowChunk(const RowChunk& chunk) {
  const auto found = downloads_.find(chunk.download_id);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  if (!download.order_id) download.order_id = chunk.order_id;
  download.has_order_changed |= download.order_id != chunk.order_id;
  // The chunk before it may have been dropped, or lost at the end of an epoch.
  if (download.has_order_changed || chunk.row_index != download.row_count) return;
  download.first_byte_count += chunk.rows.size();
  for (Reader reader(chunk.rows); !reader.GetRemainingBytes().empty();) {
    download.AddRow(chunk.seal, reader.Take<StoredRow>());
  }
}

void CopyTransfer::Poll(Time now) {
  now_ = now;
  StartWaitingReads();
  for (PendingRead& read : reads_) {
    read.start_time = std::min(read.start_time, now);
    if (!read.address || now < GetReadDeadline(read.timeout)) continue;
    SendSlowReply(*read.address);
    read.address.reset();
  }
  for (auto& [id, download] : downloads_) {
    if (download.has_window_ended) download.ResizeWindow(now - download.request_time);
    if (download.has_window_ended || download.pause_time != kNever) RequestWindow(id);
  }
}

Time CopyTransfer::GetNextDeadline() const {
  Time deadline = waiting_requests_.empty() ? kNever : now_ + kMemoryCheckInterval;
  for (const PendingRead& read : reads_) {
    if (read.start_time == kNever) return {};
    if (read.address) deadline = std::min(deadline, GetReadDeadline(read.timeout));
  }
  // No event says that a client has read, so the checks become rarer while it does not.
  for (const auto& [id, download] : downloads_) {
    if (download.has_window_ended) return {};
    if (download.pause_time == kNever) continue;
    deadline = std::min(deadline, now_ + kMinPauseTime + (now_ - download.pause_time) / 4);
  }
  return deadline;
}

void CopyTransfer::SendWindow(const ReplyAddress& address, StoragePriority priority, RowChunk chunk,
                              std::span<const StoredRow> rows) {
  Bytes bytes;
  std::uint32_t row_index = chunk.row_index;
  for (const StoredRow& row : rows) {
    Writer(bytes).Write(row);
    ++row_index;
    if (bytes.size() < kRowChunkBytes && &row != &rows.back()) continue;
    chunk.rows = bytes;
    peers_.SendNotice(address.machine, chunk, priority);
    chunk.row_index = row_index;
    bytes.clear();
  }
  peers_.SendReply(address, ReadRequest::Reply{.seal = chunk.seal, .end_row_index = row_index},
                   priority);
}

void CopyTransfer::SendSlowReply(const ReplyAddress& address) {
  peers_.SendReply(address, ReadRequest::Reply{.is_disk_slow = true});
}

Time CopyTransfer::GetReadDeadline(Duration timeout) const {
  return reads_.empty() || reads_.front().start_time == kNever || timeout == kNever
             ? kNever
             : reads_.front().start_time + timeout;
}

void CopyTransfer::RequestWindow(std::uint64_t download_id) {
  Download& download = downloads_.at(download_id);
  const DownloadRequest& request = download.request;
  download.has_window_ended = false;
  download.buffered_bytes =
      request.connection ? environment_.GetBufferedBytes(*request.connection) : 0;
  std::size_t total_bytes = 0;
  for (const auto& [id, other] : downloads_) total_bytes += other.buffered_bytes;
  // A client that has read all its output gets a chunk whatever the memory, so no other stops it.
  if (request.connection
          ? environment_.GetUnreadBytes(*request.connection) > kMaxUnreadBytes ||
                (download.buffered_bytes > 0 && !environment_.HasReadMemory(total_bytes))
          : store_.IsBacklogged()) {
    download.pause_time = std::min(download.pause_time, now_);
    return;
  }
  const auto window_bytes = static_cast<std::uint32_t>(FitReadWindow(
      environment_, request.direct_key ? kMaxDirectWindowBytes : download.window_bytes,
      /*window_count=*/1, total_bytes));
  download.buffered_bytes += window_bytes;
  download.first_byte_count = 0;
  download.pause_time = kNever;
  download.request_time = now_;
  if (request.direct_key) {
    return peers_.SendDirectQuery(
        request.holder, DirectReadQuery{*request.direct_key, download.row_count, window_bytes},
        std::bind_front(&CopyTransfer::HandleDirectWindow, this, download_id));
  }
  peers_.SendRequest(
      request.holder,
      ReadRequest{download_id, request.id, download.row_count, request.timeout_count, window_bytes,
                  request.connection.has_value()},
      std::bind_front(&CopyTransfer::HandleWindowEnd, this, download_id, download.row_count));
}

void CopyTransfer::HandleDirectWindow(std::uint64_t download_id,
                                      const std::optional<DirectReadQuery::Reply>& reply) {
  const auto found = downloads_.find(download_id);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  if (!reply || !reply->record || !download.request.direct_key.value().Matches(*reply->record)) {
    return EndDownload(download_id, DownloadStatus::kMissing);
  }
  if (download.order_id.value_or(reply->order_id) != reply->order_id) {
    return EndDownload(download_id, DownloadStatus::kInterrupted);
  }
  download.order_id = reply->order_id;
  const Seal& seal = reply->record->seal;
  const std::uint32_t first_index = download.row_count;
  for (const StoredRow& row : reply->rows) download.AddRow(seal, row);
  HandleWindowEnd(download_id, first_index, {.seal = seal, .end_row_index = download.row_count});
}

void CopyTransfer::HandleWindowEnd(std::uint64_t download_id, std::uint32_t first_index,
                                   const ReadRequest::Reply& reply) {
  const auto found = downloads_.find(download_id);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  if (reply.is_disk_slow) return EndDownload(download_id, DownloadStatus::kDiskSlow);
  if (!reply.seal) return EndDownload(download_id, DownloadStatus::kMissing);
  if (download.has_order_changed) return EndDownload(download_id, DownloadStatus::kInterrupted);
  const Seal& seal = *reply.seal;
  if (reply.end_row_index > first_index && download.row_count < seal.row_count) {
    // The rows after a dropped one are useless, so the window shrinks to those before it.
    if (download.row_count < reply.end_row_index) {
      download.window_bytes = std::max(download.first_byte_count, kRowChunkBytes);
      return RequestWindow(download_id);
    }
    if (std::size_t& size = download.window_bytes; size < kInitialWindowBytes) {
      size = std::min(size + std::max(kRowChunkBytes, size / kWindowGrowthDivisor),
                      kInitialWindowBytes);
    }
    if (!download.request.connection) return RequestWindow(download_id);
    download.has_window_ended = true;
    return;
  }
  if (seal.rank != download.request.id.rank || download.row_count != seal.row_count ||
      download.digest != seal.summary.digest) {
    return EndDownload(download_id, DownloadStatus::kMissing);
  }
  EndDownload(download_id, DownloadStatus::kComplete, &seal);
}

void CopyTransfer::EndDownload(std::uint64_t download_id, DownloadStatus status, const Seal* seal) {
  downloads_.extract(download_id).mapped().request.handle_end(status, seal);
}

}  // namespace hulmesh
