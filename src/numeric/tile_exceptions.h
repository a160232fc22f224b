#pragma once

#include <bitset>

#include "numeric/exact_value.h"
#include "numeric/sum_format.h"

namespace hulmesh {

// The slow path of a tile's sum. It adds some blocks again as ExactValue, and finds their
// exceptions: the cells in which an input is not a finite multiple of the block's unit.
class TileExceptions {
 public:
  // Validates and removes the exceptions at the start of an encoded tile, and returns the mask of
  // their blocks. Throws CorruptData.
  [[nodiscard]] static unsigned SkipEncoded(ByteView& encoded, int element_count);

  TileExceptions(unsigned block_mask, const BlockValues& unit_exponents)
      : block_mask_(block_mask), unit_exponents_(unit_exponents) {}

  void AddTerm(const std::uint8_t* full_tile);
  // The sign bit of a block's `integers` is bit 31. `exceptions` have passed SkipEncoded.
  void AddSum(const TileIntegers& integers, const BlockValues& top_exponents, ByteView exceptions);

  // Returns the end of the encoding, and sets the exceptions' cells in `sums` to 0.
  [[nodiscard]] std::uint8_t* Encode(TileIntegers& sums, int element_count,
                                     std::uint8_t* output) const;
  // Overwrites the exceptions' BF16 elements.
  void Round(std::uint8_t* full_tile) const;

 private:
  template <typename Visitor>
  void VisitCells(Visitor visit) const;
  void AddInteger(int cell, std::int32_t integer, int exponent);

  unsigned block_mask_;
  const BlockValues& unit_exponents_;
  std::array<ExactValue, kTileSize> sums_;
  std::bitset<kTileSize> is_exception_;
};

}  // namespace hulmesh
