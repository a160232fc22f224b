#include "tools/simulator/random_faults.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUntilEnd = 1000h;

void RepairDisk(MemoryDisk& disk) {
  disk.SetCapacity(std::numeric_limits<std::size_t>::max());
  disk.SetSyncFailure(false);
}

}  // namespace

RandomFaults::RandomFaults(SimulatedCluster& cluster, const RandomSetup& setup, RunHistory& history,
                           JobLauncher& launcher)
    : cluster_(cluster),
      scheduler_(cluster.GetScheduler()),
      setup_(setup),
      history_(history),
      launcher_(launcher),
      client_faults_(scheduler_, setup, launcher),
      machine_count_(setup.config.GetMachineCount()) {
  cluster_.on_protocol_point = std::bind_front(&RandomFaults::HandlePoint, this);
  cluster_.on_process_error = [this](MachineId machine, const Error& error) {
    const bool has_disk_fault = failing_disks_.Contains(machine);
    Require<Error>(has_disk_fault && dynamic_cast<const IoError*>(&error) != nullptr,
                   "a node stopped without a cause: {} (machine {})", error.what(), machine);
    ScheduleFault(scheduler_.DrawLogUniform(1ms, 3s),
                  [this, machine] { cluster_.StartMachine(machine); });
    if (has_ended_) cluster_.StartMachine(machine);
  };
}

void RandomFaults::Start() {
  is_starting_ = true;
  for (std::size_t index = 0; index < setup_.fault_count; ++index) {
    // A single fault is the cause of all epochs and repairs, and so cannot wait for one.
    const auto last_point =
        setup_.has_single_fault ? ProtocolPoint::kOutcomeAdopted : ProtocolPoint::kRepairing;
    auto point = ProtocolPoint(scheduler_.DrawIndex(static_cast<int>(last_point) + 1));
    if (setup_.focus == Focus::kWorkers && scheduler_.DrawBool(0.5)) {
      point = ProtocolPoint::kExpertRequested;
    } else if (point == ProtocolPoint::kExpertRequested &&
               setup_.config.expert_mode == ExpertMode::kBuiltin) {
      point = ProtocolPoint::kSubmitted;
    }
    if (scheduler_.DrawBool(0.25)) {
      scheduler_.ScheduleAfter(scheduler_.DrawDuration(setup_.fault_time),
                               [this] { InjectFault(scheduler_.DrawIndex(machine_count_)); });
    } else if (point >= ProtocolPoint::kJobEntryProposed) {
      triggers_.push_back({point, scheduler_.DrawIndex(point == ProtocolPoint::kEpochProposed
                                                           ? 4
                                                           : 12 + 2 * setup_.fault_count)});
    } else if (point == ProtocolPoint::kOutcomeProposed) {
      triggers_.push_back({point, scheduler_.DrawIndex(setup_.call_count / 2)});
    } else {
      const std::size_t machine_count = scheduler_.DrawBool(0.5) ? 1 : machine_count_;
      triggers_.push_back({point, scheduler_.DrawIndex(setup_.call_count * machine_count / 2)});
    }
  }
  if (!setup_.has_single_fault &&
      scheduler_.DrawBool(setup_.focus == Focus::kStorage ? 0.5 : 0.05)) {
    holder_kill_countdown_ = scheduler_.DrawIndex(setup_.call_count / 2);
  }
  scheduler_.ScheduleAfter(scheduler_.DrawDuration(setup_.fault_time / 2), [this] {
    for (int machine = 0; machine < machine_count_; ++machine) {
      old_disks_[machine] = cluster_.GetDisk(machine);
      old_disks_[machine].EndProcess();
    }
  });
}

void RandomFaults::StopStarting() { is_starting_ = false; }

void RandomFaults::EndFaults() {
  scheduler_.Trace("all faults end");
  has_ended_ = true;
  client_faults_.EndFaults();
  cluster_.slow_disks = cluster_.machines_without_memory = {};
  cluster_.GetEtcd().unknown_probability = 0;
  cluster_.GetEtcd().disconnected_machines = {};
  const Topology& topology = setup_.config.topology;
  for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
    if (topology.HasLink(link)) cluster_.GetNetwork().SetFraction(link, 1);
  }
  for (int machine = 0; machine < machine_count_; ++machine) {
    RepairDisk(cluster_.GetDisk(machine));
    cluster_.StartMachine(machine);
    cluster_.SetPaused(machine, false);
  }
}

