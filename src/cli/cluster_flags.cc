#include "cli/cluster_flags.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/parallel.h"
#include "topology/placement_file.h"
#include "topology/redundancy_rule.h"
#include "topology/text_parsing.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

constexpr const char* kDefaultTorus = "8x8x8";
constexpr const char* kGroup = "Cluster options";

template <typename Value>
auto AssignTo(Value ClusterConfig::*member) {
  return [member](ClusterConfig& config, auto value) { config.*member = value; };
}

template <typename Value, typename Parser>
auto ParseInto(Value ClusterConfig::*member, Parser parse) {
  return [=](ClusterConfig& config, const std::string& text) { config.*member = parse(text); };
}

bool HaveEqualReplicaCounts(const ClusterConfig& left, const ClusterConfig& right) {
  const auto list_replicas = [](PlacementRows rows) {
    for (std::vector<ExpertId>& row : rows) {
      std::erase(row, kNoExpert);
      std::ranges::sort(row);
    }
    return rows;
  };
  return list_replicas(left.placement) == list_replicas(right.placement);
}

}  // namespace

MachineSet ParseMachineRanges(const std::vector<std::string>& texts, const ClusterConfig& config) {
  MachineSet machines;
  for (const std::string& text : texts) {
    const auto range = ParseRange<MachineId>(text);
    if (!range || range->second >= config.GetMachineCount()) {
      throw InvalidArgument(fmt::format("--machines {} is not a machine or a range within 0-{}",
                                        text, config.GetMachineCount() - 1));
    }
    for (int machine = range->first; machine <= range->second; ++machine) machines.Insert(machine);
  }
  return machines;
}

template <typename Value, typename Apply>
CLI::Option* ClusterFlags::AddFlag(CLI::App& command, const std::string& name, Value default_value,
                                   const std::string& description, Apply apply) {
  const auto value = std::make_shared<Value>(std::move(default_value));
  CLI::Option* option = nullptr;
  if constexpr (std::is_same_v<Value, bool>) {
    option = command.add_flag(name, *value, description);
  } else {
    option = command.add_option(name, *value, description);
  }
  flags_.push_back({option, [=](ClusterConfig& config) { apply(config, *value); }});
  return option->group(kGroup);
}

