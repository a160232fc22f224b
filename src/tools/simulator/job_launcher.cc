#include "tools/simulator/job_launcher.h"

#include <algorithm>

#include "hulmesh/types.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Longer than the recovery from any single fault, an outage of etcd included.
constexpr Duration kLongTimeout = 20s;
constexpr Duration kMinStartDelay = 5ms;  // The end of a process is visible before its successor.
constexpr Duration kMaxStartDelay = 400ms;

}  // namespace

JobLauncher::JobLauncher(SimulatedCluster& cluster, SimulatedRequester& requester,
                         const RandomSetup& setup, PromiseChecker& checker)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      requester_(requester),
      setup_(setup),
      checker_(checker),
      value_generator_(setup.config, scheduler_.GetRandom()()),
      slot_processes_(setup.processes.size()),
      fault_probability_(setup.caller_fault_probability) {}

JobLauncher::Process& JobLauncher::StartProcess(std::size_t slot, bool has_other_model) {
  const ProcessSetup& setup = setup_.processes[slot];
  SessionOptions options{.client = {.serves_experts = setup.serves_experts},
                         .group = scheduler_.GetRandom()() | 1U,
                         .ranks = setup.ranks,
                         .world = MachineSet(setup.ranks)};
  if (setup.group) {
    options.is_durable = setup_.groups[*setup.group].is_durable;
    options.has_high_priority = setup_.groups[*setup.group].has_high_priority;
  }
  if (setup.group && options.is_durable && setup_.groups[*setup.group].world != options.world) {
    options.group = 2 * (*setup.group + 1);
    options.world = setup_.groups[*setup.group].world;
  }
  Process& process = AddProcess(slot, std::move(options), has_other_model);
  slot_processes_[slot] = &process;
  if (setup.group) {
    process.caller = std::make_unique<SimulatedCaller>(
        scheduler_, *process.client, setup.caller, fault_probability_,
        std::bind_front(&JobLauncher::DrawCall, this, std::ref(process)));
  }
  return process;
}

JobLauncher::Process& JobLauncher::StartCompetitor(std::size_t slot) {
  const std::vector<MachineId>& ranks = setup_.processes[slot].ranks;
  Process& process = AddProcess(slot,
                                {.client = {.serves_experts = true},
                                 .group = scheduler_.GetRandom()() | 1U,
                                 .ranks = ranks,
                                 .world = MachineSet(ranks)},
                                /*has_other_model=*/true);
  process.is_competitor = true;
  return process;
}

JobLauncher::Process& JobLauncher::AddProcess(std::size_t slot, SessionOptions options,
                                              bool has_other_model) {
  Process& process = processes_.emplace_back(Process{slot, scheduler_.GetTime()});
  ClientDescription& description = options.client;
  description.id = scheduler_.GetRandom()() | 1U;
  description.process = fmt::format("process {}", processes_.size());
  if (description.serves_experts) {
    // A simulated worker has all weights, which it must say before a placement gives it others.
    const bool needs_callback = setup_.expert_slot_count == 0 && setup_.placement_count > 0;
    description.expert_slot_count = needs_callback ? kCallbackSlotCount : setup_.expert_slot_count;
  }
  ExpertOptions experts{
      .is_deterministic = setup_.are_experts_deterministic,
      .max_run_time = setup_.max_expert_time,
      .max_load_time = setup_.max_load_time,
      .on_execution = std::bind_front(&RunHistory::AddExecution, &checker_.history)};
  if (!setup_.has_model_ids) {
    experts.variant = kNoiseVariantCount * processes_.size();
  } else if (description.serves_experts) {
    description.model_id = has_other_model ? kOtherModelId : kModelId;
    experts.variant = has_other_model ? kNoiseVariantCount : 0;
  }
  scheduler_.Trace("{} starts: ranks={} world={} serves_experts={} model_id={}",
                   description.process, MachineSet(options.ranks).ToString(),
                   options.world.ToString(), description.serves_experts, description.model_id);
  process.client = std::make_unique<SimulatedClient>(cluster_, requester_, std::move(options),
                                                     std::move(experts));
  process.client->on_poll = [this, &process] { HandlePoll(process); };
  process.client->on_call_changed = [this, &process](const SimulatedCallPointer& call) {
    HandleCallChanged(process, call);
  };
  checker_.history.AddClient(*process.client);
  return process;
}

