#include "tools/simulator/client_faults.h"

#include <algorithm>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRestartDelay = 10ms;

}  // namespace

void ClientFaults::InjectFault(MachineId nearby_machine, Duration duration) {
  const bool has_workers = setup_.config.expert_mode == ExpertMode::kClient;
  const Kind last_worker_kind = setup_.has_model_ids ? Kind::kUpdateModel : Kind::kReplaceModel;
  const Kind last_kind = has_workers ? last_worker_kind : Kind::kBreakConnection;
  const Kind kind = scheduler_.DrawBool(0.3)
                        ? (setup_.focus == Focus::kJobs ? Kind::kBreakConnection : Kind::kPause)
                        : Kind(scheduler_.DrawIndex(static_cast<int>(last_kind) + 1));
  const std::size_t slot = scheduler_.DrawChoice(
      ListSlots(kind >= Kind::kRaise || (setup_.focus == Focus::kWorkers && kind >= Kind::kReplace),
                nearby_machine));
  JobLauncher::Process* process = launcher_.FindProcess(slot);
  if (process == nullptr) return;
  SimulatedClient* client = process->client.get();
  static constexpr std::array kNames{"restart job",   "rolling restart",   "replace",
                                     "pause",         "pause and replace", "break connection",
                                     "raise",         "fail load",         "compete",
                                     "replace model", "update model"};
  scheduler_.Trace("FAULT {} at {} for {} ms", kNames[static_cast<int>(kind)], client->GetName(),
                   duration / 1ms);
  if (kind >= Kind::kRaise) return InjectWorkerFault(kind, slot, duration);
  if (kind != Kind::kRestartJob && kind != Kind::kPause && setup_.processes[slot].group) {
    failure_codes_.insert(FailureCode::kJoin);
  }
  if (kind == Kind::kRestartJob || kind == Kind::kRollingRestart) {
    RestartJob(slot, kind == Kind::kRollingRestart, duration);
  } else if (kind == Kind::kReplace) {
    ReplaceProcess(slot, duration);
  } else if (kind == Kind::kBreakConnection) {
    client->BreakConnection(scheduler_.DrawIndex(client->GetOptions().ranks.size()));
  } else {
    client->SetPaused(true);
    ScheduleFault(duration, [client] { client->SetPaused(false); });
    if (kind == Kind::kPause) return;
    if (!setup_.has_model_ids)
      failure_codes_.insert({FailureCode::kOwnerChange, FailureCode::kJoin});
    ScheduleFault(scheduler_.DrawDuration(duration),
                  [this, slot] { launcher_.StartProcess(slot); });
  }
}

void ClientFaults::KillProcesses(MachineId machine, Duration duration) {
  for (std::size_t slot = 0; slot < setup_.processes.size(); ++slot) {
    JobLauncher::Process* process = launcher_.FindProcess(slot);
    if (process == nullptr || !process->client->FindRankIndex(machine)) continue;
    process->client->Kill();
    ReplaceProcess(slot, duration);
  }
}

void ClientFaults::EndFaults() {
  has_ended_ = true;
  launcher_.EndFaults();
}

std::vector<std::size_t> ClientFaults::ListSlots(bool needs_worker, MachineId machine) const {
  std::vector<std::size_t> slots;
  std::vector<std::size_t> nearby_slots;
  for (std::size_t slot = 0; slot < setup_.processes.size(); ++slot) {
    const ProcessSetup& process = setup_.processes[slot];
    if (needs_worker && !process.serves_experts) continue;
    slots.push_back(slot);
    if (std::ranges::binary_search(process.ranks, machine)) nearby_slots.push_back(slot);
  }
  return nearby_slots.empty() ? slots : nearby_slots;
}

