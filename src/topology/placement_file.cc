#include "topology/placement_file.h"

#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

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

void WritePlacementFile(const std::filesystem::path& path, const PlacementRows& rows) {
  std::ofstream file(path);
  file << nlohmann::json{{kMapKey, rows}} << '\n';
  file.close();
  Require<IoError>(file.good(), "cannot write placement file {}: {}", path.string(),
                   std::strerror(errno));
}

}  // namespace hulmesh
