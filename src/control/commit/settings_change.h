#pragma once

#include <vector>

#include "control/registry/registry.h"

// The root's decisions on the settings. `initial_config` is that of cluster.json, and `registry`
// has applied all entries before `entries`.
namespace hulmesh {

// Appends the entry for a SettingsRequest. Throws InvalidArgument if it is refused.
void ProposeSettings(const ClusterConfig& initial_config, const Registry& registry,
                     const SettingOverrides& changes, std::vector<LogEntry>& entries);

// Appends an entry if `hulmesh up` has changed a replaced value. Its override would otherwise take
// effect again after a later `up` with the earlier value. `explicit_keys` is as in
// RemoveOverridesOfFlags.
void RemoveObsoleteOverrides(const ClusterConfig& initial_config,
                             const std::set<std::string>& explicit_keys, const Registry& registry,
                             std::vector<LogEntry>& entries);

}  // namespace hulmesh
