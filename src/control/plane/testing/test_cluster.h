#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "control/commit/testing/key_value_store.h"
#include "control/plane/control_plane.h"

namespace hulmesh {

// Limits at which a few dozen steps reach every path of the log.
inline constexpr LogLimits kSmallLogLimits{.max_batch_bytes = 2000,
                                           .fragment_bytes = 300,
                                           .tail_bytes = 1000,
                                           .snapshot_interval_bytes = 1000,
                                           .snapshot_part_bytes = 400,
                                           .archive_chunk_length = 4,
                                           .recent_outcome_count = 4,
                                           .retained_step_count = 200,
                                           .retention_time = std::chrono::seconds(1),
                                           .retention_interval_steps = 8};

// For tests: control planes without the rest of their nodes, in virtual time. A frame or an answer
// of etcd takes one tick.
class TestCluster {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(1);

  struct Machine final : TransportListener, ControlEnvironment {
    Machine(TestCluster& owner, MachineId id)
        : cluster(owner),
          state(cluster.config, id, MixBits(++cluster.last_id)),
          transport(cluster.config, id, *this),
          control(state, transport, monitor, *this, cluster.now, cluster.limits) {
      control.SetCheckpoint(cluster.checkpoints[id]);
    }

    void HandleNeighborMessage(Port port, ByteView message) override {
      control.HandleMessage(port, kNoMachine, message);
    }
    void HandleUnicast(Channel /*channel*/, MachineId sender, ByteView message) override {
      control.HandleMessage(std::nullopt, sender, message);
    }
    void HandleEpochEnd() override {}
    void HandleEpochBegin() override {}
    void HandleViewChanged() override {}
    void HandleOutcome(const Outcome& outcome) override { applied_steps.push_back(outcome.step); }
    void HandleRegistryChanged() override {}
    [[nodiscard]] LocalFacts GetLocalFacts() const override { return facts; }
    [[nodiscard]] bool HasLocalNodeExited(MachineId machine) override {
      return cluster.has_one_host && cluster.machines[machine] == nullptr;
    }
    void RequestTelemetry(const CallId& call,
                          std::function<void(StepTelemetry)> handle_telemetry) override {
      handle_telemetry({{LinkLoad{100 * call.index + state.machine}}, {{0, 1}}});
    }
    void AddStatus(ClusterStatus& status) const override { status.result_counts.emplace(); }
    [[nodiscard]] std::vector<LogEntry> ProposeEntries() override {
      return cluster.TakeEntries(state.registry);
    }
    void SaveCheckpoint(const Checkpoint& checkpoint) override {
      cluster.checkpoints[state.machine] = checkpoint;
    }
    void SendToClient(ConnectionId /*connection*/, ByteView messages) override {
      replies.emplace_back(messages.begin(), messages.end());
    }
    void SendEtcdRequest(const EtcdRequest& request) override { requests.push_back(request); }
    [[nodiscard]] UnixMilliseconds GetUnixTime() const override {
      return (cluster.now + cluster.wall_clock_offset) / kTick;
    }
    void Log(LogLevel /*level*/, std::string_view /*message*/) override {}

    TestCluster& cluster;
    ClusterState state;
    LinkMonitor monitor{0};
    Transport transport;
    ControlPlane control;
    LocalFacts facts{.has_available_worker = true, .durable_position = UINT64_MAX};
    std::vector<EtcdRequest> requests;
    std::vector<StepId> applied_steps;
    std::vector<Bytes> replies;
  };

  explicit TestCluster(const Topology& topology)
      : config{.topology = topology,
               .placement = MakeDefaultPlacement(topology, 4, 1),
               .expert_count = 4,
               .top_k = 1,
               .layer_count = 2},
        machines(config.GetMachineCount()),
        checkpoints(machines.size()),
        errors(machines.size()) {}

  // A running machine has a copy of `config`.
  void UpdateConfig(const std::function<void(ClusterConfig&)>& update) {
    update(config);
    for (const std::unique_ptr<Machine>& machine : machines) {
      if (machine) update(machine->state.config);
    }
  }
  void StartAllMachines() {
    for (std::size_t id = 0; id < machines.size(); ++id) StartMachine(id);
  }
  // Connects the new process to its running neighbors.
  void StartMachine(MachineId id) {
    StopMachine(id);
    machines[id] = std::make_unique<Machine>(*this, id);
    for (int port = 0; port < kPortCount; ++port) ConnectLink(MakeLinkId(id, port));
  }
  void StopMachine(MachineId id) {
    for (int port = 0; port < kPortCount; ++port) CutLink(MakeLinkId(id, port));
    machines[id].reset();
  }
  void ConnectLink(LinkId link) {
    if (!HasBothEnds(link)) return;
    const std::uint32_t session = ++last_id;
    for (const LinkId end : {link, config.topology.GetReverseLink(link)}) {
      stalled_links.erase(end);
      Machine& machine = *machines[GetSender(end)];
      machine.transport.HandleLinkDown(GetPort(end));
      machine.monitor.HandleLinkUp(GetPort(end), session, now);
      machine.transport.HandleLinkUp(GetPort(end));
      machine.control.HandleLinkUp(GetPort(end));
    }
  }
  void CutLink(LinkId link) {
    if (!HasBothEnds(link)) return;
    CloseLinkEnd(link);
    CloseLinkEnd(config.topology.GetReverseLink(link));
  }
  // Only the sender of `link` learns that it is down, and nothing passes in either direction.
  void CloseLinkEnd(LinkId link) {
    stalled_links.insert({link, config.topology.GetReverseLink(link)});
    machines[GetSender(link)]->monitor.HandleLinkDown(GetPort(link));
    machines[GetSender(link)]->transport.HandleLinkDown(GetPort(link));
  }

