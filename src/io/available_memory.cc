#include "io/available_memory.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>

#include "io/files.h"

namespace hulmesh {
namespace {

constexpr std::uint64_t kUnlimited = UINT64_MAX;

// Returns the number after `name` in a file of "name number" lines, or 0.
std::uint64_t FindField(const std::string& text, std::string_view name) {
  std::istringstream lines(text);
  std::uint64_t value = 0;
  for (std::string word; lines >> word;) {
    if (word == name && lines >> value) break;
  }
  return value;
}

std::uint64_t SubtractUsage(std::uint64_t limit, std::uint64_t usage) {
  return limit - std::min(limit, usage);
}

// Returns nothing if the file is absent or says "max".
std::optional<std::uint64_t> ReadNumber(const std::filesystem::path& path) {
  std::uint64_t value = 0;
  if (std::ifstream(path) >> value) return value;
  return std::nullopt;
}

struct ControlGroupFiles {
  std::string_view controller;  // As in /proc/self/cgroup.
  std::string_view root;
  std::string_view limit;
  std::string_view usage;
  std::string_view reclaimable_field;  // Of memory.stat.
};

std::uint64_t ReadControlGroupHeadroom(const std::string& groups, const ControlGroupFiles& files) {
  const std::size_t offset = groups.find(files.controller);
  if (offset == std::string::npos) return kUnlimited;
  const std::size_t begin = offset + files.controller.size();
  std::uint64_t headroom = kUnlimited;
  for (std::filesystem::path group = groups.substr(begin, groups.find('\n', begin) - begin);;
       group = group.parent_path()) {
    const std::filesystem::path directory = files.root / group;
    const std::optional<std::uint64_t> limit = ReadNumber(directory / files.limit);
    if (limit && *limit < kUnlimited / 4) {
      const std::uint64_t usage = SubtractUsage(
          ReadNumber(directory / files.usage).value_or(0),
          FindField(ReadWholeFile(directory / "memory.stat"), files.reclaimable_field));
      headroom = std::min(headroom, SubtractUsage(*limit, usage));
    }
    if (!group.has_relative_path()) return headroom;
  }
}

}  // namespace

std::uint64_t ReadAvailableMemory() {
  std::uint64_t bytes = FindField(ReadWholeFile("/proc/meminfo"), "MemAvailable:") * 1024;
  for (const auto& [resource, field] :
       {std::pair(RLIMIT_DATA, "VmData:"), {RLIMIT_AS, "VmSize:"}}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    const std::uint64_t usage = FindField(ReadWholeFile("/proc/self/status"), field) * 1024;
    bytes = std::min(bytes, SubtractUsage(limit.rlim_cur, usage));
  }
  const std::string groups = ReadWholeFile("/proc/self/cgroup");
  return std::min({bytes,
                   ReadControlGroupHeadroom(groups, {"0::/", "/sys/fs/cgroup", "memory.max",
                                                     "memory.current", "inactive_file"}),
                   ReadControlGroupHeadroom(
                       groups, {":memory:/", "/sys/fs/cgroup/memory", "memory.limit_in_bytes",
                                "memory.usage_in_bytes", "total_inactive_file"})});
}

}  // namespace hulmesh
