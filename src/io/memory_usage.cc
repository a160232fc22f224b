#include "io/memory_usage.h"

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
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

// The page cache counts as usage, but the kernel reclaims it before it kills a process.
std::uint64_t LimitToControlGroup(std::uint64_t available_bytes, const ControlGroupFiles& files,
                                  std::filesystem::path group) {
  for (;; group = group.parent_path()) {
    const std::filesystem::path directory = files.root / group.relative_path();
    const std::uint64_t limit = ReadField(directory / files.limit, "");  // 0 if absent or "max".
    const std::uint64_t usage = limit == 0 ? 0 : ReadField(directory / files.usage, "");
    if (limit != 0 && SubtractSaturating(limit, usage) < available_bytes) {
      const std::uint64_t cache_bytes =
          ReadField(directory / "memory.stat", files.inactive_file_label) +
          ReadField(directory / "memory.stat", files.active_file_label);
      available_bytes = std::min(available_bytes, SubtractSaturating(limit + cache_bytes, usage));
    }
    if (!group.has_relative_path()) return available_bytes;
  }
}

template <typename Resource>
std::uint64_t LimitToResource(std::uint64_t available_bytes, Resource resource,
                              std::string_view label) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return available_bytes;
  return std::min(available_bytes,
                  SubtractSaturating(limit.rlim_cur, ReadMemoryField("/proc/self/status", label)));
}

}  // namespace

std::uint64_t ReadMemoryField(const std::filesystem::path& path, std::string_view label) {
  return ReadField(path, label) * 1024;
}

std::uint64_t MeasureMappableMemory() {
  std::uint64_t bytes = ReadMemoryField("/proc/meminfo", "MemAvailable:");
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const ControlGroupFiles& files : {kVersion1, kVersion2}) {
      const std::size_t offset = line.find(files.controller);
      if (offset == std::string::npos) continue;
      bytes = LimitToControlGroup(bytes, files, line.substr(offset + files.controller.size()));
    }
  }
  bytes = LimitToResource(bytes, RLIMIT_AS, "VmSize:");
  return LimitToResource(bytes, RLIMIT_DATA, "VmData:");
}

std::uint64_t MeasureAvailableMemory() { return MeasureMappableMemory() + mallinfo2().fordblks; }

}  // namespace hulmesh
