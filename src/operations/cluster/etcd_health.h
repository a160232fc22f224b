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

// A read that needs a quorum passes from the member to its leader and back, and waits until the
// member has applied all committed entries. The process must ignore SIGPIPE.
[[nodiscard]] bool CompletesQuorumRead(const StateDirectory& state_directory,
                                       const Deployment& deployment, int member,
                                       std::chrono::milliseconds timeout = kConnectionTimeout);

// Asks `members` in parallel. One that is paused or unreachable takes about 1 s.
[[nodiscard]] std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory,
                                                           std::span<const int> members);
// The same for all members.
[[nodiscard]] std::vector<EtcdMemberHealth> ReadEtcdHealth(const StateDirectory& state_directory);

// If all `members` are healthy, gives an error to a follower that does not apply the leader's
// entries, as with a stalled disk, or to a leader with a slow disk. That takes about 2 s. Blocks
// SIGPIPE in the calling thread.
[[nodiscard]] std::vector<EtcdMemberHealth> MarkStalledEtcdMembers(
    const StateDirectory& state_directory, std::vector<EtcdMemberHealth> members);

// If one of `stopping_members` leads, and another member is healthy, makes that one the leader,
// which spares the cluster an election. Returns the new leader. Throws IoError if etcd refuses.
std::optional<int> TransferEtcdLeadership(const StateDirectory& state_directory,
                                          const std::vector<EtcdMemberHealth>& members,
                                          std::span<const int> stopping_members);

// Throws IoError unless each healthy member outside `stopping_members` completes a linearizable
// read through a leader among them. A member counts as healthy even if its disk is stalled. The
// caller checks the number of healthy members, and transfers the leadership first.
void RequireEtcdQuorumWithout(const StateDirectory& state_directory,
                              const std::vector<EtcdMemberHealth>& members,
                              std::span<const int> stopping_members);

}  // namespace hulmesh
