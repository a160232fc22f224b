#include "operations/cluster/configured_settings.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "control/commit/history_reader.h"
#include "operations/etcd/blocking_etcd_client.h"
#include "operations/etcd/etcd_gateway.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/predecessor_probe.h"

namespace hulmesh {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(5);

SettingOverrides ReadOverrides(const StateDirectory& state_directory, const ClusterConfig& config) {
  const Deployment deployment = LoadDeployment(state_directory);
  // A start of all hosts must not wait for a quorum.
  if (2 * ListOpenPorts(ListEtcdAddresses(deployment)).size() < kEtcdMemberCount) return {};
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  try {
    BlockingEtcdClient etcd(deployment, state_directory, kReadTimeout);
    const HistoryReader reader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
    const Registry& registry = reader.GetReplica().GetRegistry();
    // If all hosts restart with the flag, the first ones found no quorum and changed their files.
    const bool is_file_in_use =
        !registry.setting_overrides.empty() &&
        IsNodeRunningWithConfig(config, deployment, state_directory.GetCredentialsDirectory(),
                                registry.epochs.GetLatestRecord().root);
    return is_file_in_use ? registry.setting_overrides : SettingOverrides();
  } catch (const Error&) {
    return {};  // The start reports an etcd that does not serve.
  }
}

}  // namespace

ClusterConfig RevertConfiguredSettings(const StateDirectory& state_directory,
                                       ClusterConfig requested,
                                       std::vector<std::string>& flag_keys) {
  const ClusterConfig existing = LoadClusterConfig(state_directory);
  const auto is_changed = [&](const LiveSetting& setting) {
    return setting.format_value(requested) != setting.format_value(existing);
  };
  if (std::ranges::none_of(ListLiveSettings(), is_changed)) return requested;
  ClusterConfig in_use = existing;
  ApplyOverrides(existing, ReadOverrides(state_directory, existing), in_use);
  nlohmann::json settings = ConvertConfigToJson(requested);
  const nlohmann::json existing_settings = ConvertConfigToJson(existing);
  for (const LiveSetting& setting : ListLiveSettings()) {
    if (setting.format_value(requested) != setting.format_value(in_use)) continue;
    // The file's value is then not the flag's, and must not end the override.
    if (is_changed(setting)) std::erase(flag_keys, setting.key);
    settings.erase(setting.key);
    if (existing_settings.contains(setting.key))
      settings[setting.key] = existing_settings[setting.key];
  }
  return ParseClusterConfig(settings);
}

}  // namespace hulmesh
