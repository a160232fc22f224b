#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "topology/text_table.h"

// Tables of counts with one row for each layer and expert, as SGLang's `layer_id,expert_id,count`.
namespace hulmesh {

inline constexpr std::size_t kMaxRecordColumnCount = 3;  // Layer, expert and count.

struct CountsColumns {
  std::optional<std::size_t> layer;  // Absent in a table of one layer.
  std::size_t expert = 0;
  std::size_t count = 0;
};

// `column_count` is 2 or 3.
[[nodiscard]] std::string_view MakeRecordsHeader(std::size_t column_count);

// Returns std::nullopt unless `header` names the columns of experts and counts.
[[nodiscard]] std::optional<CountsColumns> FindCountsColumns(const TableRow& header);

// Returns [layers, experts], indexed by the ids. `table` starts with the header, which may repeat,
// as in concatenated files. The counts of equal ids are added, and those of absent ids are 0.
// Throws InvalidArgument.
[[nodiscard]] nlohmann::json SumCountsRecords(const std::vector<TableRow>& table,
                                              const CountsColumns& columns,
                                              std::optional<int> expert_count);

}  // namespace hulmesh
