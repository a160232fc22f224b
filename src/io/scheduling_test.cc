#include "io/scheduling.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/parallel.h"
#include "io/clock.h"
#include "io/shared_stream.h"
#include "io/unix_socket.h"

namespace hulmesh {
namespace {

std::vector<int> ListAllowedCpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

std::string ReadLine(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

bool WriteLine(const std::filesystem::path& path, const std::string& line) {
  return (std::ofstream(path) << line << std::flush).good();
}

void WaitUntilReadable(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.Get(), .events = POLLIN};
  poll(&entry, 1, /*timeout=*/60'000);
}

TEST(MoveToCpuTest, KeepsAMaskThatIsNarrowerThanTheCpuset) {
  std::jthread([] {
    const int cpu = ListAllowedCpus().back();
    cpu_set_t mask{};
    CPU_SET(cpu, &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
    MoveToCpu(cpu);
    EXPECT_EQ(ListAllowedCpus(), std::vector{cpu});
  }).join();
}

TEST(MoveToCpuTest, ThreadCanUseACpuThatIsLaterAddedToItsCpuset) {
  const std::vector<int> cpus = ListAllowedCpus();
  const std::filesystem::path parent = "/sys/fs/cgroup/cpuset" + ReadLine("/proc/self/cpuset");
  const std::filesystem::path directory = parent / fmt::format("hulmesh_test_{}", getpid());
  std::error_code error;
  if (cpus.size() < 2 || !std::filesystem::exists(parent / "tasks", error) ||
      !std::filesystem::create_directory(directory, error)) {
    GTEST_SKIP() << "needs two CPUs and a writable cpuset controller of cgroup v1";
  }
  std::jthread([&] {
    EXPECT_TRUE(WriteLine(directory / "cpuset.mems", ReadLine(parent / "cpuset.mems")));
    EXPECT_TRUE(WriteLine(directory / "cpuset.cpus", std::to_string(cpus[0])));
    EXPECT_TRUE(WriteLine(directory / "tasks", "0"));
    MoveToCpu(cpus[0]);
    EXPECT_TRUE(WriteLine(directory / "cpuset.cpus", fmt::format("{},{}", cpus[0], cpus[1])));
    EXPECT_EQ(GetAvailableCpuCount(), 2);
    EXPECT_TRUE(WriteLine(parent / "tasks", "0"));
  }).join();
  std::filesystem::remove(directory);
}

// The child is a node in a pid namespace of its own, and this process a client that never sleeps.
TEST(HasRunnableThreadTest, SeesAPeerOutsideThePidNamespace) {
  const std::string name = fmt::format("hulmesh_scheduling_test_{}", getpid());
  pid_t child = -1;
  // The namespace applies only to the children of the thread that creates it.
  std::jthread([&] {
    if (unshare(CLONE_NEWPID) == 0) child = fork();
    if (child != 0) return;
    const FileDescriptor listener = ListenOnAbstractSocket(name);
    WaitUntilReadable(listener);
    const FileDescriptor socket = AcceptConnection(listener);
    WaitUntilReadable(socket);
    const bool is_accepted = SharedStream::Accept(socket.Get()) != nullptr;
    const FileDescriptor directory = SharedStream::PeekTaskDirectory(socket.Get());
    // The client may briefly sleep in a page fault.
    const Time deadline = ReadClock() + std::chrono::seconds(30);
    while (is_accepted && directory.IsOpen() && ReadClock() < deadline) {
      if (HasRunnableThread(directory)) _exit(0);
    }
    _exit(1);
  }).join();
  if (child < 0) GTEST_SKIP() << "cannot create a pid namespace";
  FileDescriptor socket;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (!socket.IsOpen() && (socket = ConnectToAbstractSocket(name)).IsOpen())
      std::ignore = SharedStream::Offer(socket.Get());
  }
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace hulmesh
