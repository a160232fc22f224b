#pragma once

#include <string>
#include <string_view>

namespace hulmesh {

// Removes the labels that pandas' `to_csv` adds by default, and keeps the line numbers. A frame of
// records loses its unnamed index, a matrix its index and its header 0, 1, ..., and a series
// becomes records. Other text is unchanged. Throws InvalidArgument, naming `name`, if a matrix's
// index does not increase.
[[nodiscard]] std::string RemoveFrameLabels(std::string_view text, const std::string& name);

}  // namespace hulmesh
