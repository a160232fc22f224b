#pragma once

#include <bitset>

#include "control/membership/epoch_announcer.h"
#include "control/membership/link_damper.h"
#include "control/plane/cluster_state.h"
#include "control/plane/control_environment.h"
#include "control/plane/link_prober.h"
#include "control/plane/loss_recorder.h"
#include "dataplane/transport/link_monitor.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

// Floods link states and epochs to all connected machines, members or not.
class LinkStateFlooder {
 public:
  // The references must outlive the flooder. `now` is the node's clock.
  LinkStateFlooder(ClusterState& state, Transport& transport, LinkMonitor& monitor, const Time& now)
      : state_(state),
        transport_(transport),
        monitor_(monitor),
        now_(now),
        announcer_(state.record),
        damper_(state.config.topology, state.machine),
        losses_(state, monitor),
        prober_(state, transport, monitor, now) {}

  void SetHostAddresses(std::vector<HostAddress> addresses);
  void HandleLinkUp(Port port);
  void HandleLinkSilent(Port port) { silent_ports_.set(port); }
  void HandleEpochBegin(const EpochRecord& previous_record);
  void HandleViewChanged() { losses_.RecordDetours(); }
  // Call it after each change of the transport's view or of the unresponsive links.
  void UpdateDelayedPorts();
  void HandleProbe(Port port, const LinkProbe& probe) { prober_.HandleProbe(port, probe); }
  // Throws CorruptData.
  void HandleLinkStates(Port port, ByteView encoded_states);
  void HandleDigest(Port port, const LinkStateDigest& digest);
  // As in EpochAnnouncer.
  [[nodiscard]] const EpochRecord* HandleAnnouncement(Port port, EpochAnnouncement announcement) {
    return announcer_.HandleAnnouncement(port, std::move(announcement));
  }
  // Takes the flags of this machine's link state; the monitor has the rest.
  void PublishLocalState(bool has_resigned, std::uint8_t exited_ports, const LocalFacts& facts);

  // Sends the link states that the neighbors lack, and then the epoch.
  void Flood();
  // Returns the time at which Flood should be called.
  [[nodiscard]] Time GetNextDeadline() const { return flood_time_; }
  // The same for PublishLocalState.
  [[nodiscard]] Time GetProbeDeadline() const { return prober_.GetNextDeadline(); }

 private:
  void SendDifferences(Port port, const LinkStateDigest& digest);
  void ScheduleFlood();
  [[nodiscard]] LinkRole SelectRole(const LinkState& local, Port port) const;

  ClusterState& state_;
  Transport& transport_;
  LinkMonitor& monitor_;
  const Time& now_;
  EpochAnnouncer announcer_;
  LinkDamper damper_;
  LossRecorder losses_;
  LinkProber prober_;
  std::bitset<kPortCount> ports_without_digest_;  // They get nothing until their digest arrives.
  std::bitset<kPortCount> proven_ports_;          // Their connections have delivered a digest.
  std::bitset<kPortCount> silent_ports_;
  std::bitset<kPortCount> connected_ports_;  // At any time.
  Time link_wait_end_{};
  Time flood_time_ = kNever;
  Time last_flood_time_{};
};

}  // namespace hulmesh
