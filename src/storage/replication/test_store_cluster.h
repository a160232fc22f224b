#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "storage/replication/result_store.h"
#include "storage/replication/row_removal.h"
#include "storage/store/memory_disk.h"
#include "topology/topology_builders.h"

namespace hulmesh {

inline constexpr int kTestHiddenSize = 64;
inline constexpr ClientId kTestClient = 77;
inline constexpr ClusterId kTestCluster = 0xC1;

inline ClusterConfig MakeTestConfig(std::string_view topology = "2x2x1") {
  ClusterConfig config;
  config.topology = MakeTopology(topology);
  config.expert_count = 1;
  config.placement = {std::vector<ExpertId>(config.GetMachineCount())};
  config.hidden_size = kTestHiddenSize;
  config.retained_step_count = 3;
  return config;
}

// Token 3 is refused.
inline Bytes MakeTestRow(const CallId& call, MachineId rank, std::uint32_t token_index) {
  Bytes row(token_index == 3 ? 0 : 2 * kTestHiddenSize);
  std::uint64_t state = (call.job << 48U) + (call.index << 32U) + (rank << 24U) + token_index;
  for (std::uint8_t& byte : row) byte = static_cast<std::uint8_t>(state = MixBits(state + 1));
  return row;
}

// Result stores that share a decision log and a network, all in memory. Backup messages arrive in a
// random order.
class TestStoreCluster {
 public:
  struct Fetched {
    FetchReply reply;
    std::map<std::uint32_t, Bytes> rows;
  };

  class Machine final : public StorageEnvironment, public OutcomeFinder {
   public:
    Machine(TestStoreCluster& cluster, MachineId id) : cluster_(cluster), id_(id) {}

    void SendStorageMessage(MachineId destination, StoragePriority priority,
                            ByteView message) override {
      cluster_.messages_.push_back({id_, destination, {message.begin(), message.end()}});
      if (priority != StoragePriority::kControl) cluster_.bulk_bytes += message.size();
    }
    void SendBackup(JobId job, MachineId destination, std::span<const Port> path,
                    ByteView message) override {
      auto& messages = cluster_.messages_;
      const std::size_t index = cluster_.random() % (messages.size() + 1);
      messages.insert(messages.begin() + static_cast<std::ptrdiff_t>(index),
                      {id_, destination, {message.begin(), message.end()}});
      cluster_.backup_bytes += message.size();
      if (!path.empty()) cluster_.routed_backup_bytes += message.size();
      cluster_.backup_jobs.insert(job);
    }
    void SendBackupBlock(int /*shard_index*/, MachineId destination, std::span<const Port> path,
                         const BackupBlock& block) override {
      auto& messages = cluster_.messages_;
      const std::size_t index = cluster_.random() % (messages.size() + 1);
      BackupBlock copy = block;
      copy.rows = std::make_shared<RowBlock>(block.rows->GetRecords());
      messages.insert(messages.begin() + static_cast<std::ptrdiff_t>(index),
                      {id_, destination, {}, copy});
      cluster_.block_paths.emplace_back(path.begin(), path.end());
    }
    void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                           ByteView message) override {
      ++cluster_.direct_request_count;
      cluster_.direct_calls_[cluster_.direct_request_count] = {
          id_, request_id, destination, Bytes(message.begin(), message.end())};
    }
    void SendDirectResponse(std::uint64_t request_id, ByteView message) override {
      const auto found = cluster_.direct_calls_.find(request_id);
      if (found == cluster_.direct_calls_.end()) return;
      found->second.response.emplace(message.begin(), message.end());
    }
    void SendToClient(ConnectionId /*connection*/, ByteView messages) override {
      client_bytes.insert(client_bytes.end(), messages.begin(), messages.end());
    }
    [[nodiscard]] std::size_t GetUnreadBytes(ConnectionId /*connection*/) const override {
      return is_client_paused ? client_bytes.size() : 0;
    }
    [[nodiscard]] std::size_t GetBufferedBytes(ConnectionId connection) const override {
      return GetUnreadBytes(connection);
    }
    [[nodiscard]] std::optional<Failure> AdmitCopy(std::uint32_t /*row_count*/) override {
      return copy_refusal;
    }
    [[nodiscard]] bool HasBacklogMemory(std::size_t /*byte_count*/) override { return has_memory; }
    [[nodiscard]] bool HasReadMemory(std::size_t byte_count) override {
      return byte_count < read_limit_bytes;
    }
    void SendEtcdRequest(const EtcdRequest& request) override {
      EtcdResponse response{request.request_id, EtcdStatus::kApplied};
      for (const KeyRange& range : request.reads) {
        for (const auto& [key, value] : cluster_.etcd) {
          if (range.end.empty() ? key == range.begin : key >= range.begin && key < range.end) {
            response.values.push_back({key, value});
          }
        }
      }
      lookups.emplace_back([this, response] { store->HandleArchiveResponse(response); });
    }
    void SortBackupHolders(int layer, std::span<MachineId> candidates) override {
      if (layer == 1) std::ranges::reverse(candidates);
    }
    void LogWarning(const std::string& message) override { warnings += message; }
    void FindOutcome(const CallId& call, Handler handler) override {
      LookUp([call](const Outcome& outcome) { return outcome.call == call; }, handler);
    }
    void FindOutcome(StepId step, Handler handler) override {
      LookUp([step](const Outcome& outcome) { return outcome.step == step; }, handler);
    }

