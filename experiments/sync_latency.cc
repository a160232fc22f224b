// The time from a step's last row until all machines have synced it, with the product's result log
// and file disk but without links. The results are in journal/result-log.md.
//
// Usage: sync_latency DIRECTORY PROCESS_COUNT ROW_COUNT STREAM_MILLISECONDS STEP_COUNT [no-fsync]
//
// Each process writes two copies of ROW_COUNT rows of 1,376 bytes, as a compressed row of hidden
// size 1024 has. They arrive at a constant rate, and end at the same instant in all processes.
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>
#include <thread>

#include "io/clock.h"
#include "runtime/file_disk.h"
#include "storage/store/copy_store.h"

namespace hulmesh {
namespace {

constexpr std::size_t kDecodedRowBytes = 2048;
constexpr std::size_t kRowBytes = 1376;
constexpr std::size_t kRetainedCopyCount = 16;
constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr int kMaxStepCount = 1024;
constexpr int kWarmUpStepCount = 12;

struct Options {
  std::filesystem::path directory;
  int process_count = 0;
  std::uint32_t row_count = 0;
  Duration stream_time{};
  int step_count = 0;
  bool fsync = true;
};

struct SharedState {
  pthread_barrier_t barrier;
  std::atomic<Time> start_time;
  std::array<std::atomic<Duration>, kMaxStepCount> latencies;  // Of each step's last process.
};

void RunMachine(const Options& options, int machine, SharedState& shared) {
  FileDisk disk(options.directory / std::to_string(machine), options.fsync);
  CopyStore store(disk, kDecodedRowBytes, machine);
  ResultLog& log = store.GetLog();
  log.Open(1, machine);
  const auto poll_store = [&] {
    const Time now = ReadClock();
    log.CompleteSyncs(now);
    store.Poll(now);
    log.StartRequestedSync(now);
    log.CompleteSyncs(now);
  };
  const Bytes row(kRowBytes, 1);
  std::deque<CopyNumber> copies;
  for (int step = 0; step < options.step_count; ++step) {
    if (pthread_barrier_wait(&shared.barrier) != 0) shared.start_time = ReadClock() + kPollInterval;
    pthread_barrier_wait(&shared.barrier);
    poll_store();
    const Time end_time = shared.start_time.load() + options.stream_time;
    const std::array numbers{store.BeginCopy(options.row_count).value(),
                             store.BeginCopy(options.row_count).value()};
    const std::int64_t poll_count = options.stream_time / kPollInterval + 1;
    for (std::int64_t poll = 1, index = 0; poll <= poll_count; ++poll) {
      std::this_thread::sleep_for(end_time - (poll_count - poll) * kPollInterval - ReadClock());
      for (; index < poll * options.row_count / poll_count; ++index) {
        for (const CopyNumber number : numbers) {
          HULMESH_CHECK(store.AppendRow(number, {.bytes = row}), "the disk is full");
        }
      }
      if (poll < poll_count) poll_store();
    }
    for (const CopyNumber number : numbers) {
      HULMESH_CHECK(store.SealCopy(number, {.row_count = options.row_count}, {}),
                    "the disk is full");
    }
    const SyncTicket ticket = log.RequestSync();
    for (poll_store(); !log.IsSynced(ticket); poll_store()) {
      pollfd descriptor{disk.GetCompletionDescriptor().Get(), POLLIN, 0};
      poll(&descriptor, 1, -1);
      disk.ClearCompletionDescriptor();
    }
    const Duration latency = ReadClock() - end_time;
    for (Duration longest = shared.latencies.at(step);
         longest < latency && !shared.latencies.at(step).compare_exchange_weak(longest, latency);) {
    }
    for (const CopyNumber number : numbers) store.CommitCopy(copies.emplace_back(number), step);
    for (; copies.size() > kRetainedCopyCount; copies.pop_front()) store.DropCopy(copies.front());
  }
}

void PrintLatencies(const char* label, std::span<const std::atomic<Duration>> latencies) {
  std::vector<Duration> sorted(latencies.begin(), latencies.end());
  std::ranges::sort(sorted);
  fmt::print("{} p50 {:.1f} max {:.1f} ms; ", label,
             1e3 * ConvertToSeconds(sorted.at(sorted.size() / 2)),
             1e3 * ConvertToSeconds(sorted.back()));
}

void RunExperiment(const Options& options) {
  Require(options.step_count > kWarmUpStepCount && options.step_count <= kMaxStepCount,
          "STEP_COUNT={} is outside ({}, {}]", options.step_count, kWarmUpStepCount, kMaxStepCount);
  Require(std::filesystem::create_directory(options.directory), "DIRECTORY must not exist");
  auto& shared = *new (mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0)) SharedState();
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.barrier, &attributes, options.process_count);
  for (int machine = 0; machine < options.process_count; ++machine) {
    if (CheckSystemCall(fork(), "start a process") == 0) {
      alarm(600);  // Ends the wait for a process that has failed.
      RunMachine(options, machine, shared);
      _exit(0);
    }
  }
  while (wait(nullptr) > 0) {
  }
  std::filesystem::remove_all(options.directory);

  const std::span latencies = std::span(shared.latencies).first(options.step_count);
  PrintLatencies("new files", latencies.first(kWarmUpStepCount));
  PrintLatencies("later", latencies.subspan(kWarmUpStepCount));
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const double cpu_seconds =
      static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
      1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  fmt::print("CPU {:.3f} s a step\n", cpu_seconds / options.step_count);
}

}  // namespace
}  // namespace hulmesh

int main(int argument_count, char** arguments) {
  if (argument_count < 6) {
    fmt::print(stderr,
               "usage: {} DIRECTORY PROCESS_COUNT ROW_COUNT STREAM_MILLISECONDS STEP_COUNT "
               "[no-fsync]\n",
               arguments[0]);
    return 2;
  }
  hulmesh::RunExperiment({arguments[1], std::stoi(arguments[2]),
                          static_cast<std::uint32_t>(std::stoi(arguments[3])),
                          std::chrono::milliseconds(std::stoi(arguments[4])),
                          std::stoi(arguments[5]), argument_count == 6});
}
