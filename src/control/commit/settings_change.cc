#include "control/commit/settings_change.h"

#include "control/commit/placement_coordinator.h"

namespace hulmesh {

void ProposeSettings(const ClusterConfig& initial_config, const Registry& registry,
                     const SettingOverrides& changes, std::vector<LogEntry>& entries) {
  const SettingOverrides* previous = &registry.setting_overrides;
  for (const LogEntry& entry : entries) {
    if (const auto* change = std::get_if<SettingsChanged>(&entry)) previous = &change->overrides;
  }
  SettingsChanged entry{MergeOverrides(initial_config, *previous, changes)};
  ClusterConfig config = initial_config;
  ApplyOverrides(initial_config, entry.overrides, config);
  if (const ClientDescription* client = FindFixedPlacementClient(registry, entries)) {
    Require(config.rebalance_slot_count == 0,
            "--rebalance-slots={} would move experts, but {} assumes a fixed placement",
            config.rebalance_slot_count, client->process);
  }
  entries.emplace_back(std::move(entry));
}

void RemoveObsoleteOverrides(const ClusterConfig& initial_config,
                             const std::set<std::string>& explicit_keys, const Registry& registry,
                             std::vector<LogEntry>& entries) {
  if (registry.setting_overrides.empty()) return;
  SettingsChanged entry{RemoveOverridesOfFlags(
      initial_config, MergeOverrides(initial_config, registry.setting_overrides), explicit_keys)};
  if (entry.overrides != registry.setting_overrides) entries.emplace_back(std::move(entry));
}

}  // namespace hulmesh
