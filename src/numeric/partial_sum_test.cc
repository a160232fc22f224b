#include "numeric/partial_sum.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <numeric>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include "hulmesh/error.h"
#include "numeric/testing/sample_terms.h"
#include "numeric/testing/simd_targets.h"

namespace hulmesh {
namespace {

using Bf16Row = std::vector<std::uint16_t>;
using BigInteger = boost::multiprecision::int512_t;

constexpr std::uint16_t kInfinity = 0x7F80;
constexpr std::uint16_t kSign = 0x8000;

// Per non-negative BF16 bit pattern, its value in units of 2^-133. Infinity counts as 2^128.
const std::vector<BigInteger>& GetBf16Magnitudes() {
  static const std::vector<BigInteger> kMagnitudes = [] {
    std::vector<BigInteger> magnitudes;
    for (unsigned bits = 0; bits <= kInfinity; ++bits) {
      magnitudes.push_back(bits < 128 ? BigInteger(bits)
                                      : BigInteger(bits % 128 + 128) << (bits / 128 - 1));
    }
    return magnitudes;
  }();
  return kMagnitudes;
}

// Rounds by searching the table of all BF16 values, which shares no logic with the product.
std::uint16_t ComputeReferenceSum(const Bf16Row& terms) {
  const std::vector<BigInteger>& magnitudes = GetBf16Magnitudes();
  BigInteger sum = 0;
  float non_finite_sum = 0;
  for (const std::uint16_t term : terms) {
    if ((term & kInfinity) == kInfinity) {
      non_finite_sum += ConvertBf16ToFloat(term);
    } else {
      sum += term >= kSign ? -magnitudes[term - kSign] : magnitudes[term];
    }
  }
  if (non_finite_sum != 0) return RoundFloatToBf16(non_finite_sum);
  const BigInteger magnitude = abs(sum);
  auto bits =
      std::upper_bound(magnitudes.begin(), magnitudes.end(), magnitude) - magnitudes.begin() - 1;
  if (bits < kInfinity) {
    const BigInteger excess = 2 * magnitude - magnitudes[bits] - magnitudes[bits + 1];
    if (excess > 0 || (excess == 0 && bits % 2 == 1)) ++bits;
  }
  return static_cast<std::uint16_t>(bits | (sum < 0 ? kSign : 0));
}

OwnedSum MakeTerm(const Bf16Row& row) {
  OwnedSum term{Bytes(2 * row.size())};
  std::memcpy(term.bytes.data(), row.data(), term.bytes.size());
  return term;
}

Bf16Row ComputeReferenceRow(const std::vector<OwnedSum>& terms) {
  Bf16Row result;
  for (std::size_t offset = 0; offset < terms[0].bytes.size(); offset += 2) {
    Bf16Row column;
    for (const OwnedSum& term : terms) {
      column.push_back(LoadUnaligned<std::uint16_t>(&term.bytes[offset]));
    }
    result.push_back(ComputeReferenceSum(column));
  }
  return result;
}

Bf16Row RoundSums(const std::vector<OwnedSum>& sums, int hidden_size) {
  Bf16Row result(hidden_size, 0xABCD);
  RoundPartialSums(MakeViews(sums), hidden_size, reinterpret_cast<std::uint8_t*>(result.data()));
  return result;
}

// Returns terms whose exponents span a random range at a random position. Some elements cancel an
// earlier term, are powers of two (which cause ties) or are special values.
std::vector<OwnedSum> MakeHostileTerms(int term_count, int hidden_size, std::mt19937_64& random) {
  constexpr std::array<std::uint16_t, 8> kSpecialValues = {0,      1,         0x007F, 0x0080,
                                                           0x7F7F, kInfinity, 0x7F81, 0x7FC0};
  constexpr std::array<unsigned, 7> kExponentSpans = {1, 3, 9, 17, 24, 60, 255};
  const unsigned span = kExponentSpans[random() % kExponentSpans.size()];
  const std::array<std::uint64_t, 3> bases = {0, 255 - span, random() % (256 - span)};
  const std::uint64_t base = bases[random() % bases.size()];
  const std::uint64_t special_percent = random() % 3 == 0 ? random() % 20 : 0;
  const std::uint64_t zero_percent = random() % 4 == 0 ? 97 : 0;
  std::vector<OwnedSum> terms;
  Bf16Row row(hidden_size);
  for (int term = 0; term < term_count; ++term) {
    for (std::uint16_t& bits : row) {
      if (term > 0 && random() % 4 == 0) {
        bits ^= kSign;
        continue;
      }
      bits = (base + random() % span) * 128 + (random() % 3 == 0 ? 0 : random() % 128);
      if (random() % 100 < special_percent) bits = kSpecialValues[random() % kSpecialValues.size()];
      if (random() % 100 < zero_percent) bits = 0;
      if (random() % 2 == 0) bits |= kSign;
    }
    terms.push_back(MakeTerm(row));
  }
  return terms;
}

Bf16Row SumAlongRandomTree(std::vector<OwnedSum> sums, int hidden_size, std::mt19937_64& random) {
  const std::size_t root_input_count = 1 + random() % std::min<std::size_t>(sums.size(), 7);
  while (sums.size() > root_input_count) {
    std::ranges::shuffle(sums, random);
    const std::size_t count = random() % 2 == 0 ? 2 : 2 + random() % (sums.size() - 1);
    OwnedSum merged = MergeOwnedSums(std::span(sums).last(count), hidden_size);
    sums.resize(sums.size() - count);
    sums.push_back(std::move(merged));
  }
  return RoundSums(sums, hidden_size);
}

// Merges every ordered pair of `sums` in turn, which covers all binary trees and operand orders.
void ExpectResultForAllMergeOrders(const std::vector<OwnedSum>& sums, const Bf16Row& expected) {
  const int hidden_size = static_cast<int>(expected.size());
  ASSERT_EQ(RoundSums(sums, hidden_size), expected);
  for (std::size_t first = 0; first < sums.size(); ++first) {
    for (std::size_t second = 0; second < sums.size(); ++second) {
      if (first == second) continue;
      std::vector<OwnedSum> next = {
          MergeOwnedSums(std::array{sums[first], sums[second]}, hidden_size)};
      for (std::size_t other = 0; other < sums.size(); ++other) {
        if (other != first && other != second) next.push_back(sums[other]);
      }
      ExpectResultForAllMergeOrders(next, expected);
    }
  }
}

using PartialSumTest = SimdTargetTest;
HULMESH_INSTANTIATE_FOR_SIMD_TARGETS(PartialSumTest);

TEST_P(PartialSumTest, RoundsOnceForKnownHardCases) {
  const std::vector<std::pair<Bf16Row, std::uint16_t>> cases = {
      {{0x3F80, 0x3B80}, 0x3F80},          // 1 + 2^-8 is a tie.
      {{0x3F80, 0x3B80, 0x3080}, 0x3F81},  // 2^-30 breaks it; float32 misses that.
      {{0x3F80, 0x3B80, 0x0D80}, 0x3F81},  // 2^-100 breaks it; float64 misses that.
      {{0x7F7F, 0x7F7F, 0xFF7F}, 0x7F7F},  // Only an intermediate sum overflows.
      {{0x7F7F, 0x7B00}, kInfinity},       // The rounding overflows.
      {{0x7F7F, 0x0001, 0xFF7F}, 0x0001},  // The terms are 261 binary orders apart.
      {{kSign}, 0},                        // A sum of zero is +0.
      {{kSign, kSign}, 0},
      {{kInfinity, 0xFF7F, 0xFF7F}, kInfinity},
      {{kInfinity, 0x3F80, 0xFF80}, kCanonicalNan},
      {{0xFFFF}, kCanonicalNan}};
  for (const auto& [values, expected] : cases) {
    SCOPED_TRACE(testing::PrintToString(values));
    EXPECT_EQ(ComputeReferenceSum(values), expected);
    std::vector<OwnedSum> terms;
    for (const std::uint16_t value : values) terms.push_back(MakeTerm({value}));
    ExpectResultForAllMergeOrders(terms, {expected});
  }
}

TEST_P(PartialSumTest, RoundsEmptySumToPositiveZero) { EXPECT_EQ(RoundSums({}, 5), Bf16Row(5, 0)); }

TEST_P(PartialSumTest, MatchesReferenceForHostileTermsInEveryMergeOrder) {
  for (int seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    const std::vector<OwnedSum> terms = MakeHostileTerms(4, 37, random);
    ExpectResultForAllMergeOrders(terms, ComputeReferenceRow(terms));
  }
}

TEST_P(PartialSumTest, MatchesReferenceForHostileTermsOnRandomTrees) {
  for (int seed = 0; seed < 1500; ++seed) {
    std::mt19937_64 random(seed);
    const int hidden_size = 1 + static_cast<int>(random() % (seed % 16 == 1 ? 600 : 100));
    const int term_count = 1 + static_cast<int>(random() % (seed % 4 == 0 ? kMaxTopK : 8));
    const std::vector<OwnedSum> terms = MakeHostileTerms(term_count, hidden_size, random);
    ASSERT_EQ(SumAlongRandomTree(terms, hidden_size, random), ComputeReferenceRow(terms))
        << "seed=" << seed;
  }
}

TEST_P(PartialSumTest, MatchesReferenceForExpertTermsAtModelSizes) {
  for (const int hidden_size : {1023, 1024, 2880, 7168, kMaxHiddenSize}) {
    std::mt19937_64 random(hidden_size);
    const std::vector<OwnedSum> terms = MakeExpertTerms(8, hidden_size, random);
    const Bf16Row expected = ComputeReferenceRow(terms);
    for (int tree = 0; tree < 4; ++tree) {
      ASSERT_EQ(SumAlongRandomTree(terms, hidden_size, random), expected)
          << "hidden_size=" << hidden_size;
    }
  }
}

TEST_P(PartialSumTest, EncodesSameBytesAsBestTarget) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<OwnedSum> terms = MakeHostileTerms(3, 339, random);
    hwy::SetSupportedTargetsForTest(0);
    const OwnedSum expected = MergeOwnedSums(terms, 339);
    hwy::SetSupportedTargetsForTest(GetParam());
    ASSERT_EQ(MergeOwnedSums(terms, 339).bytes, expected.bytes) << "seed=" << seed;
  }
}