bool RandomFaults::CanCause(FailureCode code) const {
  if (code == FailureCode::kAbandoned || code == FailureCode::kNoCapacity) return true;
  // A client whose only rank was lost joins again.
  const bool has_join =
      faulted_machine_ && std::ranges::any_of(setup_.processes, [&](const ProcessSetup& process) {
        return process.group && process.ranks == std::vector{*faulted_machine_};
      });
  return (code == FailureCode::kJoin && has_join) || client_faults_.CanCause(code);
}

void RandomFaults::HandlePoint(ProtocolPoint point, MachineId machine) {
  if (point == ProtocolPoint::kOutcomeProposed && holder_kill_countdown_ &&
      (*holder_kill_countdown_)-- == 0) {
    holder_kill_countdown_.reset();
    ScheduleFault(0ms, [this] { KillAllHolders(); });
  }
  std::erase_if(triggers_, [&](Trigger& trigger) {
    if (trigger.point != point || trigger.remaining_count-- > 0) return false;
    const Duration delay = scheduler_.DrawBool(0.5) ? 0ms : scheduler_.DrawLogUniform(10us, 10ms);
    scheduler_.ScheduleAfter(delay, [this, machine] { InjectFault(machine); });
    return true;
  });
}

void RandomFaults::InjectFault(MachineId nearby_machine) {
  if (!is_starting_) return;
  ++fault_count_;
  const Kind last_kind = setup_.has_single_fault ? Kind::kEtcdUnreachable : Kind::kCorruptLiveDisk;
  const Kind kind = scheduler_.DrawBool(0.3)
                        ? scheduler_.DrawChoice<Kind>({Kind::kKill, Kind::kKill, Kind::kPause})
                        : Kind(scheduler_.DrawIndex(static_cast<int>(last_kind) + 1));
  const MachineId machine = DrawTarget(nearby_machine);
  Duration duration = scheduler_.DrawLogUniform(scheduler_.DrawBool(0.5) ? Duration(1ms) : 500ms,
                                                setup_.focus == Focus::kJobs ? 1500ms : 6s);
  if (scheduler_.DrawBool(0.5)) launcher_.WakeCallers();
  if (scheduler_.DrawBool(setup_.client_fault_share))
    return client_faults_.InjectFault(machine, duration);
  if (setup_.has_single_fault && kind <= Kind::kSlowLink && kind != Kind::kFullDisk &&
      kind != Kind::kSlowDisk && scheduler_.DrawBool(0.4)) {
    duration = kUntilEnd;
  }
  static constexpr std::array kNames{
      "kill",      "pause",           "isolate",     "failing disk", "full disk",
      "slow disk", "cut link",        "reset link",  "slow link",    "stall link",
      "flap link", "corrupt frame",   "etcd errors", "etcd outage",  "etcd unreachable",
      "partition", "restart cluster", "fault loop",  "no memory",    "corrupt live disk"};
  scheduler_.Trace("FAULT {} at machine {} for {} ms", kNames[static_cast<int>(kind)], machine,
                   duration / 1ms);
  if (kind >= Kind::kCutLink && kind <= Kind::kCorruptFrame) {
    InjectLinkFault(kind, machine, duration);
  } else if (kind >= Kind::kEtcdErrors && kind <= Kind::kEtcdUnreachable) {
    InjectEtcdFault(kind, machine, duration);
  } else {
    if (kind != Kind::kFullDisk && kind != Kind::kSlowDisk) faulted_machine_ = machine;
    InjectMachineFault(kind, machine, duration);
  }
}

MachineId RandomFaults::DrawTarget(MachineId nearby_machine) {
  if (history_.GetEpochs().empty()) return nearby_machine;
  const EpochRecord& record = history_.GetEpochs().back();
  switch (scheduler_.DrawIndex(6)) {
    case 0:
      return record.root;
    case 1:
      return SelectCopyHolders(setup_.config, record.GetMembers(), nearby_machine).back();
    case 2:
      return history_.GetPlacements().back().placement->GetHosts(0, 0).front();  // Expert 0 is the
                                                                                 // hot one.
    case 3:
      return scheduler_.DrawIndex(machine_count_);
    default:
      return nearby_machine;
  }
}

