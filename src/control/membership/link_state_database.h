#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/control_messages.h"
#include "topology/network_view.h"

namespace hulmesh {

// The latest LinkState of every machine, and the states that each neighbor still needs.
class LinkStateDatabase {
 public:
  // `topology` must outlive the database.
  LinkStateDatabase(const Topology& topology, MachineId machine, std::uint64_t incarnation);

  [[nodiscard]] int GetMachineCount() const { return topology_.GetMachineCount(); }
  [[nodiscard]] LinkState GetState(MachineId machine) const;
  // Publishes this machine's state, whose identity fields are ignored, without the sessions that
  // the neighbors have ended. Returns true if it changed.
  bool SetLocalState(LinkState state);
  // Takes the address of each machine's host, and discards the states of replaced hosts.
  void SetHostAddresses(std::vector<HostAddress> addresses);
  [[nodiscard]] HostAddress GetHostAddress(MachineId machine) const {
    return host_addresses_.empty() ? HostAddress() : host_addresses_[machine];
  }
  // Treats a machine's links as down while its state has `host`, which etcd has fenced, and floods
  // that, so that all machines select the same candidate. Only a later generation lifts a fence.
  void FenceHost(const HostAddress& host);
  // Takes a state from the neighbor behind `port`, unless its host has been replaced. Returns true
  // if it is new. Throws CorruptData.
  bool MergeState(Port port, const LinkState& state);
  // Returns LinkStateDigest::state_hashes.
  [[nodiscard]] std::vector<std::uint64_t> ComputeHashes() const;
  // Queues for `port` the states whose hashes differ from the neighbor's, or that it has none for.
  void QueueDifferences(Port port, std::span<const std::uint64_t> neighbor_hashes);
  // Passes the states that the neighbor behind `port` has not been sent to `send_message`.
  void SendUpdates(Port port, const std::function<void(ByteView)>& send_message);

  // Counts the changes of the states, without those that affect only tokens.
  [[nodiscard]] std::uint64_t GetLinkChangeCount() const { return link_change_count_; }
  // Counts the changes that may affect MakeView or the lists of workers, loads and losses.
  [[nodiscard]] std::uint64_t GetViewChangeCount() const { return view_change_count_; }
  // Returns those of `machines` whose states have `flag`.
  [[nodiscard]] MachineSet SelectMachines(const MachineSet& machines, bool LinkState::*flag) const;
  // Returns those of `machines` whose states name no available worker.
  [[nodiscard]] MachineSet FindAbsentWorkers(const MachineSet& machines) const;
  [[nodiscard]] MachineSet FindResignedMachines(const MachineSet& machines) const {
    return SelectMachines(machines, &LinkState::has_resigned);
  }
  // Returns the machines that any of `reporters` has in LinkState::exited_ports.
  [[nodiscard]] MachineSet FindExitedMachines(const MachineSet& reporters) const;
  [[nodiscard]] MachineSet FindBusyWorkers(const MachineSet& machines) const;
  [[nodiscard]] MachineSet FindUnresponsiveWorkers(const MachineSet& machines) const;
  [[nodiscard]] ReplicaSet FindFailingReplicas(const MachineSet& machines) const;
  // Returns one load per machine, which is empty outside `machines`.
  [[nodiscard]] std::vector<ComputeLoad> ListComputeLoads(const MachineSet& machines) const;
  // Returns the losses that either end of a link reports, for both directions and ascending by
  // link.
  [[nodiscard]] std::vector<LinkLoss> ListLosses() const;
  // Returns the session of `link` if both ends report it and neither is fenced, and otherwise 0.
  [[nodiscard]] std::uint32_t GetLiveSession(LinkId link) const;
  [[nodiscard]] bool IsLive(LinkId link) const {
    return ((live_ports_[GetSender(link)] >> GetPort(link)) & 1U) != 0;
  }
  [[nodiscard]] bool HasAllLinks() const { return missing_link_count_ == 0; }
  // True if any link is suspected or on probation.
  [[nodiscard]] bool HasUnreliableLink() const { return !unreliable_machines_.IsEmpty(); }
  // Returns whether the sender of `link` no longer hears the other end.
  [[nodiscard]] bool IsSuspected(LinkId link) const {
    return ((GetDetails(GetSender(link)).suspected_ports >> GetPort(link)) & 1U) != 0;
  }
  [[nodiscard]] bool HasSlowBacklog(LinkId link) const {
    return ((GetDetails(GetSender(link)).slow_backlog_ports >> GetPort(link)) & 1U) != 0;
  }
  [[nodiscard]] bool HasSteadyBacklog(LinkId link) const {
    return ((GetDetails(GetSender(link)).steady_backlog_ports >> GetPort(link)) & 1U) != 0;
  }
  // Returns the live links of `record` that are in LinkState::delayed_ports, ascending.
  [[nodiscard]] std::vector<LinkId> ListDelayedLinks(const EpochRecord& record) const;
  // Returns 0 if `link` has reported none.
  [[nodiscard]] float GetBacklogRate(LinkId link) const {
    const std::vector<float>& rates = GetDetails(GetSender(link)).backlog_rates;
    return GetPort(link) < rates.size() ? rates[GetPort(link)] : 0;
  }
  [[nodiscard]] float GetCapacity(LinkId link) const;
  // Returns whether either end holds `link` down. The topology must have that link.
  [[nodiscard]] bool IsHeldDown(LinkId link) const {
    return HasFlagAtEitherEnd(link, &LinkState::held_down_ports);
  }
  [[nodiscard]] bool IsOnProbation(LinkId link) const {
    return HasFlagAtEitherEnd(link, &LinkState::probation_ports);
  }
  // Returns whether `record` has the machine's present process.
  [[nodiscard]] bool IsMember(const EpochRecord& record, MachineId machine) const {
    return record.epoch != 0 &&
           record.machines[machine].incarnation == states_[machine].incarnation;
  }
  // Returns the machines that live links connect to this one.
  [[nodiscard]] MachineSet FindComponent() const;
  // Returns those that it still reaches if all suspected links have failed.
  [[nodiscard]] MachineSet FindUnsuspectedComponent() const;
  // Returns the component without the machines that would join `record` through a link on
  // probation, and without those behind them.
  [[nodiscard]] MachineSet FindAdmissibleComponent(const EpochRecord& record) const;
  // Returns for each of the connected `machines` the size of its component without the links on
  // probation and, except on the `root` itself, without the suspected links of `root`.
  [[nodiscard]] std::vector<int> CountReliablyConnected(const MachineSet& machines,
                                                        MachineId root) const;
  // Returns what an epoch with the members `component` would record. It has a held-down link only
  // if the other links do not connect its ends. A suspected link counts as slow.
  [[nodiscard]] std::vector<MemberRecord> MakeMemberRecords(const MachineSet& component) const;
  // Returns the links of an epoch with their latest measured capacities.
  [[nodiscard]] NetworkView MakeView(const EpochRecord& record) const;

