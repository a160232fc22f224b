#include "runtime/disk_budget.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "io/file_descriptor.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxHeadroomBytes = 512 << 20;
constexpr std::uint64_t kHeadroomDivisor = 16;
// A member that is near its peak or beyond it gets this fraction of its size to grow.
constexpr std::uint64_t kEtcdGrowthDivisor = 4;

struct statvfs QueryUsage(const fs::path& directory) {
  struct statvfs usage {};
  CheckSystemCall(statvfs(directory.c_str(), &usage), "query the free space of {}",
                  directory.native());
  return usage;
}

std::uint64_t ComputeHeadroomBytes(const struct statvfs& usage) {
  return std::min(kMaxHeadroomBytes, usage.f_blocks * usage.f_frsize / kHeadroomDivisor);
}

std::optional<dev_t> FindDevice(const fs::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

// A file that disappears meanwhile makes the sum too low, which leaves etcd more space.
std::uint64_t SumFileSizes(const fs::path& directory) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code size_error;
    const std::uint64_t size = entry->file_size(size_error);
    if (!size_error) byte_count += size;
  }
  return byte_count;
}

}  // namespace

void DiskBudget::MeasureEtcdMembers() {
  std::uint64_t growth_bytes = 0;
  std::error_code error;
  for (fs::directory_iterator member(etcd_root_, error), end; !error && member != end;
       member.increment(error)) {
    const fs::path data_directory = member->path() / "data";
    const std::optional<dev_t> device = FindDevice(data_directory);
    if (!device || device != FindDevice(directory_)) continue;
    const std::uint64_t size = SumFileSizes(data_directory);
    growth_bytes += std::max(kEtcdPeakBytes, size + size / kEtcdGrowthDivisor) - size;
  }
  if (error) return;
  etcd_growth_bytes_ = growth_bytes;
  is_etcd_short_of_space_ =
      growth_bytes > 0 &&
      std::cmp_less(QueryFreeBytes(AllocationPurpose::kCompaction), growth_bytes);
}

std::int64_t DiskBudget::QueryFreeBytes(AllocationPurpose purpose) const {
  const struct statvfs usage = QueryUsage(directory_);
  const std::uint64_t headroom_bytes = ComputeHeadroomBytes(usage);
  std::uint64_t kept_bytes = 0;
  if (purpose == AllocationPurpose::kResults) kept_bytes = headroom_bytes + etcd_growth_bytes_;
  // Compaction returns what it takes, also on a disk that has no space for etcd's growth.
  if (purpose == AllocationPurpose::kCompaction) kept_bytes = headroom_bytes / 2;
  return static_cast<std::int64_t>(usage.f_bavail * usage.f_frsize - kept_bytes);
}

std::uint64_t DiskBudget::QueryHeadroomBytes() const {
  return ComputeHeadroomBytes(QueryUsage(directory_));
}

std::vector<fs::path> ListFileSystems(const std::vector<fs::path>& paths) {
  std::set<std::optional<dev_t>> devices;
  std::vector<fs::path> distinct_paths;
  for (fs::path path : paths) {
    while (!FindDevice(path) && path.has_relative_path()) path = path.parent_path();
    if (devices.insert(FindDevice(path)).second) distinct_paths.push_back(path);
  }
  return distinct_paths;
}

}  // namespace hulmesh
