#include "codec/segment_codec.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/segment_codec.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which includes this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hulmesh::HWY_NAMESPACE {
namespace {

#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128 || HWY_HAVE_SCALABLE

std::uint8_t* EncodeSegment(DispatchDtype dtype, const std::uint8_t* values, int count,
                            std::uint8_t* output) {
  return EncodeSegmentScalar(dtype, values, count, output);
}

ByteView DecodeSegment(DispatchDtype dtype, ByteView input, int count, std::uint8_t* values) {
  return DecodeSegmentScalar(dtype, input, count, values);
}

#else

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::CappedTag<std::uint8_t, kGroupSize> kByteTag;
constexpr hn::Repartition<std::uint16_t, decltype(kByteTag)> kHalfTag;
constexpr int kVectorBytes = static_cast<int>(hn::MaxLanes(kByteTag));
using ByteVector = hn::Vec<decltype(kByteTag)>;
using HalfVector = hn::Vec<decltype(kHalfTag)>;

// Exponents or ranks. Vectors may overrun the count, and the extra lanes are masked or unused.
struct alignas(kGroupSize) Symbols {
  std::array<std::uint8_t, kMaxSegmentSize + kGroupSize> bytes;
};

HWY_INLINE ByteVector LoadBytes(const std::uint8_t* address) {
  return hn::LoadU(kByteTag, address);
}
HWY_INLINE void StoreBytes(ByteVector bytes, std::uint8_t* address) {
  hn::StoreU(bytes, kByteTag, address);
}
HWY_INLINE ByteVector SetBytes(int value) {
  return hn::Set(kByteTag, static_cast<std::uint8_t>(value));
}

// Returns the bits of the lanes of the group at `first` that are below `count`.
HWY_INLINE std::uint64_t GetValidMask(int first, int count) {
  return count - first >= kGroupSize ? ~std::uint64_t{0}
                                     : (std::uint64_t{1} << (count - first)) - 1;
}
HWY_INLINE int GetPlaneBytes(int first, int count) {
  return std::min(count - first + 7, kGroupSize) / 8;
}

#if HWY_TARGET == HWY_AVX3_DL  // Highway 1.0.3 has no Compress or Expand for bytes.

HWY_INLINE void CompressGroup(const std::uint8_t* group, std::uint64_t mask, std::uint8_t* output) {
  StoreBytes(ByteVector{_mm512_maskz_compress_epi8(mask, LoadBytes(group).raw)}, output);
}

HWY_INLINE void ExpandGroup(const std::uint8_t* input, std::uint64_t mask, std::uint8_t* group) {
  StoreBytes(ByteVector{_mm512_maskz_expand_epi8(mask, LoadBytes(input).raw)}, group);
}

#else

constexpr hn::Full64<std::uint8_t> kShuffleTag;

// Byte shuffles for each 8-bit mask.
struct ShuffleTables {
  std::array<std::array<std::uint8_t, 8>, 256> compress{};
  std::array<std::array<std::uint8_t, 8>, 256> expand{};
};

constexpr ShuffleTables MakeShuffleTables() {
  ShuffleTables tables;
  for (unsigned mask = 0; mask < 256; ++mask) {
    for (std::uint8_t lane = 0, count = 0; lane < 8; ++lane) {
      const bool is_set = ((mask >> lane) & 1U) != 0;
      tables.expand[mask][lane] = is_set ? count : 0x80;
      if (is_set) tables.compress[mask][count++] = lane;
    }
  }
  return tables;
}
constexpr ShuffleTables kShuffles = MakeShuffleTables();

// Copies the symbols whose bit in `mask` is set.
HWY_INLINE void CompressGroup(const std::uint8_t* group, std::uint64_t mask, std::uint8_t* output) {
#pragma GCC unroll 8
  for (int lane = 0; lane < kGroupSize; lane += 8) {
    const std::uint8_t bits = mask >> lane;
    hn::StoreU(hn::TableLookupBytes(hn::LoadU(kShuffleTag, group + lane),
                                    hn::LoadU(kShuffleTag, kShuffles.compress[bits].data())),
               kShuffleTag, output);
    output += std::popcount(bits);
  }
}

// The inverse; the other symbols become 0.
HWY_INLINE void ExpandGroup(const std::uint8_t* input, std::uint64_t mask, std::uint8_t* group) {
#pragma GCC unroll 8
  for (int lane = 0; lane < kGroupSize; lane += 8) {
    const std::uint8_t bits = mask >> lane;
    hn::StoreU(hn::TableLookupBytesOr0(hn::LoadU(kShuffleTag, input),
                                       hn::LoadU(kShuffleTag, kShuffles.expand[bits].data())),
               kShuffleTag, group + lane);
    input += std::popcount(bits);
  }
}

#endif

HWY_INLINE std::uint64_t ExtractBits(ByteVector codes, int bit) {
  std::array<std::uint8_t, 8> bits{};
  hn::StoreMaskBits(kByteTag, hn::TestBit(codes, SetBytes(bit)), bits.data());
  return LoadUnaligned<std::uint64_t>(bits.data());
}

// Writes one level of `count` ranks, all at least `first_rank`, and returns how many it has copied
// to `escaped`.
HWY_INLINE int EncodeLevel(const std::uint8_t* ranks, int count, int first_rank,
                           std::uint8_t* output, std::uint8_t* escaped) {
  int escaped_count = 0;
  for (int first = 0; first < count; first += kGroupSize, output += kGroupSize / 4) {
    std::uint64_t low_plane = 0;
    std::uint64_t high_plane = 0;
#pragma GCC unroll 4
    for (int lane = 0; lane < kGroupSize; lane += kVectorBytes) {
      const ByteVector codes = hn::Min(
          hn::Sub(LoadBytes(ranks + first + lane), SetBytes(first_rank)), SetBytes(kEscapeCode));
      low_plane |= ExtractBits(codes, 1) << lane;
      high_plane |= ExtractBits(codes, 2) << lane;
    }
    const std::uint64_t valid_mask = GetValidMask(first, count);
    StoreUnaligned(output, low_plane & valid_mask);
    StoreUnaligned(output + GetPlaneBytes(first, count), high_plane & valid_mask);
    const std::uint64_t escapes = low_plane & high_plane & valid_mask;
    CompressGroup(ranks + first, escapes, escaped + escaped_count);
    escaped_count += std::popcount(escapes);
  }
  return escaped_count;
}

// Overwrites `ranks`.
HWY_INLINE std::uint8_t* EncodeRanks(Symbols& ranks, int count, std::uint8_t* output) {
  Symbols other;  // NOLINT(cppcoreguidelines-pro-type-member-init): see Symbols.
  std::uint8_t* input = ranks.bytes.data();
  std::uint8_t* escaped = other.bytes.data();
#pragma GCC unroll 4
  for (int level = 0; level < kLevelCount; ++level) {
    const int level_bytes = (count + 7) / 8 * 2;
    count = EncodeLevel(input, count, level * kEscapeCode, output, escaped);
    output += level_bytes;
    std::swap(input, escaped);
  }
  for (int first = 0; first < count; first += kVectorBytes) {
    StoreBytes(hn::Sub(LoadBytes(input + first), SetBytes(kLevelCount * kEscapeCode)),
               output + first);
  }
  return output + count;
}

HWY_INLINE std::uint64_t ReadEscapes(const std::uint8_t* planes, int first, int count) {
  const std::uint8_t* low_plane = planes + first / 4;
  return LoadUnaligned<std::uint64_t>(low_plane) &
         LoadUnaligned<std::uint64_t>(low_plane + GetPlaneBytes(first, count)) &
         GetValidMask(first, count);
}

// Writes the ranks of one level, less the level's first rank, from those of the next in `escaped`.
HWY_INLINE void DecodeLevel(const std::uint8_t* planes, int count, const std::uint8_t* escaped,
                            std::uint8_t* ranks) {
  for (int first = 0; first < count; first += kGroupSize) {
    const std::uint64_t escapes = ReadEscapes(planes, first, count);
    ExpandGroup(escaped, escapes, ranks + first);
    escaped += std::popcount(escapes);
    const std::uint8_t* low_plane = planes + first / 4;
    const std::uint8_t* high_plane = low_plane + GetPlaneBytes(first, count);
#pragma GCC unroll 4
    for (int lane = 0; lane < kGroupSize; lane += kVectorBytes) {
      const ByteVector codes = hn::Or(
          hn::IfThenElseZero(hn::LoadMaskBits(kByteTag, low_plane + lane / 8), SetBytes(1)),
          hn::IfThenElseZero(hn::LoadMaskBits(kByteTag, high_plane + lane / 8), SetBytes(2)));
      StoreBytes(hn::Add(LoadBytes(ranks + first + lane), codes), ranks + first + lane);
    }
  }
}

HWY_INLINE void DecodeRanks(SegmentReader& reader, int count, Symbols& ranks) {
  std::array<const std::uint8_t*, kLevelCount> planes{};
  std::array<int, kLevelCount> counts{};
#pragma GCC unroll 4
  for (int level = 0; level < kLevelCount; ++level) {
    planes[level] = reader.TakeBytes(static_cast<std::size_t>(count + 7) / 8 * 2);
    counts[level] = std::exchange(count, 0);
    for (int first = 0; first < counts[level]; first += kGroupSize) {
      count += std::popcount(ReadEscapes(planes[level], first, counts[level]));
    }
  }
  Symbols other;  // NOLINT(cppcoreguidelines-pro-type-member-init): see Symbols.
  const std::uint8_t* escaped = reader.TakeBytes(count);
#pragma GCC unroll 4
  for (int level = kLevelCount - 1; level >= 0; --level) {
    std::uint8_t* output = (level % 2 == 0 ? ranks : other).bytes.data();
    DecodeLevel(planes[level], counts[level], escaped, output);
    escaped = output;
  }
}

HWY_INLINE ByteVector LookUpRankTable(const RankTable& table, ByteVector values) {
  return hn::IfThenElse(hn::Eq(hn::Min(values, SetBytes(15)), values),
                        hn::TableLookupBytes(hn::LoadDup128(kByteTag, table.data()), values),
                        values);
}

// Replaces exponents by their ranks, and returns the center.
HWY_INLINE int RankExponents(std::uint8_t* symbols, int count) {
  const hn::Repartition<std::uint64_t, decltype(kByteTag)> sum_tag;
  auto sums = hn::Zero(sum_tag);  // Of the exponents in the lower halves; their count in the upper.
  for (int first = 0; first < count; first += kVectorBytes) {
    const ByteVector exponents = LoadBytes(symbols + first);
    sums = hn::Add(sums, hn::Add(hn::SumsOf8(exponents),
                                 hn::ShiftLeft<32>(hn::SumsOf8(hn::Min(exponents, SetBytes(1))))));
  }
  const std::uint64_t sum = hn::GetLane(hn::SumOfLanes(sum_tag, sums));
  const int center = ComputeCenter(static_cast<std::uint32_t>(sum), sum >> 32U);
  for (int first = 0; first < count; first += kVectorBytes) {
    const ByteVector indexes = hn::Add(LoadBytes(symbols + first), SetBytes(kCenterIndex - center));
    StoreBytes(LookUpRankTable(kRankOfIndex, indexes), symbols + first);
  }
  return center;
}

HWY_INLINE ByteVector LoadExponents(const std::uint8_t* ranks, int center) {
  return hn::Add(LookUpRankTable(kIndexOfRank, LoadBytes(ranks)), SetBytes(center - kCenterIndex));
}

// Returns BF16 values with the exponent in the upper byte.
HWY_INLINE HalfVector LoadRotated(const std::uint8_t* values) {
  const HalfVector bits = hn::BitCast(kHalfTag, LoadBytes(values));
  return hn::Or(hn::ShiftLeft<1>(bits), hn::ShiftRight<15>(bits));
}

HWY_INLINE void StoreRotated(HalfVector bits, std::uint8_t* values) {
  StoreBytes(hn::BitCast(kByteTag, hn::Or(hn::ShiftRight<1>(bits), hn::ShiftLeft<15>(bits))),
             values);
}

// These two pair the upper, or the lower, bytes of `left` and `right`.
HWY_INLINE HalfVector PairUpperBytes(HalfVector left, HalfVector right) {
  return hn::OrAnd(hn::ShiftRight<8>(left), right, hn::Set(kHalfTag, 0xFF00));
}
HWY_INLINE HalfVector PairLowerBytes(HalfVector left, HalfVector right) {
  return hn::OrAnd(hn::ShiftLeft<8>(right), left, hn::Set(kHalfTag, 0xFF));
}

HWY_INLINE ByteVector LoadFp8Nibbles(const std::uint8_t* values) {
  const ByteVector bits = LoadBytes(values);
  return hn::OrAnd(hn::And(bits, SetBytes(7)), hn::ShiftRight<4>(bits), SetBytes(8));
}

HWY_INLINE ByteVector JoinFp8(ByteVector exponents, ByteVector nibbles) {
  const ByteVector signs = hn::And(hn::ShiftLeft<4>(nibbles), SetBytes(0x80));
  return hn::OrAnd(hn::Or(signs, hn::ShiftLeft<3>(exponents)), nibbles, SetBytes(7));
}

std::uint8_t* EncodeSegment(DispatchDtype dtype, const std::uint8_t* values, int count,
                            std::uint8_t* output) {
  Symbols symbols;  // NOLINT(cppcoreguidelines-pro-type-member-init): see Symbols.
  std::uint8_t* exponents = symbols.bytes.data();
  if (dtype == DispatchDtype::kBf16) {
    for (int first = 0; first < count; first += kVectorBytes) {
      const HalfVector pairs =
          PairUpperBytes(LoadRotated(values + first), LoadRotated(values + count + first));
      StoreBytes(hn::BitCast(kByteTag, pairs), exponents + first);
    }
  } else {
    for (int first = 0; first < count; first += kVectorBytes) {
      StoreBytes(hn::And(hn::ShiftRight<3>(LoadBytes(values + first)), SetBytes(15)),
                 exponents + first);
    }
  }
  *output = RankExponents(exponents, count);
  output = EncodeRanks(symbols, count, output + 1);
  if (dtype == DispatchDtype::kBf16) {
    for (int first = 0; first < count; first += kVectorBytes) {
      const HalfVector pairs =
          PairLowerBytes(LoadRotated(values + first), LoadRotated(values + count + first));
      StoreBytes(hn::BitCast(kByteTag, pairs), output + first);
    }
    return output + count;
  }
  const int half_count = count / 2;
  for (int first = 0; first < half_count; first += kVectorBytes) {
    StoreBytes(hn::Or(LoadFp8Nibbles(values + first),
                      hn::ShiftLeft<4>(LoadFp8Nibbles(values + half_count + first))),
               output + first);
  }
  return output + half_count;
}

ByteView DecodeSegment(DispatchDtype dtype, ByteView input, int count, std::uint8_t* values) {
  SegmentReader reader(input, count * GetValueBytes(dtype) / 2);
  const int center = *reader.TakeBytes(1);
  Symbols symbols;  // NOLINT(cppcoreguidelines-pro-type-member-init): see Symbols.
  DecodeRanks(reader, count, symbols);
  const std::uint8_t* ranks = symbols.bytes.data();
  const std::uint8_t* mantissas = reader.GetMantissas();
  if (dtype == DispatchDtype::kBf16) {
    for (int first = 0; first < count; first += kVectorBytes) {
      const HalfVector lower = hn::BitCast(kHalfTag, LoadBytes(mantissas + first));
      const HalfVector upper = hn::BitCast(kHalfTag, LoadExponents(ranks + first, center));
      StoreRotated(PairLowerBytes(lower, upper), values + first);
      StoreRotated(PairUpperBytes(lower, upper), values + count + first);
    }
    return reader.GetFollowingBytes();
  }
  const int half_count = count / 2;
  for (int first = 0; first < half_count; first += kVectorBytes) {
    const ByteVector nibbles = LoadBytes(mantissas + first);
    StoreBytes(JoinFp8(LoadExponents(ranks + first, center), nibbles), values + first);
    StoreBytes(
        JoinFp8(LoadExponents(ranks + half_count + first, center), hn::ShiftRight<4>(nibbles)),
        values + half_count + first);
  }
  return reader.GetFollowingBytes();
}

#endif

}  // namespace
}  // namespace hulmesh::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hulmesh {

HWY_EXPORT(EncodeSegment);
HWY_EXPORT(DecodeSegment);

std::uint8_t* EncodeSegment(DispatchDtype dtype, const std::uint8_t* values, int count,
                            std::uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(EncodeSegment)(dtype, values, count, output);
}

ByteView DecodeSegment(DispatchDtype dtype, ByteView input, int count, std::uint8_t* values) {
  return HWY_DYNAMIC_DISPATCH(DecodeSegment)(dtype, input, count, values);
}

}  // namespace hulmesh
#endif
