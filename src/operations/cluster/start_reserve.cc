#include "operations/cluster/start_reserve.h"

#include <fcntl.h>

#include <algorithm>

#include "io/file_descriptor.h"
#include "operations/cluster/etcd_member.h"

namespace hulmesh {
namespace {

constexpr off_t kBytesPerMachine = 16 << 10;
constexpr off_t kBaseBytes = 256 << 10;  // For the log and etcd.

// The machines' directories may be on a file system of their own.
std::filesystem::path GetReservePath(const StateDirectory& state_directory) {
  const std::vector<MachineId> machines = ListLocalMachines(state_directory);
  return (machines.empty() ? state_directory.GetRoot()
                           : state_directory.GetMachineDirectory(machines.front())) /
         "reserve";
}

// One for each member that this host has.
std::vector<std::filesystem::path> ListEtcdReservePaths(const StateDirectory& state_directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code ignored;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    const std::filesystem::path directory = state_directory.GetEtcdDirectory(member);
    if (std::filesystem::exists(directory / "data", ignored) ||
        (std::filesystem::exists(directory, ignored) && IsNewEtcdMember(state_directory, member))) {
      paths.push_back(directory / "reserve");
    }
  }
  return paths;
}

void AllocateFile(const std::filesystem::path& path, off_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = posix_fallocate(file.Get(), 0, size);
}

off_t GetNodeReserveBytes(const StateDirectory& state_directory) {
  return kBaseBytes + kBytesPerMachine * std::ssize(ListLocalMachines(state_directory));
}

// Returns false if the directory of `path` is absent.
bool LacksSpace(const std::filesystem::path& path, std::uint64_t required_bytes) {
  std::error_code ignored;
  return std::filesystem::space(path.parent_path(), ignored).available < required_bytes;
}

void CreateEtcdReserves(const std::vector<std::filesystem::path>& paths) {
  for (const std::filesystem::path& path : paths) {
    // The running members need the released space more than the next start does.
    if (LacksSpace(path, (paths.size() + 1) * kEtcdReserveBytes)) return;
    AllocateFile(path, kEtcdReserveBytes);
  }
}

}  // namespace

void ReleaseStartReserve(const StateDirectory& state_directory) {
  std::filesystem::remove(GetReservePath(state_directory));
  for (const auto& path : ListEtcdReservePaths(state_directory)) std::filesystem::remove(path);
}

// A cluster that serves on a full disk has no reserve until a later start finds the space.
void CreateStartReserve(const StateDirectory& state_directory) {
  AllocateFile(GetReservePath(state_directory), GetNodeReserveBytes(state_directory));
  CreateEtcdReserves(ListEtcdReservePaths(state_directory));
}

void UpdateNodeReserve(const StateDirectory& state_directory) {
  const std::filesystem::path path = GetReservePath(state_directory);
  const off_t size = GetNodeReserveBytes(state_directory);
  if (LacksSpace(path, size)) {
    std::filesystem::remove(path);
  } else if (!LacksSpace(path, 3 * size)) {  // Other nodes may still need a released reserve.
    AllocateFile(path, size);
  }
}

void UpdateEtcdReserves(const StateDirectory& state_directory) {
  const std::vector<std::filesystem::path> paths = ListEtcdReservePaths(state_directory);
  if (std::ranges::none_of(paths, [&](const std::filesystem::path& path) {
        return LacksSpace(path, paths.size() * kEtcdReserveBytes);
      }))
    return CreateEtcdReserves(paths);
  for (const std::filesystem::path& path : paths) std::filesystem::remove(path);
}

}  // namespace hulmesh
