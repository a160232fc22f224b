#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/state_directory.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/port_probe.h"

namespace hulmesh {

struct EtcdMemberHealth {
  int member = 0;
  bool is_leader = false;
  std::string member_id;  // etcd's own, in decimal. Empty if the member has not answered.
  std::string
      error;  // Empty if the member answers, knows a leader and has no alarm or corrupt data.

  [[nodiscard]] bool IsHealthy() const { return error.empty(); }
};

// Returns whether the member belongs to this host's etcd, and applies a new entry that a quorum has
// synced. It changes no key. The process must ignore SIGPIPE.
[[nodiscard]] bool CompletesQuorumWrite(const StateDirectory& state_directory,
                                        const Deployment& deployment, int member);

// Returns false if the host has no member, or etcd answers and lists none of them, as after a
// recovery. The process must ignore SIGPIPE.
[[nodiscard]] bool MayHaveEtcdVoter(const StateDirectory& state_directory, int host_index);

// Asks `members` in parallel, for what needs neither a disk nor a quorum. One that is paused or
// unreachable takes 2 to 4 s.
[[nodiscard]] std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory,
                                                           std::span<const int> members);
// The same for all members.
[[nodiscard]] std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory);

// Gives an error to each member that fails CompletesQuorumWrite, and to a leader with a slow disk.
// That takes up to 6 s.
[[nodiscard]] std::vector<EtcdMemberHealth> MarkStalledEtcdMembers(
    const StateDirectory& state_directory, std::vector<EtcdMemberHealth> members);

// If one of `stopping_members` leads, and another member is healthy, makes that one the leader,
// which spares the cluster an election. Returns the new leader. Throws IoError if etcd refuses.
std::optional<int> TransferEtcdLeadership(const StateDirectory& state_directory,
                                          const std::vector<EtcdMemberHealth>& members,
                                          std::span<const int> stopping_members);

// Throws IoError unless each healthy member outside `stopping_members` completes a
// write through a leader among them. A member counts as healthy even if its disk is stalled. The
// caller checks the number of healthy members, and transfers the leadership first.
void RequireEtcdQuorumWithout(const StateDirectory& state_directory,
                              const std::vector<EtcdMemberHealth>& members,
                              std::span<const int> stopping_members);

}  // namespace hulmesh
