// Measures what this host's sockets, memory and disk can move when all threads do nothing else.
// docs/benchmarking.md has the method, and `scripts/measure roofline` runs it.

#include <arpa/inet.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <cstring>
#include <future>
#include <optional>

#include "base/types.h"
#include "io/clock.h"
#include "io/file_descriptor.h"

namespace hulmesh {
namespace {

constexpr std::size_t kFrameBytes = 256 << 10;
constexpr std::size_t kRowBytes = 14336;
// Of each thread, and larger than its share of any cache.
constexpr std::size_t kColdBytes = 128 << 20;
constexpr std::size_t kDiskWriteBytes = 1 << 20;
constexpr std::size_t kMaxFileBytes = 128 << 20;
constexpr int kDiskThreadCount = 8;
constexpr Duration kMeasuredTime = std::chrono::seconds(1);

// Moves some bytes and returns their count, or std::nullopt after its last ones.
using Transfer = std::function<std::optional<std::size_t>()>;

// Calls `prepare(thread_index)` on each thread, and then repeats its transfer on all at once.
// Returns the GB/s of all threads together.
double MeasureRate(int thread_count, const std::function<Transfer(int)>& prepare) {
  Time start_time{};
  std::barrier start(thread_count, [&]() noexcept { start_time = ReadClock(); });
  std::vector<std::future<std::pair<std::size_t, Time>>> threads;
  for (int index = 0; index < thread_count; ++index) {
    threads.push_back(std::async(std::launch::async, [&, index] {
      const Transfer transfer = prepare(index);
      start.arrive_and_wait();
      std::size_t total_bytes = 0;
      while (ReadClock() < start_time + kMeasuredTime) {
        const std::optional<std::size_t> byte_count = transfer();
        if (!byte_count) break;
        total_bytes += *byte_count;
      }
      return std::pair(total_bytes, ReadClock());
    }));
  }
  std::size_t total_bytes = 0;
  Time end_time{};
  for (auto& thread : threads) {
    const auto [byte_count, time] = thread.get();
    total_bytes += byte_count;
    end_time = std::max(end_time, time);
  }
  return static_cast<double>(total_bytes) / static_cast<double>((end_time - start_time).count());
}

std::array<FileDescriptor, 2> ConnectUnixSockets() {
  std::array<int, 2> ends{};
  CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "create a socket pair");
  const int buffer_bytes = 2 * kFrameBytes;
  setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof(buffer_bytes));
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

std::array<FileDescriptor, 2> ConnectLoopbackSockets() {
  const auto create_socket = [] {
    return FileDescriptor(CheckSystemCall(socket(AF_INET, SOCK_STREAM, 0), "create a socket"));
  };
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const FileDescriptor listener = create_socket();
  CheckSystemCall(bind(listener.Get(), pointer, size), "bind to the loopback address");
  CheckSystemCall(listen(listener.Get(), 1), "listen");
  CheckSystemCall(getsockname(listener.Get(), pointer, &size), "get the port");
  FileDescriptor sender = create_socket();
  CheckSystemCall(connect(sender.Get(), pointer, size), "connect to the loopback address");
  return {std::move(sender),
          FileDescriptor(CheckSystemCall(accept(listener.Get(), nullptr, nullptr), "accept"))};
}

// In a ring, each thread sends to the next and receives from the previous. Counts received bytes.
double MeasureSockets(int thread_count, std::array<FileDescriptor, 2> (*connect_sockets)()) {
  std::vector<std::array<FileDescriptor, 2>> links(thread_count);
  std::ranges::generate(links, connect_sockets);
  return MeasureRate(thread_count, [&](int index) {
    return [sender = links[index][0].Get(), receiver = links[(index + 1) % thread_count][1].Get(),
            frame = Bytes(kFrameBytes)]() mutable {
      send(sender, frame.data(), frame.size(), MSG_DONTWAIT);
      return std::max<ssize_t>(recv(receiver, frame.data(), frame.size(), MSG_DONTWAIT), 0);
    };
  });
}

// Copies rows from one half of a buffer to the other.
double MeasureCopies(int thread_count, std::size_t buffer_bytes) {
  return MeasureRate(thread_count, [&](int) {
    return [buffer = Bytes(buffer_bytes, 1), offset = std::size_t{0}]() mutable {
      constexpr std::size_t kRowCount = 16;
      const std::size_t half_bytes = buffer.size() / 2;
      for (std::size_t row = 0; row < kRowCount; ++row, offset += kRowBytes) {
        if (offset + kRowBytes > half_bytes) offset = 0;
        std::memcpy(&buffer[half_bytes + offset], &buffer[offset], kRowBytes);
      }
      return kRowCount * kRowBytes;
    };
  });
}

// Each thread fills an allocated file with direct writes, and syncs it as often as a large step
// would.
double MeasureDisk(const std::string& directory) {
  // Like a node's, the memory is physically contiguous, which can double the rate.
  constexpr std::size_t kHugePageBytes = 2 << 20;
  struct alignas(kHugePageBytes) Block : std::array<std::uint8_t, 2 * kHugePageBytes> {};
  const auto block = std::make_unique_for_overwrite<Block>();
  madvise(block.get(), sizeof(Block), MADV_HUGEPAGE);
  std::ranges::generate(*block, [state = 1U]() mutable { return (state *= 2654435761U) >> 24U; });
  std::array<FileDescriptor, kDiskThreadCount> files;
  for (FileDescriptor& file : files) {
    file = FileDescriptor(
        CheckSystemCall(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT, 0600),
                        "create a file for direct writes in {}", directory));
    CheckSystemCall(fallocate(file.Get(), 0, 0, kMaxFileBytes), "allocate a file in {}", directory);
  }
  return MeasureRate(kDiskThreadCount, [&](int index) {
    return [&, file = files[index].Get(),
            size = std::size_t{0}]() mutable -> std::optional<std::size_t> {
      constexpr std::size_t kBytesPerSync = 32 << 20;
      if (size == kMaxFileBytes) return std::nullopt;
      for (const std::size_t end = size + kBytesPerSync; size < end;) {
        size +=
            CheckSystemCall(write(file, block.get(), kDiskWriteBytes), "write in {}", directory);
      }
      CheckSystemCall(fdatasync(file), "sync a file in {}", directory);
      return kBytesPerSync;
    };
  });
}

}  // namespace
}  // namespace hulmesh

int main(int argc, char** argv) try {
  cpu_set_t cpus;
  hulmesh::CheckSystemCall(sched_getaffinity(0, sizeof(cpus), &cpus), "get the CPU affinity");
  int thread_count = CPU_COUNT(&cpus);
  std::string directory = "/tmp";
  CLI::App app("Prints the GB/s of sockets, memory and a disk, for all threads together.");
  app.add_option("--threads", thread_count, "By default one for each CPU")
      ->check(CLI::Range(1, 1024));
  app.add_option("--directory", directory, "On the disk to measure")->envname("TMPDIR");
  CLI11_PARSE(app, argc, argv);
  using namespace hulmesh;
  fmt::print("{} threads, GB/s: Unix sockets {:.1f} | TCP {:.1f}", thread_count,
             MeasureSockets(thread_count, ConnectUnixSockets),
             MeasureSockets(thread_count, ConnectLoopbackSockets));
  fmt::print(" | copies in the cache {:.0f}, in memory {:.1f} | synced disk {:.2f}\n",
             MeasureCopies(thread_count, kFrameBytes), MeasureCopies(thread_count, kColdBytes),
             MeasureDisk(directory));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "roofline: {}\n", error.what());
  return 1;
}
