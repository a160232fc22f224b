#pragma once

#include <algorithm>

#include "base/serialization.h"
#include "base/types.h"

// These types are stored in etcd, so a change needs a new format version.
namespace hulmesh {

using Microseconds = std::uint32_t;     // A duration, which saturates at 71 minutes.
using UnixMilliseconds = std::int64_t;  // A time on the root's wall clock, for display only.

[[nodiscard]] inline Microseconds ConvertToMicroseconds(Duration duration) {
  return std::clamp<std::int64_t>(duration / std::chrono::microseconds(1), 0, UINT32_MAX);
}

enum class ResourceKind : std::uint8_t {
  kLink,    // It transmits, or has no nominal rate and the network holds its bytes back.
  kWorker,  // It has a batch to answer, or it is a caller between its dispatch and its combine.
  kCpu,     // One of the node's threads runs, or waits for a CPU.
  kDisk,    // It writes or syncs.
  kRank,    // It has not made a dispatch that another rank has.
};

// A part of one machine, and how long it was busy.
struct BusyResource {
  Microseconds time = 0;
  MachineId machine = 0;
  ResourceKind kind = ResourceKind::kLink;
  Port port = 0;  // Of a link.
  HULMESH_FIELDS(time, machine, kind, port)
  auto operator<=>(const BusyResource&) const = default;  // The busier one is greater.
};

// Where a step has spent its time. The phases are those of the rank that finished last, and what
// they leave of `total` is the time before that rank could start.
struct StepTiming {
  static constexpr std::uint8_t kHasEpochChange = 1;  // An epoch ended while a rank had the call.
  // These say which of the last fields are stored. Format version 3 has neither.
  static constexpr std::uint8_t kHasBusiest = 2;
  static constexpr std::uint8_t kHasLabel = 4;
  static constexpr std::uint8_t kHasJobStart = 8;  // A rank has held the call until the job ran.
  static constexpr std::uint8_t kIsTwoCall = 16;
  static constexpr std::uint8_t kCommitsIteration = 32;  // `label` is the iteration's index.

  Microseconds total = 0;     // From the first rank's submission to the root's decision.
  Microseconds exchange = 0;  // From the rank's start until its tokens were finished.
  Microseconds backup = 0;    // From then until all its copies were confirmed.
  Microseconds report = 0;    // From then until the decision.
  MachineId last_rank = kNoMachine;
  std::uint8_t flags = 0;
  UnixMilliseconds decision_time = 0;
  BusyResource busiest;     // Of all machines, during the exchange and the backup.
  std::uint64_t label = 0;  // The caller's.
  void VisitFields(const auto& visitor) { VisitStoredFields(*this, visitor); }
  void VisitFields(const auto& visitor) const { VisitStoredFields(*this, visitor); }
  bool operator==(const StepTiming&) const = default;

  void AddResource(const BusyResource& resource) {
    if (resource.time > 0) flags |= kHasBusiest;
    if (resource.time > 0) busiest = std::max(busiest, resource);
  }
  void SetLabel(std::uint64_t value) {
    if (value != 0) flags |= kHasLabel;
    label = value;
  }
  [[nodiscard]] Microseconds GetStartTime() const {
    return std::max<std::int64_t>(0, std::int64_t{total} - exchange - backup - report);
  }
  // While a step is undecided, `total` and `report` end at the present.
  void AddElapsedTime(Duration elapsed) {
    total = ConvertToMicroseconds(std::chrono::microseconds(total) + elapsed);
    report = ConvertToMicroseconds(std::chrono::microseconds(report) + elapsed);
  }
  // `other` is of further ranks, and ends at the same time.
  void Merge(const StepTiming& other) {
    const StepTiming previous = *this;
    if (last_rank == kNoMachine || other.report <= report) *this = other;
    total = std::max(previous.total, other.total);
    flags = previous.flags | other.flags;
    busiest = std::max(previous.busiest, other.busiest);
  }

 private:
  static void VisitStoredFields(auto& self, const auto& visitor) {
    visitor(self.total, self.exchange, self.backup, self.report, self.last_rank, self.flags,
            self.decision_time);
    if ((self.flags & kHasBusiest) != 0) visitor(self.busiest);
    if ((self.flags & kHasLabel) != 0) visitor(self.label);
  }
};

}  // namespace hulmesh
