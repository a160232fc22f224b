#include "operations/cluster/etcd_program.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <regex>
#include <sstream>

#include "base/check.h"
#include "io/files.h"
#include "operations/cluster/process.h"

namespace hulmesh {
namespace {

// The first supported release of each series; journal/etcd-corruption.md has the reasons.
using Version = std::array<int, 3>;
constexpr std::array<Version, 3> kMinVersions = {{{3, 4, 23}, {3, 5, 36}, {3, 6, 17}}};

std::string ReadVersionOutput(const std::filesystem::path& program) {
  const FileDescriptor output(CheckSystemCall(memfd_create("etcd", MFD_CLOEXEC), "create a memfd"));
  const std::filesystem::path path = fmt::format("/proc/self/fd/{}", output.Get());
  // A program that cannot run fails again as a member, whose exit is reported with its cause.
  std::ignore = RunProcess({.arguments = {program, "--version"}, .log_path = path});
  return ReadWholeFile(path);
}

}  // namespace

std::filesystem::path FindEtcdProgram() {
  const char* const search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    std::filesystem::path path = std::filesystem::path(directory) / "etcd";
    if (access(path.c_str(), X_OK) != 0 || !std::filesystem::is_regular_file(path)) continue;
    CheckEtcdVersion(path, ReadVersionOutput(path));
    return path;
  }
  throw Error("etcd is not in $PATH; on Debian, install the package etcd-server");
}

void CheckEtcdVersion(const std::filesystem::path& program, std::string_view output) {
  static const std::regex kPattern(R"(etcd Version: (\d{1,4})\.(\d{1,4})\.(\d{1,4}))");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_search(output.begin(), output.end(), match, kPattern)) return;
  const Version version{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
  std::vector<std::string> names;
  for (const Version& first : kMinVersions) {
    if (version >= first && version < Version{first[0], first[1] + 1, 0}) return;
    names.push_back(fmt::format("{}.{} from {}", first[0], first[1], fmt::join(first, ".")));
  }
  throw Error(fmt::format(
      "{} has version {}, but the supported versions of etcd are {}; put one of them first in "
      "$PATH. An existing cluster needs one of the same or the next series",
      program.native(), fmt::join(version, "."), fmt::join(names, ", ")));
}

}  // namespace hulmesh
