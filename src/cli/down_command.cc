#include <fmt/format.h>

#include <csignal>

#include "base/check.h"
#include "cli/command_registry.h"
#include "io/retry.h"
#include "operations/cluster/cluster_guard.h"
#include "operations/cluster/etcd_recovery.h"
#include "operations/monitor/stop_effects.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// It doubles with each attempt, since the root may be several long round trips away.
constexpr Timeout kMinStatusTimeout{2};
constexpr Timeout kMaxStatusTimeout{16};

struct DownArguments {
  std::filesystem::path state_directory;
  bool removes_files = false;
  bool requires_safety = false;
  int guard_removal = -1;
};

// Returns how long --if-safe waits for a verdict to change. Each new epoch counts the copies again,
// and an election or one late answer makes an etcd member look unhealthy for a moment.
Duration GetRetryTimeout(const Snapshot& snapshot) {
  if (snapshot.running_process_count == 0) return 2s;
  const std::optional<ClusterStatus>& status = snapshot.status;
  return status && status->result_counts && status->result_counts->repair_count == 0 ? 2s : 10s;
}

// Other hosts may go on serving. Tells the operator what they lose, and spares them an election.
void PrepareStop(const StateDirectory& state_directory, const DownArguments& arguments) {
  const bool requires_safety = arguments.requires_safety;
  if (!requires_safety && LoadDeployment(state_directory).host_ips.size() == 1) return;
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  const Time start = ReadClock();
  Snapshot snapshot;
  std::vector<std::string> effects;
  Timeout timeout = kMinStatusTimeout;
  RetryUntil(kNever, [&] {
    snapshot = TakeSnapshot(state_directory, timeout);
    timeout = std::min(2 * timeout, kMaxStatusTimeout);
    effects = ListStopEffects(snapshot, requires_safety && arguments.removes_files);
    return !requires_safety || effects.empty() || ReadClock() >= start + GetRetryTimeout(snapshot);
  });
  Require<Error>(!requires_safety || effects.empty(), "nothing was stopped, because {}",
                 fmt::join(effects, "; "));
  for (const std::string& effect : effects) fmt::print(stderr, "hulmesh: warning: {}\n", effect);
  const std::vector<int> members = snapshot.deployment.GetLocalEtcdMembers();
  const std::optional<int> leader =
      TransferEtcdLeadership(state_directory, snapshot.etcd_members, members);
  if (leader ||
      (requires_safety && (snapshot.has_running_etcd_member || arguments.removes_files))) {
    RequireEtcdQuorumWithout(state_directory, snapshot.etcd_members, members);
  }
  if (requires_safety && arguments.removes_files) ImportOutcomesOfStoppedMembers(state_directory);
  if (leader) fmt::print("etcd member {} has taken over as the leader\n", *leader);
}

// Directories named like a cluster's are deleted only next to its own files, one of which may be
// damaged. An operator also keeps a copy of cluster.json for spares, but without those of a host.
bool HoldsCluster(const StateDirectory& state_directory) {
  namespace fs = std::filesystem;
  try {
    if (!LoadDeployment(state_directory).host_ips.empty()) return true;
  } catch (const Error&) {
    // cluster.json decides.
  }
  try {
    std::ignore = LoadClusterConfig(state_directory);
    return fs::exists(state_directory.GetMachinesRoot()) &&
           fs::exists(state_directory.GetLogPath());
  } catch (const Error&) {
    return false;
  }
}

int RunDown(const DownArguments& arguments) {
  const StateDirectory state_directory(arguments.state_directory);
  if (arguments.guard_removal >= 0) {
    RunGuardProcess(state_directory, static_cast<Removal>(arguments.guard_removal));
    return 0;
  }
  Require(!arguments.removes_files || HoldsCluster(state_directory),
          "state directory {} holds no cluster, so nothing was removed",
          state_directory.GetRoot().native());
  Require(std::filesystem::is_directory(state_directory.GetRoot()),
          "state directory {} does not exist", state_directory.GetRoot().native());
  try {
    if (arguments.requires_safety || std::filesystem::exists(state_directory.GetConfigPath())) {
      PrepareStop(state_directory, arguments);
    }
  } catch (const Error& error) {
    if (arguments.requires_safety) throw;
    fmt::print(stderr, "hulmesh: warning: {}\n", error.what());
  }
  const int process_count =
      CleanUpCluster(state_directory, arguments.removes_files ? Removal::kAll : Removal::kNothing);
  fmt::print("stopped {} processes\n", process_count);
  return 0;
}

CommandRunner DefineDown(CLI::App& command) {
  command.description("Stop the cluster's processes on this host; `up` resumes with the same data");
  command.footer("Example:\n  hulmesh down --state-dir /tmp/mesh --remove");
  const auto arguments = std::make_shared<DownArguments>();
  AddStateDirectoryOption(command, arguments->state_directory);
  command.add_flag("--remove", arguments->removes_files, "Also delete the cluster's files");
  command.add_flag("--if-safe", arguments->requires_safety,
                   "Refuse to take away a quorum, an expert's last host or a result's last copy");
  command.add_option("--guard", arguments->guard_removal)->group("");  // See ClusterGuard.
  return [arguments] { return RunDown(*arguments); };
}

const CommandRegistration kRegistration("down", DefineDown);

}  // namespace
}  // namespace hulmesh
