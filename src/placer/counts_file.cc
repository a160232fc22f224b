#include "placer/counts_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "importer/input_formats.h"
#include "io/files.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxAxisCount = 3;
constexpr std::size_t kMinHeaderColumnCount = 8;  // A shorter row may be such counts by chance.

// True for the line "0,1,2,..." that pandas writes above the rows.
bool IsIndexHeader(const Json& row) {
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (row[column] != column) return false;
  }
  return row.size() >= kMinHeaderColumnCount;
}

Json ParseTable(std::string_view content, const std::string& name) {
  const std::vector<TableRow> table = SplitTable(content, name);
  Json rows = Json::array();
  for (const auto& [location, cells] : table) {
    Json& row = rows.emplace_back();
    for (const std::string& cell : cells) {
      const std::optional<double> count = ParseNumber<double>(cell);
      Require(count.has_value(),
              "{}: '{:.20}' is not a number; expected one line of counts per layer, with no header",
              location, cell);
      row.push_back(count.value_or(0));
    }
  }
  Require(!rows.empty(), "{} has no counts", name);
  Require(rows.size() == 1 || !IsIndexHeader(rows.front()),
          "{}: the line holds the column indexes; expected one line of counts per layer, with no "
          "header",
          table.front().location);
  // One count per line is a single layer, not a model with a single expert.
  if (std::ranges::all_of(rows, [](const Json& row) { return row.size() == 1; })) {
    for (Json& row : rows) row = Json(row.front());
  }
  return rows;
}

Json ParseDocument(std::string_view content, const std::string& name) {
  if (IsNpyFile(content)) {
    return ConvertNpyToJson(content, name, kMaxAxisCount,
                            "1 to 3 non-empty axes of counts (for expert ids, use --trace)");
  }
  RejectZipArchive(content, name);
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  const std::size_t start = content.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos || (content[start] != '[' && content[start] != '{')) {
    return ParseTable(content, name);
  }
  try {
    Json document = Json::parse(content);
    return std::move(document.is_object() ? document.at("logical_count") : document);
  } catch (const Json::exception& error) {
    throw InvalidArgument(fmt::format("{}: {}", name, error.what()));
  }
}

// Adds `rows`, of shape [layers, experts], to `counts`, which is empty or has the same shape.
void AddCounts(const Json& rows, const std::string& name, ExpertCounts& counts) {
  Require(rows.is_array() && !rows.empty() && rows.size() <= kMaxLayerCount &&
              !rows.front().empty() && rows.front().size() <= kMaxExpertCount,
          "{}: expected 1 to {} layers with counts of 1 to {} experts", name, kMaxLayerCount,
          kMaxExpertCount);
  if (counts.empty()) counts.assign(rows.size(), std::vector<double>(rows.front().size()));
  Require(rows.size() == counts.size(), "{}: one step has {} layers and another has {}", name,
          counts.size(), rows.size());
  for (std::size_t layer = 0; layer < rows.size(); ++layer) {
    const Json& row = rows[layer];
    Require(row.is_array() && row.size() == counts[layer].size(),
            "{}: layer {} has {} counts; expected a list of {}", name, layer, row.size(),
            counts[layer].size());
    for (std::size_t expert = 0; expert < row.size(); ++expert) {
      const double count = row[expert].is_number() ? row[expert].get<double>() : -1;
      Require(count >= 0 && count < 1e30,
              "{}: layer {} expert {}: the count is not a number in [0, 1e30)", name, layer,
              expert);
      counts[layer][expert] += count;
    }
  }
}

}  // namespace

ExpertCounts LoadCountsFile(const std::filesystem::path& path) {
  const std::string name = path.string();
  Json steps = ParseDocument(ReadWholeFile(path), name);
  std::size_t axis_count = 0;
  for (const Json* value = &steps; value->is_array() && !value->empty(); value = &value->front()) {
    ++axis_count;
  }
  Require(
      axis_count >= 1 && axis_count <= kMaxAxisCount,
      "{} has {} axes of counts; expected [experts], [layers, experts] or [steps, layers, experts]",
      name, axis_count);
  for (; axis_count < kMaxAxisCount; ++axis_count) steps = Json::array({std::move(steps)});
  ExpertCounts counts;
  for (const Json& rows : steps) AddCounts(rows, name, counts);
  return counts;
}

}  // namespace hulmesh
