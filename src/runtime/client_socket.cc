#include "runtime/client_socket.h"

#include <spdlog/spdlog.h>

#include "protocol/client_messages.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxDeferredRequestBytes = SharedStream::kMinRingBytes / 2;
// The client copies results while later ones are computed, and reports their progress.
constexpr std::size_t kMaxDeferredResultBytes = 160 << 10;

}  // namespace

std::size_t ClientSocket::Receive(const PollSet& poll_set,
                                  const BufferedSocket::Consumer& consumer) {
  const bool is_readable = poll_set.IsReadable(GetDescriptor());
  if (has_ended_ || (!shared_ && !is_readable)) return 0;
  if (!std::exchange(has_received_, true)) {
    try {
      shared_ = SharedStream::Accept(GetDescriptor().Get());
    } catch (const IoError& error) {
      EndWithError(error);
      return 0;
    }
  }
  if (!shared_) return socket_.Receive(consumer);
  shared_->StopWaiting();
  has_ended_ = is_readable && !shared_->ReadWakeups();
  const std::optional<std::size_t> byte_count = shared_->Receive(consumer);
  if (!byte_count) EndWithError(CorruptData("its shared memory has invalid positions"));
  return byte_count.value_or(0);
}

void ClientSocket::EndWithError(const Error& error) {
  spdlog::warn("disconnected a client: {}", error.what());
  Shutdown();
  has_ended_ = true;
}

void ClientSocket::Queue(ByteView bytes) {
  if (!shared_) return socket_.Queue(bytes);
  if (is_shut_down_) return;
  UpdateWakeup(bytes);
  if (overflow_.empty()) bytes = bytes.subspan(shared_->Write(bytes));
  overflow_.insert(overflow_.end(), bytes.begin(), bytes.end());
}

void ClientSocket::UpdateWakeup(ByteView messages) {
  const auto starts_with = [&](ClientMessageType type) {
    return messages.size() > sizeof(std::uint32_t) &&
           ClientMessageType{messages[sizeof(std::uint32_t)]} == type;
  };
  while (starts_with(ExpertRequest::kType))
    deferred_request_bytes_ += TakeClientMessage(messages).value().body.size();
  while (starts_with(ResultRow::kType))
    deferred_result_bytes_ += TakeClientMessage(messages).value().body.size();
  needs_wakeup_ |= !messages.empty() || deferred_request_bytes_ >= kMaxDeferredRequestBytes ||
                   deferred_result_bytes_ >= kMaxDeferredResultBytes;
}

bool ClientSocket::Flush(const PollSet& poll_set) {
  if (!shared_) {
    if (is_blocked_ && !poll_set.IsWritable(GetDescriptor())) return false;
    socket_.Flush();
    is_blocked_ = socket_.HasOutput();
    return true;
  }
  if (!std::exchange(needs_wakeup_, false) && overflow_.empty()) return true;
  deferred_request_bytes_ = deferred_result_bytes_ = 0;
  const std::size_t previous_offset = overflow_offset_;
  do {
    if (!overflow_.empty())
      overflow_offset_ += shared_->Write(ByteView(overflow_).subspan(overflow_offset_));
  } while (shared_->Flush(/*has_more=*/overflow_offset_ < overflow_.size()));
  const bool has_progress = !is_blocked_ || overflow_offset_ > previous_offset;
  if (2 * overflow_offset_ >= overflow_.size() && overflow_offset_ > 0) {
    overflow_.erase(overflow_.begin(),
                    overflow_.begin() + static_cast<std::ptrdiff_t>(overflow_offset_));
    overflow_offset_ = 0;
    if (overflow_.empty() && overflow_.capacity() > SharedStream::kMinRingBytes)
      overflow_ = Bytes();
  }
  is_blocked_ = !overflow_.empty();
  return has_progress;
}

void ClientSocket::Shutdown() {
  socket_.Shutdown();
  is_shut_down_ = true;
  overflow_ = Bytes();
  overflow_offset_ = 0;
}

}  // namespace hulmesh
