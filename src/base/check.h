#pragma once

#include <fmt/core.h>

#include <cstdlib>
#include <string>
#include <utility>

#include "hulmesh/error.h"

// Aborts, in release builds too, if an invariant is violated. The arguments after `condition` are a
// format string and its values. Invalid input throws instead; see Require.
#define HULMESH_CHECK(condition, ...)                                                            \
  do {                                                                                           \
    if (!(condition)) [[unlikely]] {                                                             \
      ::hulmesh::AbortOnFailedCheck(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)); \
    }                                                                                            \
  } while (false)

namespace hulmesh {

[[noreturn]] inline void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                            const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

// Throws `Exception` with the formatted message unless `condition` holds.
template <typename Exception = InvalidArgument, typename... Arguments>
void Require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw Exception(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace hulmesh