    MemoryDisk disk;
    Registry registry;
    std::unique_ptr<ResultStore> store;  // nullptr while the machine is down.
    std::vector<std::function<void()>> lookups;
    Bytes client_bytes;
    std::string warnings;
    bool is_client_paused = false;
    std::optional<Failure> copy_refusal;
    std::size_t read_limit_bytes = SIZE_MAX;
    bool has_memory = true;
    bool has_path_to_etcd = true;
    bool is_cut_off = false;  // From the next epoch on, it runs but is no member.
    bool is_paused = false;   // Direct requests to it stay pending.
    bool is_lagging = false;  // It does not follow the log.

   private:
    void LookUp(const std::function<bool(const Outcome&)>& predicate, const Handler& handler) {
      lookups.emplace_back([this, predicate, handler] {
        const auto found = std::ranges::find_if(cluster_.outcomes, predicate);
        handler(found == cluster_.outcomes.end() ? nullptr : &*found);
      });
    }

    TestStoreCluster& cluster_;
    const MachineId id_;
  };

  explicit TestStoreCluster(ClusterConfig cluster_config = MakeTestConfig(), bool starts = true)
      : config(std::move(cluster_config)) {
    registry.placements.BindConfig(config);
    for (int id = 0; id < config.GetMachineCount(); ++id) {
      machines.emplace_back(*this, static_cast<MachineId>(id));
    }
    if (starts) RestartAll();
  }

  // The machine jumps to a snapshot of the log, and so gets none of the outcomes that it missed.
  void Start(MachineId id) {
    Machine& machine = machines[id];
    machine.registry = registry;
    machine.store =
        OpenResultStore(config, id, random(), machine.disk, machine.registry, machine, machine);
  }
  void Kill(MachineId id) {
    machines[id].store.reset();
    machines[id].lookups.clear();
    machines[id].is_lagging = false;
    std::erase_if(direct_calls_, [&](const auto& entry) { return entry.second.sender == id; });
    machines[id].disk.EndProcess();
  }
  void Wipe(MachineId id) {
    Kill(id);
    machines[id].disk = MemoryDisk();
  }
  void RestartAll() {
    for (MachineId id = 0; id < machines.size(); ++id) {
      Kill(id);
      Start(id);
    }
    BeginEpoch();
    Run();
  }

  // Makes all running machines that are not cut off the members.
  void BeginEpoch() {
    messages_.clear();
    EpochRecord record{registry.epoch + 1, kNoMachine, cluster_id};
    record.machines = std::vector<MemberRecord>(machines.size());
    for (MachineId id = 0; id < machines.size(); ++id) {
      const bool is_member = machines[id].store && !machines[id].is_cut_off;
      record.machines.Set(id, {is_member ? 1U : 0U, (1U << kPortCount) - 1});
      if (is_member) record.root = std::min(record.root, id);
    }
    record.drained = drained_machines;
    root = record.root;
    for (Machine& machine : machines) {
      if (machine.store && machine.is_cut_off) {
        machine.store->LeaveEpoch();
      } else if (machine.store) {
        machine.store->BeginEpoch(cluster_id, record.epoch, root, record.GetMembers());
      }
    }
    Append(record);
  }

  void Append(const LogEntry& entry) {
    log_.push_back(entry);
    registry.ApplyEntry(entry);
    FollowLog();
  }

  JobId CreateJob() {
    const JobId job = registry.jobs.GetNextJobId();
    const MachineRanges world(MachineSet::MakeFull(config.GetMachineCount()));
    Append(JobCreated{job, job, world});
    Append(ClientAttached{job, {kTestClient}, 1, world, MachineRanges(registry.members)});
    return job;
  }
  [[nodiscard]] CallId GetNextCall(JobId job) const {
    return {job, registry.jobs.FindJob(job)->next_index};
  }

