#include "topology/cluster_config.h"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

constexpr std::array<std::string_view, 4> kPolicyNames = {"adaptive", "static_tree", "ecmp",
                                                          "dimension_order"};
constexpr auto kDtypeNames = [] {
  std::array<std::string_view, kRowLayouts.size()> names;
  std::ranges::transform(kRowLayouts, names.begin(), &RowLayout::name);
  return names;
}();
constexpr std::array<std::string_view, 2> kExpertModeNames = {"builtin", "client"};
constexpr int kMaxRetainedStepCount = 65536;
constexpr int kFormatVersion = 2;
constexpr Duration kMaxLinkLatency = std::chrono::milliseconds(100);

// Bounds the placement search, whose time grows with the slots times the machines.
constexpr int kMaxSlotMachineProduct = 1 << 26;

struct RateUnit {
  std::string_view name;
  double bytes_per_second;
};
constexpr std::array<RateUnit, 3> kRateUnits = {
    {{"Gbit", 1e9 / 8}, {"Mbit", 1e6 / 8}, {"kbit", 1e3 / 8}}};

struct DurationUnit {
  std::string_view name;
  Duration duration;
};
constexpr std::array<DurationUnit, 6> kDurationUnits = {{{"d", std::chrono::hours(24)},
                                                         {"h", std::chrono::hours(1)},
                                                         {"m", std::chrono::minutes(1)},
                                                         {"s", std::chrono::seconds(1)},
                                                         {"ms", std::chrono::milliseconds(1)},
                                                         {"us", std::chrono::microseconds(1)}}};
constexpr Duration kMaxDuration = std::chrono::hours(24 * 365 * 100);

nlohmann::json ConvertOptionalToJson(std::optional<int> value) {
  return value ? nlohmann::json(*value) : nlohmann::json();
}

std::optional<int> ParseOptional(const nlohmann::json& json) {
  return json.is_null() ? std::nullopt : std::optional(json.get<int>());
}

// Format version 1 stored its defaults like choices, and kept unclaimed results without a limit.
void UpgradeFromFormat1(ClusterConfig& config) {
  if (config.window == 1) config.window.reset();
  if (config.retained_step_count == kDefaultRetainedStepCount) config.retained_step_count.reset();
  config.unclaimed_retention.reset();
  config.fsync = true;
}

void ValidateRange(std::string_view option, int value, int minimum, int maximum) {
  Require(value >= minimum && value <= maximum, "{}={} is outside [{}, {}]", option, value, minimum,
          maximum);
}

// "reverse_links" has the reverse LinkId of each LinkId, or -1. A plain torus omits it.
nlohmann::json ConvertTopologyToJson(const Topology& topology) {
  nlohmann::json json = {{"name", topology.GetName()}, {"shape", topology.GetShape()}};
  if (topology.GetShape()[0] > 0 && topology == MakeTorus(topology.GetShape())) return json;
  for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
    json["reverse_links"].push_back(
        topology.HasLink(link) ? static_cast<int>(topology.GetReverseLink(link)) : -1);
  }
  return json;
}

Topology ParseTopology(const nlohmann::json& json) {
  const auto shape = json.at("shape").get<std::array<int, 3>>();
  if (!json.contains("reverse_links")) return MakeTorus(shape);
  std::vector<Endpoint> endpoints;
  for (const int link : json.at("reverse_links").get<std::vector<int>>()) {
    ValidateRange("reverse_links entry", link, -1, kMaxMachineCount * kPortCount - 1);
    endpoints.push_back(link < 0 ? Endpoint{} : Endpoint{GetSender(link), GetPort(link)});
  }
  return {json.at("name").get<std::string>(), shape, std::move(endpoints)};
}

}  // namespace

void ValidateSlotCount(std::string_view option, int slot_count, const ClusterConfig& config) {
  const int min_slot_count = config.expert_count * config.min_replica_count;
  const int max_slot_count =
      std::min(kMaxSlotCount, kMaxSlotMachineProduct / config.GetMachineCount());
  Require(slot_count >= min_slot_count && slot_count <= max_slot_count,
          "{} {} is outside [{}, {}]: each of {} experts needs --min-replicas={} slots, and slots "
          "times machines is at most {}",
          option, slot_count, min_slot_count, max_slot_count, config.expert_count,
          config.min_replica_count, kMaxSlotMachineProduct);
}

