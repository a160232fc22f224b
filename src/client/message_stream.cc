#include "client/message_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace hulmesh::internal {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
constexpr std::size_t kMaxMergedBytes = 4 << 10;
constexpr std::size_t kMaxSegmentsPerWrite = 256;

bool IsTransient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

}  // namespace

void MessageStream::Enqueue(Bytes bytes, ByteView borrowed) {
  if (HasOutput() && output_.back().TryAppend(bytes)) bytes.clear();
  if (!bytes.empty()) {
    Segment& segment = output_.emplace_back();
    segment.owned = std::move(bytes);
    segment.unwritten = segment.owned;
  }
  if (!borrowed.empty()) output_.push_back({.unwritten = borrowed});
}

void MessageStream::CopyBorrowedBytes() {
  for (Segment& segment : output_) segment.CopyIfBorrowed();
}

void MessageStream::Send(ByteView bytes) {
  if (bytes.empty()) return;
  Enqueue({}, bytes);
  Flush();
  if (HasOutput()) output_.back().CopyIfBorrowed();
}

bool MessageStream::Segment::TryAppend(ByteView bytes) {
  if (owned.empty() || owned.size() + bytes.size() > kMaxMergedBytes) return false;
  const std::size_t written_bytes = owned.size() - unwritten.size();
  owned.insert(owned.end(), bytes.begin(), bytes.end());
  unwritten = ByteView(owned).subspan(written_bytes);
  return true;
}

void MessageStream::Segment::CopyIfBorrowed() {
  if (!owned.empty()) return;
  owned.assign(unwritten.begin(), unwritten.end());
  unwritten = owned;
}

void MessageStream::Flush() {
  while (HasOutput()) {
    std::array<iovec, kMaxSegmentsPerWrite> vectors;
    msghdr header{.msg_iov = vectors.data(),
                  .msg_iovlen = std::min(output_.size(), vectors.size())};
    std::size_t offered_bytes = 0;
    for (std::size_t index = 0; index < header.msg_iovlen; ++index) {
      const ByteView bytes = output_[index].unwritten;
      vectors[index] = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
      offered_bytes += bytes.size();
    }
    const ssize_t written_bytes = sendmsg(socket_.Get(), &header, MSG_NOSIGNAL);
    if (written_bytes < 0) {
      if (!IsTransient(errno)) ShutDown();
      return;
    }
    DiscardWrittenBytes(written_bytes);
    if (static_cast<std::size_t>(written_bytes) < offered_bytes) return;
  }
}

void MessageStream::DiscardWrittenBytes(std::size_t byte_count) {
  while (HasOutput() && byte_count >= output_.front().unwritten.size()) {
    byte_count -= output_.front().unwritten.size();
    output_.pop_front();
  }
  if (HasOutput()) output_.front().unwritten = output_.front().unwritten.subspan(byte_count);
}

void MessageStream::ShutDown() {
  output_.clear();
  shutdown(socket_.Get(), SHUT_RDWR);
}

ByteView MessageStream::Receive(Bytes& buffer) {
  const std::size_t offset = partial_message_.size();
  if (buffer.size() < offset + kReadBytes) buffer.resize(offset + kReadBytes);
  const ssize_t read_bytes = recv(socket_.Get(), &buffer[offset], kReadBytes, 0);
  if (read_bytes < 0 && IsTransient(errno)) return {};
  Require<IoError>(read_bytes > 0, "the node closed the connection");
  std::copy(partial_message_.begin(), partial_message_.end(), buffer.begin());

  const ByteView input(buffer.data(), offset + read_bytes);
  ByteView remainder = input;
  while (TakeClientMessage(remainder)) {
  }
  partial_message_.assign(remainder.begin(), remainder.end());
  return input.first(input.size() - remainder.size());
}

}  // namespace hulmesh::internal
