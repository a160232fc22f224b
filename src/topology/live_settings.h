#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "topology/cluster_config.h"

// The settings that `hulmesh configure` changes while the cluster serves.
namespace hulmesh {

struct LiveSetting {
  const char* flag;
  const char* key;  // In cluster.json.
  const char* description;
  std::string (*format_value)(const ClusterConfig& config);
  void (*parse_value)(std::string_view text, ClusterConfig& config);  // Throws InvalidArgument.
};

[[nodiscard]] std::span<const LiveSetting> ListLiveSettings();

// Replaces a value of cluster.json, until that value changes. The file may come from a backup, so a
// retention above the new value ends only through RemoveOverridesOfFlags. Stored in etcd.
struct SettingOverride {
  std::string flag;
  std::string value;           // As on the command line.
  std::string replaced_value;  // The one of cluster.json. Empty in a request.
  HULMESH_FIELDS(flag, value, replaced_value)
  bool operator==(const SettingOverride&) const = default;
};
using SettingOverrides = std::vector<SettingOverride>;

// In all functions, `initial_config` is that of cluster.json.
//
// Returns the `overrides` that are still in effect, followed by the `changes` that replace or
// extend them. Throws InvalidArgument, naming the flag, if a change is invalid.
[[nodiscard]] SettingOverrides MergeOverrides(const ClusterConfig& initial_config,
                                              SettingOverrides overrides,
                                              const SettingOverrides& changes = {});
// Returns `overrides` without those whose value in cluster.json a flag of `hulmesh up` has changed.
// `explicit_keys` are the keys of such flags.
[[nodiscard]] SettingOverrides RemoveOverridesOfFlags(const ClusterConfig& initial_config,
                                                      SettingOverrides overrides,
                                                      const std::set<std::string>& explicit_keys);
// Writes the values in use to `config`, and changes no other setting.
void ApplyOverrides(const ClusterConfig& initial_config, const SettingOverrides& overrides,
                    ClusterConfig& config);

}  // namespace hulmesh
