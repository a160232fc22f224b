#include "client/library/message_stream.h"

#include <sys/socket.h>

namespace hulmesh::internal {
namespace {

constexpr std::size_t kSegmentBytes = 64 << 10;
// The node sends at most two wake-ups for each Receive, and its socket holds hundreds.
constexpr std::uint64_t kWakeupsPerRead = 16;

}  // namespace

void MessageStream::Append(ByteView bytes) {
  if (!HasOutput()) bytes = bytes.subspan(shared_.Write(bytes));
  if (!bytes.empty()) CopyBytes(bytes, AppendSpace(bytes.size()));
}

void MessageStream::AppendBorrowed(ByteView bytes, std::shared_ptr<const void> owner) {
  if (!HasOutput()) bytes = bytes.subspan(shared_.Write(bytes));
  if (!bytes.empty()) output_.push_back({.unwritten = bytes, .owner = std::move(owner)});
}

std::uint8_t* MessageStream::AppendSpace(std::size_t byte_count) {
  if (!HasOutput()) {
    if (const auto space = shared_.GetSpace(); space.size() >= byte_count) {
      shared_.Commit(byte_count);
      return space.data();
    }
  }
  const bool follows_owned_bytes = HasOutput() && !output_.back().owned.empty();
  if (!follows_owned_bytes ||
      output_.back().owned.size() + byte_count > output_.back().owned.capacity()) {
    Segment& segment = output_.emplace_back();
    segment.owned.reserve(std::max(byte_count, follows_owned_bytes ? kSegmentBytes : 0));
    segment.unwritten = {segment.owned.data(), 0};
  }
  Segment& segment = output_.back();
  segment.owned.resize(segment.owned.size() + byte_count);
  segment.unwritten = {segment.unwritten.data(), segment.unwritten.size() + byte_count};
  return &segment.owned[segment.owned.size() - byte_count];
}

void MessageStream::CopyBorrowedBytes() {
  for (Segment& segment : output_) {
    if (!segment.owned.empty() || segment.owner) continue;
    segment.owned.assign(segment.unwritten.begin(), segment.unwritten.end());
    segment.unwritten = segment.owned;
  }
}

void MessageStream::Flush() {
  do {
    for (; HasOutput(); output_.pop_front()) {
      ByteView& bytes = output_.front().unwritten;
      bytes = bytes.subspan(shared_.Write(bytes));
      if (!bytes.empty()) break;
    }
  } while (shared_.Flush(/*has_more=*/HasOutput()));
}

bool MessageStream::CheckInput(bool needs_wakeups) {
  if (needs_wakeups) return !shared_.PrepareToWait();
  shared_.StopWaiting();
  return shared_.HasInput();
}

void MessageStream::Receive(ReadCause cause, const Handler& handler,
                            const std::function<void()>& release_views) {
  const SharedStream::Consumer consume = [&](ByteView input) {
    ByteView remaining = input;
    for (ByteView start = input; const auto message = TakeClientMessage(remaining);
         start = remaining) {
      handler(*message, start.first(start.size() - remaining.size()));
    }
    release_views();
    return input.size() - remaining.size();
  };
  const bool is_open =
      cause == ReadCause::kPolling || ReadSocket(cause == ReadCause::kHangup, consume);
  Require<CorruptData>(shared_.Receive(consume).has_value(), "shared memory has invalid positions");
  Require<IoError>(is_open, "the node closed the connection");
}

bool MessageStream::ReadSocket(bool may_have_hung_up, const SharedStream::Consumer& consume) {
  if (receive_count_++ == 0) {
    // A node that has no space for another client says so on the socket. A wake-up is a zero.
    std::array<std::uint8_t, 256> bytes{};
    const ssize_t size = recv(socket_.Get(), bytes.data(), bytes.size(), MSG_PEEK);
    if (size > 0 && bytes[0] != 0) consume(ByteView(bytes).first(size));
  }
  const bool is_open = (!may_have_hung_up && receive_count_ % kWakeupsPerRead != 0) ||
                       shared_.ReadWakeups(/*until_empty=*/may_have_hung_up);
  // What the node writes from now on comes with another wake-up, so one rank cannot keep the
  // thread.
  std::ignore = shared_.PrepareToWait();
  return is_open;
}

}  // namespace hulmesh::internal