void RandomFaults::InjectMachineFault(Kind kind, MachineId machine, Duration duration) {
  MemoryDisk& disk = cluster_.GetDisk(machine);
  if (kind == Kind::kKill) {
    KillMachine(machine, duration);
  } else if (kind == Kind::kPause) {
    cluster_.SetPaused(machine, true);
    ScheduleFault(duration, [this, machine] { cluster_.SetPaused(machine, false); });
  } else if (kind == Kind::kFailingDisk) {
    failing_disks_.Insert(machine);
    disk.SetSyncFailure(true, /*keeps_writes=*/scheduler_.DrawBool(0.5));
    ScheduleFault(duration, [&disk] { RepairDisk(disk); });
  } else if (kind == Kind::kFullDisk) {
    history_.disk_faults.full_disks.Insert(machine);
    disk.SetCapacity(disk.GetUsedBytes() + scheduler_.DrawIndex(10000));
    ScheduleFault(duration, [&disk] { RepairDisk(disk); });
  } else if (kind == Kind::kSlowDisk) {
    cluster_.slow_disks.Insert(machine);
    ScheduleFault(duration, [this, machine] { cluster_.slow_disks.Erase(machine); });
  } else if (kind == Kind::kNoMemory) {
    // A running node may have been granted enough already.
    history_.has_lacked_memory = true;
    cluster_.machines_without_memory.Insert(machine);
    KillMachine(machine, 1ms);
    ScheduleFault(duration, [this, machine] { cluster_.machines_without_memory.Erase(machine); });
  } else if (kind == Kind::kRestartCluster) {
    RestartCluster();
  } else if (kind == Kind::kFaultLoop) {
    const auto repeated_kind =
        scheduler_.DrawChoice<Kind>({Kind::kKill, Kind::kKill, Kind::kPause});
    const Duration period = repeated_kind == Kind::kPause ? 1s : duration / 4;
    for (int index = 0; index < 8; ++index) {
      ScheduleFault(index * period, [=, this] {
        InjectMachineFault(repeated_kind, machine, period - scheduler_.DrawDuration(period / 2));
      });
    }
  } else if (kind == Kind::kCorruptLiveDisk) {
    if (!TakeDiskLoss()) return;
    has_corrupt_disk_ = true;
    disk.CorruptFiles(0.5, scheduler_.GetRandom());
  } else {
    MachineSet machines(std::span(&machine, 1));
    const std::size_t count = kind == Kind::kIsolate ? 0 : scheduler_.DrawIndex(machine_count_);
    const bool is_contiguous = scheduler_.DrawBool(0.7);
    for (std::size_t index = 0; index < count; ++index) {
      machines.Insert(is_contiguous ? (machine + index) % machine_count_
                                    : scheduler_.DrawIndex(machine_count_));
    }
    CutOff(machines, duration);
  }
}

void RandomFaults::InjectLinkFault(Kind kind, MachineId machine, Duration duration) {
  const Topology& topology = setup_.config.topology;
  if (machine_count_ == 1) return;
  LinkId link = 0;
  do {
    link = MakeLinkId(machine, static_cast<int>(scheduler_.DrawIndex(kPortCount)));
  } while (!topology.HasLink(link));
  scheduler_.Trace("the link is {}", FormatDirection(GetPort(link)));
  SimulatedNetwork& network = cluster_.GetNetwork();
  if (kind == Kind::kResetLink) {
    network.ResetConnection(link);
  } else if (kind == Kind::kStallLink) {
    network.StallLink(link, duration);
  } else if (kind == Kind::kCorruptFrame) {
    network.CorruptNextFrame(link);
  } else {
    const double slow_fraction = scheduler_.DrawChoice<double>({0.5, 0.1, 0.01});
    const bool is_cut = kind == Kind::kCutLink || setup_.config.link_bytes_per_second == 0 ||
                        (kind == Kind::kFlapLink && scheduler_.DrawBool(0.5));
    const double fraction = is_cut ? 0 : slow_fraction;
    const bool is_one_way = scheduler_.DrawBool(0.5);
    const int repetition_count = kind == Kind::kFlapLink ? 6 : 1;
    const Duration period = 2 * duration / repetition_count;
    for (int index = 0; index < repetition_count; ++index) {
      ScheduleFault(index * period, [=, this, &topology] {
        DegradeLink(link, fraction, period / 2);
        if (!is_one_way) DegradeLink(topology.GetReverseLink(link), fraction, period / 2);
      });
    }
  }
}

void RandomFaults::InjectEtcdFault(Kind kind, MachineId machine, Duration duration) {
  SimulatedEtcd& etcd = cluster_.GetEtcd();
  if (kind == Kind::kEtcdUnreachable) {
    etcd.disconnected_machines.Insert(machine);
    ScheduleFault(duration, [&etcd, machine] { etcd.disconnected_machines.Erase(machine); });
  } else {
    etcd.unknown_probability = kind == Kind::kEtcdOutage ? 1 : 0.6;
    ScheduleFault(duration, [&etcd] { etcd.unknown_probability = 0; });
  }
}

