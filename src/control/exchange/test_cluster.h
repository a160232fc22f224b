#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "control/exchange/exchange.h"
#include "dataplane/shard/local_shard_channel.h"
#include "dataplane/transport/test_network.h"
#include "numeric/float_formats.h"
#include "storage/replication/result_writer.h"

namespace hulmesh {

// For tests: one machine's exchange and shards, with a store that confirms at once and a record of
// what its clients receive.
class TestMachine final : public ShardEnvironment, public ResultWriter {
 public:
  struct Request {
    ConnectionId connection = 0;
    ExpertRequest message;
    std::size_t row_bytes = 0;
  };
  struct Result {
    SlotMask refused_slots = 0;
    float value = 0;  // Of the first element.
    bool operator==(const Result&) const = default;
  };

  struct Shard {
    Shard(TestMachine& machine, const ClusterConfig& config, MachineId machine_id, int index,
          Transport& transport, const Time& now, Duration max_delay)
        : router(MakeRouter(config, machine_id)),
          shard({config, machine_id, index, *router, transport, machine.memory, machine, now}),
          channel(shard, now, max_delay, MixBits(machine_id * 100 + index)) {}

    std::unique_ptr<Router> router;
    DataShard shard;
    LocalShardChannel channel;
  };

  // Each shard has a network of its own.
  TestMachine(const ClusterConfig& config, MachineId machine, const Registry& registry,
              std::deque<TestNetwork>& networks, const Time& now, Duration max_shard_delay)
      : memory([this] { return available_memory; }, machine) {
    std::vector<ShardChannel*> channels;
    for (TestNetwork& network : networks) {
      channels.push_back(&shards
                              .emplace_back(*this, config, machine, shards.size(),
                                            *network.machines[machine].transport, now,
                                            max_shard_delay)
                              .channel);
    }
    exchange = std::make_unique<Exchange>(
        ExchangeContext{config, machine, registry, ShardSet(channels), *this, memory,
                        std::bind_front(&TestMachine::HandleMessages, this), now,
                        /*min_overlapped_bytes=*/1});
  }

  [[nodiscard]] std::size_t GetOpenTokenCount() const {
    std::size_t count = 0;
    for (const Shard& shard : shards) count += shard.shard.GetOpenTokenCount();
    return count;
  }

  void SendToClient(ConnectionId connection, ByteView messages, ByteView row) override {
    HandleMessages(connection, ConcatenateBytes({{messages, row}}));
  }
  void HandleMessages(ConnectionId connection, ByteView messages) {
    while (const std::optional<ClientMessageView> message = TakeClientMessage(messages)) {
      if (message->type == ExpertRequest::kType) {
        const auto request = Decode<ExpertRequest>(message->body);
        requests.push_back({connection, request, request.row.size()});
      } else if (message->type == ResultRow::kType) {
        const auto [index, result] = Decode<ResultRow>(message->body);
        const float value =
            result.row.empty()
                ? 0
                : ConvertBf16ToFloat(LoadUnaligned<std::uint16_t>(result.row.data()));
        EXPECT_TRUE(
            results[index].emplace(result.token_index, Result{result.refused_slots, value}).second);
      } else if (message->type == LoadExperts::kType) {
        loads.push_back(Decode<LoadExperts>(message->body));
      } else if (message->type == Sealed::kType) {
        seals.push_back(Decode<Sealed>(message->body));
      } else if (message->type == RequestsCancelled::kType) {
        cancellations.push_back(Decode<RequestsCancelled>(message->body));
      } else if (message->type != ExpertBatchEnd::kType) {
        EXPECT_EQ(message->type, DispatchComplete::kType);
        ++dispatch_complete_count;
      }
    }
  }
  void StoreResult(const SourceId& source, const TokenResult& result,
                   const BackupPaths& paths) override {
    exchange->StoreResult(source, result, paths);
  }

  void BeginResults(const ResultDescription& description) override {
    missing_row_counts[description.call] = description.row_count;
  }
  void AppendResult(const CallId& call, const TokenResult& /*result*/,
                    const BackupPaths& paths) override {
    backup_paths.push_back(paths[0]);
    --missing_row_counts.at(call);
  }
  [[nodiscard]] BackupState GetBackupState(const CallId& call) const override {
    if (missing_row_counts.at(call) > 0) return {};
    return {ResultSummary{}, true};
  }
  void AbandonResults(const CallId& call) override { missing_row_counts.erase(call); }
  [[nodiscard]] std::vector<MachineId> GetBackupHolders(const CallId& /*call*/) const override {
    return backup_holders;
  }
  [[nodiscard]] std::vector<CallId> TakeChangedCalls() override { return {}; }

