#include "control/jobs/wait_diagnosis.h"

namespace hulmesh {

MachineSet FindLateWorkers(const std::map<MachineId, CallProgress>& answers) {
  MachineSet workers;
  for (const auto& [machine, answer] : answers) {
    // In two-call mode all hosts have open requests.
    if (answer.shape && answer.shape->is_two_call) return {};
    if (answer.has_open_requests) workers.Insert(machine);
    workers = workers | answer.loading_hosts;
  }
  return workers;
}

std::string DescribeLackOfMemory(const MachineSet& machines) {
  if (machines.IsEmpty()) return {};
  return fmt::format("; machines {} or their workers lack memory, and take few tokens at a time",
                     machines.ToString());
}

Failure DiagnoseWait(const MachineSet& call_ranks, const MachineSet& members,
                     const std::map<MachineId, CallProgress>& answers,
                     const std::map<MachineId, CallProgress>& latest_answers) {
  std::map<CallPhase, MachineSet> ranks_by_phase;
  MachineSet silent_machines = members;
  MachineSet late_holders;
  MachineSet machines_without_memory;
  std::optional<CallShape> shape;
  for (const auto& [machine, answer] : answers) {
    silent_machines.Erase(machine);
    if (call_ranks.Contains(machine)) ranks_by_phase[answer.phase].Insert(machine);
    machines_without_memory = machines_without_memory | answer.machines_without_memory;
    late_holders = late_holders | answer.awaited_holders;
    if (!answer.shape || answer.needs_join) continue;
    if (!shape) shape = answer.shape;
    if (std::optional<Failure> mismatch = FindMismatch(*shape, *answer.shape)) return *mismatch;
  }
  MachineSet distant_ranks;
  for (const auto& [machine, answer] : latest_answers) {
    if (silent_machines.Contains(machine) && call_ranks.Contains(machine) &&
        answer.phase == CallPhase::kNotSubmitted)
      distant_ranks.Insert(machine);
  }
  // Each cause can lead to the later ones.
  const std::array<std::pair<MachineSet, const char*>, 9> causes = {{
      {ranks_by_phase[CallPhase::kNotSubmitted], "ranks {} have not submitted"},
      {ranks_by_phase[CallPhase::kUploading], "ranks {} have not sent all of their rows"},
      {ranks_by_phase[CallPhase::kNotCombined], "ranks {} have not called combine"},
      {FindLateWorkers(answers), "the workers of ranks {} have not replied"},
      {distant_ranks,
       "ranks {} have not submitted, by the latest answers of their machines, which are distant or "
       "silent"},
      // An inquiry can be shorter than a round trip, so silence alone names no culprit.
      {silent_machines & call_ranks,
       "no cause is known; ranks {} may not have submitted, since no answer has arrived from their "
       "machines, which are distant or silent"},
      {silent_machines,
       "no cause is known; no answer has arrived from machines {}, which are distant or silent"},
      {ranks_by_phase[CallPhase::kRunning], "tokens of ranks {} are still on the links"},
      {late_holders, "machines {} have not stored their copies"},
  }};
  const std::uint64_t label = shape ? shape->label : 0;
  for (const auto& [machines, format] : causes) {
    if (machines.IsEmpty()) continue;
    return {FailureCode::kTimeout,
            fmt::format(fmt::runtime(format), machines.ToString()) +
                DescribeLackOfMemory(machines_without_memory),
            label};
  }
  return {FailureCode::kTimeout, "the finished step is not recorded yet", label};
}

std::optional<std::string> DiagnosePause(const MachineSet& ranks,
                                         const std::map<MachineId, CallProgress>& answers) {
  MachineSet paused_ranks;
  MachineSet late_ranks;
  for (const auto& [machine, answer] : answers) {
    if (!ranks.Contains(machine)) continue;
    if (answer.is_client_paused) paused_ranks.Insert(machine);
    if (answer.phase == CallPhase::kNotCombined) late_ranks.Insert(machine);
  }
  if (const MachineSet both = paused_ranks & late_ranks; !both.IsEmpty())
    return fmt::format("ranks {} have not called combine", both.ToString());
  if (paused_ranks.IsEmpty()) return std::nullopt;
  return fmt::format("the clients of ranks {} are paused", paused_ranks.ToString());
}

}  // namespace hulmesh
