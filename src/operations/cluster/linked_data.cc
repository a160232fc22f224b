#include "operations/cluster/linked_data.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/serialization.h"
#include "io/files.h"
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {
namespace {

namespace fs = std::filesystem;

// A reference has the absolute path of a link, and the hash of that path in its name.
constexpr std::string_view kReferencePrefix = "hulmesh_reference_";

// Returns `link_path` with its ancestors resolved, which is the same for all names of the link.
fs::path ResolveParent(const fs::path& link_path) {
  return fs::canonical(link_path.parent_path()) / link_path.filename();
}

void AddReference(const fs::path& link_path) {
  const std::string text = ResolveParent(link_path);
  const fs::path path =
      link_path / fmt::format("{}{:016x}", kReferencePrefix, HashBytes(Encode(text)));
  if (!fs::exists(path)) WritePrivateFile(path, text);
}

void DetachLink(const fs::path& path) {
  if (!fs::is_symlink(path) || !fs::is_directory(path)) return;
  bool is_shared = false;
  for (const auto& entry : fs::directory_iterator(path)) {
    if (!entry.path().filename().native().starts_with(kReferencePrefix)) continue;
    const fs::path other_link = ReadWholeFile(entry.path());
    std::error_code ignored;
    // After a rename or a deletion of its state directory, the other link is absent.
    if (fs::equivalent(other_link, path, ignored) &&
        !fs::equivalent(other_link.parent_path(), path.parent_path())) {
      is_shared = true;
      fmt::print(stderr, "hulmesh: the data behind {} stays, because {} links to it too\n",
                 path.native(), other_link.native());
    } else {
      fs::remove(entry.path());
    }
  }
  if (is_shared) fs::remove(path);
}

}  // namespace

void AddLinkedDataReferences(const StateDirectory& state_directory, const fs::path& data_path) {
  fs::path path = state_directory.GetRoot();
  try {
    for (const fs::path& name : data_path.lexically_relative(path)) {
      path /= name;
      if (fs::is_symlink(path)) AddReference(path);
    }
  } catch (const std::exception&) {
    // The next start repeats it. Another process of the host may also be writing the same file.
  }
}

std::exception_ptr DetachLinkedData(const StateDirectory& state_directory) {
  std::exception_ptr error;
  const auto try_detach = [&](const fs::path& path) {
    try {
      DetachLink(path);
    } catch (const std::exception&) {
      if (!error) error = std::current_exception();
    }
  };
  // The outer links go first, so that no inner one of another state directory is changed.
  try_detach(state_directory.GetMachinesRoot());
  for (const MachineId machine : ListLocalMachines(state_directory)) {
    try_detach(state_directory.GetMachineDirectory(machine));
    try_detach(state_directory.GetDataDirectory(machine));
  }
  try_detach(state_directory.GetEtcdRoot());
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    try_detach(state_directory.GetEtcdDirectory(member));
    try_detach(GetEtcdDataPath(state_directory, member));
  }
  return error;
}

}  // namespace hulmesh
