#include "io/scheduling.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <vector>

namespace hulmesh {
namespace {

// The first version of struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::int64_t runtime_nanoseconds = 0;
  std::uint64_t deadline_nanoseconds = 0;
  std::uint64_t period_nanoseconds = 0;
};

bool ListsRunnableThread(const std::string& task_directory, std::string_view thread_name) {
  const std::string pattern = thread_name.empty() ? ") R " : fmt::format("({}) R ", thread_name);
  std::error_code error;
  for (std::filesystem::directory_iterator thread(task_directory, error), end;
       !error && thread != end; thread.increment(error)) {
    std::string fields;
    std::getline(std::ifstream(thread->path() / "stat"), fields);
    if (fields.find(pattern) != std::string::npos) return true;
  }
  return false;
}

}  // namespace

void SetTimeSlice(Duration time_slice) {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_nanoseconds = time_slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

std::vector<PollingLayout> MakePollingLayouts(int node_index, int node_count, int thread_count) {
  std::vector<PollingLayout> layouts(thread_count, {.nodes_per_cpu = 1});
  cpu_set_t allowed_cpus{};
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0) return layouts;
  std::vector<std::int16_t> cpus;
  for (std::int16_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) cpus.push_back(cpu);
  }
  const std::size_t total_count = static_cast<std::size_t>(node_count) * thread_count;
  if (total_count < cpus.size()) return layouts;
  for (std::size_t index = layouts.size() * node_index; PollingLayout & layout : layouts) {
    layout = {static_cast<std::uint16_t>((node_count - 1) / cpus.size() + 1),
              cpus[index++ * cpus.size() / total_count]};
  }
  return layouts;
}

void MoveToCpu(int cpu) {
  cpu_set_t allowed_cpus{};
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0 ||
      !CPU_ISSET(cpu, &allowed_cpus))
    return;
  // Linux reports the intersection of the requested mask with the cpuset, and keeps the request for
  // later cpusets. So a thread that only its cpuset confines must request all CPUs again.
  cpu_set_t all_cpus{};
  for (int index = 0; index < CPU_SETSIZE; ++index) CPU_SET(index, &all_cpus);
  cpu_set_t cpuset_cpus{};
  sched_setaffinity(0, sizeof(all_cpus), &all_cpus);
  sched_getaffinity(0, sizeof(cpuset_cpus), &cpuset_cpus);
  cpu_set_t target{};
  CPU_SET(cpu, &target);
  sched_setaffinity(0, sizeof(target), &target);
  sched_setaffinity(0, sizeof(cpu_set_t),
                    CPU_EQUAL(&allowed_cpus, &cpuset_cpus) ? &all_cpus : &allowed_cpus);
}

bool HasRunnableThread(pid_t pid, std::string_view thread_name) {
  return ListsRunnableThread(fmt::format("/proc/{}/task", pid), thread_name);
}

// A directory of another file system could block the caller.
bool HasRunnableThread(const FileDescriptor& task_directory) {
  struct statfs status {};
  return fstatfs(task_directory.Get(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC &&
         ListsRunnableThread(fmt::format("/proc/self/fd/{}", task_directory.Get()), {});
}

FileDescriptor OpenTaskDirectoryForPeer(pid_t peer_pid) {
  std::error_code error;
  if (std::filesystem::equivalent("/proc/self/ns/pid", fmt::format("/proc/{}/ns/pid", peer_pid),
                                  error))
    return {};
  return FileDescriptor(open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace hulmesh
