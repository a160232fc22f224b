#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <span>

#include "io/tcp_socket.h"
#include "runtime/library_pointer.h"

namespace hulmesh {

// A non-blocking client connection with mutual TLS that offers HTTP/2. It accepts only a server
// whose certificate is from the cluster's authority and names the server's IP address. The process
// must ignore SIGPIPE. The constructor and the transfers throw IoError.
class TlsStream {
 public:
  // Starts to connect. Read and Write continue the handshake.
  TlsStream(const TcpAddress& address, const std::filesystem::path& credentials_directory);

  // Both return the number of bytes, which is 0 if the socket would block. The Write after one that
  // returned 0 must begin with the same bytes.
  [[nodiscard]] std::size_t Read(std::span<std::uint8_t> output);
  [[nodiscard]] std::size_t Write(ByteView bytes);

  [[nodiscard]] bool IsEstablished() const { return is_established_; }
  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return socket_; }

 private:
  // Takes the result of SSL_read or SSL_write.
  std::size_t CheckTransfer(int result);

  FileDescriptor socket_;
  LibraryPointer<SSL, SSL_free> session_;
  bool is_established_ = false;
};

}  // namespace hulmesh
