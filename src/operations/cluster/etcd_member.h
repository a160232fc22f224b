#pragma once

#include <filesystem>
#include <string_view>

#include "io/state_directory.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {

// How long a member may take to rejoin, or to start from recovered data.
inline constexpr Duration kEtcdStartTimeout = std::chrono::seconds(120);

// Begins a line of the member's log before which all messages are obsolete.
inline constexpr std::string_view kEtcdStartPrefix = "hulmesh starts etcd";

// Creates the directories of this host's members in a new state directory. A host with all three
// creates their cluster if `creates_cluster` is true.
void PrepareEtcdMembers(const StateDirectory& state_directory, const Deployment& deployment,
                        bool creates_cluster);
// Lets this host's members that have never run create a cluster, as in etcd_pairing.h.
void AllowClusterCreation(const StateDirectory& state_directory, const Deployment& deployment);
// Returns whether the member has never run, and has not found that it replaces another one.
[[nodiscard]] bool IsNewEtcdMember(const StateDirectory& state_directory, int member);
// Deletes the data of a member that is not running. A symbolic link to it stays, as do foreign
// files there.
void WipeEtcdMember(const StateDirectory& state_directory, int member);

// Returns whether a quorum lacks the id of the member's data. That data then never runs again,
// since two removed members would be a quorum of their own.
bool DetectRemovedEtcdMember(const StateDirectory& state_directory, int member);
// In that case, calls ImportOutcomesOfOldMember, and throws Error with the remedy.
void RequireUnremovedEtcdMember(const StateDirectory& state_directory, int member,
                                const std::filesystem::path& executable = "/proc/self/exe");
// Returns whether the member's current data has been found to be removed.
[[nodiscard]] bool IsMarkedAsRemoved(const StateDirectory& state_directory, int member);

// Returns whether the member's latest process was started by a service manager, and not by `up`.
[[nodiscard]] bool IsEtcdMemberSupervised(const StateDirectory& state_directory, int member);
// Returns whether that process has loaded other credentials than this host has now.
[[nodiscard]] bool HasOutdatedCredentials(const StateDirectory& state_directory, int member);

// Turns the calling process into the member. A member that has lost its data has forgotten its
// votes, so it first has the other two remove it and add it under a new identity. The member of a
// new state directory cannot tell whether it has; it waits for their quorum, or creates a cluster
// with them after AllowClusterCreation.
[[noreturn]] void RunEtcdMember(const StateDirectory& state_directory, int member);
// Turns the calling process into the member, and makes that the only one of its cluster. It listens
// on nothing but its Unix socket, saves a snapshot after every second entry, and ends with its
// parent.
[[noreturn]] void RunIsolatedEtcdMember(const StateDirectory& state_directory, int member);

}  // namespace hulmesh
