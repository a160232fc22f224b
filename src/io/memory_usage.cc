#include "io/memory_usage.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <functional>
#include <memory>
#include <sstream>
#include <string>

#include "base/chunk_pool.h"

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

struct DescriptorLimitError : std::exception {};

// Throws DescriptorLimitError. A file that cannot be opened for another reason is empty.
std::ifstream OpenFile(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file && (errno == EMFILE || errno == ENFILE)) throw DescriptorLimitError();
  return file;
}

// Returns the result of `measure`. While the process has no free descriptor, returns the previous
// one of the same call site, or else the size of the host's memory.
template <typename Measure>
std::uint64_t MeasureOrRepeat(const Measure& measure) {
  static std::atomic<std::uint64_t> latest_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  try {
    return latest_bytes = measure();
  } catch (const DescriptorLimitError&) {
    return latest_bytes;
  }
}

std::uint64_t ReadField(const std::filesystem::path& path, std::string_view label) {
  std::ifstream file = OpenFile(path);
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
  return SubtractSaturating(limit.rlim_cur, ReadField("/proc/self/status", label) * 1024);
}

std::uint64_t MeasureResourceLimits() {
  return std::min(MeasureAddressSpace(), MeasureResource(RLIMIT_DATA, "VmData:"));
}

// Returns the free bytes of the main heap that any allocation of any thread can use. Each free
// block can leave nearly a region of a ChunkPool unused. See malloc_info(3).
std::uint64_t MeasureReusableHeap() {
  char* text = nullptr;
  std::size_t size = 0;
  FILE* const stream = open_memstream(&text, &size);
  if (stream == nullptr) return 0;
  malloc_info(0, stream);
  std::ignore = fclose(stream);
  const std::unique_ptr<char, decltype(&free)> owner(text, &free);
  std::uint64_t byte_count = mallinfo2().keepcost;
  std::istringstream lines(std::string(text, size));
  for (std::string line; std::getline(lines, line) && line != "</sizes>";) {
    const auto read_attribute = [&](std::string_view label) -> std::uint64_t {
      const std::size_t offset = line.find(label);
      return offset == std::string::npos ? 0 : std::stoull(line.substr(offset + label.size()));
    };
    byte_count += SubtractSaturating(read_attribute("total=\""),
                                     read_attribute("count=\"") * ChunkPool::kRegionBytes);
  }
  return byte_count;
}

// Returns the least share of the host and the control groups, for one of `process_count` processes.
std::uint64_t MeasureLeastShare(int process_count, const ShareFunction& compute_share) {
  std::uint64_t bytes =
      compute_share(ReadField("/proc/meminfo", "MemAvailable:") * 1024, process_count);
  std::ifstream groups = OpenFile("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    for (const ControlGroupFiles& files : {kVersion1, kVersion2}) {
      const std::size_t offset = line.find(files.controller);
      if (offset == std::string::npos) continue;
      bytes = LimitToControlGroup(bytes, files, line.substr(offset + files.controller.size()),
                                  process_count, compute_share);
    }
  }
  return bytes;
}

std::uint64_t MeasureShare(int process_count, std::uint64_t margin_bytes) {
  const auto compute_share = [&](std::uint64_t free_bytes, int count) {
    return std::min(free_bytes, margin_bytes) +
           SubtractSaturating(free_bytes, margin_bytes) / count;
  };
  return std::min(MeasureLeastShare(process_count, compute_share), MeasureResourceLimits());
}

}  // namespace

std::uint64_t ReadMemoryField(const std::filesystem::path& path, std::string_view label) {
  try {
    return ReadField(path, label) * 1024;
  } catch (const DescriptorLimitError&) {
    return 0;
  }
}

std::uint64_t MeasureAddressSpace() { return MeasureResource(RLIMIT_AS, "VmSize:"); }

std::uint64_t MeasureMappableMemory() {
  return MeasureOrRepeat([] { return MeasureShare(1, 0); });
}

std::uint64_t MeasureMemoryShare(int process_count, std::uint64_t margin_bytes) {
  return MeasureOrRepeat([&] { return MeasureShare(process_count, margin_bytes); });
}

std::uint64_t MeasureSharedMemory() {
  const auto select_shared = [](std::uint64_t free_bytes, int count) {
    return count > 1 ? free_bytes : UINT64_MAX;
  };
  return MeasureOrRepeat([&] { return MeasureLeastShare(2, select_shared); });
}

std::uint64_t MeasurePhysicalMemory() {
  return MeasureOrRepeat([] {
    return MeasureLeastShare(1, [](std::uint64_t free_bytes, int /*count*/) { return free_bytes; });
  });
}

// The free heap counts only against resource limits, since malloc_trim returns it to the others.
std::uint64_t MeasureAvailableMemory() {
  return MeasureOrRepeat([] {
    const std::uint64_t physical_bytes = MeasurePhysicalMemory();
    const std::uint64_t resource_bytes = MeasureResourceLimits();
    if (resource_bytes >= physical_bytes) return physical_bytes;
    return std::min(physical_bytes, resource_bytes + MeasureReusableHeap());
  });
}

}  // namespace hulmesh
