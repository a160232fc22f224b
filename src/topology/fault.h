#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "topology/cluster_config.h"

namespace hulmesh {

enum class FaultKind : std::uint8_t {
  kKill,
  kPause,
  kResume,
  kRestart,
  kSlowLink,
  kCutLink,
  kRestoreLink,
};

struct Fault {
  FaultKind kind = FaultKind::kKill;
  MachineId machine = kNoMachine;
  std::optional<int> etcd_member;  // If set, the target of a process fault in place of `machine`.
  Port port = 0;                   // For link faults.
  double fraction = 0.1;           // For kSlowLink: the remaining part of the nominal rate.
  bool is_one_way = false;         // A link fault affects only what `machine` sends.
  bool wipes_disk = false;         // For kRestart.

  [[nodiscard]] bool IsLinkFault() const { return kind >= FaultKind::kSlowLink; }
  // Returns the part of the nominal rate that a link fault leaves.
  [[nodiscard]] double GetLinkFraction() const;
  // Returns the one or two directed links on which a link fault acts, that of `machine` first.
  [[nodiscard]] std::vector<LinkId> ListLinks(const Topology& topology) const;
};

// Converts between kinds and "kill", "pause", "resume", "restart", "slow_link", "cut_link" and
// "restore_link". Parsing throws InvalidArgument.
[[nodiscard]] FaultKind ParseFaultKind(std::string_view text);
[[nodiscard]] std::string_view FormatFaultKind(FaultKind kind);

using FaultFields = std::map<std::string, std::string, std::less<>>;

// Splits "step=8,kind=kill,machine=40" into its fields. A key without a value, as in "wipe", gets
// the value "true". Throws InvalidArgument.
[[nodiscard]] FaultFields SplitFaultFields(std::string_view text);
// Accepts kind, machine, etcd_member, direction, fraction, one_way and wipe; the caller removes its
// own fields first. Throws InvalidArgument for a missing, unknown or inapplicable field.
[[nodiscard]] Fault ParseFault(const FaultFields& fields);
// Returns text that SplitFaultFields and ParseFault convert back to `fault`.
[[nodiscard]] std::string FormatFault(const Fault& fault);

// Throws InvalidArgument if the cluster has no such target, or a fraction meets unlimited links.
void ValidateFault(const Fault& fault, const ClusterConfig& config);

}  // namespace hulmesh
