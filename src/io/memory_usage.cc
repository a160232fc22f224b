#include "io/memory_usage.h"

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <string>

namespace hulmesh {
namespace {

// The names of one version of the memory controller; see cgroups(7).
struct ControlGroupFiles {
  std::string_view controller;  // As in /proc/self/cgroup.
  const char* root;
  const char* limit;
  const char* usage;
  std::string_view inactive_file_label;  // In memory.stat, like the next.
  std::string_view active_file_label;
};
constexpr ControlGroupFiles kVersion1 = {":memory:",
                                         "/sys/fs/cgroup/memory",
                                         "memory.limit_in_bytes",
                                         "memory.usage_in_bytes",
                                         "total_inactive_file ",
                                         "total_active_file "};
constexpr ControlGroupFiles kVersion2 = {
    "0::", "/sys/fs/cgroup", "memory.max", "memory.current", "inactive_file ", "active_file "};

std::uint64_t ReadField(const std::filesystem::path& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::strtoull(&line[label.size()], nullptr, 10);
  }
  return 0;
}

std::uint64_t SubtractSaturating(std::uint64_t limit, std::uint64_t used) {
  return limit - std::min(limit, used);
}

// Returns the usable part of the `free_bytes` of a limit that applies to `process_count` processes.
// It must not grow with `process_count`.
using ShareFunction = std::function<std::uint64_t(std::uint64_t free_bytes, int process_count)>;

// Counts the processes of a control group and its descendants, up to `max_count`.
int CountProcesses(const std::filesystem::path& directory, int max_count) {
  int count = 0;
  std::ifstream file(directory / "cgroup.procs");
  for (std::string line; count < max_count && std::getline(file, line);) ++count;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end;
       count < max_count && entry != end; entry.increment(error)) {
    if (entry->is_directory(error)) count += CountProcesses(entry->path(), max_count - count);
  }
  return count;
}

// The page cache counts as usage, but the kernel reclaims it before it kills a process.
std::uint64_t LimitToControlGroup(std::uint64_t available_bytes, const ControlGroupFiles& files,
                                  std::filesystem::path group, int process_count,
                                  const ShareFunction& compute_share) {
  for (;; group = group.parent_path()) {
    const std::filesystem::path directory = files.root / group.relative_path();
    const std::uint64_t limit = ReadField(directory / files.limit, "");  // 0 if absent or "max".
    const std::uint64_t usage = limit == 0 ? 0 : ReadField(directory / files.usage, "");
    if (limit != 0 &&
        compute_share(SubtractSaturating(limit, usage), process_count) < available_bytes) {
      const std::uint64_t cache_bytes =
          ReadField(directory / "memory.stat", files.inactive_file_label) +
          ReadField(directory / "memory.stat", files.active_file_label);
      const int group_count = process_count == 1 ? 1 : CountProcesses(directory, process_count);
      available_bytes =
          std::min(available_bytes, compute_share(SubtractSaturating(limit + cache_bytes, usage),
                                                  group_count == 0 ? process_count : group_count));
    }
    if (!group.has_relative_path()) return available_bytes;
  }
}

template <typename Resource>
std::uint64_t MeasureResource(Resource resource, std::string_view label) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return UINT64_MAX;
  return SubtractSaturating(limit.rlim_cur, ReadMemoryField("/proc/self/status", label));
}

// Returns the least share among all limits, for one of `process_count` processes of the host.
std::uint64_t MeasureLeastShare(int process_count, const ShareFunction& compute_share) {
  std::uint64_t bytes =
      compute_share(ReadMemoryField("/proc/meminfo", "MemAvailable:"), process_count);
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const ControlGroupFiles& files : {kVersion1, kVersion2}) {
      const std::size_t offset = line.find(files.controller);
      if (offset == std::string::npos) continue;
      bytes = LimitToControlGroup(bytes, files, line.substr(offset + files.controller.size()),
                                  process_count, compute_share);
    }
  }
  return std::min({bytes, compute_share(MeasureResource(RLIMIT_AS, "VmSize:"), 1),
                   compute_share(MeasureResource(RLIMIT_DATA, "VmData:"), 1)});
}

}  // namespace

std::uint64_t ReadMemoryField(const std::filesystem::path& path, std::string_view label) {
  return ReadField(path, label) * 1024;
}

std::uint64_t MeasureMappableMemory() { return MeasureMemoryShare(1, 0); }

std::uint64_t MeasureMemoryShare(int process_count, std::uint64_t margin_bytes) {
  return MeasureLeastShare(process_count, [&](std::uint64_t free_bytes, int count) {
    return std::min(free_bytes, margin_bytes) +
           SubtractSaturating(free_bytes, margin_bytes) / count;
  });
}

std::uint64_t MeasureSharedMemory() {
  const auto select_shared = [](std::uint64_t free_bytes, int count) {
    return count > 1 ? free_bytes : UINT64_MAX;
  };
  return MeasureLeastShare(2, select_shared) + mallinfo2().fordblks;
}

std::uint64_t MeasureAvailableMemory() { return MeasureMappableMemory() + mallinfo2().fordblks; }

}  // namespace hulmesh
