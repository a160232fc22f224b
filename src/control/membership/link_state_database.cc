#include "control/membership/link_state_database.h"

#include <bit>
#include <bitset>
#include <utility>

#include "base/hash.h"
#include "base/shared_value.h"

namespace hulmesh {

namespace {

LinkState MakeUnknownState(MachineId machine) {
  LinkState state{.machine = machine};
  state.capacities.fill(1);
  return state;
}

// Removes the fields that affect only tokens.
LinkState SelectLinkFields(LinkState state) {
  state.host.generation = 0;
  state.has_available_worker = state.has_busy_worker = state.has_unresponsive_worker = false;
  state.has_awaited_worker = state.has_probation_worker = state.has_abandoned_load = false;
  state.failing_experts.clear();
  state.has_failing_experts = state.has_full_disk = state.has_stalled_disk = false;
  state.unresponsive_ports = state.delayed_ports = state.slow_backlog_ports = 0;
  state.compute_load = {};
  state.loss_epochs.clear();
  state.steady_backlog_ports = 0;
  state.backlog_rates.clear();
  return state;
}

}  // namespace

LinkStateDatabase::LinkStateDatabase(const Topology& topology, MachineId machine,
                                     std::uint64_t incarnation)
    : topology_(topology),
      machine_(machine),
      states_(topology.GetMachineCount(), MakeEntry(MakeUnknownState(machine))),
      live_ports_(states_.size()) {
  states_[machine].incarnation = incarnation;
  states_[machine].version = 1;
  for (int link = 0; link < topology.GetLinkIdCount(); ++link)
    missing_link_count_ += topology.HasLink(link) ? 1 : 0;
}

LinkStateDatabase::Entry LinkStateDatabase::MakeEntry(LinkState state) {
  state.machine = 0;
  Entry entry{std::exchange(state.incarnation, 0), std::exchange(state.version, 0),
              std::exchange(state.sessions, {})};
  entry.details = FindOrShareValue<Details>(
      [&](const Details& details) { return details.state == state; },
      [&] {
        Bytes fields = Encode(state);
        fields.erase(fields.begin(), fields.begin() + std::ssize(Encode(state.machine, entry)));
        return Details{state, std::move(fields)};
      });
  return entry;
}

LinkState LinkStateDatabase::GetState(MachineId machine) const {
  const Entry& entry = states_[machine];
  LinkState state = entry.details->state;
  state.machine = machine;
  state.incarnation = entry.incarnation;
  state.version = entry.version;
  state.sessions = entry.sessions;
  return state;
}

bool LinkStateDatabase::SetLocalState(LinkState state) {
  const LinkState current = GetState(machine_);
  state.machine = current.machine;
  state.incarnation = current.incarnation;
  state.version = current.version;
  state.host = current.host;
  state.fenced_hosts = fenced_hosts_;
  for (Port port = 0; port < kPortCount; ++port) {
    if (state.sessions[port] == closed_sessions_[port]) state.sessions[port] = 0;
  }
  if (state == current) return false;
  ++state.version;
  ReplaceState(state, std::nullopt);
  return true;
}

void LinkStateDatabase::SetHostAddresses(std::vector<HostAddress> addresses) {
  host_addresses_ = std::move(addresses);
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    LinkState state = GetState(machine);
    HostAddress host = host_addresses_.at(machine);
    if (machine == machine_) {
      host.generation = std::max(host.generation, state.host.generation);
      if (std::exchange(state.host, host) == host) continue;
      ++state.version;
      ReplaceState(state, std::nullopt);
    } else if (state.version != 0 && state.host.IsReplacedBy(host)) {
      ReplaceState({.machine = machine, .capacities = state.capacities}, std::nullopt);
    }
  }
}

void LinkStateDatabase::FenceHost(const HostAddress& host) {
  if (host.host_index == GetDetails(machine_).host.host_index ||
      std::ranges::count(fenced_hosts_, host) != 0)
    return;
  fenced_hosts_.push_back(host);
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) UpdateLiveLinks(machine);
  ++link_change_count_;
}

bool LinkStateDatabase::IsFenced(MachineId machine) const {
  return !fenced_hosts_.empty() && std::ranges::count(fenced_hosts_, GetDetails(machine).host) != 0;
}

