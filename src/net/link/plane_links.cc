#include "net/link/plane_links.h"

#include "io/clock.h"

namespace hulmesh {

PlaneLinks::PlaneLinks(const ClusterConfig& config, const LinkSet& node_links, ShardPlane& plane)
    : plane_(plane) {
  for (Port port = 0; port < kPortCount; ++port) {
    links_.emplace_back(port, config, node_links.GetAddresses(port), ReadClock())
        .ShareWire(node_links.GetLink(port));
  }
}

void PlaneLinks::AddConnection(PlaneConnection connection) {
  waiting_connections_[connection.port] = std::move(connection);
}

void PlaneLinks::SetNominalRate(double rate, const LinkSet& node_links) {
  for (Port port = 0; port < kPortCount; ++port)
    links_[port].SetNominalRate(rate, ReadClock(), &node_links.GetLink(port));
}

void PlaneLinks::SetFractions(const LinkFractions& fractions) {
  for (Port port = 0; port < kPortCount; ++port) {
    FollowSession(port);
    links_[port].SetFraction(fractions[port], plane_, ReadClock());
  }
}

void PlaneLinks::AddToReports(std::array<PortReport, kPortCount>& reports) const {
  for (Port port = 0; port < kPortCount; ++port) {
    const PortReport report = links_[port].MakeReport(plane_);
    reports[port].counts += report.counts;
    reports[port].socket_bytes += report.socket_bytes;
    reports[port].kernel_sent_bytes += report.kernel_sent_bytes;
    reports[port].queued_bytes += report.queued_bytes;
  }
}

void PlaneLinks::AddTo(PollSet& poll_set) {
  for (Link& link : links_) link.AddTo(poll_set, /*expects_input=*/false);
}

Time PlaneLinks::GetNextDeadline() const {
  Time deadline = kNever;
  for (const Link& link : links_)
    deadline = std::min({deadline, link.GetNextDeadline(plane_), link.GetNextReleaseTime()});
  return deadline;
}

std::size_t PlaneLinks::Receive(const PollSet& poll_set) {
  std::size_t received_bytes = 0;
  for (Port port = 0; port < kPortCount; ++port) {
    FollowSession(port);
    received_bytes += links_[port].Receive(poll_set, plane_);
  }
  return received_bytes;
}

std::size_t PlaneLinks::Transmit(const PollSet& poll_set) {
  std::size_t sent_bytes = 0;
  for (Port port = 0; port < kPortCount; ++port) {
    FollowSession(port);
    sent_bytes += links_[port].Transmit(poll_set, plane_);
  }
  return sent_bytes;
}

void PlaneLinks::FollowSession(Port port) {
  const std::uint32_t session = plane_.GetSession(port);
  if (attached_sessions_[port] == session) return;
  links_[port].RequestReset();
  attached_sessions_[port] = 0;
  if (session == 0 || waiting_connections_[port].session != session) return;
  attached_sessions_[port] = session;
  links_[port].Attach(std::exchange(waiting_connections_[port], {}).socket, plane_, ReadClock());
}

}  // namespace hulmesh
