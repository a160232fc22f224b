#pragma once

#include <array>

#include "base/types.h"

// The wire encoding of a sum of two or more terms; README.md explains it. It is a sequence of
// tiles:
//
//   exceptions     each is kExceptionMarker, 1 byte with its cell, and an ExactValue
//   top exponent   1 byte, at least kMinTileTop: the highest top exponent of a block
//   headers        1 byte per block: its width, and above it the offset of its top exponent
//   fields         for 16, 8, 4, 2 and 1 bits, of the blocks whose width has that bit set
//
// A tile is a matrix with a block in each column, so that a vector lane handles one block. A block
// holds two's complement integers of its width, whose sign bit has the weight of its top exponent.
// The fields divide those bits, from the sign down. All exponents are biased like a float32's.
namespace hulmesh {

inline constexpr int kBlockSize = 16;
inline constexpr int kTileBlockCount = 16;
inline constexpr int kTileSize = kBlockSize * kTileBlockCount;
inline constexpr int kFieldCount = 5;
inline constexpr int kMaxWidth = (1 << kFieldCount) - 1;
inline constexpr int kMaxTopOffset = 7;
// Keeps the unit of each block in the normal range of a float32.
inline constexpr int kMinTileTop = kMaxWidth + kMaxTopOffset;
inline constexpr std::uint8_t kExceptionMarker = 0;
inline constexpr std::size_t kMaxFieldBytes = kTileSize * kMaxWidth / 8;
// The kernels access up to this many bytes after the fields.
inline constexpr std::size_t kOverrunBytes = 64;

inline constexpr int kFloatMantissaBits = 23;
inline constexpr int kFloatExponentBias = 127;
inline constexpr int kBf16MantissaBits = 7;

// One value for each block of a tile.
struct alignas(64) BlockValues : std::array<std::int32_t, kTileBlockCount> {};
// The cell of an integer is kTileBlockCount * row + block.
using TileIntegers = std::array<BlockValues, kBlockSize>;

[[nodiscard]] constexpr int CountBlocks(int element_count) {
  return (element_count + kBlockSize - 1) / kBlockSize;
}

// Returns the index of a cell's element in a full tile. Two rows are 32 consecutive elements, so a
// 32-bit word of a BF16 row stays in its vector lane. In a shorter last tile, a block is
// consecutive elements instead, so that few are padding.
[[nodiscard]] constexpr int GetElementIndex(int row, int block) {
  return row / 2 * 2 * kTileBlockCount + 2 * block + row % 2;
}

}  // namespace hulmesh
