#include "placer/counts_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/check.h"
#include "io/files.h"
#include "placer/counts_records.h"
#include "placer/counts_table.h"
#include "tools/importer/input_formats.h"
#include "tools/importer/torch_file.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

using Json = nlohmann::json;

constexpr const char* kCountsKey = "logical_count";
constexpr std::size_t kMaxAxisCount = 3;
constexpr std::size_t kMinPlacementExpertCount = 16;
constexpr double kMinWideSpreadRatio = 4;
constexpr double kMaxEqualSumSpread = 0.01;

Json SelectCounts(Json document, const std::string& name) {
  if (!document.is_object()) return document;
  if (document.contains(kCountsKey)) return std::move(document[kCountsKey]);
  Require(!document.contains("physical_to_logical_map"),
          "{} is a placement and has no loads; convert it with `hulmesh import placement`", name);
  Require(!document.contains("records"),
          "{} has records of single passes or tokens, and no {}; record with SGLang's "
          "--expert-distribution-recorder-mode stat",
          name, kCountsKey);
  throw InvalidArgument(fmt::format("{} has no key {}", name, kCountsKey));
}

Json ParseDocument(std::string_view content, const std::string& name, const CountsShape& shape) {
  if (IsNpyFile(content)) {
    return ConvertNpyToJson(content, name, kMaxAxisCount,
                            "1 to 3 non-empty axes of counts (for expert ids, use --trace)");
  }
  if (IsZipArchive(content)) {
    return SelectCounts(ConvertTorchFileToJson(content, name, {kCountsKey}), name);
  }
  RejectBinaryFormats(content, name);
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  const std::size_t start = content.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos || (content[start] != '[' && content[start] != '{')) {
    return ParseCountsTable(content, name, shape);
  }
  try {
    return SelectCounts(Json::parse(content), name);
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

bool HasLoad(const std::vector<double>& row) { return std::ranges::max(row) > 0; }

// True if `row` has each id from 0 to its maximum, in at most 4 slots an id on average.
bool IsPlacementRow(const std::vector<double>& row) {
  const std::set<double> values(row.begin(), row.end());
  double next_id = 0;
  return values.size() >= std::max(kMinPlacementExpertCount, row.size() / 4) &&
         std::ranges::all_of(values, [&](double value) { return value == next_id++; });
}

// True for an array of 0 and 1 that has a 1 for each layer and expert.
bool IsRankMask(const Json& steps, const ExpertCounts& counts) {
  for (const Json& rows : steps) {
    for (const Json& row : rows) {
      if (std::ranges::any_of(row, [](const Json& value) { return value != 0 && value != 1; }))
        return false;
    }
  }
  return steps.size() > 1 &&
         std::ranges::all_of(counts, [](const auto& row) { return std::ranges::min(row) > 0; });
}

void RejectUnusableCounts(const Json& steps, const ExpertCounts& counts, const std::string& name) {
  Require(std::ranges::any_of(counts, HasLoad),
          "{} has no load: all counts are 0; record them while the server handles requests", name);
  Require(!IsRankMask(steps, counts),
          "{} has only 0 and 1, as a placement of shape [ranks, layers, experts] has; convert it "
          "with `hulmesh import placement`, or add up the first axis if these are counts",
          name);
  const bool has_equal_rows = std::ranges::count(counts, counts.front()) == std::ssize(counts);
  Require(has_equal_rows || !std::ranges::all_of(counts, IsPlacementRow),
          "{} has every integer from 0 to the maximum in each row, as a placement has; convert it "
          "with `hulmesh import placement`, or multiply the numbers by 2 if they are counts",
          name);
}

// Rejects a matrix whose rows may be records, in any file format.
void RejectUnnamedRecords(const ExpertCounts& counts, std::optional<int> expert_count,
                          const std::string& name) {
  const std::size_t column_count = counts.front().size();
  Require(
      column_count == 1 || column_count > kMaxRecordColumnCount || counts.size() <= column_count ||
          expert_count == std::ssize(counts.front()),
      "{}: the first of only {} columns may hold ids; use CSV and add the header {} if each row "
      "is one expert's, or pass --experts={} if each row is a layer",
      name, column_count, MakeRecordsHeader(column_count), column_count);
}

// Returns the logarithm of the upper over the lower quartile of the sums, apart from those of 0.
double ComputeSpread(std::vector<double> sums) {
  std::erase(sums, 0.0);
  std::ranges::sort(sums);
  return std::log(sums[sums.size() - 1 - sums.size() / 4] / sums[sums.size() / 4]);
}

// Most layers route the same tokens, so their counts have the same sum. `counts` must have load.
void RejectTransposedCounts(const ExpertCounts& counts, const CountsShape& shape,
                            const std::string& name) {
  std::vector<double> row_sums(counts.size());
  std::vector<double> column_sums(counts.front().size());
  for (std::size_t row = 0; row < counts.size(); ++row) {
    for (std::size_t column = 0; column < column_sums.size(); ++column) {
      row_sums[row] += counts[row][column];
      column_sums[column] += counts[row][column];
    }
  }
  const bool has_known_shape =
      shape.expert_count == std::ssize(column_sums) ||
      (shape.layer_count == std::ssize(row_sums) && row_sums.size() != column_sums.size());
  // Few models have more layers than experts, so that reading needs clearer evidence.
  const double margin = row_sums.size() > column_sums.size() ? 1 : kMinWideSpreadRatio;
  Require(has_known_shape || margin * ComputeSpread(column_sums) >= ComputeSpread(row_sums),
          "{}: the {} columns have more similar sums than the {} rows, so each column may be a "
          "layer; transpose the counts, or pass --experts={} if each row is a layer",
          name, column_sums.size(), row_sums.size(), column_sums.size());
  Require(has_known_shape || row_sums.size() <= column_sums.size() ||
              ComputeSpread(row_sums) <= kMaxEqualSumSpread,
          "{}: the {} rows have unequal sums and outnumber the {} columns, so each column may be a "
          "layer; transpose the counts, or pass --experts={} if each row is a layer",
          name, row_sums.size(), column_sums.size(), column_sums.size());
}

// Dense layers have no load. They come first, or alternate with the MoE layers.
CountsFile DropDenseRows(ExpertCounts counts, std::optional<int> layer_count,
                         const std::string& name) {
  const auto loaded_count = std::ranges::count_if(counts, HasLoad);
  const auto leading_count = std::ranges::find_if(counts, HasLoad) - counts.begin();
  const auto row_count = std::ssize(counts);
  if (row_count == 1) return {.counts = std::move(counts)};
  Require(layer_count || leading_count + loaded_count == row_count,
          "{} has {} rows, of which {} have no load and may be dense or unrecorded layers; give "
          "the number of MoE layers with --layers",
          name, row_count, row_count - loaded_count);
  const auto kept_count = layer_count ? *layer_count : loaded_count;
  Require(kept_count == loaded_count ||
              (kept_count <= row_count && row_count - kept_count <= leading_count),
          "{} has {} layers; expected 1 or {}, apart from all-zero rows of dense layers, but {} "
          "rows have load",
          name, row_count, kept_count, loaded_count);

  CountsFile file;
  std::vector<std::ptrdiff_t> dense_indexes;
  std::vector<std::ptrdiff_t> unrecorded_indexes;
  for (std::ptrdiff_t index = 0; index < row_count; ++index) {
    if (!HasLoad(counts[index])) {
      const bool is_dense = kept_count == loaded_count || index < row_count - kept_count;
      (is_dense ? dense_indexes : unrecorded_indexes).push_back(index);
      if (is_dense) continue;
    }
    file.counts.push_back(std::move(counts[index]));
  }
  if (!dense_indexes.empty()) {
    file.notes.push_back(fmt::format("Dropped the rows of dense layers, which have no load: {}.",
                                     fmt::join(dense_indexes, ", ")));
  }
  if (!unrecorded_indexes.empty()) {
    file.notes.push_back(
        fmt::format("Warning: assuming equal loads in the rows that have none: {}.",
                    fmt::join(unrecorded_indexes, ", ")));
  }
  return file;
}

}  // namespace

CountsFile LoadCountsFile(const std::filesystem::path& path, std::optional<int> layer_count,
                          std::optional<int> expert_count) {
  const std::string name = path.string();
  Json steps = ParseDocument(ReadWholeFile(path), name, {layer_count, expert_count});
  Require(steps != Json::array(), "{} has no counts", name);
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
  RejectUnusableCounts(steps, counts, name);
  RejectUnnamedRecords(counts, expert_count, name);
  RejectTransposedCounts(counts, {layer_count, expert_count}, name);
  return DropDenseRows(std::move(counts), layer_count, name);
}

}  // namespace hulmesh
