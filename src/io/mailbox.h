#pragma once

#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "io/clock.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// Passes batches of messages from one thread to another. The receiver gets each batch whole, and
// both hold the lock only to move a vector.
template <typename Message>
class Mailbox {
 public:
  // Readable if and only if Receive has messages.
  [[nodiscard]] const FileDescriptor& GetEventDescriptor() const { return event_; }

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
    eventfd_write(event_.Get(), 1);
  }

  [[nodiscard]] std::vector<Message> Receive() {
    if (eventfd_t count = 0; eventfd_read(event_.Get(), &count) != 0) return {};
    const std::lock_guard lock(mutex_);
    oldest_send_time_ = kNever;
    is_received_.notify_one();
    return std::exchange(messages_, {});
  }

  // Blocks until the receiver has taken all messages that were sent before `time`.
  void WaitUntilReceived(Time time) {
    std::unique_lock lock(mutex_);
    is_received_.wait(lock, [&] { return oldest_send_time_ >= time; });
  }

 private:
  const FileDescriptor event_{
      CheckSystemCall(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")};
  std::mutex mutex_;  // Guards the following.
  std::condition_variable is_received_;
  std::vector<Message> messages_;
  Time oldest_send_time_ = kNever;
};

}  // namespace hulmesh
