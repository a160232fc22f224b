#include "numeric/tile_exceptions.h"

#include <algorithm>
#include <bit>

namespace hulmesh {

unsigned TileExceptions::SkipEncoded(ByteView& encoded, int element_count) {
  unsigned block_mask = 0;
  for (int previous_cell = -1; !encoded.empty() && encoded[0] == kExceptionMarker;) {
    Reader reader(encoded.subspan(1));
    const int cell = reader.Take<std::uint8_t>();
    Require<CorruptData>(cell > previous_cell, "partial sum has exception cell={} after cell={}",
                         cell, previous_cell);
    Require<CorruptData>(
        cell % kTileBlockCount * kBlockSize + cell / kTileBlockCount < element_count,
        "partial sum has exception cell={} outside a tile with element_count={}", cell,
        element_count);
    static_cast<void>(ExactValue::Decode(reader));
    encoded = reader.GetRemainingBytes();
    block_mask |= 1U << (cell % kTileBlockCount);
    previous_cell = cell;
  }
  return block_mask;
}

template <typename Visitor>
void TileExceptions::VisitCells(Visitor visit) const {
  for (int row = 0; row < kBlockSize; ++row) {
    for (unsigned mask = block_mask_; mask != 0; mask &= mask - 1) {
      const int block = std::countr_zero(mask);
      visit(row, block, row * kTileBlockCount + block);
    }
  }
}

void TileExceptions::AddInteger(int cell, std::int32_t integer, int exponent) {
  if (integer == 0) return;
  const int zero_count = std::countr_zero(static_cast<std::uint32_t>(integer));
  sums_[cell].AddScaledInteger(integer >> zero_count, exponent + zero_count);
  if (exponent + zero_count < unit_exponents_[cell % kTileBlockCount]) is_exception_[cell] = true;
}

void TileExceptions::AddTerm(const std::uint8_t* full_tile) {
  VisitCells([&](int row, int block, int cell) {
    const auto bits =
        LoadUnaligned<std::uint16_t>(&full_tile[2 * std::ptrdiff_t{GetElementIndex(row, block)}]);
    if ((bits & 0x7FFF) == 0) return;
    sums_[cell].AddBf16(bits);
    const int lowest_exponent = (bits >> kBf16MantissaBits & 0xFF) - kBf16MantissaBits +
                                std::countr_zero(bits | 1U << kBf16MantissaBits);
    if (lowest_exponent < unit_exponents_[block]) is_exception_[cell] = true;
  });
}

void TileExceptions::AddSum(const TileIntegers& integers, const BlockValues& top_exponents,
                            ByteView exceptions) {
  VisitCells([&](int row, int block, int cell) {
    AddInteger(cell, integers[row][block], top_exponents[block] - 31);
  });
  while (!exceptions.empty()) {
    const int cell = exceptions[1];
    Reader reader(exceptions.subspan(2));
    sums_[cell].Add(ExactValue::Decode(reader));
    is_exception_[cell] = true;
    exceptions = reader.GetRemainingBytes();
  }
}

std::uint8_t* TileExceptions::Encode(TileIntegers& sums, int element_count,
                                     std::uint8_t* output) const {
  VisitCells([&](int row, int block, int cell) {
    if (!is_exception_[cell]) return;
    sums[row][block] = 0;
    // Only a corrupt input has a value in the padding, where no exception may be.
    if (block * kBlockSize + row >= element_count) return;
    output[0] = kExceptionMarker;
    output[1] = cell;
    output = sums_[cell].Encode(output + 2);
  });
  return output;
}

void TileExceptions::Round(std::uint8_t* full_tile) const {
  VisitCells([&](int row, int block, int cell) {
    if (!is_exception_[cell]) return;
    StoreUnaligned(&full_tile[2 * std::ptrdiff_t{GetElementIndex(row, block)}],
                   sums_[cell].RoundToBf16());
  });
}

}  // namespace hulmesh