TEST_P(PartialSumTest, ComputesTermInPlaceForEveryBf16Value) {
  Bf16Row outputs(0x10000 + 7);
  std::iota(outputs.begin(), outputs.end(), std::uint16_t{0});
  for (const float weight : {0.0F, 1.0F, -0.3F, 1.00390625F, 1e-40F, 3e38F, INFINITY, NAN}) {
    Bf16Row expected;
    for (const std::uint16_t bits : outputs) {
      expected.push_back(RoundFloatToBf16(weight * ConvertBf16ToFloat(bits)));
    }
    Bytes term = MakeTerm(outputs).bytes;
    ComputeTerm(weight, term.data(), static_cast<int>(outputs.size()), term.data());
    EXPECT_EQ(term, MakeTerm(expected).bytes) << "weight=" << weight;
  }
}

#ifdef __x86_64__
TEST_P(PartialSumTest, ComputesTermIndependentlyOfTheThreadsFloatMode) {
  Bf16Row outputs(0x10000 + 7);
  std::iota(outputs.begin(), outputs.end(), std::uint16_t{0});
  const auto compute_term = [&](float weight) {
    Bytes term = MakeTerm(outputs).bytes;
    ComputeTerm(weight, term.data(), static_cast<int>(outputs.size()), term.data());
    return term;
  };
  const unsigned default_mode = _mm_getcsr();
  const unsigned mode = default_mode | 0xE040;  // Flushes subnormals, and rounds toward zero.
  for (const float weight : {0x1p-10F, -0.3F, 1e-40F, 3e38F}) {
    const Bytes expected = compute_term(weight);
    _mm_setcsr(mode);
    const Bytes term = compute_term(weight);
    const unsigned mode_afterwards = _mm_getcsr();
    _mm_setcsr(default_mode);
    EXPECT_TRUE(term == expected) << "weight=" << weight;
    EXPECT_EQ(mode_afterwards, mode);
  }
}
#endif

