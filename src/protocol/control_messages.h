#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/machine_ranges.h"
#include "base/serialization.h"
#include "protocol/cluster_status.h"
#include "protocol/epoch_record.h"
#include "protocol/host_address.h"

// Messages between the control planes of machines: one ControlMessageType byte and the fields.
namespace hulmesh {

enum class ControlMessageType : std::uint8_t {
  // Any number of LinkStates follow, without a count, each after a bool. If that is set, the state
  // ends with `sessions`, and its other fields are those of the previous one.
  kLinkStates = 1,
  kEpochAnnouncement,
  kLogSubscription,
  kLogBatch,
  kLogSnapshot,
  kSubtreeReport,
  kTelemetryRequest,
  kTelemetryReport,
  kRootRequest,
  kRootReply,
  kFragment,
  kStatusQuery,
  kStatusUpdate,
  kAdmin,
  kJobs,     // The node passes it to the job layer.
  kRouting,  // The node passes it to the router.
  kDemand,   // The node passes it to the collector of statistics.
  kLinkProbe,
  kLinkStateDigest,
  kPlacementMemory,  // The node passes it to the admission of placements.
};

// A token that was sent over `link` in `epoch` or earlier may never be answered.
struct LinkLoss {
  LinkId link = 0;
  Epoch epoch = 0;
  bool operator==(const LinkLoss&) const = default;
};

// What one machine knows about its own links. Flooded to all machines.
struct LinkState {
  MachineId machine = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t version = 0;  // 0 means that nothing is known about the machine.
  bool has_resigned = false;  // The machine should not be the root; see Leadership::HasResigned.
  bool has_available_worker = false;
  bool has_busy_worker = false;          // It is not available, but may answer a token.
  bool has_awaited_worker = false;       // It is busy only with a call that its steps await.
  bool has_unresponsive_worker = false;  // Its reply is overdue. It only steers tokens.
  bool has_failing_experts = false;      // Its worker keeps raising, or a client has no model.
  bool has_probation_worker = false;     // It is failing, but may get further replicas as a trial.
  bool has_abandoned_load = false;       // Its worker is still in a load for an abandoned change.
  bool has_full_disk = false;            // It has refused a copy, and still lacks the space.
  bool has_stalled_disk = false;         // A sync of results has not ended for seconds.
  std::uint8_t silent_ports = 0;         // Bit p: the link of port p is down because it was silent.
  std::uint8_t exited_ports = 0;         // Bit p: that neighbor has no process; see ExitDetector.
  std::uint8_t suspected_ports = 0;      // Bit p: that link is still up, but has fallen silent.
  std::uint8_t held_down_ports = 0;      // Bit p: its cable keeps failing; see LinkDamper.
  std::uint8_t probation_ports = 0;      // Bit p: its connections keep ending; see LinkDamper.
  std::uint8_t unresponsive_ports = 0;   // Bit p: its LinkProbe is overdue. It only steers traffic.
  std::uint8_t delayed_ports = 0;  // Bit p: its detours or its tunnel cross an unresponsive link.
  std::uint8_t slow_backlog_ports = 0;  // Bit p: it has a backlog that drains, but slowly.
  std::uint8_t steady_backlog_ports =
      0;  // Bit p: its `backlog_rates` is not that of isolated stalls.
  std::array<std::uint32_t, kPortCount> sessions{};  // 0 for a link that is down.
  std::array<float, kPortCount> capacities{};        // Measured fraction of the nominal rate.
  float forwarding_capacity = 1;  // The fraction that the machine's CPU time allows on each link.
  ComputeLoad compute_load;
  // Empty, or for each port the latest epoch whose tokens may have lost a record on its link.
  std::vector<Epoch> loss_epochs;
  // The experts for which the worker keeps raising, if it is not failing as a whole. They still get
  // tokens, but this machine counts as no host of them.
  std::vector<LayerExpert> failing_experts;
  // Empty, or for each port the bytes per second of its unlimited link's recent backlogs, or 0.
  std::vector<float> backlog_rates;
  HostAddress host;
  std::vector<HostAddress> fenced_hosts;  // Those that etcd has rejected in any machine's epoch.
  // LinkStateDatabase relies on the order of the first four.
  HULMESH_FIELDS(machine, incarnation, version, sessions, has_resigned, has_available_worker,
                 has_busy_worker, has_awaited_worker, has_unresponsive_worker, has_failing_experts,
                 has_full_disk, has_stalled_disk, silent_ports, exited_ports, suspected_ports,
                 held_down_ports, probation_ports, unresponsive_ports, slow_backlog_ports,
                 steady_backlog_ports, capacities, forwarding_capacity, compute_load, loss_epochs,
                 host, fenced_hosts, has_probation_worker, has_abandoned_load, failing_experts,
                 delayed_ports, backlog_rates)
  bool operator==(const LinkState&) const = default;
  [[nodiscard]] float GetUsableCapacity(Port port) const {
    return std::min(capacities[port], forwarding_capacity);
  }
};

// The first message on a connection. The neighbor answers with the states and the epoch that
// differ.
struct LinkStateDigest {
  static constexpr auto kType = ControlMessageType::kLinkStateDigest;
  static constexpr int kMachinesPerHash = 16;
  std::vector<std::uint64_t> state_hashes;
  std::uint64_t epoch_hash = 0;  // As in EpochAnnouncement.
  HULMESH_FIELDS(state_hashes, epoch_hash)
};

// The neighbor answers a request at once.
struct LinkProbe {
  static constexpr auto kType = ControlMessageType::kLinkProbe;
  bool is_reply = false;
  HULMESH_FIELDS(is_reply)
};

struct MemberChange {
  MachineId machine = 0;
  MemberRecord record;
  HULMESH_FIELDS(machine, record)
};

// Flooded. On each link it precedes all records of its epoch. A neighbor that has the previous
// epoch gets a delta: a record without machines, and their changes.
struct EpochAnnouncement {
  static constexpr auto kType = ControlMessageType::kEpochAnnouncement;
  EpochRecord record;
  std::vector<MemberChange> changes;
  std::uint64_t hash = 0;  // Of the whole encoded record.
  HULMESH_FIELDS(record, changes, hash)
};

// From a child to its parent at the start of an epoch: send the log from `position` on.
struct LogSubscription {
  static constexpr auto kType = ControlMessageType::kLogSubscription;
  LogPosition position = 0;
  HULMESH_FIELDS(position)
};

struct LogBatchMessage {
  static constexpr auto kType = ControlMessageType::kLogBatch;
  ByteView batch;          // An encoded LogBatch.
  std::uint64_t hash = 0;  // Of `batch`. A frame's checksum does not cover the sender's memory.
  HULMESH_FIELDS(batch, hash)
};

// For a child whose position is before the batches that its parent still has.
struct LogSnapshotMessage {
  static constexpr auto kType = ControlMessageType::kLogSnapshot;
  ByteView snapshot;  // An encoded LogSnapshot.
  std::uint64_t hash = 0;
  HULMESH_FIELDS(snapshot, hash)
};

enum class ReportTopic : std::uint8_t { kDurability, kPlacement };

// Tells a parent how far a subtree is with the work that the log entry at `position` requires.
struct SubtreeReport {
  static constexpr auto kType = ControlMessageType::kSubtreeReport;
  ReportTopic topic = ReportTopic::kDurability;
  LogPosition position = 0;
  MachineRanges pending_machines;
  std::string error;  // Of the first machine that has failed.
  MachineRanges failed_machines;
  HULMESH_FIELDS(topic, position, pending_machines, error, failed_machines)
  bool operator==(const SubtreeReport&) const = default;
};

// Goes down the spanning tree, and asks for the loads of the latest committed step.
struct TelemetryRequest {
  static constexpr auto kType = ControlMessageType::kTelemetryRequest;
  std::uint32_t round = 0;
  HULMESH_FIELDS(round)
};

struct MachineTelemetry {
  MachineId machine = 0;
  StepTelemetry step;
  ComputeLoad compute_load;
  HULMESH_FIELDS(machine, step, compute_load)
};

struct TelemetryReport {
  static constexpr auto kType = ControlMessageType::kTelemetryReport;
  std::uint32_t round = 0;
  std::vector<MachineTelemetry> machines;
  HULMESH_FIELDS(round, machines)
};

// A client message that only the root can answer. It is sent again in each epoch until answered.
struct RootRequest {
  static constexpr auto kType = ControlMessageType::kRootRequest;
  std::uint64_t request_id = 0;
  ByteView client_message;
  HULMESH_FIELDS(request_id, client_message)
};

// Says where the RootReply to a RootRequest goes.
struct Requester {
  MachineId machine = 0;
  std::uint64_t request_id = 0;
};

struct RootReply {
  static constexpr auto kType = ControlMessageType::kRootReply;
  std::uint64_t request_id = 0;
  ByteView client_message;
  HULMESH_FIELDS(request_id, client_message)
};

// The next bytes of a control message that is too large for one record.
struct Fragment {
  static constexpr auto kType = ControlMessageType::kFragment;
  bool is_last = false;
  ByteView bytes;
  HULMESH_FIELDS(is_last, bytes)
};

template <typename Message>
[[nodiscard]] Bytes EncodeControlMessage(const Message& message) {
  return Encode(Message::kType, message);
}

}  // namespace hulmesh
