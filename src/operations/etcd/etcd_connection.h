#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "hulmesh/error.h"
#include "io/tcp_socket.h"

namespace httplib {
class SSLClient;
}

namespace hulmesh {

// A blocking keep-alive connection, with mutual TLS, to the JSON gateway of one etcd member. It
// connects on demand. The process must ignore SIGPIPE. Not thread-safe.
class EtcdConnection {
 public:
  static constexpr std::chrono::milliseconds kTransferTimeout{3000};

  // Presents the certificate and key in `identity_path`, or by default those of the credentials. A
  // peer port accepts only a certificate that names the caller's address.
  EtcdConnection(TcpAddress address, const std::filesystem::path& credentials_directory,
                 std::chrono::milliseconds response_timeout = kTransferTimeout,
                 const std::optional<std::filesystem::path>& identity_path = {});
  ~EtcdConnection();

  // After an exception, normally IoError, the effect of the request is unknown.
  nlohmann::json Post(const std::string& path, const std::string& body);
  nlohmann::json Get(const std::string& path);
  // Returns the body of the response to a GET request.
  std::string ReadResponseBody(const std::string& path);
  // Returns the header `name` of the response to a GET request.
  std::string ReadResponseHeader(const std::string& path, const std::string& name);
  // Delivers an encoded Raft message to the peer port of a member with `version`.
  void PostRaftMessage(std::uint64_t cluster_id, const std::string& version,
                       const std::string& message);

 private:
  TcpAddress address_;
  std::unique_ptr<httplib::SSLClient> client_;
};

}  // namespace hulmesh
