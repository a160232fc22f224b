#include <numeric>

#include "codec/segment_codec.h"

namespace hulmesh {
namespace {

std::uint8_t LookUpRankTable(const RankTable& table, std::uint8_t value) {
  return value < table.size() ? table[value] : value;
}

// Returns the offset of the BF16 value at `position` of the encoding's order.
int GetBf16Offset(int position, int count) { return position / 2 * 2 + position % 2 * count; }

// Returns the offset of the byte with the low bit of code `index`, and of that with the high bit.
std::array<int, 2> GetPlaneOffsets(int index, int count) {
  const int first = index - index % kGroupSize;
  const int offset = first / 4 + index % kGroupSize / 8;
  return {offset, offset + (std::min(count - first, kGroupSize) + 7) / 8};
}

int GetLevelBytes(int count) { return (count + 7) / 8 * 2; }

Bytes DecodeRanks(SegmentReader& reader, int count, int level) {
  if (level == kLevelCount) {
    const std::uint8_t* remainders = reader.TakeBytes(count);
    return {remainders, remainders + count};
  }
  const std::uint8_t* planes = reader.TakeBytes(GetLevelBytes(count));
  Bytes ranks(count);
  for (int index = 0; index < count; ++index) {
    const auto [low, high] = GetPlaneOffsets(index, count);
    ranks[index] = ((planes[low] >> (index % 8)) & 1) + 2 * ((planes[high] >> (index % 8)) & 1);
  }
  const Bytes escaped =
      DecodeRanks(reader, static_cast<int>(std::ranges::count(ranks, kEscapeCode)), level + 1);
  auto next = escaped.begin();
  for (std::uint8_t& rank : ranks) {
    if (rank == kEscapeCode) rank += *next++;
  }
  return ranks;
}

}  // namespace

std::uint8_t* EncodeSegmentScalar(DispatchDtype dtype, const std::uint8_t* values, int count,
                                  std::uint8_t* output) {
  Bytes symbols(count);
  Bytes mantissas(count * GetValueBytes(dtype) / 2);
  for (int index = 0; index < count; ++index) {
    if (dtype == DispatchDtype::kBf16) {
      const std::uint16_t bits =
          std::rotl(LoadUnaligned<std::uint16_t>(values + GetBf16Offset(index, count)), 1);
      symbols[index] = bits >> 8;
      mantissas[index] = bits;
    } else {
      symbols[index] = (values[index] >> 3) & 15;
      const int nibble = (values[index] & 7) | ((values[index] >> 4) & 8);
      mantissas[index % (count / 2)] |= index < count / 2 ? nibble : nibble << 4;
    }
  }
  const int center = ComputeCenter(std::accumulate(symbols.begin(), symbols.end(), 0U),
                                   count - std::ranges::count(symbols, 0));
  *output++ = center;
  for (std::uint8_t& symbol : symbols)
    symbol = LookUpRankTable(kRankOfIndex, symbol + kCenterIndex - center);
  for (int level = 0; level < kLevelCount; ++level) {
    const auto level_count = static_cast<int>(symbols.size());
    std::fill_n(output, GetLevelBytes(level_count), 0);
    Bytes escaped;
    for (int index = 0; index < level_count; ++index) {
      const int code = std::min<int>(symbols[index], kEscapeCode);
      const auto [low, high] = GetPlaneOffsets(index, level_count);
      output[low] |= (code & 1) << (index % 8);
      output[high] |= (code >> 1) << (index % 8);
      if (code == kEscapeCode) escaped.push_back(symbols[index] - kEscapeCode);
    }
    output += GetLevelBytes(level_count);
    symbols = std::move(escaped);
  }
  return CopyBytes(mantissas, CopyBytes(symbols, output));
}

ByteView DecodeSegmentScalar(DispatchDtype dtype, ByteView input, int count, std::uint8_t* values) {
  SegmentReader reader(input, count * GetValueBytes(dtype) / 2);
  const int center = *reader.TakeBytes(1);
  const Bytes ranks = DecodeRanks(reader, count, 0);
  const std::uint8_t* mantissas = reader.GetMantissas();
  for (int index = 0; index < count; ++index) {
    const std::uint8_t exponent =
        LookUpRankTable(kIndexOfRank, ranks[index]) + center - kCenterIndex;
    if (dtype == DispatchDtype::kBf16) {
      const std::uint16_t bits = (exponent << 8) | mantissas[index];
      StoreUnaligned(values + GetBf16Offset(index, count), std::rotr(bits, 1));
    } else {
      const int nibble = mantissas[index % (count / 2)] >> (index < count / 2 ? 0 : 4);
      values[index] = ((nibble & 8) << 4) | (exponent << 3) | (nibble & 7);
    }
  }
  return reader.GetFollowingBytes();
}

}  // namespace hulmesh
