#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "tools/simulator/client_faults.h"

namespace hulmesh {

// Draws the faults of one run. Each starts at a protocol point or at a time, and ends by itself or
// with EndFaults. Disks lose data only as far as the copy count must tolerate it.
class RandomFaults {
 public:
  // The references must outlive this object.
  RandomFaults(SimulatedCluster& cluster, const RandomSetup& setup, RunHistory& history,
               JobLauncher& launcher);

  void Start();
  // Cancels the faults that have not started.
  void StopStarting();
  // Restarts all machines and restores all links and etcd.
  void EndFaults();

  // The machine on which the single fault has acted, unless that was a fault of a link or etcd.
  [[nodiscard]] std::optional<MachineId> GetFaultedMachine() const { return faulted_machine_; }

  // Returns whether the single fault can cause such a failure.
  [[nodiscard]] bool CanCause(FailureCode code) const;

  [[nodiscard]] std::size_t GetFaultCount() const { return fault_count_; }

 private:
  enum class Kind : std::uint8_t {
    kKill,
    kPause,
    kIsolate,
    kFailingDisk,
    kFullDisk,
    kSlowDisk,
    kCutLink,
    kResetLink,
    kSlowLink,
    kStallLink,
    kFlapLink,
    kCorruptFrame,
    kEtcdErrors,
    kEtcdOutage,
    kEtcdUnreachable,
    // The kinds from here on affect several machines, or fail steps.
    kPartition,
    kRestartCluster,
    kFaultLoop,
    kNoMemory,
    kCorruptLiveDisk,
  };
  struct Trigger {
    ProtocolPoint point{};
    std::size_t remaining_count = 0;
  };

  void HandlePoint(ProtocolPoint point, MachineId machine);
  void InjectFault(MachineId nearby_machine);
  [[nodiscard]] MachineId DrawTarget(MachineId nearby_machine);
  void InjectMachineFault(Kind kind, MachineId machine, Duration duration);
  void InjectLinkFault(Kind kind, MachineId machine, Duration duration);
  void InjectEtcdFault(Kind kind, MachineId machine, Duration duration);
  void KillMachine(MachineId machine, Duration duration);
  void KillAllHolders();
  void RestartCluster();
  void CutOff(const MachineSet& machines, Duration duration);
  void DegradeLink(LinkId link, double fraction, Duration duration);
  // Returns true if one more disk may lose its data.
  [[nodiscard]] bool TakeDiskLoss();
  void ScheduleFault(Duration delay, Scheduler::Action action);

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  const RandomSetup& setup_;
  RunHistory& history_;
  JobLauncher& launcher_;
  ClientFaults client_faults_;
  const int machine_count_;
  std::vector<Trigger> triggers_;
  // The number of outcomes to be proposed before KillAllHolders.
  std::optional<std::size_t> holder_kill_countdown_;
  bool is_starting_ = false;
  bool has_ended_ = false;
  std::size_t fault_count_ = 0;
  std::optional<MachineId> faulted_machine_;
  std::map<MachineId, MemoryDisk> old_disks_;
  MachineSet failing_disks_;
  bool has_corrupt_disk_ = false;  // A node finds that only when it reads the file.

  // Since all results were last known to have all their copies.
  int lost_disk_count_ = 0;
  std::size_t repaired_epoch_count_ = 0;
};

}  // namespace hulmesh
