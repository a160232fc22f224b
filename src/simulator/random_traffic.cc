#include "simulator/random_traffic.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Longer than the recovery from any single fault, an outage of etcd included.
constexpr Duration kLongTimeout = 15s;
constexpr std::size_t kMaxAuditCount = 200;

}  // namespace

RandomTraffic::Driver::Driver(RandomTraffic& traffic, std::uint64_t group_id,
                              const std::vector<MachineId>& client_ranks)
    : group(group_id),
      ranks(client_ranks),
      client(traffic.cluster_, traffic.requester_, *this, group, traffic.GetGroup(group).world,
             client_ranks),
      traffic_(traffic) {}

void RandomTraffic::Driver::ScheduleCall() {
  const std::uint32_t sequence = client.GetNextSequence();
  if (is_call_scheduled_ || sequence >= traffic_.call_limit_ ||
      std::cmp_greater_equal(client.GetOpenCallCount(), traffic_.setup_.config.window)) {
    return;
  }
  is_call_scheduled_ = true;
  Scheduler& scheduler = traffic_.scheduler_;
  const bool has_think_time = !traffic_.is_final_ && !IsDecided({group, sequence});
  scheduler.ScheduleAfter(
      has_think_time ? scheduler.DrawDuration(traffic_.setup_.max_think_time) : 0ms, [this] {
        is_call_scheduled_ = false;
        client.upload_failure_probability = traffic_.fault_probability_ / ranks.GetCount() / 4;
        client.StartCall(traffic_.DrawTimeout());
        traffic_.SendRandomRequest(*this);
        ScheduleCall();
      });
}

const RankInput& RandomTraffic::Driver::GetInput(const CallId& key, MachineId rank) {
  PromiseChecker::StepInputs& step = traffic_.checker_.GetStepInputs(key);
  const auto [entry, is_new] = step.inputs.try_emplace(rank);
  if (!is_new) return entry->second;
  entry->second = traffic_.DrawInput(key, rank);
  // A process that has just started has no epoch, and gets none of this connection's messages.
  const SimulatedProcess* process = traffic_.cluster_.FindProcess(rank);
  Epoch epoch = process == nullptr ? 0 : process->GetNode().GetStatus().epoch;
  if (epoch == 0) epoch = traffic_.checker_.GetEpochs().size();
  if (step.start_time == kNever) {
    step.world = traffic_.GetGroup(group).world;
    step.start_time = traffic_.scheduler_.GetTime();
    step.first_epoch = epoch;
  }
  step.first_epoch = std::min(step.first_epoch, epoch);
  return entry->second;
}

void RandomTraffic::Driver::HandleNotice(const Outcome& outcome) {
  traffic_.checker_.RecordNotice(outcome);
}

bool RandomTraffic::Driver::IsDecided(const CallId& key) const {
  return traffic_.checker_.FindOutcome(key) != nullptr;
}

void RandomTraffic::Driver::HandleCallEnd(CallResult result) {
  if (result.outcome) {
    for (const auto& [rank, output] : result.outputs) {
      const ResultId id{result.outcome->step, rank};
      traffic_.checker_.CheckOutput(id, output);
      if (!traffic_.scheduler_.DrawBool(traffic_.setup_.receipt_probability)) continue;
      traffic_.checker_.RecordReceipt(id);
      client.SendReceipt(rank, id.step);
    }
  } else {
    traffic_.checker_.CheckExpiredCall(result.key);
  }
  ScheduleCall();
}

RandomTraffic::RandomTraffic(SimulatedCluster& cluster, const RandomSetup& setup,
                             PromiseChecker& checker)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      setup_(setup),
      checker_(checker),
      value_generator_(setup.config, scheduler_.GetRandom()()),
      requester_(cluster),
      fault_probability_(setup.client_fault_probability) {
  if (setup.config.expert_mode == ExpertMode::kClient) {
    for (int machine = 0; machine < setup.config.GetMachineCount(); ++machine) {
      workers_.emplace_back(cluster, machine, setup.max_expert_time);
    }
  }
  for (std::uint64_t group = 1; group <= setup.groups.size(); ++group) {
    for (const std::vector<MachineId>& ranks : GetGroup(group).client_ranks) {
      drivers_.push_back(std::make_unique<Driver>(*this, group, ranks));
    }
  }
}

