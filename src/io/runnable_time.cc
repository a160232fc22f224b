#include "io/runnable_time.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace hulmesh {

void RunnableTimeMeter::AddCallingThread() {
  threads_.push_back({FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC))});
}

Duration RunnableTimeMeter::ReadTotalTime() {
  Duration increase{};
  for (Thread& thread : threads_) {
    std::array<char, 64> text{};  // The nanoseconds on a CPU and in a run queue, and a count.
    if (pread(thread.statistics.Get(), text.data(), text.size() - 1, 0) <= 0) continue;
    char* end = nullptr;
    Duration time(std::strtoll(text.data(), &end, 10));
    time += Duration(std::strtoll(end, nullptr, 10));
    increase = std::max(increase, time - std::exchange(thread.time, time));
  }
  return total_time_ += increase;
}

}  // namespace hulmesh
