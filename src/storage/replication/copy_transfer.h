#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "storage/replication/copy_catalog.h"
#include "storage/replication/store_peers.h"

namespace hulmesh {

// Each timeout of a disk doubles the next one, so that a transfer leaves a stalled disk, and yet
// completes on disks that are all slow.
inline constexpr std::uint8_t kMaxTimeoutCount = 10;
[[nodiscard]] inline std::uint8_t IncrementTimeoutCount(std::uint8_t timeout_count) {
  return std::min<int>(timeout_count + 1, kMaxTimeoutCount);
}
[[nodiscard]] inline Duration ScaleTimeout(Duration first_timeout, std::uint8_t timeout_count) {
  return first_timeout * (1U << std::min(timeout_count, kMaxTimeoutCount));
}

enum class DownloadStatus : std::uint8_t {
  kComplete,
  kMissing,      // The holder has no intact copy, or has not answered a direct request.
  kDiskSlow,     // The holder's disk has not read a window in time.
  kInterrupted,  // The holder is no longer a member, or has the rows in another order now.
};

// Moves committed copies between machines, for fetches and for repair. The receiver pulls one
// window at a time, asks again for the rows that a link queue has dropped, and continues in the
// next epoch.
class CopyTransfer {
 public:
  struct DownloadRequest {
    ResultId id;
    MachineId holder = 0;
    std::uint8_t timeout_count = 0;
    std::function<void(const Seal&, const StoredRow&)> handle_row;
    // Gets a seal with kComplete, and otherwise nullptr.
    std::function<void(DownloadStatus, const Seal*)> handle_end;
    // The next window waits while this client connection has much unread output. Without one, it
    // waits while the disk has a backlog.
    std::optional<ConnectionId> connection;
    // Set to read over the management network, where `holder` need not be a member.
    std::optional<CopyKey> direct_key;
  };

  CopyTransfer(StorageEnvironment& environment, StorePeers& peers, CopyStore& store,
               CopyCatalog& catalog, std::uint64_t incarnation)
      : environment_(environment),
        peers_(peers),
        store_(store),
        catalog_(catalog),
        incarnation_(incarnation) {}

  void EndEpoch();
  void BeginEpoch();
  // Returns an id for CancelDownload. The handlers are called later.
  std::uint64_t StartDownload(DownloadRequest request);
  void CancelDownload(std::uint64_t download_id) { downloads_.erase(download_id); }
  [[nodiscard]] bool HasDownload(std::uint64_t id) const { return downloads_.contains(id); }
  // Drops this machine's copy, and tells the tracker.
  void DiscardCorruptCopy(ResultId id);

  void HandleReadRequest(const ReplyAddress& address, const ReadRequest& request);
  void HandleRowChunk(const RowChunk& chunk);
  // Both require an epoch.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  static constexpr std::size_t kInitialWindowBytes = 256 << 10;

  struct Download {
    DownloadRequest request;
    std::uint32_t row_count = 0;
    std::uint64_t digest = 0;
    std::optional<std::uint64_t> order_id;
    bool has_order_changed = false;
    Time pause_time = kNever;  // Since when it has waited for its connection or the disk.
    std::size_t window_bytes = kInitialWindowBytes;
    std::size_t first_byte_count = 0;  // Of the open window's rows, up to the first dropped one.
    std::size_t buffered_bytes = 0;    // The open window, and the client's output when it began.
    // The remaining fields serve only downloads with a connection.
    bool has_window_ended = false;  // The next Poll measures its duration, and requests the next.
    Time request_time{};
    Duration min_window_duration = kNever;

    void AddRow(const Seal& seal, const StoredRow& row);
    // From kInitialWindowBytes on, doubles the window while its duration is mostly latency, and
    // otherwise halves it.
    void ResizeWindow(Duration window_duration);
  };
  struct PendingRead {
    std::optional<ReplyAddress> address;  // Empty once no reply is awaited.
    Duration timeout{};
    Time start_time = kNever;  // Until the next Poll.
  };

  void StartWaitingReads();
  void StartRead(const ReplyAddress& address, const ReadRequest& request);
  void SendWindow(const ReplyAddress& address, StoragePriority priority, RowChunk chunk,
                  std::span<const StoredRow> rows);
  void SendSlowReply(const ReplyAddress& address);
  // Reads complete in order, so all of them wait for the oldest.
  [[nodiscard]] Time GetReadDeadline(Duration timeout) const;
  void RequestWindow(std::uint64_t download_id);
  void HandleDirectWindow(std::uint64_t download_id,
                          const std::optional<DirectReadQuery::Reply>& reply);
  void HandleWindowEnd(std::uint64_t download_id, std::uint32_t first_index,
                       const ReadRequest::Reply& reply);
  void EndDownload(std::uint64_t download_id, DownloadStatus status, const Seal* seal = nullptr);

  StorageEnvironment& environment_;
  StorePeers& peers_;
  CopyStore& store_;
  CopyCatalog& catalog_;
  const std::uint64_t incarnation_;
  Time now_{};
  std::uint64_t download_id_ = 0;
  std::map<std::uint64_t, Download> downloads_;
  std::deque<PendingRead> reads_;
  std::size_t read_bytes_ = 0;                                         // The windows of `reads_`.
  std::deque<std::pair<ReplyAddress, ReadRequest>> waiting_requests_;  // For memory.
};

}  // namespace hulmesh
