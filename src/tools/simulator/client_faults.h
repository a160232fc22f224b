#pragma once

#include <set>

#include "tools/simulator/job_launcher.h"

namespace hulmesh {

// Injects the faults of client and worker processes. Each ends by itself or with EndFaults.
class ClientFaults {
 public:
  // The references must outlive this object.
  ClientFaults(Scheduler& scheduler, const RandomSetup& setup, JobLauncher& launcher)
      : scheduler_(scheduler), setup_(setup), launcher_(launcher) {}

  // Draws a kind, and a process on `nearby_machine` if there is one.
  void InjectFault(MachineId nearby_machine, Duration duration);
  // Kills the processes that have a rank on `machine`, and starts others after `duration`.
  void KillProcesses(MachineId machine, Duration duration);
  void EndFaults();

  // Returns whether the faults so far can cause such a failure in a job whose callers are correct.
  [[nodiscard]] bool CanCause(FailureCode code) const { return failure_codes_.contains(code); }

 private:
  enum class Kind : std::uint8_t {
    kRestartJob,
    kRollingRestart,
    kReplace,
    kPause,
    kPauseAndReplace,
    kBreakConnection,
    // The kinds from here on need a worker.
    kRaise,
    kFailLoad,
    kCompete,
    kReplaceModel,
    kUpdateModel,  // Needs model ids.
  };

  [[nodiscard]] std::vector<std::size_t> ListSlots(bool needs_worker, MachineId machine) const;
  void InjectWorkerFault(Kind kind, std::size_t slot, Duration duration);
  void UpdateModel(std::size_t slot, Duration duration);
  void RestartJob(std::size_t slot, bool is_rolling, Duration duration);
  void ReplaceProcess(std::size_t slot, Duration delay, bool has_other_model = false);
  void ScheduleFault(Duration delay, Scheduler::Action action);

  Scheduler& scheduler_;
  const RandomSetup& setup_;
  JobLauncher& launcher_;
  std::set<FailureCode> failure_codes_;
  bool has_ended_ = false;
};

}  // namespace hulmesh
