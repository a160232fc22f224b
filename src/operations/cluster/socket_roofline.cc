#include "operations/cluster/socket_roofline.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <thread>

#include "base/check.h"
#include "io/clock.h"
#include "io/poll_set.h"
#include "io/unix_socket.h"
#include "net/link/link_handshake.h"
#include "operations/cluster/host_checks.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmUpTime = 300ms;
constexpr std::size_t kMaxWriteBytes = 4 << 20;

struct alignas(64) SharedCounter {
  std::atomic<std::uint64_t> received_bytes;
};

// Kills and reaps its processes on destruction.
struct ChildProcesses {
  ~ChildProcesses() {
    for (const pid_t pid : pids) kill(pid, SIGKILL);
    for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
  }
  std::vector<pid_t> pids;
};

void WaitForInput(const FileDescriptor& descriptor, Time deadline) {
  PollSet poll_set;
  poll_set.Add(descriptor);
  poll_set.WaitUntil(deadline);
}

// Returns one socket per LinkId.
std::vector<FileDescriptor> ConnectLinks(const Topology& topology) {
  const ClusterConfig config{.topology = topology};
  const TcpAddress address = MakeLoopbackDeployment(config).GetNodeAddress(config, 0);
  const FileDescriptor listener = ListenOnTcpSocket(address);
  std::vector<FileDescriptor> sockets(topology.GetLinkIdCount());
  for (LinkId link = 0; link < sockets.size(); ++link) {
    if (!IsDialedLink(topology, link)) continue;
    sockets[link] = ConnectToTcpSocket(address);
    WaitForInput(listener, ReadClock() + 5s);
    FileDescriptor& peer = sockets[topology.GetReverseLink(link)];
    peer = AcceptConnection(listener);
    Require<IoError>(peer.IsOpen(), "cannot connect to {}", address.ToString());
  }
  return sockets;
}

// Keeps one write in flight in each direction of each link, until the process is killed.
[[noreturn]] void EchoBytes(std::span<const FileDescriptor> sockets, std::size_t write_bytes,
                            SharedCounter& counter) {
  Bytes buffer(write_bytes);
  std::array<std::size_t, kPortCount> credit_bytes{};
  credit_bytes.fill(write_bytes);
  std::array<std::size_t, kPortCount> unsent_bytes{};
  PollSet poll_set;
  while (true) {
    for (Port port = 0; port < kPortCount; ++port) {
      const int socket = sockets[port].Get();
      if (poll_set.IsReadable(sockets[port])) {
        const ssize_t size = std::max<ssize_t>(recv(socket, buffer.data(), write_bytes, 0), 0);
        credit_bytes[port] += size;
        counter.received_bytes.fetch_add(size, std::memory_order_relaxed);
      }
      while (socket >= 0 && (unsent_bytes[port] > 0 || credit_bytes[port] >= write_bytes)) {
        if (unsent_bytes[port] == 0) {
          credit_bytes[port] -= write_bytes;
          unsent_bytes[port] = write_bytes;
        }
        unsent_bytes[port] -=
            std::max<ssize_t>(send(socket, buffer.data(), unsent_bytes[port], MSG_NOSIGNAL), 0);
        if (unsent_bytes[port] > 0) break;
      }
    }
    poll_set.Clear();
    for (Port port = 0; port < kPortCount; ++port)
      poll_set.Add(sockets[port], unsent_bytes[port] > 0);
    poll_set.WaitUntil(kNever);
  }
}

}  // namespace

double MeasureSocketRoofline(const Topology& topology, const SocketRooflineOptions& options) {
  Require(options.write_bytes > 0 && options.write_bytes <= kMaxWriteBytes,
          "write_bytes={} is outside [1, {}]", options.write_bytes, kMaxWriteBytes);
  RaiseDescriptorLimit(topology.GetLinkIdCount() + 64);
  const std::vector<FileDescriptor> sockets = ConnectLinks(topology);
  const std::size_t machine_count = topology.GetMachineCount();
  const std::size_t mapping_bytes = machine_count * sizeof(SharedCounter);
  void* const mapping =
      mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) ThrowSystemError(errno, "map shared memory");
  const std::shared_ptr<void> mapping_owner(mapping,
                                            [=](void* address) { munmap(address, mapping_bytes); });
  const std::span counters(static_cast<SharedCounter*>(mapping), machine_count);

  // The children start together when this becomes readable, so that they do not delay the forks.
  const FileDescriptor start_event(CheckSystemCall(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
  const pid_t parent = getpid();
  ChildProcesses children;
  for (std::size_t machine = 0; machine < machine_count; ++machine) {
    const pid_t pid = CheckSystemCall(fork(), "start process {} of the roofline", machine);
    if (pid == 0) {
      if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
      [&]() noexcept {  // An exception must not unwind into the parent's code.
        WaitForInput(start_event, kNever);
        EchoBytes(std::span(sockets).subspan(machine * kPortCount, kPortCount), options.write_bytes,
                  counters[machine]);
      }();
    }
    children.pids.push_back(pid);
  }
  eventfd_write(start_event.Get(), 1);

  const auto sum_counters = [&] {
    double bytes = 0;
    for (const SharedCounter& counter : counters)
      bytes += static_cast<double>(counter.received_bytes);
    return bytes;
  };
  std::this_thread::sleep_for(kWarmUpTime);
  const Time start = ReadClock();
  const double start_bytes = sum_counters();
  std::this_thread::sleep_for(options.duration);
  const double bytes = sum_counters() - start_bytes;
  return bytes / ConvertToSeconds(ReadClock() - start);
}

}  // namespace hulmesh
