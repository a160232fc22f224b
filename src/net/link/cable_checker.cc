#include "net/link/cable_checker.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>

namespace hulmesh {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(250);
constexpr int kMaxReceiveCount = 64;

struct Broadcast {
  std::uint32_t magic = 0x424D4C48;  // "HLMB".
  LinkId link = 0;                   // The sender's direction.
};

}  // namespace

CableChecker::CableChecker(const ClusterConfig& config, const Deployment& deployment,
                           MachineId machine)
    : topology_(config.topology), machine_(machine) {
  if (deployment.link_ips.empty()) return;
  std::array<std::string, kPortCount> interfaces;
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    if (topology_.HasLink(link)) interfaces[port] = FindInterface(deployment.link_ips.at(link));
  }
  for (Port port = 0; port < kPortCount; ++port) {
    if (interfaces[port].empty() || std::ranges::count(interfaces, interfaces[port]) > 1) continue;
    const auto add_channel = [&](const char* ip) {
      const TcpAddress address{ip, static_cast<std::uint16_t>(deployment.base_port)};
      ports_[port].channels.push_back({address, BindBroadcastSocket(interfaces[port], address)});
    };
    add_channel(kBroadcastIp);
    // The reverse path filter drops IPv4 on an interface without such an address.
    if (IsIpv6(deployment.link_ips.at(MakeLinkId(machine, port)))) add_channel(kAllNodesIp);
    next_time_ = {};
  }
}

void CableChecker::Poll(const LinkConnector::Demands& demands, Time now) {
  if (now < next_time_) return;
  next_time_ = now + kInterval;
  for (Port port = 0; port < kPortCount; ++port) {
    PortState& state = ports_[port];
    if (demands[port] != LinkDemand::kConnect) {
      state.miswired_end = {};
      continue;
    }
    for (const auto& [address, socket] : state.channels) {
      ReceiveBroadcasts(port, socket, now);
      SendDatagram(socket, address, ViewAsBytes(Broadcast{.link = MakeLinkId(machine_, port)}));
    }
  }
}

// Behind a switch, a port hears the expected end and many others.
void CableChecker::ReceiveBroadcasts(Port port, const FileDescriptor& socket, Time now) {
  PortState& state = ports_[port];
  const LinkId link = MakeLinkId(machine_, port);
  Endpoint end = state.miswired_end;
  for (int count = 0; count < kMaxReceiveCount; ++count) {
    Broadcast broadcast;
    const ssize_t size = recv(socket.Get(), &broadcast, sizeof(broadcast), MSG_TRUNC);
    if (size < 0) break;
    if (size != sizeof(broadcast) || broadcast.magic != Broadcast().magic ||
        broadcast.link == link ||
        broadcast.link >= static_cast<LinkId>(topology_.GetLinkIdCount())) {
      continue;
    }
    if (broadcast.link == topology_.GetReverseLink(link)) state.expected_end_time = now;
    end = {GetSender(broadcast.link), GetPort(broadcast.link)};
  }
  if (now < state.expected_end_time + 4 * kInterval) end = {};
  if (end.machine != kNoMachine && state.miswired_end.machine == kNoMachine) {
    spdlog::warn("{}", DescribeMiswiring(topology_, link, end));
  }
  state.miswired_end = end;
}

std::string DescribeMiswiring(const Topology& topology, LinkId link, Endpoint end) {
  const Endpoint expected = topology.GetEndpoint(link);
  return fmt::format(
      "the cable of machine {} {} leads to machine {} {}, but should lead to machine {} {}",
      GetSender(link), FormatDirection(GetPort(link)), end.machine, FormatDirection(end.port),
      expected.machine, FormatDirection(expected.port));
}

}  // namespace hulmesh