bool LinkStateDatabase::MergeState(Port port, const LinkState& state) {
  const auto is_valid_capacity = [](float value) { return value >= 1e-4F && value <= 1; };
  const bool has_valid_capacities = std::ranges::all_of(state.capacities, is_valid_capacity) &&
                                    is_valid_capacity(state.forwarding_capacity);
  const bool has_valid_experts = std::ranges::all_of(
      state.failing_experts, [](const LayerExpert& each) { return each.expert >= 0; });
  Require<CorruptData>(state.machine < states_.size() && has_valid_capacities &&
                           has_valid_experts &&
                           (state.loss_epochs.empty() || state.loss_epochs.size() == kPortCount),
                       "link state of machine={} is malformed", state.machine);
  const Entry& current = states_[state.machine];
  const HostAddress& current_host = GetDetails(state.machine).host;
  if (std::tie(state.host.generation, state.version, state.incarnation) <=
          std::tie(current_host.generation, current.version, current.incarnation) ||
      state.host.IsReplacedBy(GetHostAddress(state.machine))) {
    return false;
  }
  if (state.machine == machine_) {
    if (current_host.IsReplacedBy(state.host)) return false;
    // An earlier incarnation's state is still in circulation, and must be superseded.
    LinkState local = GetState(machine_);
    local.host.generation = state.host.generation;
    local.version = state.version + 1;
    ReplaceState(local, std::nullopt);
  } else {
    ReplaceState(state, port);
  }
  return true;
}

void LinkStateDatabase::UpdateLiveLinks(MachineId machine) {
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(machine, port);
    if (IsLive(link) == (GetLiveSession(link) != 0)) continue;
    missing_link_count_ += IsLive(link) ? 2 : -2;
    for (const LinkId end : {link, topology_.GetReverseLink(link)})
      live_ports_[GetSender(end)] ^= 1U << GetPort(end);
  }
  if ((GetDetails(machine).suspected_ports | GetDetails(machine).probation_ports) != 0) {
    unreliable_machines_.Insert(machine);
  } else {
    unreliable_machines_.Erase(machine);
  }
}

void LinkStateDatabase::ReplaceState(const LinkState& state, std::optional<Port> source_port) {
  for (const HostAddress& host : state.fenced_hosts) FenceHost(host);
  const bool was_fenced = IsFenced(state.machine);
  const Entry previous = std::exchange(states_[state.machine], MakeEntry(state));
  UpdateLiveLinks(state.machine);
  for (Port port = 0; port < kPortCount; ++port) {
    const Endpoint neighbor = topology_.GetEndpoint(MakeLinkId(machine_, port));
    // A state of an earlier incarnation can replace a later one until that is superseded.
    if (neighbor.machine != state.machine || previous.incarnation != state.incarnation) continue;
    const std::uint32_t session = previous.sessions[neighbor.port];
    if (session != 0 && session != state.sessions[neighbor.port]) closed_sessions_[port] = session;
  }
  const LinkState& details = GetDetails(state.machine);
  const bool has_same_details = &previous.details->state == &details;
  if (!has_same_details) ++view_change_count_;
  if (previous.incarnation != state.incarnation || previous.sessions != state.sessions ||
      was_fenced != IsFenced(state.machine) ||
      (!has_same_details &&
       SelectLinkFields(previous.details->state) != SelectLinkFields(details))) {
    ++link_change_count_;
  }
  for (Port port = 0; port < kPortCount; ++port) {
    if (port == source_port) {
      updated_machines_[port].Erase(state.machine);
    } else {
      updated_machines_[port].Insert(state.machine);
    }
  }
}

std::vector<std::uint64_t> LinkStateDatabase::ComputeHashes() const {
  constexpr int kGroupSize = LinkStateDigest::kMachinesPerHash;
  std::vector<std::uint64_t> hashes((states_.size() + kGroupSize - 1) / kGroupSize);
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    const Entry& entry = states_[machine];
    if (entry.version == 0) continue;
    std::uint64_t& hash = hashes[machine / kGroupSize];
    for (const std::uint64_t value :
         {entry.incarnation, entry.version, GetDetails(machine).host.generation})
      hash = MixBits(hash ^ value);
  }
  return hashes;
}

void LinkStateDatabase::QueueDifferences(Port port,
                                         std::span<const std::uint64_t> neighbor_hashes) {
  const std::vector<std::uint64_t> hashes = ComputeHashes();
  updated_machines_[port] = {};
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    const std::size_t group = machine / LinkStateDigest::kMachinesPerHash;
    if (group >= neighbor_hashes.size() || hashes[group] != neighbor_hashes[group])
      updated_machines_[port].Insert(machine);
  }
}

void LinkStateDatabase::SendUpdates(Port port, const std::function<void(ByteView)>& send_message) {
  // Small messages need no large buffers at either end, although a new cluster sends all states.
  constexpr std::size_t kMinFullMessageBytes = 8 << 10;
  Bytes message;
  const Details* previous_details = nullptr;
  for (const MachineId machine : std::exchange(updated_machines_[port], {}).ToVector()) {
    if (states_[machine].version == 0) continue;
    const Entry& entry = states_[machine];
    const bool repeats_details =
        !message.empty() && (previous_details == entry.details.get() ||
                             previous_details->encoded_fields == entry.details->encoded_fields);
    previous_details = entry.details.get();
    if (message.empty()) Writer(message).Write(ControlMessageType::kLinkStates);
    Writer(message).Write(repeats_details);
    Writer(message).Write(machine);
    Writer(message).Write(entry);
    const Bytes& fields = entry.details->encoded_fields;
    if (!repeats_details) message.insert(message.end(), fields.begin(), fields.end());
    if (message.size() < kMinFullMessageBytes) continue;
    send_message(message);
    message.clear();
  }
  if (!message.empty()) send_message(message);
}