void RandomTraffic::AddCalls(std::uint32_t call_count, bool is_final) {
  call_limit_ += call_count;
  is_final_ = is_final;
  for (const std::unique_ptr<Driver>& driver : drivers_) driver->ScheduleCall();
}

void RandomTraffic::StopClientFaults() {
  fault_probability_ = 0;
  for (const std::unique_ptr<Driver>& driver : drivers_) {
    driver->client.upload_failure_probability = 0;
  }
}

void RandomTraffic::AuditResults(bool allows_loss) {
  std::vector<ResultId> ids;
  for (const Outcome& outcome : checker_.GetOutcomes()) {
    for (const RankResult& result : outcome.results) {
      const ResultId id{outcome.step, result.rank};
      if (checker_.MustBeRetained(id) || scheduler_.DrawBool(0.05)) ids.push_back(id);
    }
    // Any rank, so that failed steps and lost ranks are fetched too.
    const MachineId rank = scheduler_.DrawIndex(setup_.config.GetMachineCount());
    if (scheduler_.DrawBool(outcome.is_committed ? 0.1 : 1)) ids.push_back({outcome.step, rank});
  }
  const double probability = kMaxAuditCount / static_cast<double>(ids.size() + 1);
  for (const ResultId id : ids) {
    if (scheduler_.DrawBool(probability)) FetchAndCheck(id, allows_loss);
  }
}

bool RandomTraffic::AreCallsFinished(std::optional<MachineId> exempt_rank) const {
  return std::ranges::all_of(drivers_, [&](const std::unique_ptr<Driver>& driver) {
    const SimulatedClient& client = driver->client;
    return (client.GetNextSequence() == call_limit_ && client.GetOpenCallCount() == 0) ||
           (exempt_rank && driver->ranks == MachineSet(std::span(&*exempt_rank, 1)));
  });
}

bool RandomTraffic::AreClientsConnected() {
  for (const std::unique_ptr<Driver>& driver : drivers_) {
    for (const auto& [rank, connection] : driver->client.GetConnections()) {
      if (!connection.IsReady()) return false;
    }
  }
  return std::ranges::all_of(
      workers_, [](SimulatedWorker& worker) { return worker.GetConnection().IsReady(); });
}

MachineSet RandomTraffic::FindUnreliableHosts(const CallId& key) {
  MachineSet hosts;
  const Time start_time = checker_.GetStepInputs(key).start_time;
  const auto add_if_reconnected = [&](const NodeConnection& connection) {
    if (connection.GetReadyTime() > start_time) hosts.Insert(connection.GetMachine());
  };
  for (SimulatedWorker& worker : workers_) add_if_reconnected(worker.GetConnection());
  if (!GetGroup(key.group).is_two_call) return hosts;
  for (const std::unique_ptr<Driver>& driver : drivers_) {
    if (driver->group != key.group) continue;
    for (const auto& [rank, connection] : driver->client.GetConnections()) {
      add_if_reconnected(connection);
    }
  }
  return hosts;
}