void JobLauncher::StartMissingProcesses() {
  for (std::size_t slot = 0; slot < slot_processes_.size(); ++slot) {
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMinStartDelay, kMaxStartDelay), [=, this] {
      if (!is_stopped_ && FindProcess(slot) == nullptr) StartProcess(slot);
    });
  }
}

void JobLauncher::EndFaults() {
  fault_probability_ = 0;
  has_faults_ = false;
  for (Process& process : processes_) {
    SimulatedClient& client = *process.client;
    if (&process != slot_processes_[process.slot] || client.IsLeaving()) {
      client.Kill();
    } else if (client.IsChangingModel() || client.GetOptions().client.model_id == kOtherModelId) {
      client.SetModel(std::string(kModelId), 0);
    }
    client.SetPaused(false);
    for (std::size_t index = 0; index < client.GetOptions().ranks.size(); ++index) {
      client.GetExperts(index).SetRaising(false);
    }
  }
  StartMissingProcesses();
}

void JobLauncher::WakeCallers() {
  const Duration max_delay = scheduler_.DrawLogUniform(100us, 50ms);
  for (const Process* process : slot_processes_) {
    if (process != nullptr && process->caller)
      process->caller->Wake(scheduler_.DrawDuration(max_delay));
  }
}

void JobLauncher::StopProcesses() {
  is_stopped_ = true;
  for (Process& process : processes_) {
    if (scheduler_.DrawBool(0.5)) {
      process.client->Kill();
    } else {
      process.client->Leave();
    }
  }
}

JobLauncher::Process* JobLauncher::FindProcess(std::size_t slot) const {
  Process* process = slot_processes_[slot];
  return process != nullptr && process->client->IsAlive() ? process : nullptr;
}

bool JobLauncher::AreProcessesConnected() const {
  return std::ranges::all_of(slot_processes_, [](const Process* process) {
    if (process == nullptr || !process->client->GetSession().IsConnected()) return false;
    const SimulatedClient& client = *process->client;
    const bool is_worker = client.GetOptions().client.serves_experts;
    for (std::size_t index = 0; index < client.GetOptions().ranks.size(); ++index) {
      if ((is_worker ? client.GetServingTime(index) : client.GetConnectedTime(index)) == kNever) {
        return false;
      }
    }
    return true;
  });
}

bool JobLauncher::IsChangingModel() const {
  return std::ranges::any_of(processes_, [](const Process& process) {
    return process.client->IsAlive() && process.client->IsChangingModel();
  });
}

bool JobLauncher::HasLiveProcess() const {
  return std::ranges::any_of(processes_,
                             [](const Process& process) { return process.client->IsAlive(); });
}

bool JobLauncher::HasProgress(Time time, std::optional<MachineId> exempt_rank) const {
  for (std::size_t slot = 0; slot < slot_processes_.size(); ++slot) {
    const ProcessSetup& setup = setup_.processes[slot];
    if (!setup.group || (exempt_rank && setup.ranks == std::vector{*exempt_rank})) continue;
    if (slot_processes_[slot] == nullptr || slot_processes_[slot]->progress_time < time)
      return false;
  }
  return true;
}

bool JobLauncher::HasCompleteProgress(Time time) const {
  return std::ranges::all_of(slot_processes_, [&](const Process* process) {
    return process != nullptr && (!process->caller || process->complete_progress_time >= time);
  });
}

void JobLauncher::HandlePoll(Process& process) {
  if (process.client->GetSession().GetFatalError()) {
    CheckFatalError(process);
  } else if (!process.has_expired_call) {
    if (!process.caller) return;
    process.caller->Advance();
    if (!process.caller->HasExpiredOutcome()) return;
  }
  process.client->Kill();
  if (slot_processes_[process.slot] != &process) return;
  // The process that it was to replace keeps the slot.
  for (Process& other : processes_) {
    if (other.slot != process.slot || other.is_competitor || !other.client->IsAlive() ||
        other.client->IsLeaving() || other.client->IsPaused()) {
      continue;
    }
    slot_processes_[process.slot] = &other;
    return;
  }
  scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMaxStartDelay / 4, kMaxStartDelay),
                           [this, &process] {
                             if (!is_stopped_ && slot_processes_[process.slot] == &process) {
                               StartProcess(process.slot);
                             }
                           });
}

