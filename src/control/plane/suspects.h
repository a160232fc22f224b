#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "control/plane/cluster_state.h"
#include "dataplane/api/forwarding_snapshot.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

// Returns the far ends of the unresponsive links, and the machines of the unresponsive workers.
[[nodiscard]] MachineSet FindReportedMachines(const ClusterState& state);

[[nodiscard]] LinkSnapshot MakeLinkSnapshot(const ClusterState& state);

// Returns the view in which the delayed links are unresponsive too.
[[nodiscard]] NetworkView MakeRoutingView(const ClusterState& state);

// Returns LinkState::delayed_ports of the machine that has `transport`.
[[nodiscard]] std::bitset<kPortCount> FindDelayedPorts(const ClusterState& state,
                                                       const Transport& transport);

// Returns the links on which a record may wait for a silent link or a suspect, ascending.
[[nodiscard]] std::vector<LinkId> ListSuspectedLinks(const ClusterState& state);

// Call it after each change of the epoch or of the view's unresponsive links.
void UpdateCommitTree(ClusterState& state);

// Returns the machines to or from which a unicast message may cross a suspect or an unresponsive
// link.
[[nodiscard]] MachineSet FindDelayedMachines(const ClusterState& state);

// Remembers when machines, their links or their workers were unresponsive.
class SuspectHistory {
 public:
  // Call it after each change of the view.
  void RecordSuspects(const ClusterState& state, Time now);
  // Returns the machines that have been so repeatedly within the last minute.
  [[nodiscard]] MachineSet FindRepeatedSuspects(Time now) const;

 private:
  std::map<MachineId, Time> start_times_;            // Of the current suspects.
  std::map<MachineId, std::deque<Time>> end_times_;  // Of the latest long suspicions.
};

}  // namespace hulmesh