  // The batch has one token of padding after its rows.
  void BeginResults(const CallId& call, MachineId rank, std::uint32_t row_count,
                    std::uint16_t layer = 0) {
    machines[rank].store->BeginResults({call, kTestClient, layer, row_count + 1, row_count});
  }
  void AppendRows(const CallId& call, MachineId rank, std::uint32_t begin, std::uint32_t end) {
    for (std::uint32_t index = begin; index < end; ++index) {
      const Bytes row = MakeTestRow(call, rank, index);
      machines[rank].store->AppendResult(call, {index, row.empty() ? 1U : 0U, row}, {});
    }
  }
  void StoreResults(const CallId& call, MachineId rank, std::uint32_t row_count) {
    BeginResults(call, rank, row_count);
    AppendRows(call, rank, 0, row_count);
  }
  [[nodiscard]] BackupState GetState(const CallId& call, MachineId rank) const {
    return machines[rank].store->GetBackupState(call);
  }
  // Without ranks, the step fails.
  StepId Decide(const CallId& call, const std::vector<MachineId>& ranks) {
    Outcome outcome{registry.decided_step_count, call, registry.epoch};
    outcome.ranks = MachineRanges(MachineSet(ranks));
    if (ranks.empty()) outcome.failure = Failure();
    outcomes.push_back(outcome);
    Append(CallDecided{outcome});
    return outcome.step;
  }
  StepId CommitStep(JobId job, const std::vector<MachineId>& ranks, bool is_received = true,
                    std::uint32_t row_count = 5) {
    const CallId call = GetNextCall(job);
    for (const MachineId rank : ranks) StoreResults(call, rank, row_count);
    Run(std::chrono::milliseconds(1));
    for (const MachineId rank : ranks) EXPECT_TRUE(GetState(call, rank).is_confirmed) << rank;
    const StepId step = Decide(call, ranks);
    for (const MachineId rank : ranks) {
      if (is_received) machines[rank].store->MarkReceived(step);
    }
    return step;
  }

  // Polls a store only after an input or at its deadline, as a node does.
  void Run(Duration duration = std::chrono::seconds(1)) {
    const Time end_time = now + duration;
    for (Machine& machine : machines) {
      if (machine.store) machine.store->Poll(now);
    }
    for (int round = 0;; ++round) {
      ASSERT_LT(round, 1000000) << "a store is always due";
      if (RunRound()) continue;
      Time next_time = kNever;
      for (const Machine& machine : machines) next_time = std::min(next_time, GetDeadline(machine));
      now = std::min(next_time, end_time);
      if (next_time > end_time) return;
    }
  }

  // Delivers the messages that are in flight. Returns false if nothing was due.
  bool RunRound() {
    bool has_run = DeliverDirectCalls() || !messages_.empty();
    std::size_t relayed_bytes = 0;
    for (Message& message : std::exchange(messages_, {})) {
      if (relay_limit_bytes) RelayMessage(message, relayed_bytes);
      if (!message.block.rows && message.bytes.empty()) continue;
      if (const auto& store = machines[message.destination].store) {
        if (message.block.rows) {
          store->HandleBackupBlock(registry.epoch, message.sender, message.block);
        } else {
          store->HandleMessage(message.sender, message.bytes);
        }
        store->Poll(now);
      }
    }
    for (Machine& machine : machines) {
      const bool has_lookups =
          is_etcd_reachable && machine.has_path_to_etcd && !machine.lookups.empty();
      if (!has_lookups && GetDeadline(machine) > now) continue;
      if (has_lookups) {
        for (const auto& lookup : std::exchange(machine.lookups, {})) lookup();
      }
      machine.store->Poll(now);
      has_run = true;
    }
    std::vector<LogEntry> entries;
    if (is_etcd_reachable && machines[root].store) machines[root].store->ProposeEntries(entries);
    for (const LogEntry& entry : entries) Append(entry);
    return has_run || !entries.empty();
  }

