#pragma once

#include <span>
#include <string>

#include "io/state_directory.h"

namespace hulmesh {

// How long a host waits for others that start at the same time.
inline constexpr Duration kRestartGracePeriod = std::chrono::seconds(5);

struct Readiness {
  bool is_host_serving = false;  // Each node of this host serves.
  std::string deficit;           // Empty if the cluster is complete; otherwise what is missing.
  bool has_miswired_cable = false;
};

// Waits up to kRestartGracePeriod for this host's newly started etcd members to join, if another
// member runs or `expects_other_hosts`. Until then, the cluster cannot lose another member.
void WaitForNewEtcdMembers(const StateDirectory& state_directory, std::span<const int> members,
                           bool expects_other_hosts);

// Waits until the cluster is complete: this host's etcd members are healthy, and each of its nodes
// serves, with all its links and all machines, in one epoch. Returns earlier after `timeout`, when
// this host has served for `grace_period`, or when it serves with a miswired cable. Throws Error if
// a process of this host ends. With `executable`, it starts the members that turn out to belong
// here. A host without machines waits only for `joining_members`, since the others may start later.
[[nodiscard]] Readiness WaitUntilServing(
    const StateDirectory& state_directory, Duration timeout, Duration grace_period,
    std::vector<int> joining_members, const std::filesystem::path& executable = "/proc/self/exe");

// For a cluster of one host. Returns false at once if no node or no quorum of etcd runs.
[[nodiscard]] bool WaitUntilAnyNodeServes(const StateDirectory& state_directory, Duration timeout);

}  // namespace hulmesh
