#include "topology/placement_file.h"

#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr const char* kMapKey = "physical_to_logical_map";

std::vector<ExpertId> ParseRow(const nlohmann::json& slots, const std::string& location) {
  Require(slots.is_array(), "{}: expected a list of expert ids, found {}", location,
          slots.type_name());
  std::vector<ExpertId> row;
  for (const nlohmann::json& slot : slots) {
    if (!slot.is_number_integer() || slot.get<double>() < kNoExpert ||
        slot.get<double>() >= kMaxExpertCount) {
      throw InvalidArgument(fmt::format("{} slot {}: expected an integer in [-1, {}), found {}",
                                        location, row.size(), kMaxExpertCount,
                                        slot.is_number() ? slot.dump() : slot.type_name()));
    }
    row.push_back(slot.get<ExpertId>());
  }
  return row;
}

std::string QuoteForShell(const std::string& text) {
  if (std::regex_match(text, std::regex(R"([\w./:+-]+)"))) return text;
  return "'" + std::regex_replace(text, std::regex("'"), R"('\'')") + "'";
}

}  // namespace

PlacementRows ParsePlacementRows(const nlohmann::json& map, const std::string& name) {
  Require(map.is_array() && !map.empty(), "{}: expected a non-empty list of expert ids or of rows",
          name);
  if (!map.front().is_array()) return {ParseRow(map, name)};
  PlacementRows rows;
  for (const nlohmann::json& slots : map) {
    rows.push_back(ParseRow(slots, fmt::format("{} row {}", name, rows.size())));
  }
  return rows;
}

PlacementRows LoadPlacementFile(const std::filesystem::path& path) {
  std::ifstream file(path);
  Require(file.is_open(), "cannot open placement file {}: {}", path.string(), std::strerror(errno));
  nlohmann::json document;
  try {
    document = nlohmann::json::parse(file);
  } catch (const std::exception& error) {
    throw InvalidArgument(fmt::format("cannot read placement file {} as UTF-8 JSON: {}",
                                      path.string(), error.what()));
  }
  const auto map = document.find(kMapKey);
  Require(map != document.end(),
          "placement file {} has no key \"{}\"; `hulmesh import placement` reads other formats",
          path.string(), kMapKey);
  return ParsePlacementRows(*map, path.string());
}

PlacementRows LoadPlacementFileFor(const std::filesystem::path& path, const Topology& topology,
                                   int layer_count) {
  PlacementRows rows = LoadPlacementFile(path);
  // A count of 1 is the default, which says nothing about the model's dense layers.
  const bool has_layers = layer_count > 1;
  const std::string command = fmt::format(
      "hulmesh import placement {} --topology {}{} --output {}", QuoteForShell(path.string()),
      QuoteForShell(topology.GetName()), has_layers ? fmt::format(" --layers {}", layer_count) : "",
      QuoteForShell(path.stem().string() + ".mapped.json"));
  Require(
      rows[0].size() % topology.GetMachineCount() == 0,
      "placement file {} has {} slots a row, not a multiple of the {} machines; map it with `{}`",
      path.string(), rows[0].size(), topology.GetMachineCount(), command);
  Require(!has_layers || std::ssize(rows) <= layer_count,
          "placement file {} has {} rows for layers={}; drop the rows of dense layers with `{}`",
          path.string(), rows.size(), layer_count, command);
  return rows;
}

void WritePlacementFile(const std::filesystem::path& path, const PlacementRows& rows) {
  std::ofstream file(path);
  file << nlohmann::json{{kMapKey, rows}} << '\n';
  file.close();
  Require<IoError>(file.good(), "cannot write placement file {}: {}", path.string(),
                   std::strerror(errno));
}

}  // namespace hulmesh
