#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "topology/fault.h"
#include "topology/network_view.h"

namespace hulmesh {

// The part of a step in which a fault takes effect.
enum class FaultMoment : std::uint8_t {
  kDispatch,  // The sources have their tokens, and hardly any result is back.
  kCombine,   // Relays hold partial sums.
  kCommit,    // The results are complete, and the outcome is not yet announced.
};

struct ScheduledFault {
  std::uint64_t step = 0;  // Counts the steps of the run, from 0.
  FaultMoment moment = FaultMoment::kCombine;
  Fault fault;
  Duration delay{};  // After the moment.
};

// Parses "step=8,kind=kill,machine=40,at=commit,delay=0.5". Throws InvalidArgument.
[[nodiscard]] ScheduledFault ParseScheduledFault(std::string_view text);
[[nodiscard]] std::string FormatScheduledFault(const ScheduledFault& fault);
[[nodiscard]] std::string_view FormatFaultMoment(FaultMoment moment);

// Removes `machines` and their links from `view`.
void RemoveMachines(const Topology& topology, const MachineSet& machines, NetworkView& view);

// The state of the machines and wires after a sequence of faults.
class FaultState {
 public:
  // `topology` must outlive this object.
  explicit FaultState(const Topology& topology);

  void ApplyFault(const Fault& fault);
  // Returns the view to which the cluster converges: the largest set of running machines that are
  // connected by links that work in both directions.
  [[nodiscard]] NetworkView ComputeView() const;

 private:
  [[nodiscard]] bool IsLinkUsable(LinkId link) const;
  [[nodiscard]] std::vector<MachineId> FindComponent(MachineId start, MachineSet& visited) const;

  const Topology* topology_;
  MachineSet killed_machines_;
  MachineSet paused_machines_;
  std::vector<float> link_fractions_;
};

}  // namespace hulmesh
