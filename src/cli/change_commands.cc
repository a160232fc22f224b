#include <fmt/format.h>

#include <csignal>

#include "base/check.h"
#include "cli/command_registry.h"
#include "io/clock.h"
#include "operations/cluster/credential_rotation.h"
#include "operations/cluster/etcd_changes.h"
#include "operations/cluster/etcd_recovery.h"
#include "operations/cluster/state_changes.h"
#include "operations/deployment/deployment.h"

namespace hulmesh {
namespace {

struct ChangeArguments {
  std::filesystem::path state_directory;
  int timeout_seconds = 600;
  std::filesystem::path credentials_directory;
  std::vector<std::string> ignored_hosts;
  int member = 0;
  bool only_prepares = false;
  bool accepts_loss = false;
};

void AddTimeoutOption(CLI::App& command, ChangeArguments& arguments) {
  command.add_option("--timeout", arguments.timeout_seconds, "Seconds for the whole change")
      ->check(CLI::PositiveNumber);
}

CommandRunner MakeRunner(std::shared_ptr<ChangeArguments> arguments,
                         void (*run)(const ChangeArguments&)) {
  return [arguments = std::move(arguments), run] {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);  // For the connections to etcd.
    run(*arguments);
    return 0;
  };
}

void RunRotate(const ChangeArguments& arguments) {
  const std::vector<std::string> absent_hosts = RotateCredentials(
      arguments.state_directory, {.credentials_directory = arguments.credentials_directory,
                                  .timeout = std::chrono::seconds(arguments.timeout_seconds),
                                  .ignored_hosts = arguments.ignored_hosts,
                                  .report_progress = [](const std::string& message) {
                                    fmt::print("{}\n", message);
                                    std::fflush(stdout);
                                  }});
  fmt::print("the cluster accepts only the new credentials\n");
  if (absent_hosts.empty()) return;
  fmt::print("hosts {} were absent; run this command on each that should return\n",
             fmt::join(absent_hosts, ", "));
}

void RunMoveEtcd(const ChangeArguments& arguments) {
  const Time deadline = ReadClock() + std::chrono::seconds(arguments.timeout_seconds);
  const StateDirectory state_directory(arguments.state_directory);
  std::ignore = LoadClusterConfig(state_directory);  // Throws before the directory is created.
  const StateLock lock(state_directory.GetRoot());
  AssignEtcdMember(state_directory, arguments.member);
  if (!arguments.only_prepares) {
    StartEtcdMember(state_directory, arguments.member, "/proc/self/exe", deadline);
  }
  const Deployment deployment = LoadDeployment(state_directory);
  if (deployment.GetLocalEtcdMembers().size() > 1) {
    fmt::print(stderr, "hulmesh: warning: etcd now loses its quorum with this host\n");
  }
  fmt::print("etcd member {} {} host {}\n", arguments.member,
             arguments.only_prepares ? "moves when `hulmesh etcd` starts it on" : "runs on",
             deployment.GetHostName(deployment.local_host_index));
}

void RunRecover(const ChangeArguments& arguments) {
  Require(arguments.accepts_loss, "--accept-loss is false, so nothing was changed");
  const EtcdRecoveryResult result = RecoverEtcd(arguments.state_directory);
  fmt::print(
      "etcd member {} has the outcomes before step {}; any later ones are lost\n"
      "the next step is {}; run `hulmesh up` here, and then on the other hosts\n",
      result.member, result.known_step_count, result.next_step);
}

CommandRunner DefineRotate(CLI::App& command) {
  command.description("Replace the credentials while the cluster serves");
  command.footer(
      "Run it on all hosts at the same time. It can be repeated after an interruption.\n\n"
      "Example:\n"
      "  hulmesh credentials --output new_keys    # once; copy the directory to each host\n"
      "  hulmesh rotate --state-dir /srv/mesh --credentials new_keys");
  const auto arguments = std::make_shared<ChangeArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command
      .add_option("--credentials", arguments->credentials_directory,
                  "Directory written by `hulmesh credentials`")
      ->required();
  command.add_option("--ignore-host", arguments->ignored_hosts,
                     "A host that has an unfinished rotation and is gone for good");
  AddTimeoutOption(command, *arguments);
  return MakeRunner(arguments, RunRotate);
}

CommandRunner DefineMoveEtcd(CLI::App& command) {
  command.description("Move an etcd member to this host while the cluster serves");
  command.footer(
      "Its old host may be dead. The command can be repeated after an interruption.\n\n"
      "Example:\n  hulmesh move-etcd --state-dir /srv/mesh --member 1");
  const auto arguments = std::make_shared<ChangeArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_option("--member", arguments->member, "0, 1 or 2, as `hulmesh status` lists them")
      ->check(CLI::Range(0, kEtcdMemberCount - 1))
      ->required();
  command.add_flag("--prepare-only", arguments->only_prepares,
                   "Leave the start of `hulmesh etcd` to a service manager");
  AddTimeoutOption(command, *arguments);
  return MakeRunner(arguments, RunMoveEtcd);
}

CommandRunner DefineRecover(CLI::App& command) {
  command.description(
      "Continue from this host's etcd member after the other two have lost their data");
  command.footer(
      "Stop all hosts first. Step numbers skip ahead, so none is used twice.\n\n"
      "Example:\n  hulmesh recover --state-dir /srv/mesh --accept-loss");
  const auto arguments = std::make_shared<ChangeArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command
      .add_flag("--accept-loss", arguments->accepts_loss,
                "Confirm that all jobs end, and that the latest outcomes may be lost")
      ->required();
  return MakeRunner(arguments, RunRecover);
}

const CommandRegistration kRotateRegistration("rotate", DefineRotate);
const CommandRegistration kMoveEtcdRegistration("move-etcd", DefineMoveEtcd);
const CommandRegistration kRecoverRegistration("recover", DefineRecover);

}  // namespace
}  // namespace hulmesh
