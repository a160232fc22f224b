#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// The shortest time slice that Linux grants.
inline constexpr Duration kShortTimeSlice = std::chrono::microseconds(100);

// Sets the calling thread's time slice, or with 0 restores the default. A thread with a short one
// preempts others when it wakes up, and gives up only that much CPU time when it yields. Linux
// honors it from 6.12 on. It affects only speed, so a refusal is ignored.
void SetTimeSlice(Duration time_slice);

// How the polling threads of a host share its CPUs. A node passes it to its clients.
struct PollingLayout {
  static constexpr std::int16_t kAnyCpu = -1;

  std::uint16_t nodes_per_cpu = 0;  // Rounded up. 0 means that the node does not poll.
  std::int16_t home_cpu = kAnyCpu;

  auto operator<=>(const PollingLayout&) const = default;
};

// Returns the layout of each of a node's `thread_count` threads. The threads of all `node_count`
// nodes divide the CPUs that this thread may use in consecutive blocks, since adjacent CPUs tend to
// share a cache. If some CPUs stay free, the choice is left to the kernel.
[[nodiscard]] std::vector<PollingLayout> MakePollingLayouts(int node_index, int node_count,
                                                            int thread_count);

// Moves the calling thread to `cpu`, if it may run there. Its affinity stays as it is, so the
// kernel can move it away again, also to a CPU that is later added to its cpuset, and threads that
// it starts are not confined.
void MoveToCpu(int cpu);

// Returns whether a thread of the process `pid` runs or waits for a CPU. An empty `thread_name`
// matches all threads. Returns false for a stopped process, and if /proc does not tell.
[[nodiscard]] bool HasRunnableThread(pid_t pid, std::string_view thread_name = {});
// The same for a process whose directory /proc/PID/task is open, in any pid namespace.
[[nodiscard]] bool HasRunnableThread(const FileDescriptor& task_directory);

// Opens this process's task directory for the process `peer_pid`, unless that can find it by its
// pid. Returns a closed descriptor then, and after a failure.
[[nodiscard]] FileDescriptor OpenTaskDirectoryForPeer(pid_t peer_pid);

}  // namespace hulmesh
