#pragma once

#include <array>
#include <string>
#include <vector>

#include "net/link/link_connector.h"
#include "operations/deployment/deployment.h"

namespace hulmesh {

// Finds out where the cables of a wired machine lead. A miswired cable carries no connection, since
// its ends are in different subnets, so each port without one broadcasts its identity on its
// interface. Broadcasts are not authenticated, and affect only messages.
class CableChecker {
 public:
  // Does nothing without a wiring file, or for a port that shares its interface. `config` must
  // outlive the object. Throws IoError.
  CableChecker(const ClusterConfig& config, const Deployment& deployment, MachineId machine);

  // Exchanges broadcasts if they are due, and logs a new finding.
  void Poll(const LinkConnector::Demands& demands, Time now);
  [[nodiscard]] Time GetNextDeadline() const { return next_time_; }
  // Returns the port at the other end of the cable if it is the wrong one, or else no machine.
  [[nodiscard]] Endpoint GetMiswiredEnd(Port port) const { return ports_[port].miswired_end; }

 private:
  struct Channel {
    TcpAddress address;
    FileDescriptor socket;
  };
  struct PortState {
    std::vector<Channel> channels;  // For IPv4, and for IPv6 if the cable has such an address.
    Endpoint miswired_end;
    Time expected_end_time{};  // When the expected port was last heard.
  };

  void ReceiveBroadcasts(Port port, const FileDescriptor& socket, Time now);

  const Topology& topology_;
  MachineId machine_;
  std::array<PortState, kPortCount> ports_;
  Time next_time_ = kNever;
};

// Returns a sentence that names both ends of a miswired cable, and the expected one.
[[nodiscard]] std::string DescribeMiswiring(const Topology& topology, LinkId link, Endpoint end);

}  // namespace hulmesh
