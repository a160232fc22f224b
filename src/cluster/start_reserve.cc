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

}  // namespace

void ReleaseStartReserve(const StateDirectory& state_directory) {
  std::filesystem::remove(GetReservePath(state_directory));
}

void CreateStartReserve(const StateDirectory& state_directory) {
  const FileDescriptor file(
      open(GetReservePath(state_directory).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  // A cluster that serves on a full disk has no reserve until a later start finds the space.
  std::ignore = posix_fallocate(
      file.Get(), 0,
      kBaseBytes + kBytesPerMachine * std::ssize(ListLocalMachines(state_directory)));
}

}  // namespace hulmesh
