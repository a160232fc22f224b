#pragma once

#include <thread>

#include "io/state_directory.h"

namespace hulmesh {

// Returns a thread that waits until the starting `member` has a quorum, clears the space alarms
// that an earlier release has left, and runs VerifyEtcdDatabase until that has a verdict. It
// repeats this after each snapshot from the leader.
[[nodiscard]] std::jthread StartEtcdMemberChecks(const StateDirectory& state_directory, int member);

}  // namespace hulmesh
