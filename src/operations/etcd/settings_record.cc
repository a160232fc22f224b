#include "operations/etcd/settings_record.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// Outside the prefix of the records that every host reads.
constexpr const char* kSettingsKey = "settings";

struct SettingsRecord {
  std::size_t host_count = 0;
  std::vector<std::string> host_names;                 // Empty in a cluster of version 0.1.0.
  std::map<std::string, std::uint64_t> fixed_digests;  // The placement can have megabytes.
  json changeable_values;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SettingsRecord, host_count, host_names, fixed_digests,
                                   changeable_values)

SettingsRecord MakeRecord(const ClusterConfig& config, const Deployment& deployment) {
  SettingsRecord record{deployment.host_ips.size(), deployment.host_names};
  const json settings = ConvertConfigToJson(config);
  for (const auto& [key, value] : settings.items()) {
    if (IsFixedSetting(key)) {
      record.fixed_digests[key] = HashBytes(Encode(value.dump()));
    } else {
      record.changeable_values[key] = value;
    }
  }
  return record;
}

// Returns what the cluster has in place of this host's value, or an empty string.
std::string DescribeMismatch(const SettingsRecord& cluster, const SettingsRecord& local,
                             const Deployment& deployment) {
  if (cluster.host_count != local.host_count) return fmt::format("{} hosts", cluster.host_count);
  const int host = deployment.local_host_index;
  // A line of the host file may have only an address, which then changes with a replacement.
  if (const std::string& name = deployment.GetHostName(host);
      !cluster.host_names.empty() && name != cluster.host_names.at(host) &&
      name != deployment.GetLocalIp() && name != deployment.GetDnsName(host)) {
    return fmt::format("host {} in place of {}", cluster.host_names[host], name);
  }
  for (const auto& [key, digest] : cluster.fixed_digests) {
    const auto found = local.fixed_digests.find(key);
    if (found != local.fixed_digests.end() && found->second != digest) return "another " + key;
  }
  return "";
}

}  // namespace

void PublishSettings(const ClusterConfig& config, const Deployment& deployment,
                     EtcdGateway& gateway) {
  gateway.WriteKeys(
      {{kSettingsKey, EncodeJsonRecord(kSettingsKey, MakeRecord(config, deployment))}}, {},
      {kRecoveredSettingsKey});
}

ClusterConfig ReadClusterSettings(const ClusterConfig& config, const Deployment& deployment,
                                  EtcdGateway& gateway) {
  const std::string value = gateway.ReadKeys(kSettingsKey)[kSettingsKey].value;
  if (value.empty()) return config;
  const auto record = json::parse(value).get<SettingsRecord>();
  const std::string mismatch = DescribeMismatch(record, MakeRecord(config, deployment), deployment);
  Require(mismatch.empty(),
          "the etcd at --base-port={} belongs to a cluster with {}. To join it, use its host file "
          "and --settings with its cluster.json; a second cluster needs other ports",
          deployment.base_port, mismatch);
  // A key that an earlier release has not recorded gets the value that its cluster.json implies.
  json settings = record.changeable_values;
  const json local_settings = ConvertConfigToJson(config);
  for (const auto& [key, value] : local_settings.items()) {
    if (IsFixedSetting(key)) settings[key] = value;
  }
  ClusterConfig result = ParseClusterConfig(settings);
  // Each host tunes the prices itself, with slightly different results.
  if (result.policy == config.policy) result.static_link_prices = config.static_link_prices;
  return result;
}

std::vector<std::string> ListChangedSettings(const ClusterConfig& first,
                                             const ClusterConfig& second) {
  std::set<std::string> keys;
  for (const json& change : json::diff(ConvertConfigToJson(first), ConvertConfigToJson(second))) {
    const std::string path = change.at("path");
    keys.insert(path.substr(1, path.find('/', 1) - 1));
  }
  return {keys.begin(), keys.end()};
}

std::vector<std::string> ListWeakenedSettings(const ClusterConfig& config,
                                              const ClusterConfig& current) {
  ClusterConfig baseline = config;
  baseline.copy_count = current.copy_count;
  baseline.fsync = current.fsync;
  baseline.retained_step_count = current.retained_step_count;
  baseline.unclaimed_retention = current.unclaimed_retention;
  return ListSettingsRequiringFlags(config, baseline);
}

std::vector<std::string> ListSettingsRequiringFlags(const ClusterConfig& config,
                                                    const ClusterConfig& current) {
  ClusterConfig accepted = current;
  accepted.static_link_prices = config.static_link_prices;  // They follow from the policy.
  accepted.copy_count = std::max(config.copy_count, current.copy_count);
  accepted.fsync = config.fsync || current.fsync;
  if (config.GetRetainedStepCount(true) >= current.GetRetainedStepCount(true) &&
      config.GetRetainedStepCount(false) >= current.GetRetainedStepCount(false)) {
    accepted.retained_step_count = config.retained_step_count;
  }
  if (config.unclaimed_retention.value_or(Duration::max()) >=
      current.unclaimed_retention.value_or(Duration::max())) {
    accepted.unclaimed_retention = config.unclaimed_retention;
  }
  if (current.rack_indexes.empty()) accepted.rack_indexes = config.rack_indexes;
  return ListChangedSettings(config, accepted);
}

}  // namespace hulmesh
