#include "operations/monitor/dashboard_server.h"

#include <malloc.h>
#include <sodium.h>

#include <mutex>

#include "base/check.h"
#include "io/clock.h"
#include "io/files.h"
#include "io/tcp_socket.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/credentials.h"
#include "operations/monitor/http_server.h"
#include "operations/monitor/page.h"
#include "operations/monitor/prometheus_metrics.h"
#include "operations/monitor/status_json.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr std::size_t kTokenBytes = 16;
constexpr Timeout kQueryTimeout{5};  // Below Prometheus's default scrape timeout of 10 s.
// A connection occupies a thread, also while a browser keeps it unused or reads slowly.
constexpr int kThreadCount = 512;

struct Documents {
  std::string status;
  std::string metrics;
  std::string error;  // Says why the others are empty.
};

// Limits the queries that reach the root, and the formatting, however many viewers there are.
class DocumentCache {
 public:
  explicit DocumentCache(const StateDirectory& state_directory)
      : state_directory_(state_directory) {}

  std::shared_ptr<const Documents> GetDocuments() {
    const std::lock_guard lock(mutex_);
    if (ReadClock() >= expiry_time_) {
      documents_ = std::make_shared<const Documents>(MakeDocuments());
      expiry_time_ = ReadClock() + kMaxStatusAge;
    }
    return documents_;
  }

 private:
  [[nodiscard]] Documents MakeDocuments() const {
    try {
      const nlohmann::json document = ConvertSnapshotToJson(
          TakeSnapshot(state_directory_, kQueryTimeout), /*includes_details=*/true);
      return {document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
              FormatPrometheusMetrics(document)};
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  }

  const StateDirectory& state_directory_;
  std::mutex mutex_;
  std::shared_ptr<const Documents> documents_;
  Time expiry_time_{};
};

std::string LoadOrCreateToken(const StateDirectory& state_directory) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  RequireOwner(state_directory.GetRoot());
  const std::filesystem::path path = GetDashboardTokenPath(state_directory);
  if (!std::filesystem::exists(path)) {
    std::array<unsigned char, kTokenBytes> bytes{};
    randombytes_buf(bytes.data(), bytes.size());
    std::array<char, 2 * kTokenBytes + 1> text{};
    WritePrivateFile(path, sodium_bin2hex(text.data(), text.size(), bytes.data(), bytes.size()));
  }
  std::string token = ReadWholeFile(path);
  Require(token.size() == 2 * kTokenBytes,
          "{} has {} bytes, expected {}; delete it to get a new token", path.string(), token.size(),
          2 * kTokenBytes);
  return token;
}

// A page of another site reaches loopback through DNS rebinding only under its own host name. Any
// port is accepted, because an SSH tunnel may change it.
bool HasLoopbackHost(const httplib::Request& request, const std::string& address) {
  const std::string authority = request.get_header_value("Host");
  const std::string host = authority.substr(0, authority.find(':'));
  return host == address || host == "127.0.0.1" || host == "localhost" ||
         authority.starts_with("[::1]:");
}

