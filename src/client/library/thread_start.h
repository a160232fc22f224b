#pragma once

#include <string_view>
#include <system_error>
#include <thread>

#include "base/check.h"

namespace hulmesh::internal {

// Throws Error, which names `purpose`, if the process cannot create another thread.
template <typename Function>
[[nodiscard]] std::jthread StartThread(std::string_view purpose, Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error& error) {
    throw Error(
        fmt::format("cannot start the client's thread for {}: {}; raise the limit on threads "
                    "(ulimit -u, pids.max) or on memory",
                    purpose, error.what()));
  }
}

}  // namespace hulmesh::internal