void RandomFaults::KillMachine(MachineId machine, Duration duration) {
  const bool is_power_loss = scheduler_.DrawBool(0.3);
  cluster_.KillMachine(machine, is_power_loss);
  if (!setup_.has_single_fault && scheduler_.DrawBool(0.3)) {
    client_faults_.KillProcesses(machine, duration);
  }
  MemoryDisk& disk = cluster_.GetDisk(machine);
  if (is_power_loss && (setup_.config.fsync || TakeDiskLoss())) {
    scheduler_.Trace("the machine loses power");
    disk.LoseUnsyncedData(scheduler_.GetRandom());
  } else if (scheduler_.DrawBool(0.6) && TakeDiskLoss()) {
    const std::size_t choice = scheduler_.DrawIndex(3);
    scheduler_.Trace("the disk becomes {}", std::array{"empty", "old", "corrupt"}[choice]);
    if (choice == 2) {
      disk.CorruptFiles(0.5, scheduler_.GetRandom());
    } else {
      cluster_.SetDisk(machine, choice == 0 ? MemoryDisk() : old_disks_[machine]);
      RepairDisk(disk);
    }
  }
  ScheduleFault(duration, [this, machine] { cluster_.StartMachine(machine); });
}

// The holders of one rank miss an outcome, keep their disks, and stay away until the faults end.
void RandomFaults::KillAllHolders() {
  ++fault_count_;
  const MachineSet members = history_.GetEpochs().back().GetMembers();
  const MachineId rank = scheduler_.DrawChoice(members.ToVector());
  scheduler_.Trace("FAULT kill all holders of rank {}", rank);
  for (const MachineId holder : SelectCopyHolders(setup_.config, members, rank)) {
    cluster_.KillMachine(holder);
  }
}

void RandomFaults::RestartCluster() {
  const bool is_power_loss = setup_.config.fsync && scheduler_.DrawBool(0.7);
  const Duration max_delay = scheduler_.DrawLogUniform(10ms, 4s);
  for (int machine = 0; machine < machine_count_; ++machine) {
    cluster_.KillMachine(machine, is_power_loss);
    if (is_power_loss) cluster_.GetDisk(machine).LoseUnsyncedData(scheduler_.GetRandom());
    ScheduleFault(scheduler_.DrawDuration(max_delay),
                  [this, machine] { cluster_.StartMachine(machine); });
  }
}

void RandomFaults::CutOff(const MachineSet& machines, Duration duration) {
  const bool cuts_outbound = scheduler_.DrawBool(0.8);
  const bool cuts_inbound = !cuts_outbound || scheduler_.DrawBool(0.6);
  scheduler_.Trace("machines {} are cut off: outbound={} inbound={}", machines.ToString(),
                   cuts_outbound, cuts_inbound);
  const Topology& topology = setup_.config.topology;
  for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
    if (!topology.HasLink(link) || !machines.Contains(GetSender(link)) ||
        machines.Contains(topology.GetEndpoint(link).machine)) {
      continue;
    }
    if (cuts_outbound) DegradeLink(link, 0, duration);
    if (cuts_inbound) DegradeLink(topology.GetReverseLink(link), 0, duration);
  }
}

void RandomFaults::DegradeLink(LinkId link, double fraction, Duration duration) {
  cluster_.GetNetwork().SetFraction(link, fraction);
  ScheduleFault(duration, [this, link] { cluster_.GetNetwork().SetFraction(link, 1); });
}

bool RandomFaults::TakeDiskLoss() {
  const std::vector<EpochRecord>& epochs = history_.GetEpochs();
  if (cluster_.IsHealthy() && !has_corrupt_disk_ &&
      cluster_.FindProcess(0)->GetNode().GetStatus().epoch == epochs.size()) {
    lost_disk_count_ = 0;
    repaired_epoch_count_ = epochs.size() - 1;
  }
  // A step may commit with two copies when disks are full.
  int copy_count = std::min({setup_.config.copy_count, machine_count_,
                             history_.disk_faults.full_disks.IsEmpty() ? kMaxCopyCount : 2});
  for (std::size_t index = repaired_epoch_count_; index < epochs.size(); ++index) {
    copy_count = std::min(copy_count, epochs[index].GetMembers().GetCount());
  }
  if (lost_disk_count_ + 1 >= copy_count) return false;
  ++lost_disk_count_;
  history_.disk_faults.has_lost_data = true;
  return true;
}

void RandomFaults::ScheduleFault(Duration delay, Scheduler::Action action) {
  scheduler_.ScheduleAfter(delay, [this, action = std::move(action)] {
    if (has_ended_) return;
    action();
    if (scheduler_.DrawBool(0.2)) launcher_.WakeCallers();
  });
}

}  // namespace hulmesh
