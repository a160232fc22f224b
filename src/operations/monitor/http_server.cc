#include "operations/monitor/http_server.h"

#include <openssl/ssl.h>
#include <strings.h>

#include <optional>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr int kMaxRequestBytes = 64 << 10;  // Browsers send the cookies of a host's other ports.

bool HasPrefixInAnyCase(const char* line, std::string_view prefix) {
  return strncasecmp(line, prefix.data(), prefix.size()) == 0;
}

// Returns nothing if the request is incomplete or too long. The library itself would store any
// number of headers, copy the response for each range of Range, and compress it with Brotli's
// highest level for Accept-Encoding.
std::optional<std::string> ReadFilteredRequest(BIO* connection) {
  std::string request;
  std::vector<char> buffer(kMaxRequestBytes);
  for (int remaining_bytes = kMaxRequestBytes;;) {
    const int size = BIO_gets(connection, buffer.data(), remaining_bytes);
    if (size <= 0) return std::nullopt;
    remaining_bytes -= size;
    const std::string_view line(buffer.data(), size);
    if (!line.ends_with("\r\n")) return std::nullopt;
    if (line == "\r\n") return request.append(line);
    if (request.empty() || HasPrefixInAnyCase(buffer.data(), "Host:") ||
        HasPrefixInAnyCase(buffer.data(), "Authorization:")) {
      request += line;
    }
  }
}

template <typename Server>
class FilteringServer final : public Server {
 public:
  using Server::Server;

 private:
  // The library has set the socket's timeouts.
  bool process_and_close_socket(socket_t descriptor) override {
    BIO* transport = BIO_new_socket(descriptor, BIO_CLOSE);
    if constexpr (std::is_same_v<Server, httplib::SSLServer>) {
      transport = BIO_push(BIO_new_ssl(this->ssl_context(), /*client=*/0), transport);
    }
    const std::unique_ptr<BIO, decltype(&BIO_free_all)> connection(
        BIO_push(BIO_new(BIO_f_buffer()), transport), BIO_free_all);
    const std::optional<std::string> request = ReadFilteredRequest(connection.get());
    if (!request) return false;

    httplib::detail::BufferStream stream;  // The response follows the request in its buffer.
    stream.write(request->data(), request->size());
    bool is_closed = false;
    this->process_request(stream, /*close_connection=*/true, is_closed, nullptr);
    const auto response = std::string_view(stream.get_buffer()).substr(request->size());
    const auto size = static_cast<int>(response.size());
    return BIO_write(connection.get(), response.data(), size) == size &&
           BIO_flush(connection.get()) == 1;
  }
};

}  // namespace

std::unique_ptr<httplib::Server> CreateHttpServer(const std::string& certificate_path,
                                                  const std::string& key_path) {
  if (certificate_path.empty()) return std::make_unique<FilteringServer<httplib::Server>>();
  auto server = std::make_unique<FilteringServer<httplib::SSLServer>>(certificate_path.c_str(),
                                                                      key_path.c_str());
  Require(server->is_valid(), "{} and {} are not a PEM certificate and its key", certificate_path,
          key_path);
  return server;
}

}  // namespace hulmesh
