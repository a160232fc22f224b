#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

// Eight 16-bit integers in one 128-bit register, which every x86-64 and AArch64 CPU has, so that
// the tree builder's inner loop needs no run-time dispatch. A comparison gives -1 or 0 per lane.
namespace hulmesh {

inline constexpr int kLaneCount = 8;
using Lanes = std::int16_t __attribute__((vector_size(2 * kLaneCount)));
using LaneMatrix = std::array<Lanes, kLaneCount>;

inline constexpr Lanes kLaneIndexes = {0, 1, 2, 3, 4, 5, 6, 7};

inline Lanes Broadcast(int value) { return Lanes{} + static_cast<std::int16_t>(value); }
inline Lanes Min(Lanes left, Lanes right) { return left < right ? left : right; }
inline Lanes Max(Lanes left, Lanes right) { return left > right ? left : right; }

inline Lanes LoadLanes(const void* first) {
  Lanes lanes;
  std::memcpy(&lanes, first, sizeof(lanes));
  return lanes;
}

inline void StoreLanes(Lanes lanes, void* first) { std::memcpy(first, &lanes, sizeof(lanes)); }

// Returns the minimum of all lanes in each lane.
inline Lanes ReduceMin(Lanes lanes) {
  lanes = Min(lanes, __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7, 0, 1, 2, 3));
  lanes = Min(lanes, __builtin_shufflevector(lanes, lanes, 2, 3, 0, 1, 6, 7, 4, 5));
  return Min(lanes, __builtin_shufflevector(lanes, lanes, 1, 0, 3, 2, 5, 4, 7, 6));
}

inline Lanes InterleaveLower(Lanes left, Lanes right) {
  return __builtin_shufflevector(left, right, 0, 8, 1, 9, 2, 10, 3, 11);
}

inline Lanes InterleaveUpper(Lanes left, Lanes right) {
  return __builtin_shufflevector(left, right, 4, 12, 5, 13, 6, 14, 7, 15);
}

// Returns the sum of the lanes of rows[index] in lane `index`.
[[gnu::always_inline]] inline Lanes SumRows(const LaneMatrix& rows) {
  const auto add_halves = [](Lanes left, Lanes right) {
    return InterleaveLower(left, right) + InterleaveUpper(left, right);
  };
  return add_halves(add_halves(add_halves(rows[0], rows[4]), add_halves(rows[2], rows[6])),
                    add_halves(add_halves(rows[1], rows[5]), add_halves(rows[3], rows[7])));
}

}  // namespace hulmesh
