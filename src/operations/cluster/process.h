#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

// A pid file has four lines: the pid, the boot id, a copy of /proc/PID/stat, whose start time tells
// the process from a later one with the same pid, and the file's own path, which tells the file
// from a copy. Processes are signalled only through such files. A pid means nothing in another PID
// namespace, so a process that claims the file also holds a lock on the file PATH.lock.
namespace hulmesh {

struct ProcessInfo {
  pid_t pid = 0;  // In the caller's PID namespace; 0 if the process is outside of it.
  bool is_paused = false;
  bool is_exiting = false;  // It has a pending SIGKILL, or the kernel is releasing its resources.
  double cpu_seconds = 0;

  [[nodiscard]] bool IsVisible() const { return pid != 0; }
};

// Returns std::nullopt if the file is absent, is a copy, or its process has ended.
[[nodiscard]] std::optional<ProcessInfo> FindProcess(const std::filesystem::path& pid_path);

// Makes `pid_path` name the calling process. Throws Error if it names another live process.
// Returns false if it already did, because SpawnProcess or ForkProcesses has started this process.
bool ClaimPidFile(const std::filesystem::path& pid_path);

// Deletes the pid file of a process that has ended, while no other process can claim that file.
void DeletePidFile(const std::filesystem::path& pid_path);

struct SpawnRequest {
  std::vector<std::string> arguments;  // The first is the path of the program.
  std::filesystem::path log_path;      // Receives stdout and stderr.
  std::filesystem::path pid_path;      // Optional. Written by the child before it runs the program.
  int input_descriptor = -1;           // Becomes stdin; /dev/null by default.
  int inherited_descriptor = -1;       // Optional. Becomes kInheritedDescriptor.
};
inline constexpr int kInheritedDescriptor = 3;

// Starts a process in its own process group, with SIGHUP ignored, so that it outlives the caller
// and its terminal. Takes constant time in the caller's memory size. If `pid_path` names a live
// process, returns its pid and starts none. Throws IoError.
pid_t SpawnProcess(const SpawnRequest& request);

// Runs a process to its end, and returns whether it exited with 0. The calling thread handles no
// signal meanwhile, so its handlers find all processes that this one forks. Throws IoError.
[[nodiscard]] bool RunProcess(const SpawnRequest& request);

// Forks one process for each of `pid_paths`, in its own process group and recorded in that file.
// Once all are recorded, returns the file's index in each child and std::nullopt in the caller. A
// child whose parent dies before that ends. The caller must have only one thread. Throws IoError.
[[nodiscard]] std::optional<std::size_t> ForkProcesses(
    std::span<const std::filesystem::path> pid_paths);

// Returns a null-terminated array for exec that points into `arguments`.
[[nodiscard]] std::vector<char*> MakeArgumentArray(const std::vector<std::string>& arguments);

// Kills the live ones of these processes and waits until they have ended. Returns their number.
// Throws Error, and kills none, if the caller cannot signal one of them.
int KillProcesses(std::span<const std::filesystem::path> pid_paths);

// Kills those of these processes that an interrupted KillProcesses has left, and waits
// until the exiting ones have ended.
void WaitForExitingProcesses(std::span<const std::filesystem::path> pid_paths);

// Stops or continues a process, and waits until that has taken effect. Returns false if it is dead.
bool SetProcessPaused(const std::filesystem::path& pid_path, bool is_paused);

}  // namespace hulmesh
