#pragma once

#include <sys/types.h>

#include <optional>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Cumulative times of one thread.
struct ThreadTimes {
  Duration cpu_time{};
  Duration run_queue_time{};  // Runnable without a CPU. Zero if the kernel does not count it.
};

// Reads the times of the thread that creates and calls it.
class ThreadTimeReader {
 public:
  ThreadTimeReader();
  [[nodiscard]] ThreadTimes Read() const;

 private:
  FileDescriptor statistics_file_;
};

// Returns the CPU time of the main thread of the process `pid`, if that runs or waits for a CPU and
// /proc tells so.
[[nodiscard]] std::optional<Duration> ReadCpuTimeIfRunnable(pid_t pid);

}  // namespace hulmesh