void ClientFaults::InjectWorkerFault(Kind kind, std::size_t slot, Duration duration) {
  SimulatedClient& client = *launcher_.FindProcess(slot)->client;
  SimulatedExperts& experts =
      client.GetExperts(scheduler_.DrawIndex(client.GetOptions().ranks.size()));
  if (kind == Kind::kRaise) {
    experts.SetRaising(true);
    ScheduleFault(duration, [&experts] { experts.SetRaising(false); });
  } else if (kind == Kind::kFailLoad) {
    experts.FailNextLoad();
  } else if (kind == Kind::kCompete) {
    SimulatedClient* competitor = launcher_.StartCompetitor(slot).client.get();
    ScheduleFault(duration, [competitor] { competitor->Kill(); });
  } else if (kind == Kind::kUpdateModel) {
    UpdateModel(slot, duration);
  } else {
    failure_codes_.insert({FailureCode::kJoin, FailureCode::kModelMismatch});
    ReplaceProcess(slot, 0ms, /*has_other_model=*/true);
    ScheduleFault(duration + 2 * kMinRestartDelay, [this, slot] { ReplaceProcess(slot, 0ms); });
  }
}

// One worker or all of them change to the other model, at different times, and later back.
void ClientFaults::UpdateModel(std::size_t slot, Duration duration) {
  // A client that attaches again while its job recovers from a failure joins it.
  failure_codes_.insert({FailureCode::kJoin, FailureCode::kModelMismatch});
  const bool updates_all = scheduler_.DrawBool(0.7);
  const Duration max_delay = scheduler_.DrawLogUniform(10us, 100ms);
  for (std::size_t other = 0; other < setup_.processes.size(); ++other) {
    const JobLauncher::Process* process = launcher_.FindProcess(other);
    if (process == nullptr || !setup_.processes[other].serves_experts ||
        (other != slot && !updates_all))
      continue;
    SimulatedClient* client = process->client.get();
    const Duration delay = scheduler_.DrawDuration(max_delay);
    ScheduleFault(delay,
                  [client] { client->SetModel(std::string(kOtherModelId), kNoiseVariantCount); });
    ScheduleFault(delay + duration, [client] { client->SetModel(std::string(kModelId), 0); });
  }
}

void ClientFaults::RestartJob(std::size_t slot, bool is_rolling, Duration duration) {
  Duration delay{};
  for (std::size_t other = 0; other < setup_.processes.size(); ++other) {
    if (setup_.processes[other].group != setup_.processes[slot].group) continue;
    if (is_rolling) {
      delay += scheduler_.DrawDuration(duration / 4);
      ScheduleFault(delay,
                    [this, other] { ReplaceProcess(other, scheduler_.DrawDuration(100ms)); });
    } else if (JobLauncher::Process* process = launcher_.FindProcess(other)) {
      process->client->Kill();
      ReplaceProcess(other, scheduler_.DrawDuration(duration / 4));
    }
  }
}

void ClientFaults::ReplaceProcess(std::size_t slot, Duration delay, bool has_other_model) {
  if (setup_.processes[slot].serves_experts && (has_other_model || !setup_.has_model_ids)) {
    failure_codes_.insert({FailureCode::kOwnerChange, FailureCode::kJoin});
  }
  if (JobLauncher::Process* process = launcher_.FindProcess(slot)) {
    if (process->client->IsPaused() || scheduler_.DrawBool(0.7)) {
      process->client->Kill();
    } else {
      failure_codes_.insert(FailureCode::kRejected);  // Closing cancels the open calls.
      process->client->Leave();
    }
  }
  ScheduleFault(delay + kMinRestartDelay, [=, this] {
    const JobLauncher::Process* process = launcher_.FindProcess(slot);
    if (process == nullptr || process->client->IsLeaving()) {
      launcher_.StartProcess(slot, has_other_model);
    }
  });
}

void ClientFaults::ScheduleFault(Duration delay, Scheduler::Action action) {
  scheduler_.ScheduleAfter(delay, [this, action = std::move(action)] {
    if (!has_ended_) action();
  });
}

}  // namespace hulmesh
