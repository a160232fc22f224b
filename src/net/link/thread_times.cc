#include "net/link/thread_times.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <string>
#include <tuple>

#include "io/clock.h"

namespace hulmesh {

ThreadTimeReader::ThreadTimeReader()
    : statistics_file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// The second field of the file is in nanoseconds; see the kernel's sched-stats.rst.
ThreadTimes ThreadTimeReader::Read() const {
  std::array<char, 96> text{};
  std::ignore = pread(statistics_file_.Get(), text.data(), text.size() - 1, 0);
  const char* const field = std::strchr(text.data(), ' ');
  return {ReadClock(CLOCK_THREAD_CPUTIME_ID),
          Duration(field == nullptr ? 0 : std::strtoll(field, nullptr, 10))};
}

std::optional<Duration> ReadCpuTimeIfRunnable(pid_t pid) {
  std::string fields;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), fields);
  Duration::rep nanoseconds = 0;
  if (fields.find(") R ") != std::string::npos)
    std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds;
  return nanoseconds > 0 ? std::optional(Duration(nanoseconds)) : std::nullopt;
}

}  // namespace hulmesh
