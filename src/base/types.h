#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace hulmesh {

static_assert(std::endian::native == std::endian::little,
              "wire and file formats are little-endian");

using MachineId = std::uint16_t;  // Index in [0, machine_count). A rank is a MachineId.
using Port = std::uint8_t;        // Index in [0, kPortCount). On a torus: +x, -x, +y, -y, +z, -z.
using LinkId = std::uint32_t;     // Directed link: kPortCount * sending machine + port.
using ExpertId = std::int16_t;    // Index in [0, expert_count), or kNoExpert.
using SlotMask = std::uint32_t;   // Bit i denotes the i-th of a token's top_k slots.
using StepId = std::uint64_t;     // Position in the sequence of recorded outcomes, from 0.
using Epoch = std::uint32_t;      // Increases with each membership change. 0 means none.
using ConnectionId = std::uint64_t;  // One client connection of one node; never reused; never 0.
using ClientId = std::uint64_t;      // Random; new with each connect; never 0.
using ClusterId = std::uint64_t;     // Random; drawn by the first root. 0 means unknown.
using JobId = std::uint64_t;         // Counts the jobs of a cluster from 1. 0 means none.
using CallIndex = std::uint64_t;     // Counts the calls of a job from 0.
using LogPosition = std::uint64_t;   // The number of entries in a prefix of the decision log.

inline constexpr int kPortCount = 6;
inline constexpr MachineId kNoMachine = 0xFFFF;
inline constexpr ExpertId kNoExpert = -1;

inline constexpr int kMaxMachineCount = 4096;
inline constexpr int kMaxExpertCount = 8192;
inline constexpr int kMaxLayerCount = 1024;
inline constexpr int kMaxTopK = 32;
inline constexpr int kMaxHiddenSize = 32768;
inline constexpr int kMaxCopyCount = 4;
inline constexpr std::uint32_t kMaxBatchTokenCount = 131072;  // For one rank in one step.

// Monotonic time since an arbitrary origin: the steady clock, or the simulator's virtual clock.
using Time = std::chrono::nanoseconds;
using Duration = std::chrono::nanoseconds;
inline constexpr Time kNever = Time::max();

constexpr double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration ConvertToDuration(double seconds) {
  constexpr double kMaxSeconds = 1e6;
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(seconds > 0 ? std::min(seconds, kMaxSeconds) : 0));
}

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

// The ports from a source to each of its backup holders.
using BackupPaths = std::array<std::vector<Port>, kMaxCopyCount - 1>;

enum class DispatchDtype : std::uint8_t { kBf16, kFp8, kMxfp8, kMxfp4, kNvfp4, kLast = kNvfp4 };
inline constexpr int kFp8BlockSize = 128;

// A dispatched row is its values, and then a scale for each block of them. Rows may be unaligned.
// The public Dtype describes the element types.
struct RowLayout {
  const char* name;
  int value_bits;
  int block_size;  // 0 without scales.
  int scale_bytes;

  [[nodiscard]] constexpr std::size_t GetValueBytes(std::size_t hidden_size) const {
    return (hidden_size * value_bits + 7) / 8;
  }
  [[nodiscard]] constexpr std::size_t GetScaleCount(std::size_t hidden_size) const {
    return block_size == 0 ? 0 : (hidden_size + block_size - 1) / block_size;
  }
  // Only FP8 may have a shorter last block.
  [[nodiscard]] constexpr bool SupportsSize(int hidden_size) const {
    return scale_bytes != 1 || hidden_size % block_size == 0;
  }
};

inline constexpr std::array<RowLayout, 5> kRowLayouts{{{"bf16", 16, 0, 0},
                                                       {"fp8", 8, kFp8BlockSize, 4},
                                                       {"mxfp8", 8, 32, 1},
                                                       {"mxfp4", 4, 32, 1},
                                                       {"nvfp4", 4, 16, 1}}};

constexpr const RowLayout& GetRowLayout(DispatchDtype dtype) {
  return kRowLayouts.at(static_cast<std::size_t>(dtype));
}

constexpr std::size_t GetDispatchRowBytes(DispatchDtype dtype, std::size_t hidden_size) {
  const RowLayout& layout = GetRowLayout(dtype);
  return layout.GetValueBytes(hidden_size) + layout.scale_bytes * layout.GetScaleCount(hidden_size);
}

constexpr LinkId MakeLinkId(int machine, int port) {
  return static_cast<LinkId>(machine * kPortCount + port);
}
constexpr MachineId GetSender(LinkId link) { return link / kPortCount; }
constexpr Port GetPort(LinkId link) { return link % kPortCount; }

template <typename Value>
Value LoadUnaligned(const std::uint8_t* address) {
  Value value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

template <typename Value>
void StoreUnaligned(std::uint8_t* address, const Value& value) {
  std::memcpy(address, &value, sizeof(value));
}

// Returns the object representation of `value`.
template <typename Value>
ByteView ViewAsBytes(const Value& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof(value)};
}

// Returns the end of the copy. In libstdc++ 12, std::ranges::copy moves const bytes one at a time.
inline std::uint8_t* CopyBytes(ByteView bytes, std::uint8_t* destination) {
  return std::copy(bytes.begin(), bytes.end(), destination);
}

inline std::size_t GetTotalSize(std::span<const ByteView> parts) {
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  return size;
}

inline Bytes ConcatenateBytes(std::span<const ByteView> parts) {
  Bytes bytes;
  for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  return bytes;
}

}  // namespace hulmesh
