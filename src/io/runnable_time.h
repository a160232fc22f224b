#pragma once

#include <vector>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Adds up the time in which the busiest of some threads has run or waited for a CPU. Without the
// kernel's scheduler statistics, it omits the intervals with a sleep. Not thread-safe.
class RunnableTimeMeter {
 public:
  void AddCallingThread();
  // Without this call since its previous one, ReadTotalTime counts the calling thread as runnable
  // throughout, and makes no system call. Measurements: journal/time-decode.md.
  void RecordSleep() { has_slept_ = true; }
  [[nodiscard]] Duration ReadTotalTime();

 private:
  struct Thread {
    FileDescriptor statistics;
    Duration time{};
  };

  std::vector<Thread> threads_;
  Duration total_time_{};
  Duration assumed_time_{};  // The part of it since the statistics were read.
  Time read_time_{};
  bool has_slept_ = true;
};

}  // namespace hulmesh
