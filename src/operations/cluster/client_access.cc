#include "operations/cluster/client_access.h"

#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include "io/file_descriptor.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

gid_t FindGroupId(const std::string& name) {
  const group* const entry = getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe)
  if (entry != nullptr) return entry->gr_gid;
  const std::optional<gid_t> number = ParseNumber<gid_t>(name);
  Require(number.has_value(), "--client-group='{}' is not a group of this host", name);
  return number.value_or(0);
}

}  // namespace

void ValidateClientGroup(const std::string& group) { std::ignore = FindGroupId(group); }

// The client sockets and the pid files are open to all who can reach them.
void SetClientAccess(const StateDirectory& state_directory, const std::string& group) {
  const gid_t group_id = group.empty() ? getegid() : FindGroupId(group);
  const auto set_access = [&](const std::filesystem::path& path, mode_t mode) {
    CheckSystemCall(chown(path.c_str(), -1, group_id), "give {} to group {}", path.native(),
                    group_id);
    CheckSystemCall(chmod(path.c_str(), group.empty() ? mode & S_IRWXU : mode),
                    "set the mode of {}", path.native());
  };
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    set_access(state_directory.GetMachineDirectory(machine), 0750);
  }
  set_access(state_directory.GetConfigPath(), 0640);
  set_access(state_directory.GetDeploymentPath(), 0640);
  set_access(state_directory.GetMachinesRoot(), 0750);
  set_access(state_directory.GetRoot(), 0750);
}

}  // namespace hulmesh
