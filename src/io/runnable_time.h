#pragma once

#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Adds up the time in which the busiest of some threads has run or waited for a CPU. It stays 0 if
// the kernel keeps no scheduler statistics. Not thread-safe.
class RunnableTimeMeter {
 public:
  void AddCallingThread();
  [[nodiscard]] Duration ReadTotalTime();

 private:
  struct Thread {
    FileDescriptor statistics;
    Duration time{};
  };

  std::vector<Thread> threads_;
  Duration total_time_{};
};

}  // namespace hulmesh
