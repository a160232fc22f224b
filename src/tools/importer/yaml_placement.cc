#include "tools/importer/yaml_placement.h"

#include <fmt/format.h>
#include <yaml-cpp/yaml.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "topology/placement_file.h"

namespace hulmesh {
namespace {

constexpr const char* kAssignmentsKey = "initial_global_assignments";

// The configuration is a file of its own, or a part of the server's options.
YAML::Node FindConfiguration(const YAML::Node& node) {
  for (const char* key : {"moe_config", "load_balancer"}) {
    if (node[key] && node[key].IsMap()) return FindConfiguration(node[key]);
  }
  return node;
}

std::map<int, std::vector<int>> ParseLayers(const YAML::Node& configuration,
                                            const std::string& name) {
  const YAML::Node assignments = configuration[kAssignmentsKey];
  Require(assignments && assignments.IsMap() && assignments.size() > 0,
          "{} has no placement: {} must map layer numbers to lists of expert ids", name,
          kAssignmentsKey);
  Require(assignments.size() <= kMaxLayerCount, "{} has {} layers; the limit is {}", name,
          assignments.size(), kMaxLayerCount);
  const YAML::Node slot_count = configuration["num_slots"];
  std::map<int, std::vector<int>> layers;
  for (const auto& entry : assignments) {
    const int layer = entry.first.as<int>();
    Require(layers.emplace(layer, entry.second.as<std::vector<int>>()).second,
            "{} lists layer {} twice", name, layer);
    if (!slot_count || slot_count.IsNull()) continue;
    Require(entry.second.size() == slot_count.as<std::size_t>(),
            "{} has {} slots in layer {}, but num_slots is {}", name, entry.second.size(), layer,
            slot_count.Scalar());
  }
  return layers;
}

}  // namespace

bool IsYamlPlacement(std::string_view content) {
  return content.find(kAssignmentsKey) != std::string_view::npos ||
         content.find("num_slots:") != std::string_view::npos;
}

PlacementRows ParseYamlPlacement(std::string_view content, const std::string& name,
                                 std::optional<int> layer_count) {
  std::map<int, std::vector<int>> layers;
  try {
    layers = ParseLayers(FindConfiguration(YAML::Load(std::string(content))), name);
  } catch (const YAML::Exception& error) {
    throw InvalidArgument(
        fmt::format("cannot read {} as YAML with integer layer numbers and expert ids: {:.300}",
                    name, error.what()));
  }
  Require(layers.size() == 1 || layer_count.value_or(layers.size()) == std::ssize(layers),
          "{} has {} MoE layers, numbered {} to {}, but --layers is {}; omit the option, or remove "
          "the unused layers, such as those of multi-token prediction, from the file",
          name, layers.size(), layers.begin()->first, layers.rbegin()->first,
          layer_count.value_or(0));
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [layer, row] : layers) rows.push_back(row);
  return ParsePlacementRows(rows, name);
}

}  // namespace hulmesh
