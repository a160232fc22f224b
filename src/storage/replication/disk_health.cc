#include "storage/replication/disk_health.h"

#include <algorithm>
#include <utility>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr Duration kMaxQuarantineTime = std::chrono::minutes(2);
// A healthy disk must sync this much within kSlowSyncTime.
constexpr std::size_t kMaxProbeBytes = 4 << 20;
constexpr Duration kHungSyncTime = std::chrono::seconds(5);

}  // namespace

void DiskHealth::MarkSlow(std::uint32_t row_count) {
  if (std::exchange(is_slow_, true)) return;
  const bool is_relapse = now_ < probe_time_ + kMaxQuarantineTime;
  quarantine_time_ = std::clamp(is_relapse ? 4 * quarantine_time_ : Duration(), kDiskProbeInterval,
                                kMaxQuarantineTime);
  probe_time_ = now_ + quarantine_time_;
  probe_row_count_ =
      std::max<std::size_t>(1, std::min<std::size_t>(row_count, kMaxProbeBytes / row_bytes_));
}

bool DiskHealth::IsHung() const { return now_ >= GetStallDeadline(kHungSyncTime); }

void DiskHealth::MarkFull(std::uint32_t row_count) {
  refused_bytes_ = std::min(store_.GetRequiredBytes(row_count), kLowDiskBytes);
  CheckSpace();
}

void DiskHealth::CheckSpace() {
  space_check_time_ = now_ + kMaxStatusAge;
  if (store_.GetLog().GetAvailableBytes() >= refused_bytes_) refused_bytes_ = 0;
}

std::optional<SyncTicket> DiskHealth::WriteProbe(std::uint32_t row_count) {
  // Further rows would only wait in memory.
  if (store_.GetLog().IsDiskBacklogged()) return std::nullopt;
  if (const std::optional<CopyNumber> number = store_.BeginCopy(row_count)) {
    const bool has_space = store_.GetSpaceState(*number) == SpaceState::kAvailable;
    const Bytes row(row_bytes_);
    for (std::uint32_t index = 0; has_space && index < row_count; ++index) {
      if (!store_.AppendRow(*number, {.token_index = index, .bytes = row})) break;
    }
    store_.DropCopy(*number);
    if (!has_space && !store_.GetLog().HasLastAllocationFailed()) return std::nullopt;
  }
  return store_.GetLog().RequestSync();
}

void DiskHealth::Poll(Time now) {
  now_ = now;
  if (IsFull() && now >= space_check_time_) CheckSpace();
  if (now >= GetProbeTime()) StartProbe();
  if (!probe_ || !store_.GetLog().IsSynced(probe_->ticket)) return;
  is_slow_ = now - probe_->start_time >= kSlowSyncTime;
  if (is_slow_) probe_time_ = now + kDiskProbeInterval;
  probe_.reset();
}

Time DiskHealth::GetNextDeadline() const {
  return std::min(GetProbeTime(), IsStalled() ? kNever : GetStallDeadline(kDiskTimeout));
}

Time DiskHealth::GetProbeTime() const {
  return is_slow_ && !probe_ && !store_.GetLog().IsSyncing() ? probe_time_ : kNever;
}

// A small sync says nothing about a disk whose bandwidth is capped, so the probe has rows.
void DiskHealth::StartProbe() {
  if (const std::optional<SyncTicket> ticket = WriteProbe(probe_row_count_)) {
    probe_ = {*ticket, now_};
  } else {
    probe_time_ = now_ + kSlowSyncTime;
  }
}

}  // namespace hulmesh
