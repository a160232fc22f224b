#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace hulmesh {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Returns the value of `text`, or std::nullopt unless all of it is one decimal number in range.
template <typename Number>
[[nodiscard]] std::optional<Number> ParseNumber(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// Returns the ends of "7" or of the inclusive, ascending range "0-999", or else std::nullopt.
template <typename Number>
[[nodiscard]] std::optional<std::pair<Number, Number>> ParseRange(std::string_view text) {
  const std::size_t separator = text.find('-');
  const auto first = ParseNumber<Number>(text.substr(0, separator));
  const auto last =
      separator == text.npos ? first : ParseNumber<Number>(text.substr(separator + 1));
  if (!first || !last || *first > *last) return std::nullopt;
  return std::pair(*first, *last);
}

// Returns the index of `text` in `choices`. Throws InvalidArgument, naming `parameter`.
template <typename Index, std::size_t kCount>
[[nodiscard]] Index ParseChoice(std::string_view parameter, std::string_view text,
                                const std::array<std::string_view, kCount>& choices) {
  const auto match = std::ranges::find(choices, text);
  Require(match != choices.end(), "{}='{}' is not one of: {}", parameter, text,
          fmt::join(choices, ", "));
  return static_cast<Index>(match - choices.begin());
}

}  // namespace hulmesh