  std::uint64_t available_memory = 1 << 30;
  std::map<CallId, std::uint32_t> missing_row_counts;
  std::vector<MachineId> backup_holders;
  std::vector<std::vector<Port>> backup_paths;  // To the first holder, for each result.
  std::deque<Request> requests;                 // Their rows are invalid.
  std::map<CallIndex, std::map<std::uint32_t, Result>> results;
  std::vector<LoadExperts> loads;
  std::vector<RequestsCancelled> cancellations;
  std::vector<Sealed> seals;
  int dispatch_complete_count = 0;
  MemoryAdmission memory;
  std::deque<Shard> shards;
  std::unique_ptr<Exchange> exchange;
};

// For tests: a ring of 8 machines that share one registry, with a job on all of them. Expert e is
// on machines 2e + 1 and 2e + 2, so machine 0 prefers 1 for expert 0, and 3 for expert 1. Its term
// is the weight times the index of its host, so a sum shows which hosts served it.
class ExchangeCluster {
 public:
  static constexpr ConnectionId kCaller = 1;
  static constexpr ConnectionId kWorker = 2;
  static constexpr JobId kJob = 1;
  static constexpr const char* kModelId = "model";
  static constexpr int kMachineCount = 8;
  static constexpr std::array kShape{kMachineCount, 1, 1};

  explicit ExchangeCluster(int shard_count = 1, Duration max_shard_delay = {}) {
    while (std::ssize(networks) < shard_count) networks.emplace_back(kShape);
    config = networks[0].config;
    config.expert_count = 2;
    config.top_k = 2;
    config.policy = Policy::kDimensionOrder;
    config.expert_mode = ExpertMode::kClient;
    config.placement = {{-1, 0, 0, 1, 1, -1, -1, -1}};
    registry.placements.BindConfig(config);
    for (MachineId machine = 0; machine < kMachineCount; ++machine) {
      machines.emplace_back(config, machine, registry, networks, now, max_shard_delay);
    }
    BeginEpoch();
    const MachineRanges world(MachineSet::MakeFull(kMachineCount));
    ApplyEntry(JobCreated{kJob, 1, world});
    ApplyEntry(ClientAttached{kJob, {.id = 1}, 1, world, world});
    ApplyEntry(JobStarted{kJob, kModelId});
  }

  [[nodiscard]] static MachineRanges MakeRanges(MachineId machine) {
    return MachineRanges(MachineSet(std::span(&machine, 1)));
  }
  [[nodiscard]] Exchange& GetExchange(MachineId machine) { return *machines[machine].exchange; }
  // These two require shards without a delay.
  [[nodiscard]] CallWait DescribeWait(MachineId machine, const CallId& call) {
    CallWait result;
    GetExchange(machine).RequestWait(call, [&](const CallWait& wait) { result = wait; });
    GetExchange(machine).Poll(/*is_serving=*/true);
    return result;
  }
  [[nodiscard]] StepTelemetry GetTelemetry(MachineId machine, const CallId& call) {
    StepTelemetry result;
    GetExchange(machine).RequestTelemetry(
        call, [&](StepTelemetry telemetry) { result = std::move(telemetry); });
    GetExchange(machine).Poll(/*is_serving=*/true);
    return result;
  }

  void ApplyEntry(const LogEntry& entry) {
    registry.ApplyEntry(entry);
    for (TestMachine& machine : machines) machine.exchange->HandleRegistryChanged();
  }

  // The machine `readmitted` drops all tokens of the earlier epochs.
  void BeginEpoch(MachineId readmitted = kNoMachine) {
    EpochRecord& record = networks[0].epoch;
    ++record.epoch;
    for (MachineId machine = 0; machine < kMachineCount; ++machine) {
      GetExchange(machine).EndEpoch();
      for (TestNetwork& network : networks) {
        if (machine == readmitted) network.machines[machine].transport->BeginEpoch(record, false);
        network.machines[machine].transport->BeginEpoch(record, true);
      }
      for (TestMachine::Shard& shard : machines[machine].shards) {
        shard.router->BeginEpoch(MakeHealthyView(config.topology), {});
        shard.router->SetPlacement(registry.placements.GetCurrent().placement);
      }
    }
    ApplyEntry(record);
  }