MachineSet LinkStateDatabase::FindExitedMachines(const MachineSet& reporters) const {
  MachineSet machines;
  for (const MachineId reporter : reporters.ToVector()) {
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(reporter, port);
      if (((GetDetails(reporter).exited_ports >> port) & 1U) != 0 && topology_.HasLink(link))
        machines.Insert(topology_.GetEndpoint(link).machine);
    }
  }
  return machines;
}

MachineSet LinkStateDatabase::SelectMachines(const MachineSet& machines,
                                             bool LinkState::*flag) const {
  MachineSet selected;
  for (const MachineId machine : machines.ToVector()) {
    if (GetDetails(machine).*flag) selected.Insert(machine);
  }
  return selected;
}

MachineSet LinkStateDatabase::FindAbsentWorkers(const MachineSet& machines) const {
  return machines - SelectMachines(machines, &LinkState::has_available_worker);
}

MachineSet LinkStateDatabase::FindBusyWorkers(const MachineSet& machines) const {
  return SelectMachines(machines, &LinkState::has_busy_worker);
}

MachineSet LinkStateDatabase::FindUnresponsiveWorkers(const MachineSet& machines) const {
  return SelectMachines(machines, &LinkState::has_unresponsive_worker);
}

ReplicaSet LinkStateDatabase::FindFailingReplicas(const MachineSet& machines) const {
  ReplicaSet failing;
  for (const MachineId machine : machines.ToVector()) {
    for (const LayerExpert& each : GetDetails(machine).failing_experts)
      failing.replicas.push_back({each.layer, each.expert, machine});
  }
  std::ranges::sort(failing.replicas);
  return failing;
}

std::vector<ComputeLoad> LinkStateDatabase::ListComputeLoads(const MachineSet& machines) const {
  std::vector<ComputeLoad> loads(states_.size());
  for (const MachineId machine : machines.ToVector())
    loads[machine] = GetDetails(machine).compute_load;
  return loads;
}

std::vector<LinkLoss> LinkStateDatabase::ListLosses() const {
  std::vector<LinkLoss> losses;
  std::vector<LinkLoss> unreported_losses;  // Only the other end has any.
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    const std::vector<Epoch>& epochs = GetDetails(machine).loss_epochs;
    for (std::size_t port = 0; port < epochs.size(); ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (!topology_.HasLink(link)) continue;
      const Endpoint end = topology_.GetEndpoint(link);
      const std::vector<Epoch>& end_epochs = GetDetails(end.machine).loss_epochs;
      const Epoch epoch = std::max(epochs[port], end_epochs.empty() ? 0 : end_epochs[end.port]);
      if (epoch == 0) continue;
      losses.push_back({link, epoch});
      if (end_epochs.empty()) unreported_losses.push_back({topology_.GetReverseLink(link), epoch});
    }
  }
  std::ranges::sort(unreported_losses, {}, &LinkLoss::link);
  const auto middle =
      losses.insert(losses.end(), unreported_losses.begin(), unreported_losses.end());
  std::ranges::inplace_merge(losses, middle, {}, &LinkLoss::link);
  return losses;
}

std::vector<LinkId> LinkStateDatabase::ListDelayedLinks(const EpochRecord& record) const {
  std::vector<LinkId> links;
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    const std::bitset<kPortCount> ports(GetDetails(machine).delayed_ports);
    for (Port port = 0; ports.any() && port < kPortCount; ++port) {
      if (ports[port] && record.IsLive(MakeLinkId(machine, port)))
        links.push_back(MakeLinkId(machine, port));
    }
  }
  return links;
}

std::uint32_t LinkStateDatabase::GetLiveSession(LinkId link) const {
  const Endpoint neighbor = topology_.GetEndpoint(link);
  if (neighbor.machine == kNoMachine || IsFenced(GetSender(link)) || IsFenced(neighbor.machine))
    return 0;
  const std::uint32_t session = states_[GetSender(link)].sessions[GetPort(link)];
  return session == states_[neighbor.machine].sessions[neighbor.port] ? session : 0;
}

float LinkStateDatabase::GetCapacity(LinkId link) const {
  return GetDetails(GetSender(link)).GetUsableCapacity(GetPort(link));
}