// The figures are from journal/row-compression.md.
bool ClusterConfig::CompressesLinkRows() const {
  // A thread compresses away about this many bytes a second, less the cost of sending them.
  constexpr double kSavedBytesPerSecond = 10e9 / 8;
  // With more machines, a row crosses so many sockets that compression also saves CPU time.
  constexpr int kMaxPlainMachineCount = 256;
  if (!compresses_rows || GetMachineCount() > kMaxPlainMachineCount) return compresses_rows;
  // Between hosts, `unlimited` says nothing about the network.
  if (link_bytes_per_second == 0) return !host_indexes.empty();
  int link_count = 0;
  for (Port port = 0; port < kPortCount; ++port) link_count += topology.HasLink(port) ? 1 : 0;
  return link_count * link_bytes_per_second <= data_thread_count * kSavedBytesPerSecond;
}

void ValidateClusterConfig(const ClusterConfig& config) {
  ValidateRange("machine_count", config.GetMachineCount(), 1, kMaxMachineCount);
  ValidateRange("--experts", config.expert_count, 1, kMaxExpertCount);
  ValidateRange("--top-k", config.top_k, 1, kMaxTopK);
  ValidateRange("--hidden", config.hidden_size, 1, kMaxHiddenSize);
  const RowLayout& layout = GetRowLayout(config.dispatch_dtype);
  Require(layout.SupportsSize(config.hidden_size),
          "--dispatch-dtype={} needs a multiple of {} values, but --hidden={}", layout.name,
          layout.block_size, config.hidden_size);
  ValidateRange("--layers", config.layer_count, 1, kMaxLayerCount);
  ValidateRange("--window", config.GetWindow(), 1, kMaxWindow);
  ValidateRange("--copies", config.copy_count, 1, kMaxCopyCount);
  ValidateRange("--retain-steps", config.GetRetainedStepCount(true), 0, kMaxRetainedStepCount);
  Require(std::isfinite(config.link_bytes_per_second) && config.link_bytes_per_second >= 0,
          "link_bytes_per_second={} must be finite and not negative", config.link_bytes_per_second);
  Require(config.link_latency <= kMaxLinkLatency, "--link-latency={} exceeds {}",
          FormatDuration(config.link_latency), FormatDuration(kMaxLinkLatency));
  Require(config.expert_row_time <= std::chrono::seconds(1), "--expert-row-time={} exceeds 1s",
          FormatDuration(config.expert_row_time));
  Require(config.expert_mode == ExpertMode::kBuiltin || config.expert_row_time == Duration{},
          "--expert-row-time={} needs --expert-mode=builtin",
          FormatDuration(config.expert_row_time));
  Require(config.emulates_links || config.link_latency == Duration{},
          "--link-latency={} needs --link-emulation=on", FormatDuration(config.link_latency));
  Require(config.policy != Policy::kDimensionOrder || config.topology.GetShape()[0] > 0,
          "--policy=dimension_order needs coordinates, which topology '{}' does not have",
          config.topology.GetName());
  Require(
      config.host_indexes.empty() || std::ssize(config.host_indexes) == config.GetMachineCount(),
      "host_indexes has {} entries for {} machines", config.host_indexes.size(),
      config.GetMachineCount());
  Require(config.rack_indexes.empty() || config.rack_indexes.size() == config.host_indexes.size(),
          "rack_indexes has {} entries, but host_indexes has {}", config.rack_indexes.size(),
          config.host_indexes.size());
  Require(config.static_link_prices.empty() ||
              std::ssize(config.static_link_prices) == config.topology.GetLinkIdCount(),
          "static_link_prices has {} entries for {} links", config.static_link_prices.size(),
          config.topology.GetLinkIdCount());
  const int domain_count = config.host_indexes.empty()
                               ? config.GetMachineCount()
                               : static_cast<int>(std::set(config.GetFailureDomains().begin(),
                                                           config.GetFailureDomains().end())
                                                      .size());
  Require(config.min_replica_count >= 1 && config.min_replica_count <= domain_count,
          "--min-replicas={} is outside [1, {}], the number of {}", config.min_replica_count,
          domain_count, GetFailureDomainName(config));
  Require(config.data_thread_count >= 1 && config.data_thread_count <= kMaxDataThreadCount,
          "--data-threads={} is outside [1, {}]", config.data_thread_count, kMaxDataThreadCount);
  if (config.rebalance_slot_count != 0)
    ValidateSlotCount("--rebalance-slots", config.rebalance_slot_count, config);
  static_cast<void>(config.MakePlacement());
}

