#include "operations/cluster/cluster_guard.h"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/check.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/credential_rotation.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/linked_data.h"
#include "operations/cluster/process.h"
#include "operations/cluster/start_reserve.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "runtime/cluster_log.h"
#include "runtime/daemon.h"
#include "storage/format/result_log_format.h"

namespace hulmesh {
namespace {

// Lock-free, because a signal handler reads it.
struct GuardSlot {
  std::atomic<bool> is_used = false;
  std::atomic<int> socket = -1;
  std::atomic<pid_t> pid = 0;
};
std::array<GuardSlot, 64> guard_slots;

// Async-signal-safe.
void FinishGuard(const GuardSlot& slot) {
  const pid_t pid = slot.pid;
  if (pid == 0) return;
  shutdown(slot.socket, SHUT_WR);
  while (waitpid(pid, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void HandleTermination(int signal) {
  for (const GuardSlot& slot : guard_slots) FinishGuard(slot);
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

void InstallSignalHandlers() {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;
    action.sa_handler = HandleTermination;
    sigfillset(&action.sa_mask);
    sigaction(signal, &action, nullptr);
  }
}

// A symbolic link may lead to a disk with foreign files, so this names the cluster's own.
void RemoveDataBehindLinks(const StateDirectory& state_directory) {
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    std::error_code ignored;
    for (const auto& entry :
         std::filesystem::directory_iterator(state_directory.GetDataDirectory(machine), ignored)) {
      if (ParseSegmentName(entry.path().filename().native())) RemoveDirectoryTree(entry.path());
    }
    RemoveDirectoryTree(state_directory.GetMachineDirectory(machine));
  }
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    WipeEtcdMember(state_directory, member);
    RemoveDirectoryTree(state_directory.GetEtcdDirectory(member));
  }
}

}  // namespace

// The time of cluster.json needs no free space. It is the minimum if the file is absent.
std::filesystem::file_time_type ReadLatestStopTime(const StateDirectory& state_directory) {
  std::error_code ignored;
  return std::filesystem::last_write_time(state_directory.GetConfigPath(), ignored);
}

int CleanUpCluster(const StateDirectory& state_directory, Removal removal) {
  std::error_code ignored;
  std::filesystem::last_write_time(state_directory.GetConfigPath(),
                                   std::filesystem::file_time_type::clock::now(), ignored);
  const bool removes_files =
      removal == Removal::kAll || (removal == Removal::kUnusedCluster &&
                                   std::filesystem::exists(GetUnusedMarkerPath(state_directory)));
  // Pid files may be behind the links too.
  const std::exception_ptr link_error = removes_files ? DetachLinkedData(state_directory) : nullptr;
  int process_count = 0;
  // Repeats, because another thread of the owner may have been restarting a node.
  while (const int count = KillProcesses(ListPidPaths(state_directory))) process_count += count;
  if (process_count > 0) {
    AppendToClusterLog(state_directory, fmt::format("stopped {} processes", process_count));
  }
  if (link_error) std::rethrow_exception(link_error);
  if (!removes_files) return process_count;
  ReleaseStartReserve(state_directory);
  RemoveDirectoryTree(
      state_directory.GetConfigPath());  // First: it marks the directory as complete.
  RemoveDataBehindLinks(state_directory);
  for (const std::filesystem::path& path :
       {state_directory.GetMachinesRoot(), state_directory.GetEtcdRoot(),
        state_directory.GetCredentialsDirectory(),
        GetAlternateDirectory(state_directory.GetCredentialsDirectory()),
        GetRotationScratchDirectory(state_directory), state_directory.GetDeploymentPath(),
        GetDeploymentLockPath(state_directory), GetUnusedMarkerPath(state_directory),
        GetStateLockPath(state_directory.GetRoot())}) {
    RemoveDirectoryTree(path);
  }
  if (removal == Removal::kAll) {
    std::filesystem::remove(state_directory.GetLogPath());
    rmdir(state_directory.GetRoot().c_str());  // Fails if it holds other files.
  }
  return process_count;
}

ClusterGuard::ClusterGuard(const StateDirectory& state_directory, Removal removal,
                           const std::filesystem::path& executable,
                           const FileDescriptor& state_lock) {
  HULMESH_CHECK(state_lock.IsOpen() == (removal != Removal::kAll), "removal={} with lock={}",
                static_cast<int>(removal), state_lock.Get());
  std::array<int, 2> sockets{};
  CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                  "create a socket pair");
  FileDescriptor own_end(sockets[0]);
  const FileDescriptor helper_end(sockets[1]);
  const pid_t pid = SpawnProcess({.arguments = {std::filesystem::canonical(executable), "down",
                                                "--state-dir", state_directory.GetRoot(), "--guard",
                                                std::to_string(static_cast<int>(removal))},
                                  .log_path = state_directory.GetLogPath(),
                                  .input_descriptor = helper_end.Get(),
                                  .inherited_descriptor = state_lock.Get()});
  while (guard_slots[slot_].is_used.exchange(true)) {
    ++slot_;
    Require(slot_ < guard_slots.size(), "one process can own at most {} clusters", slot_);
  }
  guard_slots[slot_].socket = own_end.Get();
  guard_slots[slot_].pid = pid;
  socket_ = std::move(own_end);
  InstallSignalHandlers();
}

ClusterGuard::~ClusterGuard() {
  FinishGuard(guard_slots[slot_]);
  guard_slots[slot_].pid = 0;
  guard_slots[slot_].is_used = false;
}

void ClusterGuard::Dismiss() { send(socket_.Get(), "", 1, MSG_NOSIGNAL); }

void RunGuardProcess(const StateDirectory& state_directory, Removal removal) {
  // A signal to all processes of a session or container must not end the helper first.
  std::ignore = std::signal(SIGINT, SIG_IGN);
  std::ignore = std::signal(SIGTERM, SIG_IGN);
  char dismissal = 0;
  if (read(STDIN_FILENO, &dismissal, 1) == 1) return;
  // After `down --remove`, the directory may hold the cluster of a later command.
  if (removal != Removal::kAll &&
      !IsStateLockCurrent(state_directory.GetRoot(), kInheritedDescriptor))
    return;
  CleanUpCluster(state_directory, removal);
}

}  // namespace hulmesh