ClusterFlags::ClusterFlags(CLI::App& command, DispatchDtype default_dtype)
    : default_dtype_(default_dtype) {
  using Config = ClusterConfig;
  using std::string;
  const Config defaults;
  CLI::Option* torus =
      AddFlag(command, "--torus", string(kDefaultTorus), "Shape of the torus",
              ParseInto(&Config::topology, [](auto& text) { return MakeTorus(ParseShape(text)); }));
  AddFlag(command, "--topology", string(),
          "Another graph: mesh:8x8x8, twisted:4x4x8, random:512[:SEED] or an edge-list file",
          ParseInto(&Config::topology, MakeTopology))
      ->excludes(torus);
  AddFlag(command, "--experts", defaults.expert_count, "Experts per layer",
          AssignTo(&Config::expert_count));
  AddFlag(command, "--top-k", defaults.top_k, "Experts per token", AssignTo(&Config::top_k));
  AddFlag(command, "--hidden", defaults.hidden_size, "Values per token",
          AssignTo(&Config::hidden_size));
  AddFlag(command, "--layers", defaults.layer_count, "Layers, each with its own link weights",
          AssignTo(&Config::layer_count));
  AddFlag(command, "--dispatch-dtype", string(FormatDispatchDtype(default_dtype)),
          "bf16, fp8, mxfp8, mxfp4 (also fp4) or nvfp4",
          ParseInto(&Config::dispatch_dtype, ParseDispatchDtype));
  AddFlag(command, "--link-rate", FormatLinkRate(defaults.link_bytes_per_second),
          "Rate of each direction of a link, such as 1Gbit, or unlimited",
          ParseInto(&Config::link_bytes_per_second, ParseLinkRate));
  AddFlag(command, "--link-latency", FormatDuration(defaults.link_latency),
          "Delay of the emulated wire in each direction, such as 1ms",
          ParseInto(&Config::link_latency,
                    [](auto& text) { return ParseDuration("--link-latency", text); }));
  AddFlag(command, "--expert-row-time", FormatDuration(defaults.expert_row_time),
          "Time that a machine's built-in experts wait for each row, such as 50us",
          ParseInto(&Config::expert_row_time,
                    [](auto& text) { return ParseDuration("--expert-row-time", text); }));
  AddFlag(command, "--link-emulation", string("on"),
          "With off, --link-rate is the nominal rate of real links, and nothing limits them",
          ParseInto(&Config::emulates_links, [](auto& text) { return text == "on"; }))
      ->check(CLI::IsMember({"on", "off"}));
  AddFlag(command, "--min-replicas", defaults.min_replica_count,
          "Racks, or else hosts, in which each expert has a replica",
          AssignTo(&Config::min_replica_count))
      ->check(CLI::Range(1, kMaxMachineCount));
  CLI::Option* replicas =
      command.add_option("--replicas", replica_count_, "Hosts per expert in the default placement")
          ->group(kGroup);
  flags_.push_back({replicas, [this](Config& config) { SetDefaultPlacement(config); }});
  AddFlag(command, "--placement", string(), "JSON file with a physical_to_logical_map",
          [](Config& config, const string& path) {
            config.placement = LoadPlacementFileFor(path, config.topology, config.layer_count);
          })
      ->excludes(replicas);
  // Gain: with 512 slots, a step of `reference` takes 0.76-0.80 s instead of 0.93-0.96 s. Off by
  // default because it needs spare slots and workers that load experts on request, and excludes
  // clients with a fixed placement. Turn it on if the load is skewed and its hot experts last for
  // many steps. Measurements: journal/rebalancing.md and journal/measurements-0.5.0.md.
  AddFlag(command, "--rebalance-slots", defaults.rebalance_slot_count,
          "Moves and replicates experts while serving, within this many slots a layer; 0 does not",
          AssignTo(&Config::rebalance_slot_count));
  AddFlag(command, "--policy", string(FormatPolicy(defaults.policy)),
          "adaptive, static_tree, ecmp or dimension_order",
          ParseInto(&Config::policy, ParsePolicy));
  AddFlag(command, "--expert-mode", string(FormatExpertMode(defaults.expert_mode)),
          "builtin (a synthetic expert in each node) or client",
          ParseInto(&Config::expert_mode, ParseExpertMode));
  AddFlag(command, "--data-threads", defaults.data_thread_count,
          "Threads of a node for its tokens; by default up to 4, if the hosts have the CPUs and "
          "the links carry at least 1Gbit",
          AssignTo(&Config::data_thread_count))
      ->default_str("");
  AddFlag(command, "--allow-faults", defaults.allow_faults, "Permit fault injection",
          AssignTo(&Config::allow_faults));
  AddFlag(command, "--window", defaults.GetWindow(),
          "Steps of one job in flight; by default at least --layers", AssignTo(&Config::window));
  AddFlag(command, "--copies", defaults.copy_count, "Machines that store each result",
          AssignTo(&Config::copy_count));
  AddFlag(command, "--retain-steps", defaults.GetRetainedStepCount(true),
          "Newer steps after which received results expire; by default at least --layers",
          AssignTo(&Config::retained_step_count));
  AddFlag(command, "--retain-unclaimed",
          FormatDuration(defaults.unclaimed_retention.value_or(Duration{})),
          "Serving time after which results that no client has received expire, or never",
          ParseInto(&Config::unclaimed_retention, ParseUnclaimedRetention));
  // Gain of --no-fsync: a step of one token on each of 512 machines takes 27 ms instead of 32 ms;
  // large steps gain nothing. Off by default because a power loss then loses acknowledged results.
  // Turn it on if the disks sync slowly and the caller can recompute results. Measurements:
  // journal/small-syncs.md.
  AddFlag(command, "--fsync,!--no-fsync", defaults.fsync,
          "Sync each copy before its step is acknowledged, so that it survives a power loss",
          AssignTo(&Config::fsync));
  AddFlag(command, "--compression", string("on"),
          "Compress rows without loss: on disks, and on links that are slower than the CPUs",
          ParseInto(&Config::compresses_rows, [](auto& text) { return text == "on"; }))
      ->check(CLI::IsMember({"on", "off"}));
}

bool ClusterFlags::WasGiven(std::string_view name) const {
  return std::ranges::count(ListGivenFlags(), name) > 0;
}

std::vector<std::string> ClusterFlags::ListGivenFlags() const {
  std::vector<std::string> names;
  for (const Flag& flag : flags_) {
    if (flag.option->count() > 0) names.push_back(flag.option->get_name());
  }
  return names;
}