std::string_view GetFailureDomainName(const ClusterConfig& config) {
  if (!config.rack_indexes.empty()) return "racks";
  return config.host_indexes.empty() ? "machines" : "hosts";
}

bool IsFixedSetting(std::string_view key) {
  constexpr std::array<std::string_view, 8> kFixedKeys = {
      "topology",    "placement",   "expert_count", "top_k",
      "hidden_size", "layer_count", "host_indexes", "deferred_machines"};
  return std::ranges::count(kFixedKeys, key) > 0;
}

nlohmann::json ConvertConfigToJson(const ClusterConfig& config) {
  nlohmann::json json = {
      {"format_version", kFormatVersion},
      {"topology", ConvertTopologyToJson(config.topology)},
      {"placement", config.placement},
      {"expert_count", config.expert_count},
      {"top_k", config.top_k},
      {"hidden_size", config.hidden_size},
      {"layer_count", config.layer_count},
      {"dispatch_dtype", FormatDispatchDtype(config.dispatch_dtype)},
      {"link_bytes_per_second", config.link_bytes_per_second},
      {"link_latency", FormatDuration(config.link_latency)},
      {"expert_row_time", FormatDuration(config.expert_row_time)},
      {"emulates_links", config.emulates_links},
      {"policy", FormatPolicy(config.policy)},
      {"expert_mode", FormatExpertMode(config.expert_mode)},
      {"allow_faults", config.allow_faults},
      {"window", ConvertOptionalToJson(config.window)},
      {"copy_count", config.copy_count},
      {"retained_step_count", ConvertOptionalToJson(config.retained_step_count)},
      {"unclaimed_retention",
       config.unclaimed_retention ? FormatDuration(*config.unclaimed_retention) : "never"},
      {"fsync", config.fsync},
      {"compression", config.compresses_rows},
      {"rebalance_slot_count", config.rebalance_slot_count},
      {"min_replica_count", config.min_replica_count},
      {"data_thread_count", config.data_thread_count},
      {"host_indexes", config.host_indexes},
      {"deferred_machines", config.deferred_machines.ToVector()},
      {"rack_indexes", config.rack_indexes}};
  if (!config.static_link_prices.empty()) json["static_link_prices"] = config.static_link_prices;
  return json;
}

ClusterConfig ParseClusterConfig(const nlohmann::json& json) {
  ClusterConfig config;
  try {
    const int version = json.value("format_version", 1);
    Require(version <= kFormatVersion,
            "the cluster configuration has format version={}; this program reads up to {}", version,
            kFormatVersion);
    config.topology = ParseTopology(json.at("topology"));
    json.at("placement").get_to(config.placement);
    json.at("expert_count").get_to(config.expert_count);
    json.at("top_k").get_to(config.top_k);
    json.at("hidden_size").get_to(config.hidden_size);
    json.at("layer_count").get_to(config.layer_count);
    config.dispatch_dtype = ParseDispatchDtype(json.at("dispatch_dtype").get<std::string>());
    json.at("link_bytes_per_second").get_to(config.link_bytes_per_second);
    config.link_latency = ParseDuration("link_latency", json.value("link_latency", "0"));
    config.expert_row_time = ParseDuration("expert_row_time", json.value("expert_row_time", "0"));
    config.emulates_links = json.value("emulates_links", true);
    config.policy = ParsePolicy(json.at("policy").get<std::string>());
    config.expert_mode = ParseExpertMode(json.at("expert_mode").get<std::string>());
    json.at("allow_faults").get_to(config.allow_faults);
    config.window = ParseOptional(json.at("window"));
    json.at("copy_count").get_to(config.copy_count);
    config.retained_step_count = ParseOptional(json.at("retained_step_count"));
    json.at("fsync").get_to(config.fsync);
    config.compresses_rows = json.value("compression", true);
    config.rebalance_slot_count = json.value("rebalance_slot_count", 0);
    config.min_replica_count = json.value("min_replica_count", 1);
    config.data_thread_count = json.value("data_thread_count", 1);
    json.at("host_indexes").get_to(config.host_indexes);
    config.deferred_machines =
        MachineSet(json.value("deferred_machines", std::vector<MachineId>()));
    config.rack_indexes = json.value("rack_indexes", config.rack_indexes);
    config.static_link_prices = json.value("static_link_prices", Bytes{});
    if (version == 1) {
      UpgradeFromFormat1(config);
    } else {
      config.unclaimed_retention =
          ParseUnclaimedRetention(json.at("unclaimed_retention").get<std::string>());
    }
  } catch (const nlohmann::json::exception& error) {
    throw InvalidArgument(fmt::format("invalid cluster configuration: {}", error.what()));
  }
  ValidateClusterConfig(config);
  return config;
}

