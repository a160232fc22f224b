#pragma once

#include <string>

#include "io/state_directory.h"

namespace hulmesh {

// Throws InvalidArgument unless `group` is the name or the number of a group.
void ValidateClientGroup(const std::string& group);

// Lets the members of `group` use the client sockets, and read the settings and the nodes' pid
// files. Credentials, results, logs, etcd and the admin sockets stay private. An empty `group`
// withdraws that. Throws IoError, for example if the caller is not in the group.
void SetClientAccess(const StateDirectory& state_directory, const std::string& group);

}  // namespace hulmesh
