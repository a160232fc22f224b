#include "cluster/start_reserve.h"

#include <fcntl.h>

#include "io/file_descriptor.h"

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
  for (const auto& member :
       std::filesystem::directory_iterator(state_directory.GetEtcdRoot(), ignored)) {
    if (std::filesystem::exists(member.path() / "data", ignored)) {
      paths.push_back(member.path() / "reserve");
    }
  }
  return paths;
}

void AllocateFile(const std::filesystem::path& path, off_t size) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = posix_fallocate(file.Get(), 0, size);
}

}  // namespace

void ReleaseStartReserve(const StateDirectory& state_directory) {
  std::filesystem::remove(GetReservePath(state_directory));
  for (const auto& path : ListEtcdReservePaths(state_directory)) std::filesystem::remove(path);
}

// A cluster that serves on a full disk has no reserve until a later start finds the space.
void CreateStartReserve(const StateDirectory& state_directory) {
  AllocateFile(GetReservePath(state_directory),
               kBaseBytes + kBytesPerMachine * std::ssize(ListLocalMachines(state_directory)));
  const std::vector<std::filesystem::path> paths = ListEtcdReservePaths(state_directory);
  for (const std::filesystem::path& path : paths) {
    // The running members need the released space more than the next start does.
    if (std::filesystem::space(path.parent_path()).available <
        (paths.size() + 1) * kEtcdReserveBytes)
      return;
    AllocateFile(path, kEtcdReserveBytes);
  }
}

}  // namespace hulmesh
