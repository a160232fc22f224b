#pragma once

#include <filesystem>

#include "base/types.h"
#include "io/state_directory.h"

namespace hulmesh {

struct EtcdRecoveryResult {
  int member = 0;
  std::uint64_t known_step_count = 0;  // The member had the outcomes of this many steps.
  StepId next_step = 0;
};

// Makes the only etcd member that still has its data, which is on this host and stopped, the first
// of a new quorum; see commit/log_recovery.h. It works on a copy of the data and then exchanges the
// two, so a crash changes nothing. Throws Error if another member runs or has data on this host.
// The process must ignore SIGPIPE.
EtcdRecoveryResult RecoverEtcd(const StateDirectory& state_directory,
                               const std::filesystem::path& executable = "/proc/self/exe");

// Precedes a move of `member` to this host, while both others are healthy. Records in etcd that the
// member has voted in no quorum that a recovery has omitted, so ImportOutcomesOfOldMember need not
// read its data, which may be corrupt. Throws Error. The process must ignore SIGPIPE.
void RecordCurrentEtcdMember(const StateDirectory& state_directory, int member);

// Precedes each deletion of the data of a stopped member that etcd has removed, and each advice to
// delete it. Two old members may have decided steps that a recovery lacks; this copies their
// outcomes to the cluster's etcd. Throws Error if that fails. The process must ignore SIGPIPE.
void ImportOutcomesOfOldMember(const StateDirectory& state_directory, int member,
                               const std::filesystem::path& executable = "/proc/self/exe");

// The same for all stopped members of a state directory that no member will run from again.
void ImportOutcomesOfStoppedMembers(const StateDirectory& state_directory,
                                    const std::filesystem::path& executable = "/proc/self/exe");

}  // namespace hulmesh