void JobLauncher::HandleCallChanged(Process& process, const SimulatedCallPointer& call) {
  checker_.HandleCallChanged(call);
  process.has_expired_call |= call->FindError<ResultExpired>().has_value();
  if (!call->IsAcknowledged() || !call->outcome) return;
  process.progress_time = call->start_time;
  // The output checker has judged the refusals.
  const auto has_refusal = [](const RankData& data) {
    return std::ranges::any_of(data.output.GetRefusedSlots(), std::identity());
  };
  const bool has_refusals =
      call->outcome->totals.refused_count > 0 || std::ranges::any_of(call->rank_data, has_refusal);
  if (call->outcome->ranks.ToSet() == process.client->GetOptions().world &&
      (!has_refusals || call->description.is_two_call)) {
    process.complete_progress_time = call->start_time;
  }
}

// The cluster may reject a process only for another one that has lived at the same time.
void JobLauncher::CheckFatalError(const Process& process) const {
  const SessionOptions& options = process.client->GetOptions();
  try {
    std::rethrow_exception(process.client->GetSession().GetFatalError());
  } catch (const ClientRejected& error) {
    scheduler_.Trace("{} is rejected: {}", options.client.process, error.what());
    const bool has_rival = std::ranges::any_of(processes_, [&](const Process& other) {
      const SessionOptions& other_options = other.client->GetOptions();
      if (&other == &process) return false;
      if (other.slot == process.slot) {
        return other.client->GetEndTime() > process.start_time - kMinStartDelay;
      }
      // Another process of its group starts a new job if all ranks of this one are lost.
      const Job* job = checker_.history.GetRegistry().jobs.FindCurrentJob(options.group);
      return other_options.group == options.group &&
             (job == nullptr || job->FindClient(options.client.id) == nullptr);
    });
    // To a node, a connection that closes is a process that exits.
    Require<Error>(has_rival || process.client->HasBrokenConnection(),
                   "availability: {} is rejected without a rival: {}", options.client.process,
                   error.what());
  } catch (const Unavailable& error) {
    scheduler_.Trace("{} cannot connect: {}", options.client.process, error.what());
  }
}

SimulatedCallPointer JobLauncher::DrawCall(Process& process, std::uint64_t position) {
  const ClusterConfig& config = setup_.config;
  const std::vector<MachineId>& ranks = process.client->GetOptions().ranks;
  const auto call = std::make_shared<SimulatedCall>();
  call->description = {.layer = static_cast<std::uint16_t>(position % config.layer_count),
                       .dtype = config.dispatch_dtype,
                       .timeout = DrawTimeout()};
  call->first_epoch = checker_.history.GetOldestEpoch(ranks);
  call->rank_data.resize(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index)
    call->rank_data[index].first_epoch = checker_.history.GetOldestEpoch({&ranks[index], 1});
  if (std::exchange(process.rejects_next_call, false) ||
      scheduler_.DrawBool(fault_probability_ / 2)) {
    call->description.rejection = "the call has an invalid argument";
    return call;
  }
  if (scheduler_.DrawBool(fault_probability_ / 2)) {
    call->description.layer = (position + 1) % config.layer_count;
  }
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    call->rank_data[index].input = DrawInput(ranks[index]);
  }
  return call;
}

RankInput JobLauncher::DrawInput(MachineId rank) {
  const ClusterConfig& config = setup_.config;
  RankInput input{static_cast<std::uint32_t>(scheduler_.DrawIndex(setup_.max_token_count + 1))};
  for (std::uint32_t token = 0; token < input.token_count; ++token) {
    const bool is_padding = scheduler_.DrawBool(0.1);
    for (int slot = 0; slot < config.top_k; ++slot) {
      const std::size_t choice = scheduler_.DrawIndex(10);
      const auto expert =
          static_cast<ExpertId>(choice < 2 ? 0 : scheduler_.DrawIndex(config.expert_count));
      input.expert_ids.push_back(is_padding || choice == 2 ? kNoExpert : expert);
    }
  }
  TokenValues values;
  value_generator_.GenerateValues(input_count_++, rank, input.token_count, values);
  input.weights = std::move(values.weights);
  input.rows = std::move(values.rows);
  return input;
}

Duration JobLauncher::DrawTimeout() {
  if (setup_.has_unbounded_timeouts) return 24h;
  if (setup_.has_single_fault || !has_faults_) return kLongTimeout;
  return scheduler_.DrawBool(fault_probability_) ? scheduler_.DrawLogUniform(1ms, 1s)
                                                 : setup_.call_timeout;
}

}  // namespace hulmesh
