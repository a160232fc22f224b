#include "operations/monitor/report_file.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/machine_set.h"
#include "io/files.h"
#include "topology/cluster_config.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// A metric is absent from the report of `plan`, and null where it is undefined.
json SelectNumbers(const json& object) {
  json numbers = json::object();
  for (const auto& item : object.items()) {
    if (item.value().is_number()) numbers[item.key()] = item.value();
  }
  return numbers;
}

json ConvertSteps(const json& steps, const Topology& topology) {
  json converted = json::array();
  for (const json& step : steps) {
    json& fields = converted.emplace_back(SelectNumbers(step));
    fields["step"] = step.at("step").get<StepId>();
    fields["status"] = step.at("status").get<std::string>();
    fields["faults"] = step.at("faults").get<std::vector<std::string>>();
    for (const char* name : {"limit", "waited_for"}) {
      if (step.contains(name)) fields[name] = step[name].get<std::string>();
    }
    const auto link = step.at("busiest_link").get<LinkId>();
    if (fields.value("busiest_link_bytes", 0.0) > 0 &&
        link < static_cast<LinkId>(topology.GetLinkIdCount())) {
      fields["busiest_link_name"] =
          fmt::format("{} {} to {}", GetSender(link), FormatDirection(GetPort(link)),
                      topology.GetEndpoint(link).machine);
    }
  }
  return converted;
}

// A link is [LinkId, neighbor, bytes, capacity].
json ConvertLinkDetails(const json& link_details, const Topology& topology) {
  json converted = json::array();
  for (const json& details : link_details) {
    json links = json::array();
    for (int link = 0; link < topology.GetLinkIdCount(); ++link) {
      if (!topology.HasLink(link)) continue;
      const auto bytes = details.at("dispatch_bytes").at(link).get<std::uint64_t>() +
                         details.at("combine_bytes").at(link).get<std::uint64_t>();
      links.push_back({link, topology.GetEndpoint(link).machine, bytes,
                       details.at("capacities").at(link).get<double>()});
    }
    converted.push_back({{"step", details.at("step").get<StepId>()},
                         {"dead_machines", details.at("dead_machines").get<std::vector<int>>()},
                         {"links", std::move(links)}});
  }
  return converted;
}

json ConvertTree(const json& tree, const Topology& topology) {
  if (tree.is_null()) return nullptr;
  const auto source = tree.at("source").get<MachineId>();
  MachineSet reached_machines;
  reached_machines.Insert(source);
  json edges = json::array();
  for (const LinkId link : tree.at("links").get<std::vector<LinkId>>()) {
    const MachineId parent = GetSender(link);
    Require(link < static_cast<LinkId>(topology.GetLinkIdCount()) && topology.HasLink(link) &&
                reached_machines.Contains(parent),
            "sample_tree has link {}, which does not extend the tree", link);
    const MachineId child = topology.GetEndpoint(link).machine;
    reached_machines.Insert(child);
    edges.push_back(
        {{"parent", parent}, {"child", child}, {"direction", FormatDirection(GetPort(link))}});
  }
  json experts = json::array();
  for (const json& expert : tree.at("experts")) experts.push_back(SelectNumbers(expert));
  return {{"source", source}, {"edges", edges}, {"experts", experts}};
}

// Returns the settings that should be equal between runs of different policies, as short texts.
json DescribeSettings(const json& settings, const ClusterConfig& config) {
  constexpr std::size_t kMaxLength = 60;
  json descriptions = json::object();
  for (const auto& [key, value] : settings.items()) {
    if (key == "policy" || key == "static_link_prices" || key == "format_version") continue;
    const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
    const std::string digest =
        fmt::format("#{:08x}", static_cast<std::uint32_t>(std::hash<std::string>()(text)));
    descriptions[key] = text.size() <= kMaxLength ? text : digest;
    if (key == "topology") descriptions[key] = config.topology.GetName() + " " + digest;
  }
  return descriptions;
}

json ConvertRun(const json& report) {
  const json& settings = report.at("config");
  const ClusterConfig config = ParseClusterConfig(settings);
  const json& steps = report.at("steps");
  Require(!steps.empty(), "it has no steps");
  return {{"source", settings.at("source").get<std::string>()},
          {"workload",
           settings.at(settings.contains("trace") ? "trace" : "workload").get<std::string>()},
          {"policy", FormatPolicy(config.policy)},
          {"topology", config.topology.GetName()},
          {"shape", config.topology.GetShape()},
          {"machine_count", config.GetMachineCount()},
          {"hidden_size", config.hidden_size},
          {"link_rate", FormatLinkRate(config.link_bytes_per_second)},
          {"settings", DescribeSettings(settings, config)},
          {"requested_step_count", settings.at("steps").get<std::uint64_t>()},
          {"errors", report.at("summary").at("errors").get<std::vector<std::string>>()},
          {"steps", ConvertSteps(steps, config.topology)},
          {"summary", SelectNumbers(report.at("summary"))},
          {"link_details", ConvertLinkDetails(report.at("link_details"), config.topology)},
          {"tree", ConvertTree(report.at("sample_tree"), config.topology)}};
}

}  // namespace

json LoadRunForPage(const std::filesystem::path& path) {
  const std::string text = ReadWholeFile(path);
  try {
    json run = ConvertRun(json::parse(text));
    run["file_name"] = path.filename().string();
    return run;
  } catch (const std::exception& error) {
    throw InvalidArgument(
        fmt::format("{} is not a JSON report of `hulmesh bench`, `plan` or `simulate`: {}",
                    path.string(), error.what()));
  }
}

}  // namespace hulmesh
