#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"
#include "io/file_descriptor.h"

// IPv4 sockets, tuned for links. All descriptors are non-blocking and closed on exec.
namespace hulmesh {

struct TcpAddress {
  std::string ip;  // Dotted decimal.
  std::uint16_t port = 0;

  [[nodiscard]] std::string ToString() const { return ip + ":" + std::to_string(port); }
};

// Returns the dotted decimal address of `host`. Throws InvalidArgument.
[[nodiscard]] std::string ResolveHost(const std::string& host);

// Throws IoError, for example if the port is in use.
[[nodiscard]] FileDescriptor ListenOnTcpSocket(const TcpAddress& address);

// Starts to connect. A failure shows in the first read or write.
[[nodiscard]] FileDescriptor ConnectToTcpSocket(const TcpAddress& address);

// Has no effect if the kernel lacks `algorithm` or does not allow it to this user.
void RequestCongestionControl(const FileDescriptor& socket, std::string_view algorithm);

// Throws IoError, for example if the port is in use.
[[nodiscard]] FileDescriptor BindUdpSocket(const TcpAddress& address);

// A datagram that cannot be sent is dropped.
void SendDatagram(const FileDescriptor& socket, const TcpAddress& address, ByteView bytes);

// The kernel's cumulative counters of one connection.
struct TcpCounters {
  std::uint64_t sent_bytes = 0;  // Without retransmissions.
  // Time with unacknowledged data, except while the receiver's window was the limit.
  Duration network_time{};
  std::uint64_t acknowledged_bytes = 0;
  Duration min_round_trip_time{};
};

[[nodiscard]] TcpCounters ReadTcpCounters(const FileDescriptor& socket);

}  // namespace hulmesh
