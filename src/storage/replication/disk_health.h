#pragma once

#include <optional>

#include "storage/store/copy_store.h"

namespace hulmesh {

// No shorter sync makes a disk count as slow.
inline constexpr Duration kSlowSyncTime = std::chrono::milliseconds(200);
// A slow disk tests itself this often, so other machines avoid it for as long.
inline constexpr Duration kDiskProbeInterval = std::chrono::seconds(5);

// Whether this machine's disk is slow. Only a source can tell that it has become slow, by comparing
// holders. The disk then takes no copies, and tests its recovery with one that no step waits for.
// The reasons are in journal/slow-disks.md.
class DiskHealth {
 public:
  DiskHealth(CopyStore& store, std::size_t row_bytes) : store_(store), row_bytes_(row_bytes) {}

  // A copy of `row_count` rows was stored sooner on another disk that started later.
  void MarkSlow(std::uint32_t row_count);
  [[nodiscard]] bool IsSlow() const { return is_slow_; }
  // Returns when the current sync, allocation or backlog has lasted `timeout`, or kNever.
  [[nodiscard]] Time GetStallDeadline(Duration timeout) const {
    const ResultLog& log = store_.GetLog();
    return std::min({log.GetSyncDeadline(timeout), log.GetAllocationDeadline(timeout),
                     store_.GetBacklogDeadline(timeout)});
  }
  // True while one has lasted kDiskTimeout. That alone refuses no copy, since all other disks may
  // be the same device.
  [[nodiscard]] bool IsStalled() const { return now_ >= GetStallDeadline(kDiskTimeout); }
  // True while one has lasted so long that steps fail. Only the status uses this and IsFull.
  [[nodiscard]] bool IsHung() const;
  // A copy of `row_count` rows was refused for lack of space.
  void MarkFull(std::uint32_t row_count);
  // True while the latest such copy does not fit, and less than kLowDiskBytes are free.
  [[nodiscard]] bool IsFull() const { return refused_bytes_ > 0; }
  // Writes a dummy copy of `row_count` rows, or none on a full disk, and requests its sync. Returns
  // std::nullopt while the log waits for a file or for the device; try again after kSlowSyncTime.
  [[nodiscard]] std::optional<SyncTicket> WriteProbe(std::uint32_t row_count);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Probe {
    SyncTicket ticket = 0;
    Time start_time{};
  };

  [[nodiscard]] Time GetProbeTime() const;
  void StartProbe();
  void CheckSpace();

  CopyStore& store_;
  const std::size_t row_bytes_;
  Time now_{};
  bool is_slow_ = false;
  std::uint32_t probe_row_count_ = 0;
  Duration quarantine_time_{};  // Grows with each relapse.
  Time probe_time_{};           // Of the next probe, or of the one that has succeeded.
  std::optional<Probe> probe_;
  std::uint64_t refused_bytes_ = 0;  // 0 unless the disk is full.
  Time space_check_time_{};
};

}  // namespace hulmesh
