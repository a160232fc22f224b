#pragma once

#include <deque>
#include <map>

#include "control/plane/cluster_state.h"
#include "dataplane/api/forwarding_snapshot.h"

namespace hulmesh {

// Returns the far ends of the unresponsive links, and the machines of the unresponsive workers.
[[nodiscard]] MachineSet FindReportedMachines(const ClusterState& state);

[[nodiscard]] LinkSnapshot MakeLinkSnapshot(const ClusterState& state);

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
