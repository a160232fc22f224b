#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/state_directory.h"
#include "operations/deployment/deployment.h"

// Planned changes of this host's etcd members, while the cluster serves. `executable` is the
// `hulmesh` program. The functions throw Error at `deadline`, and can then be repeated. The process
// must ignore SIGPIPE.
namespace hulmesh {

// Assigns `member` to this host, unless etcd would lose its quorum meanwhile. Its next process here
// removes the old one from etcd.
void AssignEtcdMember(const StateDirectory& state_directory, int member);
// Deletes the directories of the stopped members that have moved to other hosts. Returns those
// whose data it keeps, because their successors have not been seen in a quorum.
[[nodiscard]] std::vector<int> RemoveMovedEtcdMembers(const StateDirectory& state_directory,
                                                      const Deployment& deployment);
// Starts the member unless it runs, and waits until it is healthy.
void StartEtcdMember(const StateDirectory& state_directory, int member,
                     const std::filesystem::path& executable, Time deadline);
// Waits until the other members are healthy, hands the leadership to one of them, and restarts the
// member with this host's credentials, or has its service manager do so. If it cannot signal the
// member, it asks the operator for the restart through `report_progress`.
void RestartEtcdMember(const StateDirectory& state_directory, int member,
                       const std::filesystem::path& executable, Time deadline,
                       const std::function<void(const std::string&)>& report_progress);
// Starts the member if RestartEtcdMember was interrupted after stopping it.
void FinishEtcdMemberRestart(const StateDirectory& state_directory, int member,
                             const std::filesystem::path& executable, Time deadline);

}  // namespace hulmesh
