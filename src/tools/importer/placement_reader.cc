#include "tools/importer/placement_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "tools/importer/input_formats.h"
#include "tools/importer/torch_file.h"
#include "tools/importer/yaml_placement.h"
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

// Returns the experts of each rank in one layer of an array of shape [ranks, layers, experts].
PlacementRows ListRankExperts(const NpyArray& mask, std::size_t layer) {
  const std::vector<std::size_t>& strides = mask.GetStrides();
  PlacementRows ranks(mask.GetShape()[0]);
  std::vector<bool> has_rank(mask.GetShape()[2]);
  for (std::size_t rank = 0; rank < ranks.size(); ++rank) {
    for (std::size_t expert = 0; expert < has_rank.size(); ++expert) {
      const std::size_t offset = rank * strides[0] + layer * strides[1] + expert * strides[2];
      const double value =
          mask.HasFloats() ? mask.GetFloat(offset) : static_cast<double>(mask.GetInteger(offset));
      if (value == 0) continue;
      Require(value == 1,
              "{} has {} at [{}, {}, {}]; expected [layers, slots] of expert ids, or [ranks, "
              "layers, experts] of 0 and 1",
              mask.GetName(), value, rank, layer, expert);
      ranks[rank].push_back(static_cast<ExpertId>(expert));
      has_rank[expert] = true;
    }
  }
  const auto missing = std::find(has_rank.begin(), has_rank.end(), false);
  const bool is_dense = std::count(has_rank.begin(), has_rank.end(), true) == 0;
  Require(is_dense || missing == has_rank.end(),
          "{}, read as [ranks, layers, experts], has no rank for expert {} of layer {}",
          mask.GetName(), missing - has_rank.begin(), layer);
  return ranks;
}

PlacementRows ParseRankMask(const NpyArray& mask) {
  const std::vector<std::size_t>& shape = mask.GetShape();
  Require(std::ranges::min(shape) > 0 && shape[1] <= kMaxLayerCount && shape[2] <= kMaxExpertCount,
          "{} has shape [{}]; expected [ranks, layers, experts] with 1 to {} layers and 1 to {} "
          "experts",
          mask.GetName(), fmt::join(shape, ", "), kMaxLayerCount, kMaxExpertCount);
  std::vector<PlacementRows> layers;
  std::size_t slots_per_rank = 0;
  for (std::size_t layer = 0; layer < shape[1]; ++layer) {
    for (const auto& experts : layers.emplace_back(ListRankExperts(mask, layer))) {
      slots_per_rank = std::max(slots_per_rank, experts.size());
    }
  }
  PlacementRows rows;
  for (const PlacementRows& ranks : layers) {
    std::vector<ExpertId>& row = rows.emplace_back();
    for (const std::vector<ExpertId>& experts : ranks) {
      row.insert(row.end(), experts.begin(), experts.end());
      row.insert(row.end(), slots_per_rank - experts.size(), kNoExpert);
    }
  }
  return rows;
}

PlacementRows ParseNpyRows(std::string_view content, const std::string& name) {
  const NpyArray array = ParseNpyFile(content, name);
  if (array.GetShape().size() == 3) return ParseRankMask(array);
  return ParsePlacementRows(
      ConvertNpyToJson(content, name, 2, "[layers, slots], [slots] or [ranks, layers, experts]"),
      name);
}

PlacementRows ParseJsonRows(const json& document, const std::string& name) {
  if (document.is_array()) return ParsePlacementRows(document, name);
  if (document.contains("layer_list")) return ParseAscendLayers(document["layer_list"], name);
  for (const char* key : {"physical_to_logical_map", "phy2log"}) {
    if (document.contains(key)) return ParsePlacementRows(document[key], name);
  }
  Require(!document.contains("logical_count"),
          "{} has expert loads (logical_count) and no placement; compute one with `hulmesh place "
          "--counts`",
          name);
  throw InvalidArgument(
      fmt::format("{} has none of the keys physical_to_logical_map, phy2log and layer_list", name));
}

}  // namespace

PlacementRows ParseForeignPlacement(std::string_view content, const std::string& name,
                                    std::optional<int> layer_count) {
  PlacementRows rows;
  if (IsNpyFile(content)) {
    rows = ParseNpyRows(content, name);
  } else if (IsZipArchive(content)) {
    rows = ParseJsonRows(
        ConvertTorchFileToJson(content, name, {"physical_to_logical_map", "phy2log"}), name);
  } else if (IsYamlPlacement(content)) {
    rows = ParseYamlPlacement(content, name, layer_count);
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