 private:
  // A state without the fields of Entry and its machine. Most machines of a host have the same.
  struct Details {
    LinkState state;
    Bytes encoded_fields;  // Those after `sessions`.
  };
  struct Entry {
    std::uint64_t incarnation = 0;
    std::uint64_t version = 0;
    std::array<std::uint32_t, kPortCount> sessions{};
    std::shared_ptr<const Details> details;
    HULMESH_FIELDS(incarnation, version, sessions)
  };

  [[nodiscard]] static Entry MakeEntry(LinkState state);
  [[nodiscard]] const LinkState& GetDetails(MachineId machine) const {
    return states_[machine].details->state;
  }
  template <typename Predicate>
  [[nodiscard]] MachineSet SearchComponent(MachineId start, Predicate is_usable) const;
  [[nodiscard]] bool HasFlagAtEitherEnd(LinkId link, std::uint8_t LinkState::*ports) const;
  [[nodiscard]] bool IsFenced(MachineId machine) const;
  void UpdateLiveLinks(MachineId machine);
  void ReplaceState(const LinkState& state, std::optional<Port> source_port);

  const Topology& topology_;
  const MachineId machine_;
  std::vector<Entry> states_;
  // These three follow from the states, which are too large for a search to visit them all.
  std::vector<std::uint8_t> live_ports_;
  MachineSet unreliable_machines_;
  int missing_link_count_ = 0;               // The directed links that are not live.
  std::vector<HostAddress> host_addresses_;  // Per machine; empty on one host.
  std::vector<HostAddress> fenced_hosts_;    // From all states, without this machine's host.
  std::array<MachineSet, kPortCount> updated_machines_;
  std::array<std::uint32_t, kPortCount> closed_sessions_{};  // The latest that each neighbor ended.
  std::uint64_t link_change_count_ = 0;
  std::uint64_t view_change_count_ = 0;
};

}  // namespace hulmesh
