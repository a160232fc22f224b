#pragma once

#include <cstdint>

namespace hulmesh::internal {

// Changes in the child of each fork.
[[nodiscard]] std::uint64_t GetForkCount();

// Makes a forked child close `socket` at once, so that the connection ends with its owner. It must
// be destroyed before the socket is closed, and a child must not destroy an inherited one.
class ForkGuard {
 public:
  explicit ForkGuard(int socket);
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();

 private:
  int socket_;
};

}  // namespace hulmesh::internal
