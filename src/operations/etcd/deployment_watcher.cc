#include "operations/etcd/deployment_watcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"
#include "operations/etcd/deployment_records.h"
#include "operations/etcd/etcd_membership.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/settings_record.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// Keeps the polls of all hosts together near 20 a second, until the interval reaches its limit.
constexpr Duration kPollIntervalPerHost = 50ms;
constexpr Duration kMaxPollInterval = 5s;
constexpr int kSearchedHostsPerPoll = 32;

}  // namespace

DeploymentWatcher::DeploymentWatcher(const StateDirectory& state_directory,
                                     const ClusterConfig& config, const Deployment& deployment,
                                     MachineId machine)
    : state_directory_(state_directory),
      config_(config),
      machine_(machine),
      deployment_(deployment),
      has_served_(deployment.host_ips.size() == 1) {
  RequireUnreplacedHost(deployment);
  if (deployment.host_ips.size() == 1) return;
  thread_ = std::jthread([this](const std::stop_token& token) { WatchDeployment(token); });
}

std::optional<Deployment> DeploymentWatcher::TakeChange() {
  if (!has_change_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(mutex_);
  has_change_ = false;
  return std::exchange(change_, std::nullopt);
}

void DeploymentWatcher::RequestSettingsPublication() {
  if (has_settings_request_.exchange(true)) return;
  const std::lock_guard lock(mutex_);
  sleeper_.notify_one();
}

void DeploymentWatcher::ConfirmSettings() {
  has_served_ = true;
  const std::lock_guard lock(mutex_);
  sleeper_.notify_one();
}

void DeploymentWatcher::WatchDeployment(const std::stop_token& stop_token) {
  bool has_polled_since_serving = false;
  while (!stop_token.stop_requested()) {
    const bool had_settings_request = has_settings_request_;
    const bool had_served = has_served_;
    try {
      ReloadFile();
      // A node that begins to serve shows that etcd has a quorum, which an earlier poll may have
      // missed.
      const bool polls = ClaimPoll(had_served && !has_polled_since_serving && version_.empty());
      has_polled_since_serving |= had_served && polls;
      if (!had_served && (had_settings_request || (polls && deployment_.has_unchecked_settings))) {
        // Only a node that repeats the check in each round may rely on it.
        has_matching_settings_ = TryCheckSettings() && had_settings_request;
      }
      if (had_settings_request && !has_published_settings_ && had_served) {
        TryPublishSettings();
      }
      if (had_served) SaveSettingsConfirmation();
      if (polls) PollEtcd();
      ReloadFile();
    } catch (const std::exception& error) {
      LogWarningOnce(fmt::format("cannot follow the changes of hosts: {}", error.what()));
    }
    std::unique_lock lock(mutex_);
    sleeper_.wait_for(lock, stop_token, kFileInterval, [&] {
      return has_settings_request_ != had_settings_request || has_served_ != had_served;
    });
  }
}

void DeploymentWatcher::LogWarningOnce(const std::string& message) {
  if (std::exchange(latest_error_, message) != message) spdlog::warn("{}", message);
}

EtcdGateway& DeploymentWatcher::GetGateway() {
  if (gateway_) return *gateway_;
  return gateway_.emplace(ListEtcdAddresses(deployment_),
                          state_directory_.GetCredentialsDirectory(),
                          EtcdConnection::kTransferTimeout);
}

ClusterConfig DeploymentWatcher::ReadRecordedSettings() {
  Deployment deployment = deployment_;
  // Only a new host's name is checked. That of another may be an address that has changed since.
  if (!deployment.has_unchecked_settings) deployment.host_names.clear();
  return ReadClusterSettings(config_, deployment, GetGateway());
}

bool DeploymentWatcher::TryCheckSettings() {
  try {
    const ClusterConfig recorded = ReadRecordedSettings();
    // An existing directory may come from a backup, so it counts as a copied file.
    std::vector<std::string> keys =
        deployment_.has_copied_settings || !deployment_.has_unchecked_settings
            ? ListSettingsRequiringFlags(config_, recorded)
            : ListChangedSettings(config_, recorded);
    std::erase_if(keys,
                  [&](const auto& key) { return deployment_.explicit_setting_keys.contains(key); });
    if (!keys.empty() && !deployment_.has_unchecked_settings &&
        !GetGateway().ReadKeys(kRecoveredSettingsKey).empty()) {
      // The recovered record may be outdated, so it only protects the stored results.
      std::erase_if(keys, [unsafe_keys = ListWeakenedSettings(config_, recorded)](const auto& key) {
        return std::ranges::count(unsafe_keys, key) == 0;
      });
      Require(keys.empty(),
              "the recovered settings differ in {}; run `hulmesh down`, and `hulmesh up` with the "
              "flags of the intended values",
              fmt::join(keys, ", "));
    }
    Require(keys.empty(),
            "the cluster's settings differ in {}; run `hulmesh down`, and `hulmesh up` with "
            "only --state-dir and --settings with the cluster.json of another host with machines. "
            "To change a setting, add its flag; racks can change once this host has served",
            fmt::join(keys, ", "));
    // A record that lagged behind a served change would reject all hosts at the next start.
    if (!has_published_settings_ && has_settings_request_ &&
        !ListChangedSettings(config_, recorded).empty()) {
      PublishSettings(config_, deployment_, GetGateway());
      has_published_settings_ = true;
    }
    return true;
  } catch (const IoError&) {
    // The status reports an etcd that is down.
  } catch (const InvalidArgument& error) {
    LogWarningOnce(fmt::format("this host cannot have the root: {}", error.what()));
  }
  return false;
}

void DeploymentWatcher::TryPublishSettings() {
  try {
    PublishSettings(config_, deployment_, GetGateway());
    has_published_settings_ = true;
  } catch (const IoError&) {
    // The status reports an etcd that is down.
  }
}

void DeploymentWatcher::SaveSettingsConfirmation() {
  if (!deployment_.has_unchecked_settings && deployment_.explicit_setting_keys.empty()) return;
  bool had_explicit_settings = false;  // Only one node of the host sees them.
  UpdateDeployment(state_directory_, [&](Deployment& deployment) {
    had_explicit_settings = !deployment.explicit_setting_keys.empty();
    deployment.ConfirmSettings();
  });
  if (!had_explicit_settings) return;
  // This host may have recorded its previous settings, and then lost the election.
  if (!ListChangedSettings(config_, ReadRecordedSettings()).empty()) TryPublishSettings();
}

void DeploymentWatcher::ReloadFile() {
  const fs::file_time_type time = fs::last_write_time(state_directory_.GetDeploymentPath());
  if (time == file_time_) return;
  const Deployment deployment = LoadDeployment(state_directory_);
  // A second write within the resolution of the file's time would not change it.
  if (fs::file_time_type::clock::now() - time > kFileInterval) file_time_ = time;
  AdoptDeployment(deployment);
}

void DeploymentWatcher::AdoptDeployment(const Deployment& deployment) {
  if (deployment == deployment_) return;
  if (ListEtcdAddresses(deployment) != ListEtcdAddresses(deployment_)) gateway_.reset();
  deployment_ = deployment;
  const std::lock_guard lock(mutex_);
  change_ = deployment;
  has_change_ = true;
}

void DeploymentWatcher::AdoptUnsavedDeployment(const Deployment& deployment) {
  AdoptDeployment(deployment);
  // An expired claim makes the host's other nodes poll too.
  fs::last_write_time(
      GetDeploymentLockPath(state_directory_),
      fs::file_time_type::clock::now() - kMaxPollInterval - EtcdConnection::kTransferTimeout);
}

// The lock file names the node that polled last, and its time is that of the poll. Two nodes that
// claim it together only cause one more poll. A poller that is later than the timeout of its
// request is taken for dead or paused.
bool DeploymentWatcher::ClaimPoll(bool is_due) {
  const fs::path path = GetDeploymentLockPath(state_directory_);
  if (MachineId poller = 0; std::ifstream(path) >> poller) {
    const Duration interval =
        std::min(kMaxPollInterval, kPollIntervalPerHost * std::ssize(deployment_.host_ips));
    const Duration age =
        std::chrono::abs(fs::file_time_type::clock::now() - fs::last_write_time(path));
    if (poller != machine_) {
      gateway_.reset();
      announcements_.Close();
    }
    if (poller == machine_ ? age < interval && !is_due
                           : age < interval + EtcdConnection::kTransferTimeout) {
      return false;
    }
  }
  const FileDescriptor file(CheckSystemCall(
      open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open {}", path.native()));
  const std::string text = fmt::format("{:5}", machine_);
  CheckSystemCall(write(file.Get(), text.data(), text.size()), "write {}", path.native());
  return true;
}

void DeploymentWatcher::PollEtcd() {
  const int first_host =
      std::exchange(next_searched_host_, (next_searched_host_ + kSearchedHostsPerPoll) %
                                             static_cast<int>(deployment_.host_ips.size()));
  AnnounceEtcdHost(deployment_, first_host, kSearchedHostsPerPoll);
  std::string version;
  try {
    version = ReadDeploymentVersion(GetGateway());
  } catch (const IoError&) {
    // The status reports an etcd that is down. Its hosts may also have restarted with new
    // addresses since this one resolved their names.
    SearchForMovedMembers(first_host);
    return ResolveEtcdHosts();
  }
  announcements_.Close();
  if (has_served_ && deployment_.etcd_cluster_id.empty()) {
    UpdateDeployment(state_directory_, [&](Deployment& deployment) {
      if (deployment.etcd_cluster_id.empty() && deployment.GetLocalEtcdMembers().empty())
        deployment.etcd_cluster_id = gateway_->GetClusterId();
    });
  }
  // They change with this host's DNS name, and when a rotation brings the authority's key.
  std::vector<std::string> peer_urls;
  for (const int member : ListLocalMembersWithData(state_directory_, deployment_)) {
    peer_urls.push_back(MakePeerUrl(state_directory_, deployment_, member));
  }
  if (version == version_ && peer_urls == peer_urls_) return;
  SynchronizeRecords();
  // The first hosts write the records while the others read them.
  if (version_.empty()) {
    const std::string first_version = std::exchange(version, ReadDeploymentVersion(*gateway_));
    if (version != first_version) SynchronizeRecords();
  }
  UpdateDeployment(state_directory_, [&](const Deployment& deployment) {
    if (deployment.successor_ip.empty()) UpdatePeerUrls(state_directory_, deployment, *gateway_);
  });
  if (!gateway_->GetCorruptionWarning().empty()) LogWarningOnce(gateway_->GetCorruptionWarning());
  version_ = version;
  peer_urls_ = peer_urls;
}

// The members may have moved while this host was down.
void DeploymentWatcher::SearchForMovedMembers(int first_host) {
  std::vector<TcpAddress> addresses =
      FindMovedEtcdMembers(deployment_, first_host, kSearchedHostsPerPoll);
  std::ranges::copy(ListOpenPorts(announcements_.ReceiveAddresses(deployment_)),
                    std::back_inserter(addresses));
  if (addresses.empty()) return;
  std::ranges::copy(ListEtcdAddresses(deployment_), std::back_inserter(addresses));
  gateway_.emplace(addresses, state_directory_.GetCredentialsDirectory(),
                   EtcdConnection::kTransferTimeout);
}

void DeploymentWatcher::ResolveEtcdHosts() {
  const auto resolve_names = [](Deployment& deployment) {
    for (const int host : deployment.etcd_host_indexes) {
      if (host != deployment.local_host_index) ResolveHostAddress(deployment, host);
    }
  };
  // On a full disk, the file may lack replacements that `deployment_` has.
  Deployment resolved = deployment_;
  resolve_names(resolved);
  if (resolved == deployment_) return;
  AdoptUnsavedDeployment(resolved);
  UpdateDeployment(state_directory_, resolve_names);
}

void DeploymentWatcher::SynchronizeRecords() {
  std::optional<Deployment> synchronized;
  try {
    UpdateDeployment(state_directory_, [&](Deployment& deployment) {
      SynchronizeDeployment(state_directory_, config_, *gateway_, deployment);
      synchronized = deployment;
    });
  } catch (const Error&) {
    // With a value, only the write has failed, as on a full disk.
    if (synchronized) AdoptUnsavedDeployment(*synchronized);
    throw;
  }
}

}  // namespace hulmesh
