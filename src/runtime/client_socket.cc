#include "runtime/client_socket.h"

#include <spdlog/spdlog.h>

#include "base/backlog_copy.h"
#include "io/unix_socket.h"
#include "protocol/client_messages.h"
#include "runtime/memory_floor.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxDeferredRequestBytes = SharedStream::kMinRingBytes / 2;
// The client copies results while later ones are computed, and reports their progress.
constexpr std::size_t kMaxDeferredResultBytes = 160 << 10;
constexpr std::size_t kOverflowBlockBytes = 1 << 20;

}  // namespace

std::size_t ClientSocket::Receive(const PollSet& poll_set,
                                  const BufferedSocket::Consumer& consumer) {
  const bool is_readable = poll_set.IsReadable(GetDescriptor());
  if (has_ended_ || (!shared_ && !is_readable)) return 0;
  const bool is_first_read = !std::exchange(has_received_, true);
  if (is_first_read) {
    try {
      // Other threads allocate meanwhile, so the check precedes the mapping.
      shared_ = SharedStream::Accept(GetDescriptor().Get(), [&](std::size_t mapping_bytes) {
        RequireFreeMemory(floor_bytes_, "mapping the client's rings", mapping_bytes);
      });
    } catch (const IoError& error) {
      EndWithError(error);
      return 0;
    }
  }
  if (!shared_) return socket_.Receive(consumer);
  if (is_first_read) task_directory_ = SharedStream::PeekTaskDirectory(GetDescriptor().Get());
  shared_->StopWaiting();
  // A client that has died in the listener's queue must end before the hello of its successor.
  has_ended_ = is_readable && !shared_->ReadWakeups(/*until_empty=*/is_first_read);
  const std::optional<std::size_t> byte_count = shared_->Receive(consumer);
  if (!byte_count) EndWithError(CorruptData("its shared memory has invalid positions"));
  return byte_count.value_or(0);
}

bool ClientSocket::IsPeerRunnable() const {
  return task_directory_.IsOpen() ? HasRunnableThread(task_directory_)
                                  : HasRunnableThread(GetPeerCredentials(GetDescriptor()).pid);
}

void ClientSocket::EndWithError(const Error& error) {
  spdlog::warn("disconnected a client: {}", error.what());
  socket_.Shutdown();
  has_ended_ = true;
}

void ClientSocket::Queue(ByteView bytes, ByteView row, Lock& lock) {
  const std::size_t size = bytes.size() + row.size();
  if (row.empty() || !shared_ || is_shut_down_ || !overflow_.empty() ||
      shared_->GetSpace().size() < size) {
    UpdateWakeup(bytes);
    Append(bytes);
    if (!row.empty()) Append(row);
    return;
  }
  const SharedStream::Reservation reservation = shared_->Reserve(size);
  lock.unlock();
  CopyToBacklog(row, CopyBytes(bytes, reservation.bytes.data()), reservation.backlog_bytes);
  lock.lock();
  shared_->Publish(reservation);
  UpdateWakeup(bytes);
  needs_wakeup_ |= is_flush_incomplete_;
  if (is_flush_incomplete_ || (is_polling_ && deferred_result_bytes_ > 0))
    std::ignore = FlushSharedMemory(lock);
}

void ClientSocket::Append(ByteView bytes) {
  if (!shared_) return socket_.Queue(bytes);
  if (is_shut_down_) return;
  if (overflow_.empty()) bytes = bytes.subspan(shared_->Write(bytes));
  if (bytes.empty()) return;
  if (overflow_.empty() || overflow_.back().size() + bytes.size() > overflow_.back().capacity()) {
    overflow_.emplace_back().reserve(std::max(bytes.size(), kOverflowBlockBytes));
  }
  overflow_.back().insert(overflow_.back().end(), bytes.begin(), bytes.end());
  overflow_bytes_ += bytes.size();
}

void ClientSocket::WriteOverflow() {
  for (; !overflow_.empty(); overflow_.pop_front()) {
    const std::size_t size = shared_->Write(ByteView(overflow_.front()).subspan(overflow_offset_));
    overflow_bytes_ -= size;
    overflow_offset_ += size;
    if (overflow_offset_ < overflow_.front().size()) return;
    overflow_offset_ = 0;
  }
}

void ClientSocket::UpdateWakeup(ByteView messages) {
  const auto starts_with = [&](ClientMessageType type) {
    return messages.size() > sizeof(std::uint32_t) &&
           ClientMessageType{messages[sizeof(std::uint32_t)]} == type;
  };
  const auto take_message = [&] {
    const std::size_t size = sizeof(std::uint32_t) + LoadUnaligned<std::uint32_t>(messages.data());
    messages = messages.subspan(std::min(size, messages.size()));
    return size;
  };
  while (starts_with(ExpertRequest::kType)) deferred_request_bytes_ += take_message();
  while (starts_with(ResultRow::kType)) deferred_result_bytes_ += take_message();
  needs_wakeup_ |= !messages.empty() || deferred_request_bytes_ >= kMaxDeferredRequestBytes ||
                   deferred_result_bytes_ > (is_polling_ ? 0 : kMaxDeferredResultBytes);
}

bool ClientSocket::Flush(const PollSet& poll_set, Lock& lock) {
  if (shared_) return FlushSharedMemory(lock);
  if (is_blocked_ && !poll_set.IsWritable(GetDescriptor())) return false;
  socket_.Flush();
  is_blocked_ = socket_.HasOutput();
  return true;
}

bool ClientSocket::FlushSharedMemory(Lock& lock) {
  if (!std::exchange(needs_wakeup_, false) && overflow_.empty()) return true;
  deferred_request_bytes_ = deferred_result_bytes_ = 0;
  const std::size_t previous_bytes = overflow_bytes_;
  bool is_peer_waiting = false;
  do {
    WriteOverflow();
  } while (shared_->Flush(/*has_more=*/!overflow_.empty(), is_peer_waiting));
  is_flush_incomplete_ = shared_->HasReservations();
  const bool has_progress = !is_blocked_ || overflow_bytes_ < previous_bytes;
  is_blocked_ = !overflow_.empty();
  if (is_peer_waiting) {
    lock.unlock();
    shared_->WakePeer();
    lock.lock();
  }
  return has_progress;
}

void ClientSocket::Shutdown() {
  socket_.Shutdown();
  is_shut_down_ = true;
  overflow_.clear();
  overflow_offset_ = overflow_bytes_ = 0;
}

}  // namespace hulmesh
