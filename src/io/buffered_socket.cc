#include "io/buffered_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

namespace hulmesh {
namespace {

constexpr std::size_t kReadBytes = 640 << 10;
// A longer tail grows in place, so that a large message is not copied again with each read.
constexpr std::size_t kMaxCopiedTailBytes = 320 << 10;
constexpr std::size_t kMaxIdleCapacity = 512 << 10;

std::uint8_t* GetReadBuffer() {
  // Uninitialized, so that an idle process touches only its first page.
  thread_local const auto buffer =
      std::make_unique_for_overwrite<std::array<std::uint8_t, kMaxCopiedTailBytes + kReadBytes>>();
  return buffer->data();
}

void ErasePrefix(Bytes& bytes, std::size_t size) {
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
  if (bytes.empty() && bytes.capacity() > kMaxIdleCapacity) bytes.shrink_to_fit();
}

}  // namespace

std::span<iovec> MakeIoVectors(std::span<const ByteView> parts) {
  thread_local std::vector<iovec> vectors;
  vectors.clear();
  for (const ByteView part : parts) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the bytes are only read.
    vectors.push_back({const_cast<std::uint8_t*>(part.data()), part.size()});
  }
  return vectors;
}

std::size_t BufferedSocket::Receive(const Consumer& consumer) {
  std::uint8_t* const buffer = GetReadBuffer();
  const bool copies_tail = input_tail_.size() <= kMaxCopiedTailBytes;
  const std::size_t offset = copies_tail ? input_tail_.size() : 0;
  const ssize_t result = recv(descriptor_.Get(), buffer + offset, kReadBytes, 0);
  if (result <= 0) {
    has_ended_ = result == 0 || errno != EAGAIN;
    return 0;
  }
  const auto size = static_cast<std::size_t>(result);
  if (copies_tail) {
    CopyBytes(input_tail_, buffer);
    const ByteView input(buffer, offset + size);
    const ByteView tail = input.subspan(consumer(input));
    input_tail_.assign(tail.begin(), tail.end());
  } else {
    input_tail_.insert(input_tail_.end(), buffer, buffer + size);
    ReplayTail(consumer);
  }
  return size;
}

void BufferedSocket::ReplayTail(const Consumer& consumer) {
  if (!input_tail_.empty()) ErasePrefix(input_tail_, consumer(input_tail_));
}

void BufferedSocket::SendParts(std::span<const ByteView> parts, std::size_t written_bytes) {
  written_bytes_ += written_bytes;
  std::size_t skipped_bytes = HasOutput() || written_bytes > 0 ? written_bytes : Write(parts);
  for (const ByteView part : parts) {
    const std::size_t offset = std::min(skipped_bytes, part.size());
    skipped_bytes -= offset;
    if (offset < part.size()) Queue(part.subspan(offset));
  }
}

void BufferedSocket::Flush() {
  if (!HasOutput()) return;
  output_offset_ += Write({{ByteView(output_).subspan(output_offset_)}});
  if (2 * output_offset_ >= output_.size()) ErasePrefix(output_, std::exchange(output_offset_, 0));
}

void BufferedSocket::Shutdown() {
  shutdown(descriptor_.Get(), SHUT_RDWR);
  output_ = Bytes();
  output_offset_ = 0;
}

std::size_t BufferedSocket::Write(std::span<const ByteView> parts) {
  const std::span<iovec> vectors = MakeIoVectors(parts);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result = sendmsg(descriptor_.Get(), &message, MSG_NOSIGNAL);
  if (result >= 0) {
    written_bytes_ += result;
    return result;
  }
  if (errno == EAGAIN) return 0;
  // Some errors, such as ENOMEM, leave the connection open, and it must not continue after a gap.
  shutdown(descriptor_.Get(), SHUT_RDWR);
  return GetTotalSize(parts);
}

}  // namespace hulmesh
