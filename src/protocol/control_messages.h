#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/machine_set.h"
#include "base/serialization.h"
#include "protocol/outcome.h"
#include "topology/placement.h"

// Messages between the control planes of machines: one ControlMessageType byte and the fields.
namespace hulmesh {

enum class ControlMessageType : std::uint8_t {
  kLinkStates = 1,
  kEpochAnnouncement,
  kOutcomeSubscription,
  kOutcomeAnnouncement,
  kReport,
  kProgress,
  kGuidance,
  kDispatchBarrier,
  kPlacementPreparation,
  kRootRequest,
  kRootReply,
};

// What one machine knows about its own links. Flooded to all machines.
struct LinkState {
  MachineId machine = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t version = 0;  // 0 means that nothing is known about the machine.
  bool has_resigned = false;  // The machine could not reach etcd and should not be the root.
  std::array<std::uint32_t, kPortCount> sessions{};  // 0 for a link that is down.
  std::array<float, kPortCount> capacities{};        // Measured fraction of the nominal rate.
  std::uint32_t under_replicated_count = 0;
  HULMESH_FIELDS(machine, incarnation, version, has_resigned, sessions, capacities,
                 under_replicated_count)
  bool operator==(const LinkState&) const = default;
};

struct LinkStates {
  static constexpr auto kType = ControlMessageType::kLinkStates;
  std::vector<LinkState> states;
  HULMESH_FIELDS(states)
};

// One machine in an epoch. Bit p of a mask denotes port p.
struct MemberRecord {
  std::uint64_t incarnation = 0;  // 0 if the machine is not a member.
  std::uint8_t live_ports = 0;
  std::uint8_t slow_ports = 0;  // Control traffic avoids these where it can.
  HULMESH_FIELDS(incarnation, live_ports, slow_ports)
  bool operator==(const MemberRecord&) const = default;
};

// A membership, as recorded in etcd.
struct EpochRecord {
  Epoch epoch = 0;
  MachineId root = kNoMachine;
  std::uint64_t base_step_count = 0;  // Steps decided before this epoch.
  Epoch placement_version = 0;        // The epoch that installed the placement; 0 for the initial.
  std::vector<MemberRecord> machines;
  HULMESH_FIELDS(epoch, root, base_step_count, placement_version, machines)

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

// Flooded. On each link it precedes all records of its epoch.
struct EpochAnnouncement {
  static constexpr auto kType = ControlMessageType::kEpochAnnouncement;
  EpochRecord record;
  std::optional<PlacementRows> placement;  // Unless the neighbor is known to have it.
  HULMESH_FIELDS(record, placement)
};

// From a child to its parent at the start of an epoch: send all outcomes from `next_step`.
struct OutcomeSubscription {
  static constexpr auto kType = ControlMessageType::kOutcomeSubscription;
  StepId next_step = 0;
  HULMESH_FIELDS(next_step)
};

struct OutcomeAnnouncement {
  static constexpr auto kType = ControlMessageType::kOutcomeAnnouncement;
  ByteView outcome;  // An encoded Outcome.
  // If the receiver cannot get the previous outcome: OutcomeHistory::GetExpiredCalls at this one.
  std::vector<CallId> expired_calls;
  HULMESH_FIELDS(outcome, expired_calls)
};

enum class ReportKind : std::uint8_t {
  kPlanning,   // `counts` is the planners' report. Round 0 also announces the submission.
  kDelivered,  // Two-call mode: all tokens have reached their experts.
  kFinished,   // `items` are RankResults.
  kTelemetry,  // From all members after an outcome. `items` are MachineTelemetry.
  kHistory,    // From all members, once they have `round` * kHistoryReportInterval outcomes.
  kPlacement,  // From all members; `key.sequence` is PlacementPreparation::proposal.
};

inline constexpr std::uint64_t kHistoryReportInterval = 32;

struct ReportId {
  CallId key;
  ReportKind kind = ReportKind::kPlanning;
  std::uint32_t round = 0;
  HULMESH_FIELDS(key, kind, round)
  auto operator<=>(const ReportId&) const = default;
};

// Counts that are mostly small or zero, encoded as varints with runs of zeros.
struct PackedCounts {
  Bytes bytes;
  HULMESH_FIELDS(bytes)

  [[nodiscard]] static PackedCounts Pack(std::span<const std::uint32_t> counts);
  // Adds the counts to `sums`, which grows as needed. Throws CorruptData.
  void AddTo(std::vector<std::uint32_t>& sums) const;
};

// The merged contributions of `ranks`, sent up the spanning tree once a subtree is complete.
struct Report {
  static constexpr auto kType = ControlMessageType::kReport;
  ReportId id;
  MachineSet world;  // All ranks that must contribute, if they are members.
  MachineSet ranks;
  std::uint16_t layer = 0;
  bool is_two_call = false;
  bool is_after_barrier = false;          // One of `ranks` has passed the dispatch barrier.
  bool awaits_guidance = false;           // One of `ranks` cannot finish without guidance.
  Duration::rep timeout_nanoseconds = 0;  // Until the earliest deadline of `ranks`.
  std::string error;                      // The first reason to fail the step.
  PackedCounts counts;                    // Added element by element.
  Bytes items;                            // Concatenated.
  HULMESH_FIELDS(id, world, ranks, layer, is_two_call, is_after_barrier, awaits_guidance,
                 timeout_nanoseconds, error, counts, items)
};

// A report without counts and items, sent straight to the root for an overdue subtree or an error.
struct Progress {
  static constexpr auto kType = ControlMessageType::kProgress;
  Report report;
  HULMESH_FIELDS(report)
};

struct GuidanceMessage {
  static constexpr auto kType = ControlMessageType::kGuidance;
  CallId key;
  bool needs_telemetry = false;
  bool is_after_barrier = false;  // A rank has passed the dispatch barrier in an earlier epoch.
  // A lower bound on the step's duration, from its busiest expert. 0 on unlimited links.
  std::uint32_t minimum_microseconds = 0;
  ByteView content;
  HULMESH_FIELDS(key, needs_telemetry, is_after_barrier, minimum_microseconds, content)
};

struct DispatchBarrier {
  static constexpr auto kType = ControlMessageType::kDispatchBarrier;
  CallId key;
  HULMESH_FIELDS(key)
};

struct PlacementPreparation {
  static constexpr auto kType = ControlMessageType::kPlacementPreparation;
  std::uint32_t proposal = 0;
  PlacementRows rows;
  HULMESH_FIELDS(proposal, rows)
};

// A client message that only the root can answer. It is sent again in each epoch until answered.
struct RootRequest {
  static constexpr auto kType = ControlMessageType::kRootRequest;
  std::uint64_t request_id = 0;
  ByteView client_message;
  HULMESH_FIELDS(request_id, client_message)
};

struct RootReply {
  static constexpr auto kType = ControlMessageType::kRootReply;
  std::uint64_t request_id = 0;
  ByteView client_message;
  HULMESH_FIELDS(request_id, client_message)
};

template <typename Message>
[[nodiscard]] Bytes EncodeControlMessage(const Message& message) {
  return Encode(Message::kType, message);
}

}  // namespace hulmesh
