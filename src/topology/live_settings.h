#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "topology/cluster_config.h"

// The settings that `hulmesh configure` changes while the cluster serves.
namespace hulmesh {

struct LiveSetting {
  const char* flag;
  const char* description;
  std::string (*format_value)(const ClusterConfig& config);
  void (*parse_value)(std::string_view text, ClusterConfig& config);  // Throws InvalidArgument.
};

[[nodiscard]] std::span<const LiveSetting> ListLiveSettings();

// Replaces a value of cluster.json, until `hulmesh up` changes that value. Stored in etcd.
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
// Writes the values of the `overrides` that are in effect, and no other field, to `config`.
void ApplyOverrides(const ClusterConfig& initial_config, const SettingOverrides& overrides,
                    ClusterConfig& config);

}  // namespace hulmesh