bool LinkStateDatabase::HasFlagAtEitherEnd(LinkId link, std::uint8_t LinkState::*ports) const {
  const auto has_flag = [&](LinkId end) {
    return ((GetDetails(GetSender(end)).*ports >> GetPort(end)) & 1U) != 0;
  };
  return has_flag(link) || has_flag(topology_.GetReverseLink(link));
}

template <typename Predicate>
MachineSet LinkStateDatabase::SearchComponent(MachineId start, Predicate is_usable) const {
  std::vector<MachineId> machines{start};
  machines.reserve(states_.size());
  std::vector<std::uint8_t> is_reached(states_.size());
  is_reached[start] = 1;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    for (unsigned ports = live_ports_[machines[index]]; ports != 0; ports &= ports - 1) {
      const LinkId link = MakeLinkId(machines[index], std::countr_zero(ports));
      const MachineId neighbor = topology_.GetEndpoint(link).machine;
      if (is_reached[neighbor] != 0 || !is_usable(link)) continue;
      is_reached[neighbor] = 1;
      machines.push_back(neighbor);
    }
  }
  return MachineSet(machines);
}

MachineSet LinkStateDatabase::FindComponent() const {
  return SearchComponent(machine_, [](LinkId /*link*/) { return true; });
}

MachineSet LinkStateDatabase::FindUnsuspectedComponent() const {
  return SearchComponent(machine_, [&](LinkId link) {
    return !HasFlagAtEitherEnd(link, &LinkState::suspected_ports);
  });
}

MachineSet LinkStateDatabase::FindAdmissibleComponent(const EpochRecord& record) const {
  return SearchComponent(machine_, [&](LinkId link) {
    return !IsOnProbation(link) || IsMember(record, topology_.GetEndpoint(link).machine);
  });
}

std::vector<int> LinkStateDatabase::CountReliablyConnected(const MachineSet& machines,
                                                           MachineId root) const {
  const auto is_reliable = [&](LinkId link) {
    const bool is_at_root = GetSender(link) == root || topology_.GetEndpoint(link).machine == root;
    return !IsOnProbation(link) && !(is_at_root && root != machine_ &&
                                     HasFlagAtEitherEnd(link, &LinkState::suspected_ports));
  };
  std::vector<int> counts(states_.size(), HasUnreliableLink() ? 0 : machines.GetCount());
  for (const MachineId machine : machines.ToVector()) {
    if (counts[machine] != 0) continue;
    const std::vector<MachineId> component = SearchComponent(machine, is_reliable).ToVector();
    for (const MachineId other : component) counts[other] = static_cast<int>(component.size());
  }
  return counts;
}

std::vector<MemberRecord> LinkStateDatabase::MakeMemberRecords(const MachineSet& component) const {
  const auto reaches_member = [&](LinkId link) {
    return component.Contains(topology_.GetEndpoint(link).machine);
  };
  std::vector<MemberRecord> records(states_.size());
  MachineSet stable_component;  // Of `machine`, without the held-down links.
  for (const MachineId machine : component.ToVector()) {
    if (!stable_component.Contains(machine)) {
      stable_component = SearchComponent(
          machine, [&](LinkId link) { return reaches_member(link) && !IsHeldDown(link); });
    }
    MemberRecord& record = records[machine];
    record.incarnation = states_[machine].incarnation;
    for (unsigned port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (!IsLive(link) || !reaches_member(link) ||
          (IsHeldDown(link) && stable_component.Contains(topology_.GetEndpoint(link).machine))) {
        continue;
      }
      record.live_ports |= 1U << port;
      if (std::min(GetCapacity(link), GetCapacity(topology_.GetReverseLink(link))) <
              kMaxSlowCapacity ||
          HasFlagAtEitherEnd(link, &LinkState::suspected_ports)) {
        record.slow_ports |= 1U << port;
      }
    }
  }
  return records;
}

NetworkView LinkStateDatabase::MakeView(const EpochRecord& record) const {
  constexpr unsigned kAllPorts = (1U << kPortCount) - 1;
  NetworkView view{.members = record.GetMembers(), .drained = record.drained};
  std::vector<float> capacities(topology_.GetLinkIdCount());
  for (MachineId machine = 0; machine < GetMachineCount(); ++machine) {
    const LinkState& state = GetDetails(machine);
    for (unsigned ports = record.machines[machine].live_ports & kAllPorts; ports != 0;
         ports &= ports - 1) {
      const Port port = std::countr_zero(ports);
      capacities[MakeLinkId(machine, port)] = state.GetUsableCapacity(port);
      if (((state.unresponsive_ports >> port) & 1U) != 0)
        view.unresponsive_links.push_back(MakeLinkId(machine, port));
    }
  }
  view.link_capacities = std::move(capacities);
  return view;
}

}  // namespace hulmesh
