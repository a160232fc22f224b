#pragma once

#include "base/types.h"

namespace hulmesh {

// The bytes of one frame, in the memory in which they were queued.
struct Frame {
  static constexpr std::size_t kMaxPartCount = 1024;  // IOV_MAX of Linux.

  std::span<const ByteView> parts;
  std::size_t size = 0;  // Of all parts. 0 means that there is no frame.
};

}  // namespace hulmesh
