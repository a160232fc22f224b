#pragma once

#include <list>
#include <map>

#include "control/plane/control_plane.h"
#include "dataplane/api/memory_admission.h"

namespace hulmesh {

// Every member must hold a placement once the log has it. So a node asks all members to reserve the
// memory for a large placement before it sends that to the root, and each node keeps a reservation
// for the snapshots of the placements that it has. Measurements: journal/memory-bounds.md.
class PlacementAdmission {
 public:
  // The references must outlive the object.
  PlacementAdmission(const ClusterState& state, Transport& transport, ControlPlane& control,
                     MemoryAdmission& memory, const Time& now)
      : state_(state), transport_(transport), control_(control), memory_(memory), now_(now) {}

  // Forwards `request` to the root. If a member lacks the memory, the root gets only that refusal.
  void AddRequest(ConnectionId connection, ApplyPlacementRequest request);
  // Returns a failure if the node lacks the memory to compute a placement like the current one, or
  // to copy the current one for a client.
  [[nodiscard]] std::optional<Failure> AdmitComputation();
  [[nodiscard]] std::optional<Failure> AdmitCopy();

  // Takes a control message of type kPlacementMemory, without that byte. Throws CorruptData.
  void HandleMessage(MachineId sender, ByteView message);
  void HandleConnectionClosed(ConnectionId connection);
  void HandleEpochBegin();
  void HandleRegistryChanged();
  // Needs no deadline: a late call only prolongs a reservation.
  void Poll();

 private:
  struct Query {
    std::uint64_t request_id = 0;
    std::uint64_t row_bytes = 0;
    HULMESH_FIELDS(request_id, row_bytes)
  };
  struct Reply {
    std::uint64_t request_id = 0;
    std::string refusal;
    HULMESH_FIELDS(request_id, refusal)
  };
  using Message = std::variant<Query, Reply>;

  struct Request {
    ConnectionId connection = 0;
    ApplyPlacementRequest message;
    MachineSet awaited_machines;
  };
  struct Change {
    explicit Change(MemoryAdmission& admission) : memory(admission) {}

    MemoryReservation memory;
    Time expiry_time{};
  };

  void SendMessage(MachineId destination, const Message& message);
  void SendQueries(Request& request);
  void HandleQuery(MachineId sender, const Query& query);
  void HandleReply(MachineId sender, const Reply& reply);

  const ClusterState& state_;
  Transport& transport_;
  ControlPlane& control_;
  MemoryAdmission& memory_;
  const Time& now_;
  std::list<Request> requests_;
  std::map<std::uint64_t, Change> changes_;  // By request id, until the log has their placement.
  MemoryReservation snapshot_memory_{memory_};
  std::uint64_t snapshot_bytes_ = 0;
  LogPosition change_position_ = 0;  // Of the placements that `snapshot_memory_` is for.
};

}  // namespace hulmesh
