#include "io/tcp_socket.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"

namespace hulmesh {
namespace {

// TCP_RTO_MAX_MS of Linux 6.15, and its least value. Every step waits for a connection whose
// retransmission timeout doubles, by default up to 120 s.
constexpr int kTcpRtoMaxOption = 44;
constexpr int kMaxRetransmissionMilliseconds = 1000;
// With that cap, the kernel's default of 15 retries would abort a stalled connection after 15 s,
// before the link monitor's limit of 30 s.
constexpr int kMaxUnacknowledgedMilliseconds = 60'000;

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

SocketAddress MakeSocketAddress(const TcpAddress& address) {
  SocketAddress result{};
  const char* ip = address.ip.c_str();
  if (inet_pton(AF_INET6, ip, &result.ipv6.sin6_addr) == 1) {
    result.ipv6.sin6_family = AF_INET6;
    result.ipv6.sin6_port = htons(address.port);
  } else {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    Require(inet_pton(AF_INET, ip, &result.ipv4.sin_addr) == 1, "ip={} is not an IP address", ip);
  }
  return result;
}

FileDescriptor CreateSocket(std::string_view ip, int type) {
  return FileDescriptor(CheckSystemCall(
      socket(IsIpv6(ip) ? AF_INET6 : AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "create a socket for {}", ip));
}

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  CheckSystemCall(setsockopt(socket.Get(), level, name, &value, sizeof(value)),
                  "set socket option {}", name);
}

// Accepted connections inherit these options from their listener.
FileDescriptor CreateTcpSocket(std::string_view ip) {
  FileDescriptor result = CreateSocket(ip, SOCK_STREAM);
  SetOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
  // Reno is the one algorithm that every user may select, and it needs no timers for pacing.
  RequestCongestionControl(result, "reno");
  LimitUnsentBytes(result, kDefaultUnsentBytes);
  // These options affect only speed, and sandboxes and older kernels refuse them.
  setsockopt(result.Get(), IPPROTO_TCP, kTcpRtoMaxOption, &kMaxRetransmissionMilliseconds,
             sizeof(int));
  setsockopt(result.Get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kMaxUnacknowledgedMilliseconds,
             sizeof(int));
  return result;
}

void BindSocket(const FileDescriptor& socket, const TcpAddress& address, std::string_view action,
                AddressCheck check = AddressCheck::kRequired) {
  if (check == AddressCheck::kNone) SetOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
  const SocketAddress native = MakeSocketAddress(address);
  CheckSystemCall(bind(socket.Get(), &native.generic, sizeof(native)), "{} {}", action,
                  address.ToString());
}

// Returns an empty string if `address` is of another family than IPv4 and IPv6.
std::string FormatIp(const sockaddr* address) {
  const auto* native = reinterpret_cast<const SocketAddress*>(address);
  const void* bytes = &native->ipv4.sin_addr;
  if (address->sa_family == AF_INET6) bytes = &native->ipv6.sin6_addr;
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address->sa_family, bytes, text.data(), text.size());
  return text.data();
}

}  // namespace

bool IsIpv6(std::string_view ip) { return ip.find(':') != ip.npos; }

bool IsIpAddress(const std::string& text) {
  in6_addr address{};
  return inet_pton(IsIpv6(text) ? AF_INET6 : AF_INET, text.c_str(), &address) == 1;
}

bool IsLoopbackIp(std::string_view ip) { return ip.starts_with("127.") || ip == "::1"; }

std::string TcpAddress::ToString() const {
  return IsIpv6(ip) ? fmt::format("[{}]:{}", ip, port) : fmt::format("{}:{}", ip, port);
}

std::string ResolveHost(const std::string& host) {
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  const std::string name = has_brackets ? host.substr(1, host.size() - 2) : host;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found);
  Require(error == 0, "cannot resolve {} to an IP address: {}", host, gai_strerror(error));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family == AF_INET) return FormatIp(entry->ai_addr);
  }
  const in6_addr& ipv6 = reinterpret_cast<const sockaddr_in6*>(found->ai_addr)->sin6_addr;
  Require(!IN6_IS_ADDR_LINKLOCAL(&ipv6) && !IN6_IS_ADDR_V4MAPPED(&ipv6),
          "{} is link-local or IPv4-mapped; use a global or unique local IPv6 address, or IPv4",
          host);
  return FormatIp(found->ai_addr);
}

