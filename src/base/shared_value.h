#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

// Deduplication of immutable values. A node holds equal tables in several components, and the
// simulator and the planner hold one for each machine. Measurements: journal/scale-4096.md.
namespace hulmesh {

// The values of one type that this thread has shared last, the latest first.
template <typename Value>
auto& GetRecentSharedValues() {
  thread_local std::array<std::weak_ptr<const Value>, 16> values;
  return values;
}

// Returns a recently shared value that is still in use and satisfies `is_match`, or else shares
// that of `make_value`. Callers cannot tell the two apart, except by address.
template <typename Value>
[[nodiscard]] std::shared_ptr<const Value> FindOrShareValue(const auto& is_match,
                                                            const auto& make_value) {
  auto& values = GetRecentSharedValues<Value>();
  std::shared_ptr<const Value> value;
  auto position = std::ranges::find_if(values, [&](const auto& candidate) {
    return (value = candidate.lock()) && is_match(*value);
  });
  if (position == values.end()) {
    value = std::make_shared<const Value>(make_value());
    position = std::find_if(values.begin(), values.end() - 1,
                            [](const auto& candidate) { return candidate.expired(); });
    *position = value;
  }
  std::rotate(values.begin(), position, position + 1);
  return value;
}

template <typename Value>
[[nodiscard]] std::shared_ptr<const Value> ShareValue(Value value) {
  return FindOrShareValue<Value>([&](const Value& other) { return other == value; },
                                 [&] { return std::move(value); });
}

}  // namespace hulmesh
