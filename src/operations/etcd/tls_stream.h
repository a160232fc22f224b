#pragma once

#include <openssl/ssl.h>

#include <filesystem>

#include "io/tcp_socket.h"
#include "operations/deployment/library_pointer.h"
#include "operations/etcd/byte_stream.h"

namespace hulmesh {

// A connection with mutual TLS that offers HTTP/2. It accepts only a server whose certificate is
// from the cluster's authority and names the server's IP address.
class TlsStream final : public ByteStream {
 public:
  // Starts to connect. Read and Write continue the handshake. Throws IoError.
  TlsStream(const TcpAddress& address, const std::filesystem::path& credentials_directory);

  [[nodiscard]] std::size_t Read(std::span<std::uint8_t> output) override;
  [[nodiscard]] std::size_t Write(ByteView bytes) override;
  [[nodiscard]] bool IsEstablished() const override { return is_established_; }
  // Returns whether this end has rejected the server's certificate or messages.
  [[nodiscard]] bool HasRejectedServer() const { return has_rejected_server_; }

 private:
  // Takes the result of SSL_read or SSL_write.
  std::size_t CheckTransfer(int result);

  LibraryPointer<SSL, SSL_free> session_;
  bool is_established_ = false;
  bool has_rejected_server_ = false;
};

}  // namespace hulmesh
