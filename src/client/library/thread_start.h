#pragma once

#include <string_view>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "client/library/allocation_retries.h"

namespace hulmesh::internal {

// Throws Error, which names `purpose`, if the process cannot create another thread.
template <typename Function>
[[nodiscard]] std::jthread StartThread(std::string_view purpose, Function function) {
  try {
    return std::jthread([function = std::move(function)](const std::stop_token& stop) {
      const AllocationRetries retries(/*is_enabled=*/true);
      if constexpr (std::is_invocable_v<Function, std::stop_token>) {
        function(stop);
      } else {
        function();
      }
    });
  } catch (const std::system_error& error) {
    throw Error(
        fmt::format("cannot start the client's thread for {}: {}; raise the limit on threads "
                    "(ulimit -u, pids.max) or on memory",
                    purpose, error.what()));
  }
}

}  // namespace hulmesh::internal