  // Attaches a new client as the machine's worker, which has not yet answered its LoadExperts.
  void AttachWorker(MachineId machine, const std::string& model_id = kModelId) {
    GetExchange(machine).SetWorker(0);
    registry.workers.AttachWorker({.id = ++registry.position, .model_id = model_id},
                                  MakeRanges(machine).ToSet(), registry.position);
    GetExchange(machine).SetWorker(kWorker);
    const std::size_t load_count = machines[machine].loads.size();
    for (PollMachine(machine); machines[machine].loads.size() == load_count; PollMachine(machine))
      now += std::chrono::milliseconds(1);
  }
  // The log detaches the machine's worker and attaches it again, on the same connection.
  void ReattachWorker(MachineId machine) {
    GetExchange(machine).SetWorker(0);
    GetExchange(machine).SetWorker(kWorker);
    RunUntilIdle();
  }
  // Prepares a placement that also has expert 1 on machine 1.
  void PrepareReplica() {
    ApplyEntry(PlacementStaged{1, 16, false, {{0, 2, {0, 1, 0, -1, 1, -1, 1}}}});
    ApplyEntry(PlacementPrepared{1});
    RunUntilIdle();
  }
  void ConfirmLoad(MachineId machine, const std::string& error = {}) {
    GetExchange(machine).HandleExpertsLoaded(kWorker,
                                             {machines[machine].loads.back().request_id, error});
  }
  void StartWorkers(std::initializer_list<MachineId> hosts,
                    const std::string& model_id = kModelId) {
    for (const MachineId host : hosts) {
      AttachWorker(host, model_id);
      ConfirmLoad(host);
    }
  }

  // Slot 0 has the weight 1, and slot 1 the weight 10.
  [[nodiscard]] static Submit MakeSubmit(std::vector<ExpertId> expert_ids,
                                         bool is_two_call = false) {
    Submit submit{.is_two_call = is_two_call,
                  .token_count = static_cast<std::uint32_t>(expert_ids.size() / 2)};
    for (std::size_t index = 0; index < expert_ids.size(); ++index)
      submit.weights.push_back(index % 2 == 0 ? 1 : 10);
    submit.expert_ids = std::move(expert_ids);
    return submit;
  }
  void StartCall(MachineId rank, const Submit& submit, Time worker_deadline = {}) {
    const CallId call{kJob, submit.index};
    GetExchange(rank).OpenSource(call, kCaller, 1, submit);
    const std::size_t row_count =
        ListRoutedTokens<ExpertId>(submit.expert_ids, config.top_k).size();
    GetExchange(rank).AppendRows(
        call, Bytes(row_count * GetDispatchRowBytes(submit.dtype, config.hidden_size)));
    GetExchange(rank).StartSource(call, worker_deadline);
    RunUntilIdle();
  }

  void SendReply(MachineId host, const TestMachine::Request& request, SlotMask failed_slots = 0) {
    Bytes terms;
    for (const SlotAssignment& slot : request.message.slots) {
      const std::uint16_t term = RoundFloatToBf16(slot.weight * static_cast<float>(host));
      for (int index = 0; failed_slots == 0 && index < config.hidden_size; ++index)
        Writer(terms).Write(term);
    }
    const std::uint64_t id = request.message.request_id;
    const std::size_t shard_index =
        (id & ~ShardContext::kTwoCallRequestFlag) >> ShardContext::kLocalRequestIdBitCount;
    machines[host].shards[shard_index].shard.HandleExpertReply(request.connection,
                                                               {id, failed_slots, terms});
    RunUntilIdle();
  }
  // Answers the requests of `hosts` until none is left.
  void AnswerRequests(std::initializer_list<MachineId> hosts) {
    for (bool has_answered = true; std::exchange(has_answered, false);) {
      for (const MachineId host : hosts) {
        for (const TestMachine::Request& request : std::exchange(machines[host].requests, {})) {
          SendReply(host, request);
          has_answered = true;
        }
      }
    }
  }

  // Each router acts as a root without children.
  void PollMachine(MachineId machine) {
    GetExchange(machine).Poll(true);
    for (TestMachine::Shard& shard : machines[machine].shards) {
      shard.channel.Poll();
      std::ignore = shard.router->Poll(now, {});
    }
    GetExchange(machine).Poll(true);
    std::ignore = GetExchange(machine).TakeChangedCalls();
  }
  [[nodiscard]] bool HasDueWork(MachineId machine) {
    bool has_work = GetExchange(machine).NeedsPoll();
    for (const TestMachine::Shard& shard : machines[machine].shards)
      has_work |= shard.channel.GetNextDeadline() <= now;
    for (const TestNetwork& network : networks) {
      for (Port port = 0; port < kPortCount; ++port)
        has_work |= network.machines[machine].transport->GetQueuedBytes(port) > 0;
    }
    return has_work;
  }
  // Polls and delivers until nothing is due at the present time.
  void RunUntilIdle() {
    if (!runs_automatically) return;
    for (int idle_count = 0; idle_count < 3; ++idle_count) {
      for (TestNetwork& network : networks) network.DeliverFrames();
      for (MachineId machine = 0; machine < kMachineCount; ++machine) {
        PollMachine(machine);
        if (HasDueWork(machine)) idle_count = 0;
      }
    }
  }
  void AdvanceTime(Duration duration) {
    now += duration;
    RunUntilIdle();
  }

  std::deque<TestNetwork> networks;  // By shard.
  ClusterConfig config;
  bool runs_automatically = true;
  Registry registry;
  Time now = std::chrono::seconds(1);
  std::deque<TestMachine> machines;
};

}  // namespace hulmesh