std::vector<std::string> ClusterFlags::ListGivenSettingKeys() const {
  constexpr auto kKeysByFlag = std::to_array<std::pair<const char*, const char*>>({
      {"--dispatch-dtype", "dispatch_dtype"},
      {"--link-rate", "link_bytes_per_second"},
      {"--link-latency", "link_latency"},
      {"--expert-row-time", "expert_row_time"},
      {"--link-emulation", "emulates_links"},
      {"--min-replicas", "min_replica_count"},
      {"--rebalance-slots", "rebalance_slot_count"},
      {"--policy", "policy"},
      {"--expert-mode", "expert_mode"},
      {"--data-threads", "data_thread_count"},
      {"--allow-faults", "allow_faults"},
      {"--window", "window"},
      {"--copies", "copy_count"},
      {"--retain-steps", "retained_step_count"},
      {"--retain-unclaimed", "unclaimed_retention"},
      {"--fsync", "fsync"},
      {"--compression", "compression"},
  });
  std::vector<std::string> keys;
  for (const auto& [flag, key] : kKeysByFlag) {
    if (WasGiven(flag)) keys.emplace_back(key);
  }
  return keys;
}

ClusterConfig ClusterFlags::MakeConfig() const {
  return OverrideConfig(
      {.topology = MakeTorus(ParseShape(kDefaultTorus)), .dispatch_dtype = default_dtype_});
}

ClusterConfig ClusterFlags::OverrideConfig(ClusterConfig base) const {
  ClusterConfig config = base;
  config.placement.clear();
  for (const Flag& flag : flags_) {
    if (flag.option->count() > 0) flag.apply(config);
  }
  if (config.placement.empty()) {
    const bool keeps_placement = !base.placement.empty() && config.topology == base.topology &&
                                 config.expert_count == base.expert_count;
    if (keeps_placement) {
      config.placement = std::move(base.placement);
    } else {
      SetDefaultPlacement(config);
    }
  }
  ValidateClusterConfig(config);
  return config;
}

void ClusterFlags::SetDefaultPlacement(ClusterConfig& config) const {
  // A --min-replicas that exceeds the machines is reported by ValidateClusterConfig.
  const int replica_count = WasGiven("--replicas")
                                ? replica_count_
                                : std::min(config.min_replica_count, config.GetMachineCount());
  config.placement = MakeDefaultPlacement(config.topology, config.expert_count, replica_count,
                                          config.deferred_machines);
}

void ClusterFlags::FitPlacementToDomains(ClusterConfig& config) const {
  const MachineSet machines = config.GetInitialMachines();
  const int domain_count = RedundancyRule(config, machines).CountDomains(machines.ToVector());
  Require(config.min_replica_count <= domain_count,
          "--min-replicas={} exceeds the {} {} that are not deferred", config.min_replica_count,
          domain_count, GetFailureDomainName(config));
  if (!WasGiven("--placement")) {
    if (!config.deferred_machines.IsEmpty()) SetDefaultPlacement(config);
    config.placement = SpreadPlacementOverDomains(config);
  }
  RequireRedundantPlacement(config);
}

// Measurements: journal/data-threads.md and journal/backups-on-data-threads.md.
void ClusterFlags::FitDataThreadsToCpus(ClusterConfig& config) const {
  constexpr double kMinLinkBytesPerSecond = 1e9 / 8;  // One thread fills six slower links.
  constexpr int kMaxDefaultCount = 4;
  // Hosts may differ in their CPUs, but each must compute the same default.
  constexpr int kAssumedHostCpuCount = 8;
  const double rate = config.link_bytes_per_second;
  if (WasGiven("--data-threads") || (rate > 0 && rate < kMinLinkBytesPerSecond)) return;
  int count = GetAvailableCpuCount() / config.GetMachineCount();
  if (!config.host_indexes.empty()) {
    std::vector<int> machine_counts(std::ranges::max(config.host_indexes) + 1);
    for (const std::uint16_t host : config.host_indexes) ++machine_counts[host];
    count = kAssumedHostCpuCount / std::ranges::max(machine_counts);
  }
  config.data_thread_count = std::clamp(count, 1, kMaxDefaultCount);
}

void ClusterFlags::RequireAgreement(const ClusterConfig& existing) const {
  const nlohmann::json expected = ConvertConfigToJson(existing);
  for (const Flag& flag : flags_) {
    if (flag.option->count() == 0) continue;
    ClusterConfig config = existing;
    flag.apply(config);
    // The default placement of a new cluster also depends on its hosts at that time.
    if (flag.option->check_name("--replicas") && HaveEqualReplicaCounts(config, existing)) continue;
    const nlohmann::json actual = ConvertConfigToJson(config);
    for (const auto& [key, value] : expected.items()) {
      if (actual.at(key) == value || !IsFixedSetting(key)) continue;
      throw InvalidArgument(
          fmt::format("{}={} contradicts the cluster in the state directory, which has {}={:.60}",
                      flag.option->get_name(), flag.option->results().back(), key,
                      key == "topology" ? existing.topology.GetName() : value.dump()));
    }
  }
}

}  // namespace hulmesh
