#pragma once

#include <cstdint>

#include "base/types.h"

namespace hulmesh {

// Leads an answer back to the latest machine that keeps state for its token. It is the index of
// that machine's entry, followed by a stack with the arrival port of each machine that only passed
// the token on. Over half of all hops are such, and they need no memory.
class ReturnHandle {
 public:
  static constexpr unsigned kPortBitCount = 3;
  static constexpr std::uint32_t kMaxValue = UINT32_MAX >> kPortBitCount;

  explicit ReturnHandle(std::uint32_t bits) : bits_(bits) {}
  // Requires `index <= kMaxValue`.
  [[nodiscard]] static ReturnHandle MakeForEntry(std::uint32_t index) {
    return ReturnHandle(index << kPortBitCount | kEntryMarker);
  }

  [[nodiscard]] std::uint32_t GetBits() const { return bits_; }
  [[nodiscard]] bool CanPushPort() const { return bits_ <= kMaxValue; }
  [[nodiscard]] ReturnHandle PushPort(Port port) const {
    return ReturnHandle(bits_ << kPortBitCount | port);
  }

  [[nodiscard]] bool HasPort() const { return GetPort() < kPortCount; }
  // These two require HasPort, and GetEntryIndex its opposite.
  [[nodiscard]] Port GetPort() const { return bits_ & kEntryMarker; }
  [[nodiscard]] ReturnHandle PopPort() const { return ReturnHandle(bits_ >> kPortBitCount); }
  [[nodiscard]] std::uint32_t GetEntryIndex() const { return bits_ >> kPortBitCount; }

 private:
  static constexpr std::uint32_t kEntryMarker = (1U << kPortBitCount) - 1;
  static_assert(kPortCount <= kEntryMarker);

  std::uint32_t bits_;
};

}  // namespace hulmesh
