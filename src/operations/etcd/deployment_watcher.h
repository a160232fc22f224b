#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "operations/etcd/etcd_gateway.h"
#include "operations/etcd/member_announcer.h"

namespace hulmesh {

// Follows the changes of a cluster of several hosts for one node, on a thread of its own. One node
// of each host polls etcd and updates deployment.json, and all of them watch that file. While
// it cannot be written, each node polls.
class DeploymentWatcher {
 public:
  // Between two checks of deployment.json.
  static constexpr Duration kFileInterval = std::chrono::milliseconds(500);

  // The references must outlive the watcher. The process must ignore SIGPIPE. `machine`
  // tells the watchers of a host apart; on a host without nodes it is above all machines.
  DeploymentWatcher(const StateDirectory& state_directory, const ClusterConfig& config,
                    const Deployment& deployment, MachineId machine);

  // Returns the deployment if it has changed since the previous call. Usually one atomic load.
  [[nodiscard]] std::optional<Deployment> TakeChange();
  // Makes this node's settings those against which new hosts are checked. Only the first call has
  // an effect.
  void RequestSettingsPublication();
  // Returns whether ConfirmSettings has been called.
  [[nodiscard]] bool HasServed() const { return has_served_; }
  // Returns whether the node may write the log. RequestSettingsPublication starts the checks.
  [[nodiscard]] bool AreSettingsAccepted() const { return has_served_ || has_matching_settings_; }
  // Call it once the node serves, which shows that it has the settings of the root, and that
  // etcd holds the cluster of its data.
  void ConfirmSettings();

 private:
  void WatchDeployment(const std::stop_token& stop_token);
  void LogWarningOnce(const std::string& message);
  // Returns whether etcd has answered, with no record of the settings or with one that this host's
  // may replace. A different one is replaced.
  bool TryCheckSettings();
  void TryPublishSettings();
  void SaveSettingsConfirmation();
  [[nodiscard]] EtcdGateway& GetGateway();
  [[nodiscard]] ClusterConfig ReadRecordedSettings();
  void ReloadFile();
  void AdoptDeployment(const Deployment& deployment);
  void AdoptUnsavedDeployment(const Deployment& deployment);
  // Returns whether this node polls for its host now. With `is_due`, the host's poller does so
  // before its interval has passed.
  [[nodiscard]] bool ClaimPoll(bool is_due);
  void PollEtcd();
  void SearchForMovedMembers(int first_host);
  void ResolveEtcdHosts();
  void SynchronizeRecords();

  const StateDirectory& state_directory_;
  const ClusterConfig& config_;
  const MachineId machine_;

  // Only the thread uses these.
  Deployment deployment_;
  std::filesystem::file_time_type file_time_;
  std::optional<EtcdGateway> gateway_;
  std::string version_;                 // Of the records that the file has.
  std::vector<std::string> peer_urls_;  // Of this host's members, as etcd has them.
  bool has_published_settings_ = false;
  int next_searched_host_ = 0;              // Or the next one that gets an announcement.
  EtcdAnnouncementListener announcements_;  // Open while this node polls and etcd does not answer.
  std::string latest_error_;

  std::mutex mutex_;
  std::condition_variable_any sleeper_;
  std::atomic<bool> has_settings_request_ = false;
  std::atomic<bool> has_served_;                     // On a single host, nothing waits for that.
  std::atomic<bool> has_matching_settings_ = false;  // As of the latest round of the thread.
  std::optional<Deployment> change_;
  std::atomic<bool> has_change_ = false;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
