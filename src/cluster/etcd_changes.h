#pragma once

#include <filesystem>

#include "base/types.h"
#include "io/state_directory.h"

// Planned changes of this host's etcd members, while the cluster serves. `executable` is the
// `hulmesh` program. The functions throw Error at `deadline`, and can then be repeated. The process
// must ignore SIGPIPE.
namespace hulmesh {

// Assigns `member` to this host, unless etcd would lose its quorum meanwhile. Its next process here
// removes the old one from etcd.
void AssignEtcdMember(const StateDirectory& state_directory, int member);
// Starts the member unless it runs, and waits until it is healthy.
void StartEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable, Time deadline);
// Waits until the other members are healthy, hands the leadership to one of them, and restarts the
// member, or has its service manager do so.
void RestartEtcdMember(const StateDirectory& state_directory, int member,
                       const std::filesystem::path& executable, Time deadline);

}  // namespace hulmesh
