#pragma once

#include <deque>
#include <memory>

#include "tools/simulator/promise_checker.h"
#include "tools/simulator/random_setup.h"
#include "tools/simulator/simulated_caller.h"
#include "tools/workload/token_values.h"

namespace hulmesh {

// The client and worker processes of one randomized run. Like a scheduler, it starts a process
// again when the cluster has turned it away.
class JobLauncher {
 public:
  struct Process {
    std::size_t slot = 0;
    Time start_time{};
    bool rejects_next_call = false;
    bool is_competitor = false;
    bool has_expired_call = false;  // It cannot know whether its peers restart, and exits.
    std::unique_ptr<SimulatedClient> client;
    std::unique_ptr<SimulatedCaller> caller;  // Null for a dedicated worker.
    // The start of its latest acknowledged call, and of the latest one with all ranks and rows.
    Time progress_time = Time::min();
    Time complete_progress_time = Time::min();
  };

  // The references must outlive the launcher. A slot is an index into `setup.processes`.
  JobLauncher(SimulatedCluster& cluster, SimulatedRequester& requester, const RandomSetup& setup,
              PromiseChecker& checker);

  // Starts a process, which becomes that of the slot. An earlier one may still run.
  Process& StartProcess(std::size_t slot, bool has_other_model = false);
  // Starts a worker with other weights on the slot's ranks, in a job of its own.
  Process& StartCompetitor(std::size_t slot);
  // Starts a process in each slot that has no live one, after a random delay.
  void StartMissingProcesses();
  // Ends the callers' mistakes, and the processes that are not those of their slots. Resumes the
  // others, and has them change to `kModelId`.
  void EndFaults();
  // Makes the callers begin their next pass soon. Most times would otherwise find them idle.
  void WakeCallers();
  // Ends all processes for good.
  void StopProcesses();

  // Returns nullptr if the slot has no live process.
  [[nodiscard]] Process* FindProcess(std::size_t slot) const;
  [[nodiscard]] bool AreProcessesConnected() const;
  [[nodiscard]] bool IsChangingModel() const;
  [[nodiscard]] bool HasLiveProcess() const;
  // Returns whether each caller has had a call acknowledged that it made after `time`. A caller
  // whose only rank is `exempt_rank` need not.
  [[nodiscard]] bool HasProgress(Time time, std::optional<MachineId> exempt_rank = {}) const;
  // The same for a call without a lost rank or a needless refusal.
  [[nodiscard]] bool HasCompleteProgress(Time time) const;

 private:
  Process& AddProcess(std::size_t slot, SessionOptions options, bool has_other_model);
  void HandlePoll(Process& process);
  void HandleCallChanged(Process& process, const SimulatedCallPointer& call);
  void CheckFatalError(const Process& process) const;
  [[nodiscard]] SimulatedCallPointer DrawCall(Process& process, std::uint64_t position);
  [[nodiscard]] RankInput DrawInput(MachineId rank);
  [[nodiscard]] Duration DrawTimeout();

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  SimulatedRequester& requester_;
  const RandomSetup& setup_;
  PromiseChecker& checker_;
  TokenValueGenerator value_generator_;
  std::deque<Process> processes_;
  std::vector<Process*> slot_processes_;
  std::uint64_t input_count_ = 0;
  double fault_probability_;
  bool has_faults_ = true;
  bool is_stopped_ = false;
};

}  // namespace hulmesh
