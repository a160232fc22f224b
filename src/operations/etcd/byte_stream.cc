#include "operations/etcd/byte_stream.h"

#include <unistd.h>

#include "base/check.h"

namespace hulmesh {

std::size_t PlainStream::Read(std::span<std::uint8_t> output) {
  const ssize_t size = read(GetDescriptor().Get(), output.data(), output.size());
  if (size < 0 && errno == EAGAIN) return 0;
  Require<IoError>(size != 0, "the server closed the connection");
  return CheckSystemCall(size, "read from the socket");
}

std::size_t PlainStream::Write(ByteView bytes) {
  const ssize_t size = write(GetDescriptor().Get(), bytes.data(), bytes.size());
  return size < 0 && errno == EAGAIN ? 0 : CheckSystemCall(size, "write to the socket");
}

}  // namespace hulmesh
