#include "cli/command_registry.h"
#include "operations/cluster/cluster_processes.h"
#include "operations/cluster/etcd_member.h"
#include "operations/cluster/state_changes.h"

namespace hulmesh {
namespace {

struct EtcdArguments {
  std::filesystem::path state_directory;
  int member = 0;
  bool is_isolated = false;
};

CommandRunner DefineEtcd(CLI::App& command) {
  command.description("Run one of the cluster's three etcd members in the foreground");
  command.footer(
      "Example:\n"
      "  hulmesh up --state-dir /srv/mesh --torus 2x2x2 --prepare-only\n"
      "  hulmesh etcd --state-dir /srv/mesh --member 0");
  const auto arguments = std::make_shared<EtcdArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_option("--member", arguments->member, "0, 1 or 2")->required();
  command.add_flag(std::string(kIsolatedEtcdFlag), arguments->is_isolated)->group("");
  return [arguments]() -> int {
    RequireOwner(arguments->state_directory);
    if (arguments->is_isolated)
      RunIsolatedEtcdMember(arguments->state_directory, arguments->member);
    RunEtcdMember(StateDirectory(arguments->state_directory), arguments->member);
  };
}

const CommandRegistration kRegistration("etcd", DefineEtcd);

}  // namespace
}  // namespace hulmesh
