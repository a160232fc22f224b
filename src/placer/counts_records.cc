#include "placer/counts_records.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "base/check.h"
#include "base/types.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

constexpr int kUnusedExpert = -1;

std::optional<std::size_t> FindColumn(const TableRow& header, const char* pattern) {
  const std::regex name(pattern, std::regex::icase);
  std::optional<std::size_t> index;
  for (std::size_t column = 0; column < header.cells.size(); ++column) {
    if (header.cells[column].size() > 32 || !std::regex_match(header.cells[column], name)) continue;
    Require(!index, "{}: columns {} and {} have equivalent names; remove one", header.location,
            index.value_or(0) + 1, column + 1);
    index = column;
  }
  return index;
}

// numpy.savetxt writes integers with an exponent.
int ParseId(const TableRow& row, std::size_t column, std::string_view name, int min_id,
            int id_count) {
  const double id = ParseNumber<double>(row.cells[column]).value_or(id_count);
  Require(id >= min_id && id < id_count && id == std::floor(id),
          "{}: {}='{:.20}' is not an integer in [0, {})", row.location, name, row.cells[column],
          id_count);
  return static_cast<int>(id);
}

}  // namespace

std::string_view MakeRecordsHeader(std::size_t column_count) {
  return column_count == kMaxRecordColumnCount ? "layer_id,expert_id,count" : "expert_id,count";
}

std::optional<CountsColumns> FindCountsColumns(const TableRow& header) {
  const auto expert = FindColumn(header, "expert(_?(id|idx|index))?");
  const auto count = FindColumn(header, "counts?");
  if (!expert || !count) return std::nullopt;
  const auto layer = FindColumn(header, "layer(_?(id|idx|index))?");
  Require(layer || header.cells.size() == 2,
          "{}: no column is named layer_id; rename the column of layers, or remove all but those "
          "of experts and counts",
          header.location);
  return CountsColumns{layer, *expert, *count};
}

nlohmann::json SumCountsRecords(const std::vector<TableRow>& table, const CountsColumns& columns,
                                std::optional<int> expert_count) {
  const TableRow& header = table.front();
  const int max_expert_count =
      std::min<int>(expert_count.value_or(kMaxExpertCount), kMaxExpertCount);
  std::vector<std::vector<double>> counts;
  std::size_t column_count = expert_count ? std::max(max_expert_count, 0) : 0;
  std::set<int> experts;
  for (const TableRow& row : table) {
    if (row.cells == header.cells) continue;
    Require(row.cells.size() == header.cells.size(),
            "{}: the line has {} cells, but the header has {}; fill each cell, and save the counts "
            "without thousands separators",
            row.location, row.cells.size(), header.cells.size());
    const std::size_t layer =
        columns.layer ? ParseId(row, *columns.layer, "layer_id", 0, kMaxLayerCount) : 0;
    const int expert = ParseId(row, columns.expert, "expert_id", kUnusedExpert, max_expert_count);
    const double count = ParseNumber<double>(row.cells[columns.count]).value_or(-1);
    Require(count >= 0 && std::isfinite(count), "{}: count='{:.20}' is not a number of at least 0",
            row.location, row.cells[columns.count]);
    if (expert == kUnusedExpert) continue;
    experts.insert(expert);
    column_count = std::max<std::size_t>(column_count, expert + 1);
    counts.resize(std::max(counts.size(), layer + 1));
    counts[layer].resize(column_count);
    counts[layer][expert] += count;
  }
  Require(expert_count || experts.empty() || experts.contains(0),
          "{}: no line has expert_id=0, so the ids may start at 1; subtract 1 from them, or pass "
          "--experts if expert 0 has no load",
          header.location);
  Require(expert_count || experts.size() == column_count,
          "{}: only {} of the ids below {} have a line, so higher ones may be absent too; pass the "
          "model's number of experts as --experts",
          header.location, experts.size(), column_count);
  for (std::vector<double>& row : counts) row.resize(column_count);
  return counts;
}

}  // namespace hulmesh
