#include "base/text.h"

#include <fmt/format.h>

namespace hulmesh {

std::string TruncateText(std::string_view text, std::size_t max_bytes) {
  if (text.size() <= max_bytes) return std::string(text);
  const auto is_continuation = [](unsigned char byte) { return (byte & 0xC0U) == 0x80U; };
  std::size_t size = max_bytes;
  while (size > 0 && is_continuation(text[size])) --size;
  return std::string(text.substr(0, size));
}

std::string EscapeText(std::string_view text) {
  // The result is this string literal without its quotes, and with " and \ unescaped.
  const std::string literal = fmt::format("{:?}", text);
  std::string line;
  for (std::size_t index = 1; index + 1 < literal.size(); ++index) {
    if (literal[index] == '\\' && (literal[index + 1] == '"' || literal[index + 1] == '\\'))
      ++index;
    line += literal[index];
  }
  return line;
}

}  // namespace hulmesh