RankInput RandomTraffic::DrawInput(const CallId& key, MachineId rank) {
  const ClusterConfig& config = setup_.config;
  RankInput input;
  Submit& submit = input.submit;
  submit.layer = key.sequence % config.layer_count;
  submit.is_two_call = GetGroup(key.group).is_two_call;
  if (scheduler_.DrawBool(fault_probability_ / GetGroup(key.group).world.GetCount())) {
    const std::size_t error_kind = scheduler_.DrawIndex(3);
    input.is_absent = error_kind == 0;
    if (error_kind == 1) submit.layer = (submit.layer + 1) % config.layer_count;
    if (error_kind == 2) {
      submit.rejection = "the call has an invalid argument";
      return input;
    }
  }
  submit.token_count = scheduler_.DrawIndex(setup_.max_token_count + 1);
  submit.expert_ids.resize(std::size_t{submit.token_count} * config.top_k);
  for (ExpertId& expert : submit.expert_ids) {
    const std::size_t choice = scheduler_.DrawIndex(10);
    expert = static_cast<ExpertId>(choice < 2 ? 0 : scheduler_.DrawIndex(config.expert_count));
    if (choice == 2) expert = kNoExpert;
  }
  TokenValues values;
  value_generator_.GenerateValues((key.group << 32U) | key.sequence, rank, submit.token_count,
                                  values);
  submit.weights = std::move(values.weights);
  input.rows = std::move(values.rows);
  return input;
}

Duration RandomTraffic::DrawTimeout() {
  if (setup_.has_single_fault || is_final_) return kLongTimeout;
  if (setup_.has_unbounded_timeouts) return 24h;
  return scheduler_.DrawBool(fault_probability_) ? scheduler_.DrawLogUniform(1ms, 1s) : 4s;
}

void RandomTraffic::SendRandomRequest(Driver& driver) {
  const double probability = 3.0 / (setup_.call_count * static_cast<double>(drivers_.size()));
  if (is_final_ || !scheduler_.DrawBool(probability)) return;
  const std::uint64_t announced_step_count = checker_.GetAnnouncedStepCount();
  const StepId step =
      announced_step_count - scheduler_.DrawIndex(std::min<StepId>(announced_step_count, 4) + 1);
  const MachineId rank = scheduler_.DrawChoice(GetGroup(driver.group).world.ToVector());
  const std::size_t choice = scheduler_.DrawIndex(10);
  if (choice < 4) {
    FetchAndCheck({step, rank}, !setup_.has_single_fault || setup_.config.copy_count == 1);
  } else if (choice == 4) {
    checker_.RecordRelease(step);
    requester_.SendCommand(
        EncodeClientMessage(ReleaseRequest{.step = step}), [=](const RequestReply& reply) {
          Require<Error>(reply.error.empty() || step >= announced_step_count,
                         "the release of a decided step failed: {}", reply.error);
        });
  } else if (choice == 5) {
    scheduler_.Trace("a client applies a placement");
    requester_.SendCommand(EncodeClientMessage(ApplyPlacementRequest{
                               .rows = DrawPlacement(scheduler_, setup_.config)}),
                           [](const RequestReply&) {});
  } else if (choice == 6) {
    requester_.QueryStatus();
  } else if (fault_probability_ == 0) {
    return;
  } else if (choice == 7) {
    requester_.QueryOutcome({.key = {driver.group, driver.client.GetNextSequence() - 1}},
                            [this](const std::optional<Outcome>& outcome) {
                              if (outcome) checker_.RecordNotice(*outcome);
                            });
  } else {
    NodeConnection& connection =
        choice == 8 && !workers_.empty()
            ? workers_[rank].GetConnection()
            : driver.client.GetConnections().at(scheduler_.DrawChoice(driver.ranks.ToVector()));
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(10us, 20ms), [this, &connection] {
      scheduler_.Trace("FAULT a client of machine {} disconnects", connection.GetMachine());
      connection.Reconnect();
    });
  }
}

void RandomTraffic::FetchAndCheck(ResultId id, bool allows_loss) {
  requester_.Fetch(id.step, id.rank,
                   [=, this, announced_step_count = checker_.GetAnnouncedStepCount()](
                       const FetchReply& reply, const ReceivedRows& output) {
                     checker_.CheckFetch(id, reply, output, announced_step_count, allows_loss);
                   });
}

}  // namespace hulmesh
