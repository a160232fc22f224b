#include "client/connection_pool.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

namespace hulmesh::internal {
namespace {

constexpr auto kReconnectInterval = std::chrono::milliseconds(50);
constexpr std::size_t kRanksPerThread = 4;
constexpr std::size_t kMaxThreadCount = 16;
constexpr int kOtherDescriptorCount = 128;

std::size_t SelectThreadCount(std::size_t rank_count, int requested_count) {
  if (requested_count > 0) return std::min<std::size_t>(requested_count, rank_count);
  return std::min({(rank_count + kRanksPerThread - 1) / kRanksPerThread,
                   (CountAvailableCores() + 1) / 2, kMaxThreadCount});
}

// Returns whether all of `connections` are connected.
bool Reconnect(const std::vector<RankConnection*>& connections) {
  bool are_all_connected = true;
  for (RankConnection* connection : connections) {
    try {
      are_all_connected &= connection->Connect();
    } catch (const IoError&) {
      are_all_connected = false;  // For example, no descriptor is free. The next attempt follows.
    }
  }
  return are_all_connected;
}

}  // namespace

std::size_t CountAvailableCores() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "read the CPU affinity");
  return CPU_COUNT(&cores);
}

ConnectionPool::ConnectionPool(const GroupDescription& group, const StateDirectory& state_directory,
                               int thread_count, ConnectionListener& listener)
    : threads_(SelectThreadCount(group.ranks.size(), thread_count)) {
  RaiseDescriptorLimit(static_cast<int>(group.ranks.size()) + kOtherDescriptorCount);
  for (IoThread& thread : threads_) {
    thread.epoll = FileDescriptor(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "create an epoll"));
    thread.wakeup = FileDescriptor(CheckSystemCall(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
    // Edge-triggered, so that the counter never has to be read.
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
    CheckSystemCall(epoll_ctl(thread.epoll.Get(), EPOLL_CTL_ADD, thread.wakeup.Get(), &event),
                    "watch an eventfd");
  }
  for (std::size_t index = 0; index < group.ranks.size(); ++index) {
    IoThread& thread = threads_[index % threads_.size()];
    const auto machine = static_cast<MachineId>(group.ranks[index]);
    connections_.push_back(std::make_unique<RankConnection>(
        group, index, state_directory.GetClientSocketPath(machine), thread.epoll.Get(), listener));
    thread.connections.push_back(connections_.back().get());
  }
}

void ConnectionPool::Start() {
  for (const auto& connection : connections_) connection->Connect();
  for (IoThread& thread : threads_) thread.thread = std::jthread(RunEventLoop, std::cref(thread));
}

void ConnectionPool::Stop() {
  for (IoThread& thread : threads_) thread.thread.request_stop();
  StartWriting();
  for (IoThread& thread : threads_) thread.thread = {};
}

void ConnectionPool::StartWriting() {
  for (const IoThread& thread : threads_) eventfd_write(thread.wakeup.Get(), 1);
}

void ConnectionPool::CopyBorrowedBytes() {
  for (const auto& connection : connections_) connection->CopyBorrowedBytes();
}

bool ConnectionPool::HasReadyConnection() const {
  return std::any_of(connections_.begin(), connections_.end(),
                     [](const auto& connection) { return connection->IsReady(); });
}

void ConnectionPool::RunEventLoop(const std::stop_token& stop, const IoThread& thread) {
  Bytes buffer;
  std::array<epoll_event, 64> events{};
  std::optional<TimePoint> reconnect_time = Clock::now() + kReconnectInterval;
  while (!stop.stop_requested()) {
    const int timeout =
        reconnect_time ? static_cast<int>(GetRemainingTime(*reconnect_time).count()) : -1;
    const int event_count = epoll_wait(thread.epoll.Get(), events.data(), events.size(), timeout);
    for (int index = 0; index < event_count; ++index) {
      auto* connection = static_cast<RankConnection*>(events[index].data.ptr);
      if (connection == nullptr) {
        for (RankConnection* each : thread.connections) each->StartWriting();
      } else if (!connection->HandleEvents(events[index].events, buffer) && !reconnect_time) {
        reconnect_time = Clock::now() + kReconnectInterval;
      }
    }
    if (reconnect_time && Clock::now() >= *reconnect_time) {
      reconnect_time.reset();
      if (!Reconnect(thread.connections)) reconnect_time = Clock::now() + kReconnectInterval;
    }
  }
}

}  // namespace hulmesh::internal
