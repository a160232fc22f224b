#pragma once

#include <vector>

#include "base/machine_set.h"
#include "base/serialization.h"
#include "base/shared_vector.h"
#include "base/types.h"

// These types are stored in etcd, so a change needs a new format version.
namespace hulmesh {

// Identifies a prefix of the decision log that ends with a whole batch.
struct LogCursor {
  LogPosition position = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t hash = 0;  // Of the last batch, which contains the previous cursor.
  HULMESH_FIELDS(position, decided_step_count, hash)
  bool operator==(const LogCursor&) const = default;
};

// One machine in an epoch. Bit p of a mask denotes port p.
struct MemberRecord {
  std::uint64_t incarnation = 0;  // 0 if the machine is not a member.
  std::uint8_t live_ports = 0;
  std::uint8_t slow_ports = 0;  // Control traffic avoids these where it can.
  HULMESH_FIELDS(incarnation, live_ports, slow_ports)
  bool operator==(const MemberRecord&) const = default;
};

// A membership. It is the only entry of its batch.
struct EpochRecord {
  Epoch epoch = 0;
  MachineId root = kNoMachine;
  ClusterId cluster_id = 0;
  LogCursor base;  // The log before this entry.
  SharedVector<MemberRecord> machines;
  MachineSet drained;  // Out of service, whether they are members or not. Later epochs inherit it.
  HULMESH_FIELDS(epoch, root, cluster_id, base, machines, drained)

  [[nodiscard]] bool IsLive(LinkId link) const {
    return ((machines[GetSender(link)].live_ports >> GetPort(link)) & 1U) != 0;
  }
  [[nodiscard]] bool IsSlow(LinkId link) const {
    return ((machines[GetSender(link)].slow_ports >> GetPort(link)) & 1U) != 0;
  }
  [[nodiscard]] MachineSet GetMembers() const {
    MachineSet members;
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      if (machines[machine].incarnation != 0) members.Insert(machine);
    }
    return members;
  }
};

}  // namespace hulmesh