TEST_P(PartialSumTest, RejectsTruncatedAndExtendedInputs) {
  std::mt19937_64 random(1);
  std::vector<OwnedSum> sums = MakeExpertTerms(2, 50, random);
  sums[0] = MergeOwnedSums(sums, 50);
  for (const OwnedSum& sum : sums) {
    for (std::size_t size = 0; size <= sum.bytes.size() + 3; ++size) {
      if (size == sum.bytes.size()) continue;
      OwnedSum resized{Bytes(size), sum.is_single_term};
      std::copy_n(sum.bytes.begin(), std::min(size, sum.bytes.size()), resized.bytes.begin());
      EXPECT_THROW(RoundSums({resized}, 50), CorruptData) << "size=" << size;
    }
  }
}

TEST_P(PartialSumTest, RejectsInvalidHeadersAndExceptions) {
  const auto round_bytes = [](Bytes bytes) { return RoundSums({{std::move(bytes), false}}, 2); };
  // An exception is 0, its cell and its value. The tile's exponent and its block's header follow.
  EXPECT_EQ(round_bytes({0, 16, 1, 0, 127, 0}), (Bf16Row{0, kInfinity}));
  EXPECT_THROW(round_bytes({37, 0}), CorruptData);                             // Top exponent.
  EXPECT_THROW(round_bytes({127, 2, 0, 0}), CorruptData);                      // Width.
  EXPECT_THROW(round_bytes({0, 32, 1, 0, 127, 0}), CorruptData);               // Row.
  EXPECT_THROW(round_bytes({0, 1, 1, 0, 127, 0}), CorruptData);                // Block.
  EXPECT_THROW(round_bytes({0, 16, 1, 0, 0, 16, 1, 0, 127, 0}), CorruptData);  // Cell order.
  EXPECT_THROW(round_bytes({0, 16, 4, 0, 127, 0}), CorruptData);               // Flags.
  EXPECT_THROW(round_bytes({0, 16, 40, 1, 1, 127, 0}), CorruptData);           // Byte offset.
}

