#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"
#include "io/file_descriptor.h"

// IPv4 and IPv6 sockets, tuned for links. All descriptors are non-blocking and closed on exec.
namespace hulmesh {

[[nodiscard]] bool IsIpv6(std::string_view ip);
[[nodiscard]] bool IsIpAddress(const std::string& text);
[[nodiscard]] bool IsLoopbackIp(std::string_view ip);

struct TcpAddress {
  std::string ip;  // Numeric, without brackets.
  std::uint16_t port = 0;

  bool operator==(const TcpAddress&) const = default;
  [[nodiscard]] std::string ToString() const;  // As in a URL.
};

// Returns the numeric address of `host`, and IPv4 if it has both kinds. An IPv6 address may be in
// brackets. Throws InvalidArgument, also for a link-local IPv6 address.
[[nodiscard]] std::string ResolveHost(const std::string& host);

// Whether an interface must have a socket's own address already. That of an unplugged cable may
// get it later.
enum class AddressCheck : std::uint8_t { kRequired, kNone };

// Throws IoError, for example if the port is in use.
[[nodiscard]] FileDescriptor ListenOnTcpSocket(const TcpAddress& address,
                                               AddressCheck check = AddressCheck::kRequired);

// Starts to connect, from `source_ip` unless that is empty. A failure of the connection shows in
// the first read or write.
[[nodiscard]] FileDescriptor ConnectToTcpSocket(const TcpAddress& address,
                                                const std::string& source_ip = "");

// Bytes in the kernel cannot be overtaken by control frames or detoured, so few may wait there.
inline constexpr int kDefaultUnsentBytes = 128 << 10;
// The socket accepts no more output while about `byte_count` bytes are unsent.
void LimitUnsentBytes(const FileDescriptor& socket, int byte_count);

// Has no effect if the kernel lacks `algorithm` or does not allow it to this user.
void RequestCongestionControl(const FileDescriptor& socket, std::string_view algorithm);

// Throws IoError, for example if the port is in use.
[[nodiscard]] FileDescriptor BindUdpSocket(const TcpAddress& address,
                                           AddressCheck check = AddressCheck::kRequired);

// Returns a closed descriptor if there is no route to `address`. Sends no packet.
[[nodiscard]] FileDescriptor ConnectUdpSocket(const TcpAddress& address);

// Returns the source address of an unbound connection to `ip`, or an empty string without a route.
// Sends no packet.
[[nodiscard]] std::string FindSourceIp(const std::string& ip);
// Returns the name of the network interface that has the address `ip`, or an empty string.
[[nodiscard]] std::string FindInterface(const std::string& ip);

inline constexpr const char* kBroadcastIp = "255.255.255.255";
inline constexpr const char* kAllNodesIp = "ff02::1";  // The counterpart in IPv6.
// Returns a socket that sends and receives datagrams for `address`, which has one of these two IPs,
// on one interface. Throws IoError.
[[nodiscard]] FileDescriptor BindBroadcastSocket(const std::string& interface,
                                                 const TcpAddress& address);

// A datagram that cannot be sent is dropped.
void SendDatagram(const FileDescriptor& socket, const TcpAddress& address, ByteView bytes);

// The kernel's cumulative counters of one connection.
struct TcpCounters {
  std::uint64_t sent_bytes = 0;  // Without retransmissions.
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t unsent_bytes = 0;  // Not cumulative.
  Duration receiver_limited_time{};
  Duration min_round_trip_time{};
  std::uint64_t segment_bytes = 0;
  std::uint32_t packet_count = 0;  // Sent ones, acknowledgements included. It wraps around.
  Duration busy_time{};            // With bytes to deliver. It includes `receiver_limited_time`.
  std::uint64_t received_bytes = 0;
  std::uint64_t retransmitted_bytes = 0;
  // Since the latest packet from the peer, in the kernel's ticks. Not cumulative.
  Duration silence_time{};
};

[[nodiscard]] TcpCounters ReadTcpCounters(const FileDescriptor& socket);
// True if packets of `socket` wait in a queue of this host's interface.
[[nodiscard]] bool HasQueuedPackets(const FileDescriptor& socket);

}  // namespace hulmesh
