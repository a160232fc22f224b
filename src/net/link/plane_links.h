#pragma once

#include "net/link/link_set.h"
#include "node/shard_plane.h"

namespace hulmesh {

// The connections of one ShardPlane, on that plane's thread. The node's LinkSet establishes them,
// and they share the rates of its wires.
class PlaneLinks {
 public:
  // The references must outlive the object. `node_links` may be in use on another thread.
  PlaneLinks(const ClusterConfig& config, const LinkSet& node_links, ShardPlane& plane);

  // The connection waits until the plane knows of its session.
  void AddConnection(PlaneConnection connection);
  // These three are as in Link.
  void SetNominalRate(double rate, const LinkSet& node_links);
  [[nodiscard]] double GetNominalRate() const { return links_.front().GetNominalRate(); }
  void SetFractions(const LinkFractions& fractions);
  void AddToReports(std::array<PortReport, kPortCount>& reports) const;

  void AddTo(PollSet& poll_set);
  [[nodiscard]] Time GetNextDeadline() const;
  // Both return the number of bytes moved.
  std::size_t Receive(const PollSet& poll_set);
  std::size_t Transmit(const PollSet& poll_set);

 private:
  // Closes or attaches the port's connection, if the plane has another session.
  void FollowSession(Port port);

  ShardPlane& plane_;
  std::deque<Link> links_;
  std::array<std::uint32_t, kPortCount> attached_sessions_{};
  std::array<PlaneConnection, kPortCount> waiting_connections_;
};

}  // namespace hulmesh
