#pragma once

#include <span>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace hulmesh {

// The non-blocking client end of a connection. The process must ignore SIGPIPE.
class ByteStream {
 public:
  explicit ByteStream(FileDescriptor socket) : socket_(std::move(socket)) {}
  virtual ~ByteStream() = default;

  // Both return the number of bytes, which is 0 if the socket would block, and throw IoError. The
  // Write after one that returned 0 must begin with the same bytes.
  [[nodiscard]] virtual std::size_t Read(std::span<std::uint8_t> output) = 0;
  [[nodiscard]] virtual std::size_t Write(ByteView bytes) = 0;

  // Until this is true, no written byte has been sent.
  [[nodiscard]] virtual bool IsEstablished() const = 0;
  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return socket_; }

 private:
  FileDescriptor socket_;
};

// A connected socket, without encryption.
class PlainStream final : public ByteStream {
 public:
  using ByteStream::ByteStream;

  [[nodiscard]] std::size_t Read(std::span<std::uint8_t> output) override;
  [[nodiscard]] std::size_t Write(ByteView bytes) override;
  [[nodiscard]] bool IsEstablished() const override { return true; }
};

}  // namespace hulmesh
