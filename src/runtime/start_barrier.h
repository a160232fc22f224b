#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "io/clock.h"
#include "io/file_descriptor.h"
#include "io/poll_set.h"

namespace hulmesh {

// Lets forked nodes create their files and sockets before any of them floods link states. On
// saturated CPUs, each of those calls would wait for a time slice. It must be created before the
// forks. Measurements: journal/scale-4096.md.
class StartBarrier {
 public:
  StartBarrier() {
    std::array<int, 2> ends{};
    CheckSystemCall(pipe2(ends.data(), O_CLOEXEC), "create a pipe");
    read_end_ = FileDescriptor(ends[0]);
    write_end_ = FileDescriptor(ends[1]);
  }

  // Returns once all processes have called it or ended, or after `timeout`, so that a hung disk
  // stops only its own node. Called once.
  void WaitForOthers(Duration timeout) {
    write_end_.Close();
    pollfd entry{.fd = read_end_.Get(), .events = POLLIN};
    std::ignore = PollDescriptors({&entry, 1}, ReadClock() + timeout);
    read_end_.Close();
  }

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

}  // namespace hulmesh
