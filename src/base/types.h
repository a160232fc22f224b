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

enum class DispatchDtype : std::uint8_t { kBf16, kFp8 };
inline constexpr int kFp8BlockSize = 128;

// A dispatched row is `hidden_size` BF16 values, or `hidden_size` FP8 e4m3fn values followed by one
// float32 scale per kFp8BlockSize values (the last block may be shorter). Rows may be unaligned.
constexpr std::size_t GetDispatchRowBytes(DispatchDtype dtype, std::size_t hidden_size) {
  return dtype == DispatchDtype::kBf16
             ? 2 * hidden_size
             : hidden_size + 4 * ((hidden_size + kFp8BlockSize - 1) / kFp8BlockSize);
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
