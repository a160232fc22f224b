#include "io/tcp_socket.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace hulmesh {
namespace {

// Bytes in the kernel cannot be overtaken by control frames or detoured, so few may wait there.
constexpr int kMaxUnsentBytes = 128 << 10;
// TCP_RTO_MAX_MS of Linux 6.15, and its least value. Every step waits for a connection whose
// retransmission timeout doubles, by default up to 120 s.
constexpr int kTcpRtoMaxOption = 44;
constexpr int kMaxRetransmissionMilliseconds = 1000;
// With that cap, the kernel's default of 15 retries would abort a stalled connection after 15 s,
// before the link monitor's limit of 30 s.
constexpr int kMaxUnacknowledgedMilliseconds = 60'000;

sockaddr_in MakeSocketAddress(const TcpAddress& address) {
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(address.port)};
  Require(inet_pton(AF_INET, address.ip.c_str(), &result.sin_addr) == 1,
          "ip={} is not an IPv4 address", address.ip);
  return result;
}

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  CheckSystemCall(setsockopt(socket.Get(), level, name, &value, sizeof(value)),
                  "set socket option {}", name);
}

// Accepted connections inherit these options from their listener.
FileDescriptor CreateSocket() {
  FileDescriptor result(CheckSystemCall(
      socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a TCP socket"));
  SetOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
  // Reno is the one algorithm that every user may select, and it needs no timers for pacing.
  RequestCongestionControl(result, "reno");
  LimitUnsentBytes(result, kMaxUnsentBytes);
  // These options affect only speed, and sandboxes and older kernels refuse them.
  setsockopt(result.Get(), IPPROTO_TCP, kTcpRtoMaxOption, &kMaxRetransmissionMilliseconds,
             sizeof(int));
  setsockopt(result.Get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kMaxUnacknowledgedMilliseconds,
             sizeof(int));
  return result;
}

FileDescriptor CreateUdpSocket() {
  return FileDescriptor(CheckSystemCall(
      socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a UDP socket"));
}

void BindSocket(const FileDescriptor& socket, const TcpAddress& address, std::string_view action,
                AddressCheck check = AddressCheck::kRequired) {
  if (check == AddressCheck::kNone) SetOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
  const sockaddr_in native = MakeSocketAddress(address);
  CheckSystemCall(bind(socket.Get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
                  "{} {}", action, address.ToString());
}

std::string FormatIp(const sockaddr* address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(address)->sin_addr, text.data(),
                   text.size());
}

}  // namespace

std::string ResolveHost(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found);
  Require(error == 0, "cannot resolve {} to an IPv4 address: {}", host, gai_strerror(error));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return FormatIp(found->ai_addr);
}

FileDescriptor ListenOnTcpSocket(const TcpAddress& address, AddressCheck check) {
  FileDescriptor listener = CreateSocket();
  SetOption(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  BindSocket(listener, address, "listen on", check);
  CheckSystemCall(listen(listener.Get(), SOMAXCONN), "listen on {}:{}", address.ip, address.port);
  return listener;
}

FileDescriptor ConnectToTcpSocket(const TcpAddress& address, const std::string& source_ip) {
  FileDescriptor connection = CreateSocket();
  if (!source_ip.empty()) BindSocket(connection, {source_ip}, "connect from", AddressCheck::kNone);
  const sockaddr_in native = MakeSocketAddress(address);
  std::ignore =
      connect(connection.Get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native));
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
  FileDescriptor result = CreateUdpSocket();
  // Linux's default queue sends this class ahead of the links' data.
  SetOption(result, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);
  BindSocket(result, address, "bind the UDP port", check);
  return result;
}

FileDescriptor ConnectUdpSocket(const TcpAddress& address) {
  FileDescriptor socket = CreateUdpSocket();
  const sockaddr_in native = MakeSocketAddress(address);
  if (connect(socket.Get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)) != 0)
    return {};
  return socket;
}

std::string FindSourceIp(const std::string& ip) {
  const FileDescriptor socket = ConnectUdpSocket({ip, /*port=*/1});
  if (!socket.IsOpen()) return "";
  sockaddr_in native{};
  auto* address = reinterpret_cast<sockaddr*>(&native);
  socklen_t size = sizeof(native);
  CheckSystemCall(getsockname(socket.Get(), address, &size), "read the source address for {}", ip);
  return FormatIp(address);
}

std::string FindInterface(const std::string& ip) {
  ifaddrs* first = nullptr;
  CheckSystemCall(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  const in_addr_t expected = MakeSocketAddress({ip}).sin_addr.s_addr;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        address->sin_addr.s_addr == expected) {
      const std::string label = entry->ifa_name;  // Such as "eth0:1" for a second address.
      return label.substr(0, label.find(':'));
    }
  }
  return "";
}

FileDescriptor BindBroadcastSocket(const std::string& interface, std::uint16_t port) {
  FileDescriptor result = CreateUdpSocket();
  SetOption(result, SOL_SOCKET, SO_BROADCAST, 1);
  SetOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  CheckSystemCall(
      setsockopt(result.Get(), SOL_SOCKET, SO_BINDTODEVICE, interface.c_str(), interface.size()),
      "bind a socket to interface {}", interface);
  BindSocket(result, {kBroadcastIp, port}, "bind the UDP port");
  return result;
}

void SendDatagram(const FileDescriptor& socket, const TcpAddress& address, ByteView bytes) {
  const sockaddr_in native = MakeSocketAddress(address);
  std::ignore = sendto(socket.Get(), bytes.data(), bytes.size(), 0,
                       reinterpret_cast<const sockaddr*>(&native), sizeof(native));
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
          .packet_count = info.tcpi_segs_out};
}

}  // namespace hulmesh
