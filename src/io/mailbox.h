#pragma once

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "io/clock.h"
#include "io/poll_set.h"

namespace hulmesh {

// Passes batches of messages from one thread to another. The receiver gets each batch whole, and
// both hold the lock only to move a vector. Neither makes a system call unless the receiver sleeps.
template <typename Message>
class Mailbox {
 public:
  void Send(std::vector<Message> batch) {
    if (batch.empty()) return;
    {
      const std::lock_guard lock(mutex_);
      if (!messages_.empty()) {
        std::ranges::move(batch, std::back_inserter(messages_));
        return;
      }
      messages_ = std::move(batch);
      oldest_send_time_ = ReadClock();
    }
    if (is_receiver_waiting_ && is_receiver_waiting_.exchange(false))
      eventfd_write(event_.Get(), 1);
  }

  // Blocks until the receiver has taken all messages that were sent before `time`.
  void WaitUntilReceived(Time time) {
    if (oldest_send_time_.load() >= time) return;
    std::unique_lock<std::mutex> lock(mutex_);
    is_received_.wait(lock, [&] { return oldest_send_time_.load() >= time; });
  }

  // The other methods are for the receiver.
  void AddTo(PollSet& poll_set) const { poll_set.Add(event_); }
  [[nodiscard]] bool HasMessages() const { return oldest_send_time_.load() != kNever; }
  // Makes the next Send an event of the poll set, and returns true unless HasMessages would.
  [[nodiscard]] bool PrepareToWait() {
    is_receiver_waiting_ = true;
    return !HasMessages();
  }

  [[nodiscard]] std::vector<Message> Receive(const PollSet& poll_set) {
    if (eventfd_t count = 0; poll_set.IsReadable(event_)) eventfd_read(event_.Get(), &count);
    if (is_receiver_waiting_) is_receiver_waiting_ = false;
    if (!HasMessages()) return {};
    const std::lock_guard lock(mutex_);
    oldest_send_time_ = kNever;
    is_received_.notify_one();
    return std::exchange(messages_, {});
  }

 private:
  const FileDescriptor event_{
      CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")};
  std::condition_variable is_received_;
  std::atomic<bool> is_receiver_waiting_ = false;
  AdaptiveMutex mutex_;  // Guards the following, except against loads of the time.
  std::vector<Message> messages_;
  std::atomic<Time> oldest_send_time_ = kNever;
};

}  // namespace hulmesh
