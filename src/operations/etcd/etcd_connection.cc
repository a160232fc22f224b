#include "operations/etcd/etcd_connection.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/port_probe.h"

namespace hulmesh {
namespace {

std::string DescribeFailure(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return "no connection; the member or its host is down";
    case httplib::Error::SSLConnection:
    case httplib::Error::Read:
      return "no answer; the member is starting or paused, or rejects this host's certificate";
    case httplib::Error::SSLServerVerification:
      return "its certificate is from another authority, or not valid at this host's time";
    default:
      return httplib::to_string(error);
  }
}

void RequireSuccess(const TcpAddress& address, const httplib::Result& result,
                    int expected_status = 200) {
  Require<IoError>(static_cast<bool>(result), "etcd at {}: {}", address.ToString(),
                   DescribeFailure(result.error()));
  Require<IoError>(result->status == expected_status, "etcd at {} returned status {}: {:.200}",
                   address.ToString(), result->status, result->body);
}

nlohmann::json ParseResponse(const TcpAddress& address, const httplib::Result& result) {
  RequireSuccess(address, result);
  return nlohmann::json::parse(result->body);
}

}  // namespace

EtcdConnection::EtcdConnection(TcpAddress address,
                               const std::filesystem::path& credentials_directory,
                               std::chrono::milliseconds response_timeout,
                               const std::optional<std::filesystem::path>& identity_path)
    : address_(std::move(address)),
      client_(std::make_unique<httplib::SSLClient>(
          address_.ip, address_.port,
          identity_path.value_or(credentials_directory / kCertificateFileName),
          identity_path.value_or(credentials_directory / kKeyFileName))) {
  Require<IoError>(client_->is_valid(), "cannot load the certificate and key in {}",
                   credentials_directory.native());
  client_->set_ca_cert_path(credentials_directory / kAuthorityFileName);
  AddAcceptedAuthorities(credentials_directory, *client_->ssl_context());
  client_->enable_server_certificate_verification(true);
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
  client_->set_connection_timeout(std::min(response_timeout, kConnectionTimeout));
  client_->set_read_timeout(response_timeout);
  client_->set_write_timeout(std::min(response_timeout, kTransferTimeout));
}

EtcdConnection::~EtcdConnection() = default;

nlohmann::json EtcdConnection::Post(const std::string& path, const std::string& body) {
  return ParseResponse(address_, client_->Post(path, body, "application/json"));
}

nlohmann::json EtcdConnection::Get(const std::string& path) {
  return ParseResponse(address_, client_->Get(path));
}

void EtcdConnection::PostRaftMessage(std::uint64_t cluster_id, const std::string& version,
                                     const std::string& message) {
  const httplib::Headers headers{{"X-Etcd-Cluster-ID", fmt::format("{:x}", cluster_id)},
                                 {"X-Server-Version", version},
                                 {"X-Min-Cluster-Version", version}};
  RequireSuccess(address_, client_->Post("/raft", headers, message, "application/protobuf"),
                 /*expected_status=*/204);
}

std::string EtcdConnection::ReadResponseBody(const std::string& path) {
  const httplib::Result result = client_->Get(path);
  RequireSuccess(address_, result);
  return result->body;
}

std::string EtcdConnection::ReadResponseHeader(const std::string& path, const std::string& name) {
  const httplib::Result result = client_->Get(path);
  std::ignore = ParseResponse(address_, result);
  Require<IoError>(result->has_header(name), "etcd at {} returned no header {}",
                   address_.ToString(), name);
  return result->get_header_value(name);
}

}  // namespace hulmesh
