#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace hulmesh {

// The sizes that flags or a cluster give.
struct CountsShape {
  std::optional<int> layer_count;
  std::optional<int> expert_count;
};

// Returns the counts of a text table, also one of counts_records.h, as [layers, experts], or those
// of a single column as [experts]. Throws InvalidArgument, naming `name`, if the text has another
// plausible reading.
[[nodiscard]] nlohmann::json ParseCountsTable(std::string_view text, const std::string& name,
                                              const CountsShape& shape);

}  // namespace hulmesh