  void RunFor(Duration duration) {
    for (const Time end = now + duration; now < end;) RunTick();
  }
  // Returns false if `condition` does not hold within a minute.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition) {
    for (const Time end = now + std::chrono::minutes(1); !condition(); RunTick()) {
      if (now >= end) return false;
    }
    return true;
  }
  // Runs until the running machines are the members, and have all proposed entries.
  [[nodiscard]] bool RunUntilSettled() {
    return RunUntil([&] {
      if (!due_entries.empty() || due_step_count > 0 || store.values.empty()) return false;
      const LogPosition position = ReadHead().cursor.position;
      const auto running_count = std::ranges::count_if(machines, [](auto& m) { return !!m; });
      return std::ranges::all_of(machines, [&](const std::unique_ptr<Machine>& machine) {
        return !machine ||
               (machine->state.IsServing() && machine->state.registry.position == position &&
                machine->state.view.members.GetCount() == running_count &&
                !machine->control.IsDecisionInDoubt());
      });
    });
  }
  // Returns an empty head for format version 1.
  [[nodiscard]] LogHead ReadHead() const {
    const Bytes& value = store.values.at(kHeadKey);
    return ReadFormatVersion(value) == 1 ? LogHead{} : DecodeHead(value);
  }

  ClusterConfig config;
  LogLimits limits = kSmallLogLimits;
  Time now{};
  Duration wall_clock_offset{};
  std::uint64_t last_id = 0;
  KeyValueStore store;
  std::vector<std::unique_ptr<Machine>> machines;  // nullptr for a stopped one.
  std::vector<Checkpoint> checkpoints;
  std::vector<std::string> errors;  // Per machine: why it has stopped by itself.

  // What the root proposes next. The steps alternate between two jobs.
  std::vector<LogEntry> due_entries;
  int due_step_count = 0;
  int steps_per_batch = 1;

  // Faults.
  bool has_one_host = false;  // Its machines see which processes have exited.
  bool is_store_reachable = true;
  MachineSet machines_without_store;
  int lost_response_count = 0;  // The next transactions apply, but their answers are lost.
  std::set<LinkId> stalled_links;
  bool resets_corrupt_links = false;  // As a node does. Otherwise the receiver stops.

  int write_count = 0;
  MachineSet store_clients;  // The machines that have sent a request.
  std::size_t largest_put_bytes = 0;

 private:
  [[nodiscard]] bool HasBothEnds(LinkId link) const {
    return config.topology.HasLink(link) && machines[GetSender(link)] &&
           machines[config.topology.GetEndpoint(link).machine];
  }

  std::vector<LogEntry> TakeEntries(const Registry& registry) {
    std::vector<LogEntry> entries = std::exchange(due_entries, {});
    if (!entries.empty() || due_step_count == 0) return entries;
    if (registry.jobs.GetNextJobId() == 1) return {JobCreated{1, 1}, JobCreated{2, 2}};
    for (; due_step_count > 0 && std::ssize(entries) < steps_per_batch; --due_step_count) {
      const StepId step = registry.decided_step_count + entries.size();
      const std::uint64_t number = step - registry.format1_step_count;
      entries.emplace_back(CallDecided{{.step = step,
                                        .call = {1 + number % 2, number / 2},
                                        .epoch = registry.epoch,
                                        .totals = {.token_count = 3}}});
    }
    return entries;
  }

  void RunOnMachine(MachineId id, const std::function<void(Machine&)>& action) {
    if (!machines[id]) return;
    try {
      action(*machines[id]);
    } catch (const Error& error) {
      errors[id] = error.what();
      StopMachine(id);
    }
  }

  void AnswerRequests(Machine& machine) {
    for (const EtcdRequest& request : std::exchange(machine.requests, {})) {
      store_clients.Insert(machine.state.machine);
      if (!is_store_reachable || machines_without_store.Contains(machine.state.machine)) continue;
      write_count += request.puts.empty() ? 0 : 1;
      for (const KeyValue& put : request.puts) {
        largest_put_bytes = std::max(largest_put_bytes, put.value.size());
      }
      const EtcdResponse response = store.ApplyRequest(request);
      if (lost_response_count > 0) {
        --lost_response_count;
      } else {
        machine.control.HandleEtcdResponse(response);
      }
    }
  }

  void RunTick() {
    now += kTick;
    std::vector<std::pair<Endpoint, Bytes>> frames;
    for (int link = 0; link < config.topology.GetLinkIdCount(); ++link) {
      if (!HasBothEnds(link) || stalled_links.contains(link)) continue;
      Transport& transport = machines[GetSender(link)]->transport;
      if (transport.GetQueuedBytes(GetPort(link)) == 0) continue;
      frames.emplace_back(config.topology.GetEndpoint(link),
                          ConcatenateBytes(transport.FillFrame(GetPort(link), 1 << 20).parts));
    }
    for (const std::pair<Endpoint, Bytes>& frame : frames) {
      RunOnMachine(frame.first.machine, [&](Machine& machine) {
        const LinkId link = MakeLinkId(frame.first.machine, frame.first.port);
        if (machine.monitor.GetSession(frame.first.port) == 0) return;
        try {
          std::ignore = machine.transport.HandleLinkBytes(frame.first.port, frame.second);
        } catch (const CorruptData&) {
          if (!resets_corrupt_links) throw;
          CutLink(link);
        }
      });
    }
    for (std::size_t id = 0; id < machines.size(); ++id) {
      RunOnMachine(id, [&](Machine& machine) {
        AnswerRequests(machine);
        machine.transport.DeliverLocalMessages();
        machine.control.Poll();
      });
    }
  }
};

}  // namespace hulmesh
