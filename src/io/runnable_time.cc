#include "io/runnable_time.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "io/clock.h"

namespace hulmesh {

void RunnableTimeMeter::AddCallingThread() {
  threads_.push_back({FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC))});
}

Duration RunnableTimeMeter::ReadTotalTime() {
  const Time previous_time = std::exchange(read_time_, ReadClock());
  if (!std::exchange(has_slept_, false)) {
    assumed_time_ += read_time_ - previous_time;
    return total_time_ += read_time_ - previous_time;
  }
  Duration increase = assumed_time_;
  for (Thread& thread : threads_) {
    std::array<char, 64> text{};  // The nanoseconds on a CPU and in a run queue, and a count.
    if (pread(thread.statistics.Get(), text.data(), text.size() - 1, 0) <= 0) continue;
    char* end = nullptr;
    Duration time(std::strtoll(text.data(), &end, 10));
    time += Duration(std::strtoll(end, nullptr, 10));
    increase = std::max(increase, time - std::exchange(thread.time, time));
  }
  return total_time_ += increase - std::exchange(assumed_time_, {});
}

}  // namespace hulmesh
