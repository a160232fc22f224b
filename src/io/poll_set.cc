#include "io/poll_set.h"

#include <algorithm>
#include <climits>
#include <thread>

#include "io/clock.h"

namespace hulmesh {

bool PollDescriptors(std::span<pollfd> descriptors, Time deadline) {
  const Duration duration = std::max(deadline - ReadClock(), Duration::zero());
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  const timespec timeout{seconds.count(), (duration - seconds).count()};
  return ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) > 0;
}

PollSet::PollSet()
    : epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")) {}

void PollSet::Clear() {
  deadline_ = kNever;
  added_count_ = 0;
  for (const int descriptor : registered_descriptors_) {
    entries_[descriptor].is_added = false;
    entries_[descriptor].events = 0;
  }
}

void PollSet::Add(const FileDescriptor& descriptor, bool has_output) {
  if (!descriptor.IsOpen()) return;
  const int number = descriptor.Get();
  entries_.resize(std::max(entries_.size(), static_cast<std::size_t>(number) + 1));
  Entry& entry = entries_[number];
  added_count_ += std::exchange(entry.is_added, true) ? 0 : 1;
  const std::uint16_t events = has_output ? EPOLLIN | EPOLLOUT : EPOLLIN;
  // The kernel forgets a descriptor when it is closed.
  const bool is_registered = entry.serial_number == descriptor.GetSerialNumber();
  if (is_registered && entry.requested_events == events) return;
  epoll_event request{.events = events, .data = {.fd = number}};
  CheckSystemCall(
      epoll_ctl(epoll_.Get(), is_registered ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, number, &request),
      "watch descriptor {}", number);
  if (entry.serial_number == 0) registered_descriptors_.push_back(number);
  entry.serial_number = descriptor.GetSerialNumber();
  entry.requested_events = events;
}

bool PollSet::WaitUntil(Time deadline) {
  const Time now = ReadClock();
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::max(std::min(deadline, deadline_), now) - now);
  return CollectEvents(static_cast<int>(std::min<std::int64_t>(timeout.count(), INT_MAX)));
}

// scripts/thread_suppressions.txt names this function.
[[gnu::noinline]] void PollSet::RemoveDescriptor(int descriptor) {
  epoll_ctl(epoll_.Get(), EPOLL_CTL_DEL, descriptor, nullptr);  // Fails if it is closed.
  entries_[descriptor] = {};
}

bool PollSet::CollectEvents(int timeout_milliseconds) {
  for (const epoll_event& event : std::span(ready_events_).first(std::exchange(ready_count_, 0)))
    entries_[event.data.fd].events = 0;
  if (added_count_ < registered_descriptors_.size()) {
    std::erase_if(registered_descriptors_, [this](int descriptor) {
      if (entries_[descriptor].is_added) return false;
      RemoveDescriptor(descriptor);
      return true;
    });
  }
  ready_events_.resize(registered_descriptors_.size() + 1);
  const int count = epoll_wait(epoll_.Get(), ready_events_.data(),
                               static_cast<int>(ready_events_.size()), timeout_milliseconds);
  if (count < 0 && errno != EINTR) ThrowSystemError(errno, "wait for sockets");
  ready_count_ = std::max(count, 0);
  for (const epoll_event& event : std::span(ready_events_).first(ready_count_))
    entries_[event.data.fd].events = event.events;
  return count > 0;
}

bool PollSet::WaitExactlyUntil(Time deadline) {
  if (CheckEvents()) return true;
  pollfd entry{.fd = epoll_.Get(), .events = POLLIN};
  return PollDescriptors({&entry, 1}, std::min(deadline, deadline_)) && CheckEvents();
}

}  // namespace hulmesh