  // Runs the cluster, and returns what the machine has sent to its client.
  Bytes TakeClientBytes(MachineId id) {
    Run(std::chrono::milliseconds(1));
    return std::exchange(machines[id].client_bytes, {});
  }
  std::optional<Fetched> TakeFetched(MachineId id) {
    const Bytes bytes = TakeClientBytes(id);
    Fetched fetched;
    for (ByteView input = bytes; const auto message = TakeClientMessage(input);) {
      if (message->type == FetchReply::kType) {
        fetched.reply = Decode<FetchReply>(message->body);
        return fetched;
      }
      if (message->type == Heartbeat::kType) continue;
      ++fetched_row_count;
      const TokenResult result = Decode<FetchRow>(message->body).result;
      fetched.rows[result.token_index].assign(result.row.begin(), result.row.end());
    }
    return std::nullopt;
  }
  Fetched Fetch(MachineId id, StepId step, MachineId rank) {
    machines[id].store->HandleFetch(1, {1, step, rank});
    return TakeFetched(id).value();
  }
  // Also checks the rows of a successful fetch.
  FetchStatus GetFetchStatus(MachineId id, StepId step, MachineId rank) {
    const Fetched fetched = Fetch(id, step, rank);
    if (fetched.reply.status != FetchStatus::kOk) return fetched.reply.status;
    std::map<std::uint32_t, Bytes> expected_rows;
    for (std::uint32_t index = 0; index + 1 < fetched.reply.token_count; ++index) {
      expected_rows[index] = MakeTestRow(outcomes.at(step).call, rank, index);
    }
    EXPECT_EQ(fetched.rows, expected_rows);
    EXPECT_EQ(fetched.reply.client, kTestClient);
    return FetchStatus::kOk;
  }
  template <typename Reply>
  Reply TakeReply(MachineId id) {
    const Bytes bytes = TakeClientBytes(id);
    ByteView input = bytes;
    return Decode<Reply>(TakeClientMessage(input).value().body);
  }
  std::string Release(MachineId id, StepId step, std::uint64_t step_count = 1) {
    machines[id].store->HandleRelease(1, {1, step, step_count});
    return TakeReply<RequestReply>(id).error;
  }
  [[nodiscard]] std::optional<ResultCounts> GetCounts() const {
    return machines[root].store->GetClusterCounts();
  }

  const ClusterConfig config;
  ClusterId cluster_id = kTestCluster;
  Registry registry;
  std::vector<Outcome> outcomes;
  std::map<std::string, Bytes> etcd;
  bool is_etcd_reachable = true;
  MachineSet drained_machines;  // From the next epoch on.
  std::size_t backup_bytes = 0;
  std::size_t routed_backup_bytes = 0;           // Those of `backup_bytes` that had a path.
  std::optional<std::size_t> relay_limit_bytes;  // Further rows of the same round are dropped.
  std::vector<std::vector<Port>> block_paths;
  std::set<JobId> backup_jobs;
  std::size_t bulk_bytes = 0;
  std::uint64_t direct_request_count = 0;
  std::size_t fetched_row_count = 0;  // With repetitions.
  MachineId root = 0;
  Time now = std::chrono::hours(1);
  std::mt19937_64 random{1};
  std::deque<Machine> machines;

 private:
  struct Message {
    MachineId sender = 0;
    MachineId destination = 0;
    Bytes bytes;
    BackupBlock block;
  };

  void RelayMessage(Message& message, std::size_t& relayed_bytes) const {
    const Bytes bytes = message.block.rows
                            ? ConcatenateBytes({{Encode(BackupBlock::kType, message.block),
                                                 message.block.rows->GetRecords()}})
                            : message.bytes;
    std::optional<Bytes> replacement = RemoveStoredRows(bytes);
    if (!replacement) return;
    if (relayed_bytes < relay_limit_bytes) {
      relayed_bytes += bytes.size();
    } else {
      message = {message.sender, message.destination, std::move(*replacement)};
    }
  }

  struct DirectCall {
    MachineId sender = 0;
    std::uint64_t request_id = 0;
    MachineId destination = 0;
    std::optional<Bytes> request;  // Until it is delivered.
    std::optional<Bytes> response;
  };

  // Returns whether it has delivered a request or a response.
  bool DeliverDirectCalls() {
    bool has_delivered = false;
    for (auto [id, call] : std::map(direct_calls_)) {
      const Machine& destination = machines[call.destination];
      if (call.response || !destination.store) {
        direct_calls_.erase(id);
        ResultStore& sender = *machines[call.sender].store;
        sender.HandleDirectResponse(call.request_id, call.response.value_or(Bytes()));
        sender.Poll(now);
        has_delivered = true;
      } else if (call.request && !destination.is_paused) {
        direct_calls_.at(id).request.reset();
        destination.store->HandleDirectRequest(id, *call.request);
        has_delivered = true;
      }
    }
    return has_delivered;
  }

  [[nodiscard]] static Time GetDeadline(const Machine& machine) {
    if (!machine.store) return kNever;
    return std::min(machine.store->GetNextDeadline(), machine.disk.GetNextCompletionTime());
  }

  void FollowLog() {
    for (Machine& machine : machines) {
      if (!machine.store || machine.is_lagging || machine.is_cut_off) continue;
      while (machine.registry.position < log_.size()) {
        const LogEntry& entry = log_[machine.registry.position];
        machine.registry.ApplyEntry(entry);
        if (const auto* decided = std::get_if<CallDecided>(&entry)) {
          machine.store->HandleOutcome(decided->outcome);
        }
      }
      machine.store->HandleRegistryChanged();
      machine.store->Poll(now);
    }
  }

  std::vector<LogEntry> log_;
  std::deque<Message> messages_;
  std::map<std::uint64_t, DirectCall> direct_calls_;
};

}  // namespace hulmesh
