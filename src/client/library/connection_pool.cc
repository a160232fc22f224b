#include "client/library/connection_pool.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "base/parallel.h"
#include "client/library/thread_start.h"

namespace hulmesh::internal {
namespace {

// Up to this many writes take less time than waking the threads of their connections.
constexpr std::size_t kMaxDirectWriteCount = 4;
// One event loop keeps up with this many nodes that have no data threads.
constexpr std::size_t kRanksPerThread = 4;
constexpr std::size_t kMaxThreadCount = 32;
constexpr int kOtherDescriptorCount = 192;
// A polling thread ignores its connections during a call of the task. If the call blocks
// unexpectedly, they wait this long at most.
constexpr Duration kTakeoverInterval = std::chrono::milliseconds(10);
// The counter of an edge-triggered eventfd never has to be read.
constexpr std::uint32_t kEdgeEvents = EPOLLIN | EPOLLET;

FileDescriptor CreateEpoll() {
  return FileDescriptor(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "create an epoll"));
}

FileDescriptor CreateEvent() {
  return FileDescriptor(CheckSystemCall(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
}

void WatchDescriptor(const FileDescriptor& epoll, const FileDescriptor& descriptor,
                     std::uint32_t events, void* tag) {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  CheckSystemCall(epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, descriptor.Get(), &event),
                  "watch descriptor={}", descriptor.Get());
}

// An `interval` of 0 stops the timer.
void SetTimerInterval(const FileDescriptor& timer, Duration interval) {
  const timespec time{.tv_nsec = interval.count()};
  const itimerspec setting{time, time};
  timerfd_settime(timer.Get(), 0, &setting, nullptr);
}

std::size_t SelectThreadCount(const GroupDescription& group, int requested_count) {
  const std::size_t rank_count = group.ranks.size();
  if (requested_count > 0) return std::min<std::size_t>(requested_count, rank_count);
  const std::size_t ranks_per_thread = group.data_thread_count > 1 ? 1 : kRanksPerThread;
  return std::min<std::size_t>({(rank_count + ranks_per_thread - 1) / ranks_per_thread,
                                static_cast<std::size_t>(GetAvailableCpuCount()), kMaxThreadCount});
}

}  // namespace

ConnectionPool::ConnectionPool(const GroupDescription& group, int thread_count,
                               EventHandler handler)
    : handler_(std::move(handler)),
      loops_(SelectThreadCount(group, thread_count)),
      stop_event_(CreateEvent()) {
  if (group.ranks.empty()) return;
  RaiseDescriptorLimit(static_cast<int>(group.ranks.size()) + kOtherDescriptorCount);
  for (EventLoop& loop : loops_) {
    loop.epoll = CreateEpoll();
    loop.wakeup = CreateEvent();
    WatchDescriptor(loop.epoll, loop.wakeup, kEdgeEvents, &loop.wakeup);
    loop.timer = FileDescriptor(CheckSystemCall(
        timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "create a timer"));
    WatchDescriptor(loop.epoll, loop.timer, kEdgeEvents, &loop.timer);
    WatchDescriptor(loop.epoll, stop_event_, EPOLLIN, nullptr);
  }
  // A loop has consecutive ranks, whose nodes share a few CPUs.
  for (std::size_t index = 0; index <= group.ranks.size(); ++index) {
    EventLoop& loop = loops_[index % group.ranks.size() * loops_.size() / group.ranks.size()];
    connections_.push_back(std::make_unique<RankConnection>(group, index, loop.epoll.Get()));
    loop.connections.push_back(connections_.back().get());
  }
}

void ConnectionPool::SetTask(Task task, std::size_t concurrency) {
  task_ = std::move(task);
  task_concurrency_ = concurrency;
}

void ConnectionPool::RequestTaskCall() {
  ++task_request_count_;
  task_request_count_.notify_one();
}

void ConnectionPool::Start() {
  const std::string purpose = fmt::format("its connections and experts, which need {} threads",
                                          2 * loops_.size() + task_concurrency_);
  for (EventLoop& loop : loops_) {
    const auto run_thread = [this, &loop](const std::stop_token& stop) {
      RunLoopThread(stop, loop);
    };
    threads_.push_back(StartThread(purpose, run_thread));
    threads_.push_back(StartThread(purpose, run_thread));
  }
  for (std::size_t index = 0; index < task_concurrency_; ++index) {
    threads_.push_back(
        StartThread(purpose, [this](const std::stop_token& stop) { RunTaskThread(stop); }));
  }
}

void ConnectionPool::Stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_write(stop_event_.Get(), 1);
  ++task_request_count_;
  task_request_count_.notify_all();
  threads_.clear();
  for (const auto& connection : connections_) connection->Close();
}

void ConnectionPool::StartWriting(std::span<const std::size_t> indexes) {
  if (indexes.size() > kMaxDirectWriteCount) return WakeLoops();
  for (const std::size_t index : indexes) connections_[index]->StartWriting();
}

void ConnectionPool::WritePadding(const std::shared_ptr<PaddingWriter>& padding) {
  {
    const std::lock_guard lock(padding_mutex_);
    padding_ = padding;
  }
  ++padding_caller_count_;
  // The calling thread may share its CPU with a polling one, which has the step's tokens.
  while (padding->WriteChunk()) {
    if (IsPolling()) std::this_thread::yield();
  }
  --padding_caller_count_;
}

