#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "storage/store/disk.h"

namespace hulmesh {

// What an etcd member needs for four log files of 64 MB, and a database with the outcomes of a
// million steps. More than 1,500 steps a second need more; see IsEtcdShortOfSpace.
inline constexpr std::uint64_t kEtcdPeakBytes = 512 << 20;

// Says how much of a file system the result log may take. It leaves a headroom for logs and
// metadata, and the space that the etcd members on that file system will need. Thread-safe.
class DiskBudget {
 public:
  // Each subdirectory of `etcd_root` is a member.
  DiskBudget(std::filesystem::path directory, std::filesystem::path etcd_root)
      : directory_(std::move(directory)), etcd_root_(std::move(etcd_root)) {}

  // Lists the members' files, so the event loop must not call it.
  void MeasureEtcdMembers();
  // True if, at that time, their growth needed more than half of the headroom too.
  [[nodiscard]] bool IsEtcdShortOfSpace() const { return is_etcd_short_of_space_; }
  // Returns the bytes that allocations for `purpose` may take, or minus those that they have taken
  // in excess. Throws IoError.
  [[nodiscard]] std::int64_t QueryFreeBytes(AllocationPurpose purpose) const;
  [[nodiscard]] std::uint64_t QueryHeadroomBytes() const;

 private:
  const std::filesystem::path directory_;
  const std::filesystem::path etcd_root_;
  std::atomic<std::uint64_t> etcd_growth_bytes_ = 0;
  std::atomic<bool> is_etcd_short_of_space_ = false;
};

// Returns one path on each file system of the absolute `paths`. One that is absent or inaccessible
// counts as its nearest ancestor.
[[nodiscard]] std::vector<std::filesystem::path> ListFileSystems(
    const std::vector<std::filesystem::path>& paths);

}  // namespace hulmesh