bool HasToken(const httplib::Request& request, const std::string& token) {
  const std::string expected = "Bearer " + token;
  const std::string actual = request.get_header_value("Authorization");
  return actual.size() == expected.size() &&
         sodium_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

void SetError(httplib::Response& response, int status, const std::string& message) {
  response.status = status;
  response.set_content(message + "\n", "text/plain; charset=utf-8");
}

// Returns whether the request may proceed, and otherwise sets the error. Each request reads the
// token's file, so that its deletion revokes the token at once.
bool CheckToken(const StateDirectory& state_directory, const httplib::Request& request,
                httplib::Response& response) {
  const char* error =
      "the token is missing or wrong; it is in credentials/dashboard.token, and follows the # of "
      "the URL";
  try {
    if (HasToken(request, LoadOrCreateToken(state_directory))) return true;
  } catch (const std::exception&) {
    error = "the state directory holds no cluster, or its credentials/dashboard.token is invalid";
  }
  if (request.path == "/") return true;
  response.set_header("WWW-Authenticate", "Bearer");
  SetError(response, 401, error);
  return false;
}

void AddAccessChecks(httplib::Server& server, const StateDirectory& state_directory,
                     const std::string& address) {
  const bool is_loopback = IsLoopbackIp(ResolveHost(address));
  server.set_default_headers({{"Cache-Control", "no-store"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"X-Frame-Options", "DENY"}});
  server.set_pre_routing_handler([=](const auto& request, auto& response) {
    if (is_loopback && !HasLoopbackHost(request, address)) {
      SetError(response, 403, "the Host header must name 127.0.0.1 or localhost");
    } else if (request.method != "GET" && request.method != "HEAD") {
      SetError(response, 405, "only GET and HEAD are supported");
    } else if (CheckToken(state_directory, request, response)) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    return httplib::Server::HandlerResponse::Handled;
  });
}

// Returns the port.
int BindServer(httplib::Server& server, const DashboardOptions& options) {
  // The library's default is SO_REUSEPORT, with which two dashboards would share one port.
  socket_t listener = -1;
  server.set_socket_options([&listener](socket_t descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    listener = descriptor;
  });
  const std::string ip = ResolveHost(options.address);
  const int port = options.port == 0 ? server.bind_to_any_port(ip)
                                     : (server.bind_to_port(ip, options.port) ? options.port : -1);
  server.set_socket_options(nullptr);
  Require<IoError>(port > 0,
                   "cannot listen on {}:{}; choose another --port, or 0 for any free port, and an "
                   "--address of this host",
                   ip, options.port);
  // With the library's backlog of 5, a burst of viewers delays a scrape's connection by 1 s.
  CheckSystemCall(listen(listener, SOMAXCONN), "listen on {}:{}", ip, port);
  return port;
}

}  // namespace

std::filesystem::path GetDashboardTokenPath(const StateDirectory& state_directory) {
  return state_directory.GetCredentialsDirectory() / kDashboardTokenFileName;
}

void ServeDashboard(
    const StateDirectory& state_directory, const DashboardOptions& options,
    const std::function<void(const std::string& origin, const std::string& token)>& on_listening) {
  std::ignore = LoadClusterConfig(state_directory);  // Throws before a file is written there.
  Require<IoError>(sodium_init() >= 0, "cannot initialize libsodium");
  // With an arena per thread, each would keep the freed memory of the documents that it has built.
  mallopt(M_ARENA_MAX, 1);
  DocumentCache cache(state_directory);
  const std::string token = LoadOrCreateToken(state_directory);

  const std::unique_ptr<httplib::Server> owned_server =
      CreateHttpServer(options.certificate_path, options.key_path);
  httplib::Server& server = *owned_server;
  RaiseDescriptorLimit(kThreadCount);
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  AddAccessChecks(server, state_directory, options.address);
  server.Get("/", [page = RenderDashboardPage()](const auto&, auto& response) {
    response.set_content(page, "text/html; charset=utf-8");
  });
  const auto serve = [&](const char* path, std::string Documents::*content, const char* type) {
    server.Get(path, [&cache, content, type](const auto&, auto& response) {
      const std::shared_ptr<const Documents> documents = cache.GetDocuments();
      if (documents->error.empty()) {
        response.set_content(*documents.*content, type);
      } else {
        SetError(response, 503, documents->error);
      }
    });
  };
  serve("/status.json", &Documents::status, "application/json; charset=utf-8");
  serve("/metrics", &Documents::metrics, "text/plain; version=0.0.4; charset=utf-8");
  const TcpAddress address{IsIpv6(options.address) ? ResolveHost(options.address) : options.address,
                           static_cast<std::uint16_t>(BindServer(server, options))};
  on_listening((options.certificate_path.empty() ? "http://" : "https://") + address.ToString(),
               token);
  Require<IoError>(server.listen_after_bind(), "cannot accept connections on {}", options.address);
}

}  // namespace hulmesh