FileDescriptor ListenOnTcpSocket(const TcpAddress& address, AddressCheck check) {
  FileDescriptor listener = CreateTcpSocket(address.ip);
  SetOption(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  BindSocket(listener, address, "listen on", check);
  CheckSystemCall(listen(listener.Get(), SOMAXCONN), "listen on {}", address.ToString());
  return listener;
}

FileDescriptor ConnectToTcpSocket(const TcpAddress& address, const std::string& source_ip) {
  FileDescriptor connection = CreateTcpSocket(address.ip);
  if (!source_ip.empty()) BindSocket(connection, {source_ip}, "connect from", AddressCheck::kNone);
  const SocketAddress native = MakeSocketAddress(address);
  std::ignore = connect(connection.Get(), &native.generic, sizeof(native));
  return connection;
}

// It affects only speed, and sandboxes refuse it.
void LimitUnsentBytes(const FileDescriptor& socket, int byte_count) {
  setsockopt(socket.Get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof(byte_count));
}

void RequestCongestionControl(const FileDescriptor& socket, std::string_view algorithm) {
  setsockopt(socket.Get(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size());
}

FileDescriptor BindUdpSocket(const TcpAddress& address, AddressCheck check) {
  FileDescriptor result = CreateSocket(address.ip, SOCK_DGRAM);
  // Linux's default queue sends this class ahead of the links' data.
  SetOption(result, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);
  if (IsIpv6(address.ip)) SetOption(result, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_LOWDELAY);
  BindSocket(result, address, "bind the UDP port", check);
  return result;
}

FileDescriptor ConnectUdpSocket(const TcpAddress& address) {
  FileDescriptor socket = CreateSocket(address.ip, SOCK_DGRAM);
  const SocketAddress native = MakeSocketAddress(address);
  if (connect(socket.Get(), &native.generic, sizeof(native)) != 0) return {};
  return socket;
}

std::string FindSourceIp(const std::string& ip) {
  const FileDescriptor socket = ConnectUdpSocket({ip, /*port=*/1});
  if (!socket.IsOpen()) return "";
  SocketAddress native{};
  sockaddr* address = &native.generic;
  socklen_t size = sizeof(native);
  CheckSystemCall(getsockname(socket.Get(), address, &size), "read the source address for {}", ip);
  return FormatIp(address);
}

std::string FindInterface(const std::string& ip) {
  ifaddrs* first = nullptr;
  CheckSystemCall(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && FormatIp(entry->ifa_addr) == ip) {
      const std::string label = entry->ifa_name;  // Such as "eth0:1" for a second address.
      return label.substr(0, label.find(':'));
    }
  }
  return "";
}

FileDescriptor BindBroadcastSocket(const std::string& interface, const TcpAddress& address) {
  FileDescriptor result = CreateSocket(address.ip, SOCK_DGRAM);
  SetOption(result, SOL_SOCKET, SO_BROADCAST, 1);
  SetOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  CheckSystemCall(
      setsockopt(result.Get(), SOL_SOCKET, SO_BINDTODEVICE, interface.c_str(), interface.size()),
      "bind a socket to interface {}", interface);
  BindSocket(result, address, "bind the UDP port");
  return result;
}

void SendDatagram(const FileDescriptor& socket, const TcpAddress& address, ByteView bytes) {
  const SocketAddress native = MakeSocketAddress(address);
  std::ignore =
      sendto(socket.Get(), bytes.data(), bytes.size(), 0, &native.generic, sizeof(native));
}

TcpCounters ReadTcpCounters(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  CheckSystemCall(getsockopt(socket.Get(), IPPROTO_TCP, TCP_INFO, &info, &size), "read TCP_INFO");
  return {.sent_bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans,
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .unsent_bytes = info.tcpi_notsent_bytes,
          .receiver_limited_time = std::chrono::microseconds(info.tcpi_rwnd_limited),
          .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
          .segment_bytes = info.tcpi_snd_mss,
          .packet_count = info.tcpi_segs_out,
          .busy_time = std::chrono::microseconds(info.tcpi_busy_time),
          .received_bytes = info.tcpi_bytes_received,
          .retransmitted_bytes = info.tcpi_bytes_retrans,
          .silence_time = std::chrono::milliseconds(
              std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv))};
}

bool HasQueuedPackets(const FileDescriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  // Sandboxes refuse it.
  getsockopt(socket.Get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_WMEM_ALLOC] > 0;
}

}  // namespace hulmesh