void ConnectionPool::WritePaddingChunk() {
  std::unique_lock lock(padding_mutex_);
  const std::shared_ptr<PaddingWriter> padding = padding_;
  lock.unlock();
  padding->WriteChunk();
}

void ConnectionPool::WakeLoops() {
  for (EventLoop& loop : loops_) {
    loop.has_output = true;
    if (loop.needs_wakeups) eventfd_write(loop.wakeup.Get(), 1);
  }
}

ConnectionPool::PollingHint ConnectionPool::HandleEvents(RankConnection& connection,
                                                         ReadCause cause) {
  ConnectionEvents events = connection.HandleEvents(cause, is_computing_);
  handler_(connection.GetIndex(), events);
  return events.polling_hint;
}

void ConnectionPool::WriteOutput(EventLoop& loop) {
  if (!loop.has_output || !loop.has_output.exchange(false)) return;
  for (RankConnection* connection : loop.connections) connection->StartWriting();
}

ConnectionPool::PollingHint ConnectionPool::WaitForEvents(EventLoop& loop) {
  std::array<epoll_event, 64> events;
  const int event_count = epoll_wait(loop.epoll.Get(), events.data(), events.size(), -1);
  PollingHint hint;
  for (int index = 0; index < event_count; ++index) {
    void* const tag = events[index].data.ptr;
    if (tag == &loop.wakeup) {
      WriteOutput(loop);
    } else if (tag == &loop.timer) {
      std::uint64_t expiration_count = 0;
      std::ignore = read(loop.timer.Get(), &expiration_count, sizeof(expiration_count));
      if (loop.is_calling_task) RequestWakeups(loop);
    } else if (auto* const connection = static_cast<RankConnection*>(tag)) {
      const std::lock_guard lock(loop.mutex);
      hint = std::max(
          hint, HandleEvents(*connection, events[index].events == EPOLLIN ? ReadCause::kWakeup
                                                                          : ReadCause::kHangup));
    }
  }
  return hint;
}

void ConnectionPool::RequestWakeups(EventLoop& loop) {
  const std::lock_guard lock(loop.mutex);
  loop.needs_wakeups = true;
  WriteOutput(loop);
  for (RankConnection* connection : loop.connections) {
    if (connection->CheckInput(/*needs_wakeups=*/true))
      HandleEvents(*connection, ReadCause::kPolling);
  }
}

// The task follows each connection, so that its work stays on this thread and never piles up.
ConnectionPool::PollingHint ConnectionPool::ServeConnections(const std::stop_token& stop,
                                                             EventLoop& loop) {
  WriteOutput(loop);
  PollingHint hint;
  for (RankConnection* connection : loop.connections) {
    if (!connection->CheckInput(/*needs_wakeups=*/false)) continue;
    {
      const std::lock_guard lock(loop.mutex);
      hint = std::max(hint, HandleEvents(*connection, ReadCause::kPolling));
    }
    CallTask(stop, loop);
  }
  return hint;
}

void ConnectionPool::CallTask(const std::stop_token& stop, EventLoop& loop) {
  if (!task_) return;
  const bool may_block = !loop.is_calling_task.exchange(true);
  task_(stop, may_block);
  if (may_block) loop.is_calling_task = false;
}

void ConnectionPool::PollConnections(const std::stop_token& stop, EventLoop& loop,
                                     const PollingLayout& layout) {
  loop.poller.SetLayout(layout);
  const auto has_work = [&](Time /*now*/) {
    if (loop.needs_wakeups) loop.needs_wakeups = false;
    const bool is_due = loop.has_output || stop.stop_requested() ||
                        std::ranges::any_of(loop.connections, [](RankConnection* connection) {
                          return connection->CheckInput(/*needs_wakeups=*/false);
                        });
    if (!is_due && padding_caller_count_ > 0) WritePaddingChunk();
    return is_due;
  };
  loop.poller.FinishRound(0, /*expects_input=*/true, ReadClock());
  if (!loop.poller.IsPolling(ReadClock())) return;
  SetTimerInterval(loop.timer, kTakeoverInterval);
  ++polling_thread_count_;
  while (!is_computing_ && loop.poller.PollUntil(kNever, has_work) && !stop.stop_requested()) {
    const PollingHint hint = ServeConnections(stop, loop);
    loop.poller.FinishRound(0, hint && hint->nodes_per_cpu > 0, ReadClock());
  }
  --polling_thread_count_;
  loop.poller.RestoreTimeSlice();
  SetTimerInterval(loop.timer, {});
  RequestWakeups(loop);
}

void ConnectionPool::RunLoopThread(const std::stop_token& stop, EventLoop& loop) {
  while (!stop.stop_requested()) {
    const PollingLayout layout = WaitForEvents(loop).value_or(PollingLayout{});
    CallTask(stop, loop);
    if (layout.nodes_per_cpu == 0 || loop.has_poller.exchange(true)) continue;
    PollConnections(stop, loop, layout);
    loop.has_poller = false;
    CallTask(stop, loop);
  }
}

void ConnectionPool::RunTaskThread(const std::stop_token& stop) {
  // The count is read first, so that neither a request nor the stop can be missed.
  for (std::uint32_t count = task_request_count_; !stop.stop_requested();
       count = task_request_count_) {
    task_(stop, /*may_block=*/true);
    task_request_count_.wait(count);
  }
}

}  // namespace hulmesh::internal
