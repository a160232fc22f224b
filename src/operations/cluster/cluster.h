#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/state_directory.h"
#include "operations/cluster/node_probe.h"
#include "operations/deployment/deployment.h"
#include "topology/cluster_config.h"

// Starts and stops the processes of a cluster on this host.
namespace hulmesh {

enum class LaunchStage : std::uint8_t { kPrepared, kSpawned, kServing };

struct LaunchOptions {
  // The `hulmesh` program, which runs the nodes. A test program must name it.
  std::filesystem::path executable = "/proc/self/exe";
  // By default a new cluster gets a random loopback address of its own, and free ports on it.
  std::optional<Deployment> deployment;
  // Deployment::link_ips. If empty, an existing cluster keeps its own.
  std::vector<std::string> link_ips;
  // Deployment::client_group. If absent, an existing cluster keeps its own.
  std::optional<std::string> client_group;
  // Credentials to copy into a new state directory. Required with several hosts.
  std::filesystem::path credentials_directory;
  // On several hosts, a new state directory otherwise only joins a cluster whose etcd runs.
  bool may_create_cluster = false;
  bool has_settings_file = false;  // The requested settings are a copy of another host's.
  std::vector<std::string> flag_setting_keys;  // Of the settings given as flags.
  LaunchStage last_stage = LaunchStage::kServing;
  Duration timeout = std::chrono::seconds(120);
};

struct LaunchResult {
  std::size_t started_process_count = 0;
  std::string deficit;  // What the cluster lacks although this host serves; usually empty.
  // The keys of the settings in which a new directory took the running cluster's values.
  std::vector<std::string> adopted_settings;
};

// Starts those of this host's etcd members and nodes that do not run, and returns when all machines
// serve in one epoch. A directory that holds a cluster keeps its data; for it, the function also
// returns when this host serves without some machines or links. If it is stopped,
// `requested_config` may differ in the settings that are not fixed.
//
// Throws Error with one line that names the cause. After a failure, or if the caller is interrupted
// or killed, no process remains, unless others may depend on this host: processes ran before, or
// the cluster has several hosts and this one has served or been started before.
LaunchResult StartCluster(const StateDirectory& state_directory,
                          const ClusterConfig& requested_config, LaunchOptions options = {});

// Ends all processes of the cluster on this host and keeps its data. Returns their number.
int StopCluster(const StateDirectory& state_directory);

class ClusterGuard;

// A running cluster in a new directory under $TMPDIR. Its processes and files are removed on
// destruction, on SIGINT, SIGTERM and SIGHUP, and when the owning process dies in any other way.
class TemporaryCluster {
 public:
  explicit TemporaryCluster(const ClusterConfig& config, const LaunchOptions& options = {});
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster();

  [[nodiscard]] const StateDirectory& GetStateDirectory() const { return state_directory_; }

 private:
  StateDirectory state_directory_;
  std::unique_ptr<ClusterGuard> guard_;
};

}  // namespace hulmesh
