#pragma once

#include <string>
#include <string_view>

namespace hulmesh {

// Returns the longest prefix of at most `max_bytes` that splits no UTF-8 sequence.
[[nodiscard]] std::string TruncateText(std::string_view text, std::size_t max_bytes);

// Returns `text` as one line of printable UTF-8, for a terminal or a log. Line breaks, other
// unprintable characters and invalid bytes become escape sequences such as \n and \x1b.
[[nodiscard]] std::string EscapeText(std::string_view text);

}  // namespace hulmesh
