#include "cli/command_registry.h"
#include "operations/cluster/fault_injection.h"

namespace hulmesh {
namespace {

struct FaultArguments {
  std::filesystem::path state_directory;
  FaultFields fields;
};

CommandRunner DefineFault(CLI::App& command) {
  command.description("Inject a fault into a cluster that was started with --allow-faults");
  command.footer(
      "Examples:\n"
      "  hulmesh fault --state-dir /tmp/mesh kill --machine 40\n"
      "  hulmesh fault --state-dir /tmp/mesh restart --machine 40 --wipe\n"
      "  hulmesh fault --state-dir /tmp/mesh slow_link --machine 17 --direction +x --fraction 0.1\n"
      "  hulmesh fault --state-dir /tmp/mesh pause --etcd-member 0");
  const auto arguments = std::make_shared<FaultArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  const auto add_option = [&](const char* name, const char* key, const char* description) {
    return command.add_option_function<std::string>(
        name, [=](const std::string& value) { arguments->fields[key] = value; }, description);
  };
  const auto add_flag = [&](const char* name, const char* key, const char* description) {
    command.add_flag_callback(
        name, [=] { arguments->fields[key] = "true"; }, description);
  };
  add_option("kind", "kind", "kill, pause, resume, restart, slow_link, cut_link or restore_link")
      ->required();
  add_option("--machine", "machine", "Index of the machine");
  add_option("--etcd-member", "etcd_member", "0, 1 or 2, in place of a machine");
  add_option("--direction", "direction", "The machine's link: +x, -x, +y, -y, +z or -z");
  add_option("--fraction", "fraction", "For slow_link: the remaining part of the rate (0.1)");
  add_flag("--one-way", "one_way", "Affect only what the machine sends on the link");
  add_flag("--wipe", "wipe", "For restart: delete the disk's contents first");
  return [arguments] {
    InjectFault(StateDirectory(arguments->state_directory), ParseFault(arguments->fields));
    return 0;
  };
}

const CommandRegistration kRegistration("fault", DefineFault);

}  // namespace
}  // namespace hulmesh
