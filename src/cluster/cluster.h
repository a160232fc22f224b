#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cluster/node_probe.h"
#include "io/state_directory.h"
#include "runtime/deployment.h"
#include "topology/cluster_config.h"

// Starts and stops the processes of a cluster on this host.
namespace hulmesh {

enum class LaunchStage : std::uint8_t { kPrepared, kSpawned, kServing };

struct LaunchOptions {
  // The `hulmesh` program, which runs the nodes. A test program must name it.
  std::filesystem::path executable = "/proc/self/exe";
  // By default a new cluster gets a random loopback address of its own, and free ports on it.
  std::optional<Deployment> deployment;
  // Credentials to copy into a new state directory. Required with several hosts.
  std::filesystem::path credentials_directory;
  LaunchStage last_stage = LaunchStage::kServing;
  Duration timeout = std::chrono::seconds(120);
};

// Starts etcd and one process per machine, and returns when all machines serve in one epoch. A
// directory that holds a stopped cluster keeps its data and must have the same `config`. Throws
// Error with one line that names the cause. No process remains after a failure, or if the caller is
// interrupted or killed before the function returns.
void StartCluster(const StateDirectory& state_directory, const ClusterConfig& config,
                  const LaunchOptions& options = {});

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