Policy ParsePolicy(std::string_view text) {
  return ParseChoice<Policy>("--policy", text, kPolicyNames);
}

std::string_view FormatPolicy(Policy policy) {
  return kPolicyNames.at(static_cast<std::size_t>(policy));
}

DispatchDtype ParseDispatchDtype(std::string_view text) {
  return ParseChoice<DispatchDtype>("--dispatch-dtype", text == "fp4" ? "mxfp4" : text,
                                    kDtypeNames);
}

std::string_view FormatDispatchDtype(DispatchDtype dtype) {
  return kDtypeNames.at(static_cast<std::size_t>(dtype));
}

ExpertMode ParseExpertMode(std::string_view text) {
  return ParseChoice<ExpertMode>("--expert-mode", text, kExpertModeNames);
}

std::string_view FormatExpertMode(ExpertMode mode) {
  return kExpertModeNames.at(static_cast<std::size_t>(mode));
}

Duration ParseDuration(std::string_view option, std::string_view text) {
  if (text == "0") return {};
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  const std::optional<double> value = ParseNumber<double>(number);
  const auto* unit =
      std::ranges::find(kDurationUnits, text.substr(number.size()), &DurationUnit::name);
  Require(value && unit != kDurationUnits.end() && *value * unit->duration <= kMaxDuration,
          "{}='{}' is not a number followed by us, ms, s, m, h or d, of at most 100 years", option,
          text);
  return std::chrono::round<Duration>(value.value_or(0) * unit->duration);
}

std::string FormatDuration(Duration duration) {
  const DurationUnit& unit = *std::find_if(
      kDurationUnits.begin(), kDurationUnits.end() - 1,
      [&](const DurationUnit& candidate) { return duration % candidate.duration == Duration{}; });
  return duration == Duration{} ? "0" : fmt::format("{}{}", duration / unit.duration, unit.name);
}

std::optional<Duration> ParseUnclaimedRetention(std::string_view text) {
  if (text == "never") return std::nullopt;
  return ParseDuration("--retain-unclaimed", text);
}

double ParseLinkRate(std::string_view text) {
  if (text == "unlimited") return 0;
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string_view suffix = text.substr(number.size());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  if (suffix.ends_with("/s")) suffix.remove_suffix(2);
  const double value = ParseNumber<double>(number).value_or(0);
  const auto to_lower = [](unsigned char character) { return std::tolower(character); };
  for (const RateUnit& unit : kRateUnits) {
    if (value > 0 && std::ranges::equal(suffix, unit.name, {}, to_lower, to_lower)) {
      return value * unit.bytes_per_second;
    }
  }
  throw InvalidArgument(fmt::format(
      "--link-rate='{}' is not 'unlimited' or a positive number followed by kbit, Mbit or Gbit",
      text));
}

std::string FormatLinkRate(double bytes_per_second) {
  if (bytes_per_second == 0) return "unlimited";
  const RateUnit& unit = *std::find_if(
      kRateUnits.begin(), kRateUnits.end() - 1,
      [&](const RateUnit& candidate) { return bytes_per_second >= candidate.bytes_per_second; });
  return fmt::format("{}{}", bytes_per_second / unit.bytes_per_second, unit.name);
}

}  // namespace hulmesh