// A changed payload bit is another valid sum; frame checksums detect those.
TEST_P(PartialSumTest, ThrowsOrYieldsDecodableSumForMutatedInputs) {
  int rejected_count = 0;
  for (int seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    const int hidden_size = 1 + static_cast<int>(random() % 60);
    std::vector<OwnedSum> sums = MakeHostileTerms(2, hidden_size, random);
    sums[0] = MergeOwnedSums(sums, hidden_size);
    Bytes& bytes = sums[0].bytes;
    bytes[random() % std::min<std::size_t>(bytes.size(), seed % 2 == 0 ? 5 : 9999)] = random();
    OwnedSum merged;
    try {
      merged = MergeOwnedSums(sums, hidden_size);
    } catch (const CorruptData&) {
      ++rejected_count;
      continue;
    }
    ASSERT_NO_THROW(RoundSums({merged}, hidden_size)) << "seed=" << seed;
  }
  EXPECT_GT(rejected_count, 500);
}

TEST(PartialSumSizeTest, EstimateMatchesMeanEncodedSize) {
  constexpr int kTokenCount = 300;
  std::mt19937_64 random(1);
  for (const int term_count : {2, 3, 4, 6, 8, 16}) {
    double total_bytes = 0;
    for (int token = 0; token < kTokenCount; ++token) {
      total_bytes += static_cast<double>(
          MergeOwnedSums(MakeExpertTerms(term_count, 1024, random), 1024).bytes.size());
    }
    EXPECT_NEAR(total_bytes / kTokenCount / EstimatePartialSumBytes(term_count, 1024), 1, 0.01)
        << "term_count=" << term_count;
  }
}

}  // namespace
}  // namespace hulmesh
