#include "net/link/direct_stream.h"

#include <utility>

#include "base/hash.h"
#include "base/serialization.h"

namespace hulmesh {
namespace {

struct MessageHeader {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  HULMESH_FIELDS(size, checksum)
};
constexpr std::size_t kMaxMessageBytes = 4 << 20;

}  // namespace

DirectStream::DirectStream(BufferedSocket socket, Time now)
    : socket_(std::move(socket)), progress_time_(now) {
  socket_.ReplayTail(std::bind_front(&DirectStream::ConsumeBytes, this));
}

void DirectStream::SendMessage(ByteView message, Time now) {
  const Bytes header = Encode(MessageHeader{message.size(), HashBytes(message)});
  socket_.SendParts(std::array{ByteView(header), message});
  progress_time_ = now;
}

std::optional<Bytes> DirectStream::HandleEvents(const PollSet& poll_set, Time now) {
  const std::uint64_t written_bytes = socket_.GetWrittenBytes();
  socket_.Flush();
  const bool has_read = poll_set.IsReadable(socket_.GetDescriptor()) &&
                        socket_.Receive(std::bind_front(&DirectStream::ConsumeBytes, this)) > 0;
  if (has_read || socket_.GetWrittenBytes() > written_bytes) progress_time_ = now;
  return std::exchange(message_, std::nullopt);
}

std::size_t DirectStream::ConsumeBytes(ByteView bytes) {
  if (bytes.size() < sizeof(MessageHeader)) return 0;
  const auto header = Decode<MessageHeader>(bytes.first(sizeof(MessageHeader)));
  const ByteView message = bytes.subspan(sizeof(MessageHeader));
  is_corrupt_ |= has_received_message_ || header.size > kMaxMessageBytes;
  if (!is_corrupt_ && message.size() < header.size) return 0;
  is_corrupt_ |= message.size() != header.size || HashBytes(message) != header.checksum;
  if (!is_corrupt_) message_.emplace(message.begin(), message.end());
  has_received_message_ = true;
  return bytes.size();
}

}  // namespace hulmesh
