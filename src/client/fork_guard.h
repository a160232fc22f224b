#pragma once

#include <cstdint>

#include "io/file_descriptor.h"

namespace hulmesh::internal {

// Changes in the child of each fork.
[[nodiscard]] std::uint64_t GetForkCount();

// A socket that a forked child closes at once, so that it ends with its owner. The child must not
// destroy an inherited object.
class PrivateSocket {
 public:
  explicit PrivateSocket(FileDescriptor socket);
  PrivateSocket(PrivateSocket&& other) noexcept = default;
  PrivateSocket& operator=(PrivateSocket&& other) noexcept;
  ~PrivateSocket() { Close(); }

  [[nodiscard]] int Get() const { return socket_.Get(); }

 private:
  void Close();

  FileDescriptor socket_;
};

}  // namespace hulmesh::internal
