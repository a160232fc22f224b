#include "topology/live_settings.h"

#include <algorithm>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

// The request that corrects a mistyped rate must still cross the links.
constexpr double kMinChangedLinkBytesPerSecond = 1e6 / 8;

int ParseInteger(std::string_view flag, std::string_view text) {
  const std::optional<int> value = ParseNumber<int>(text);
  Require(value.has_value(), "{}='{}' is not a 32-bit integer", flag, text);
  return value.value_or(0);
}

constexpr auto kSettings = std::to_array<LiveSetting>({
    {"--link-rate", "link_bytes_per_second",
     "Nominal rate of each direction of a link, such as 1Gbit, or unlimited",
     [](const ClusterConfig& config) { return FormatLinkRate(config.link_bytes_per_second); },
     [](std::string_view text, ClusterConfig& config) {
       const double rate = ParseLinkRate(text);
       Require(rate == 0 || rate >= kMinChangedLinkBytesPerSecond,
               "--link-rate={} is below {}, the limit for a running cluster", text,
               FormatLinkRate(kMinChangedLinkBytesPerSecond));
       config.link_bytes_per_second = rate;
     }},
    {"--rebalance-slots", "rebalance_slot_count",
     "Slots a layer for the rebalancer; 0 turns it off",
     [](const ClusterConfig& config) { return std::to_string(config.rebalance_slot_count); },
     [](std::string_view text, ClusterConfig& config) {
       config.rebalance_slot_count = ParseInteger("--rebalance-slots", text);
     }},
    {"--retain-steps", "retained_step_count",
     "Newer steps after which received results expire, or default",
     [](const ClusterConfig& config) -> std::string {
       return config.retained_step_count ? std::to_string(*config.retained_step_count) : "default";
     },
     [](std::string_view text, ClusterConfig& config) {
       config.retained_step_count.reset();
       if (text != "default") config.retained_step_count = ParseInteger("--retain-steps", text);
     }},
    {"--retain-unclaimed", "unclaimed_retention",
     "Serving time after which results that no client has received expire, or never",
     [](const ClusterConfig& config) -> std::string {
       return config.unclaimed_retention ? FormatDuration(*config.unclaimed_retention) : "never";
     },
     [](std::string_view text, ClusterConfig& config) {
       config.unclaimed_retention = ParseUnclaimedRetention(text);
     }},
});

const LiveSetting& GetSetting(std::string_view flag) {
  const auto* found = std::ranges::find(kSettings, flag, &LiveSetting::flag);
  Require(found != kSettings.end(), "{} cannot change while the cluster serves", flag);
  return *found;
}

bool HasFileChanged(const ClusterConfig& initial_config, const SettingOverride& entry) {
  return entry.replaced_value != GetSetting(entry.flag).format_value(initial_config);
}

bool ExtendsRetention(const ClusterConfig& initial_config, const SettingOverride& entry) {
  ClusterConfig config = initial_config;
  GetSetting(entry.flag).parse_value(entry.value, config);
  return config.GetRetainedStepCount(true) > initial_config.GetRetainedStepCount(true) ||
         config.GetRetainedStepCount(false) > initial_config.GetRetainedStepCount(false) ||
         config.unclaimed_retention.value_or(Duration::max()) >
             initial_config.unclaimed_retention.value_or(Duration::max());
}

}  // namespace

std::span<const LiveSetting> ListLiveSettings() { return kSettings; }

SettingOverrides MergeOverrides(const ClusterConfig& initial_config, SettingOverrides overrides,
                                const SettingOverrides& changes) {
  std::erase_if(overrides, [&](const SettingOverride& each) {
    return HasFileChanged(initial_config, each) && !ExtendsRetention(initial_config, each);
  });
  for (const SettingOverride& change : changes) {
    const LiveSetting& setting = GetSetting(change.flag);
    ClusterConfig config = initial_config;
    setting.parse_value(change.value, config);
    ValidateClusterConfig(config);
    std::erase_if(overrides, [&](const SettingOverride& each) { return each.flag == change.flag; });
    overrides.push_back({change.flag, change.value, setting.format_value(initial_config)});
  }
  return overrides;
}

SettingOverrides RemoveOverridesOfFlags(const ClusterConfig& initial_config,
                                        SettingOverrides overrides,
                                        const std::set<std::string>& explicit_keys) {
  std::erase_if(overrides, [&](const SettingOverride& each) {
    return explicit_keys.contains(GetSetting(each.flag).key) &&
           HasFileChanged(initial_config, each);
  });
  return overrides;
}

void ApplyOverrides(const ClusterConfig& initial_config, const SettingOverrides& overrides,
                    ClusterConfig& config) {
  // Only an override of these two can end while a process runs.
  config.retained_step_count = initial_config.retained_step_count;
  config.unclaimed_retention = initial_config.unclaimed_retention;
  for (const SettingOverride& each : MergeOverrides(initial_config, overrides))
    GetSetting(each.flag).parse_value(each.value, config);
  // `hulmesh up` may have raised --min-replicas since the change.
  if (config.rebalance_slot_count != 0) {
    config.rebalance_slot_count =
        std::max(config.rebalance_slot_count, config.expert_count * config.min_replica_count);
  }
}

}  // namespace hulmesh
