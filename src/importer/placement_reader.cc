#include "importer/placement_reader.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "importer/input_formats.h"
#include "topology/placement_file.h"

namespace hulmesh {
namespace {

using nlohmann::json;

PlacementRows ParseAscendLayers(const json& layers, const std::string& name) {
  PlacementRows rows;
  for (const json& layer : layers) {
    std::vector<ExpertId>& row = rows.emplace_back();
    std::size_t device_count = 0;
    for (const json& device : layer.at("device_list")) {
      const std::string location =
          fmt::format("{} layer {} device {}", name, rows.size() - 1, device_count);
      const PlacementRows slots = ParsePlacementRows(device.at("device_expert"), location);
      Require(slots.size() == 1 && slots[0].size() * device_count == row.size(),
              "{}: device_expert must be a flat list, as long as those of earlier devices",
              location);
      row.insert(row.end(), slots[0].begin(), slots[0].end());
      ++device_count;
    }
  }
  return rows;
}

PlacementRows ParseJsonRows(const json& document, const std::string& name) {
  if (document.is_array()) return ParsePlacementRows(document, name);
  if (document.contains("layer_list")) return ParseAscendLayers(document["layer_list"], name);
  for (const char* key : {"physical_to_logical_map", "phy2log"}) {
    if (document.contains(key)) return ParsePlacementRows(document[key], name);
  }
  Require(!document.contains("logical_count"),
          "{} has expert loads (logical_count) and no placement; compute one with `hulmesh place`",
          name);
  throw InvalidArgument(
      fmt::format("{} has none of the keys physical_to_logical_map, phy2log and layer_list", name));
}

}  // namespace

PlacementRows ParseForeignPlacement(std::string_view content, const std::string& name) {
  PlacementRows rows;
  if (IsNpyFile(content)) {
    rows =
        ParsePlacementRows(ConvertNpyToJson(content, name, 2, "[layers, slots] or [slots]"), name);
  } else {
    VisitJsonDocuments(content, name, [&](const json& document) {
      Require(rows.empty(), "{} has more than one JSON document; expected one placement", name);
      rows = ParseJsonRows(document, name);
    });
  }
  Require(!rows.empty() && !rows[0].empty(), "{} has no slots", name);
  for (std::size_t layer = 1; layer < rows.size(); ++layer) {
    Require(rows[layer].size() == rows[0].size(), "{} has {} slots in row {}, but {} in row 0",
            name, rows[layer].size(), layer, rows[0].size());
  }
  return rows;
}

}  // namespace hulmesh
