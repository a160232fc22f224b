#pragma once

#include <string>
#include <thread>
#include <vector>

#include "io/state_directory.h"

namespace hulmesh {

// Returns a thread that reissues the certificate of etcd member `member` whenever a route gets a
// source address that it lacks. `certified_ips` are the addresses that it has now.
[[nodiscard]] std::jthread StartIdentityRenewal(const StateDirectory& state_directory, int member,
                                                std::vector<std::string> certified_ips);

}  // namespace hulmesh
