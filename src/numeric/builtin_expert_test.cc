#include "numeric/builtin_expert.h"

#include <cmath>
#include <set>

#include "numeric/testing/sample_terms.h"
#include "numeric/testing/simd_targets.h"

namespace hulmesh {
namespace {

using Bf16Row = std::vector<std::uint16_t>;

Bf16Row RunExpert(int layer, int expert, DispatchDtype dtype, const Bytes& row, int hidden_size) {
  Bf16Row output(hidden_size);
  RunBuiltinExpert(layer, expert, dtype, row.data(), hidden_size,
                   reinterpret_cast<std::uint8_t*>(output.data()));
  return output;
}

using BuiltinExpertTest = SimdTargetTest;
HULMESH_INSTANTIATE_FOR_SIMD_TARGETS(BuiltinExpertTest);

TEST_P(BuiltinExpertTest, ReturnsSameBitsAsBestTarget) {
  std::mt19937_64 random(1);
  for (const DispatchDtype dtype : {DispatchDtype::kBf16, DispatchDtype::kFp8}) {
    for (int hidden_size = 1; hidden_size < 300; ++hidden_size) {
      const Bytes row = MakeGaussianRow(dtype, hidden_size, random);
      hwy::SetSupportedTargetsForTest(0);
      const Bf16Row expected = RunExpert(3, 5, dtype, row, hidden_size);
      hwy::SetSupportedTargetsForTest(GetParam());
      ASSERT_EQ(RunExpert(3, 5, dtype, row, hidden_size), expected) << hidden_size;
    }
  }
}

TEST_P(BuiltinExpertTest, ComputesSameTermInOnePassAsInTwo) {
  constexpr int kHiddenSize = 4099;
  Bytes expected(std::size_t{2} * kHiddenSize);
  Bytes term = expected;
  // The weight 1.5 causes many ties.
  for (const float weight : {1.5F, -0.3F, 0.0F, 0x1.1p-45F, 0x1.Fp44F, 1e-30F, 3e38F, NAN}) {
    for (int exponent = -140; exponent <= 128; ++exponent) {
      Bytes values(expected.size());
      StoreUnaligned(values.data(), RoundFloatToBf16(std::ldexp(1.3F, exponent)));
      RunBuiltinExpert(2, 7, DispatchDtype::kBf16, values.data(), kHiddenSize, expected.data());
      ComputeTerm(weight, expected.data(), kHiddenSize, expected.data());
      ComputeBuiltinTerm(2, 7, weight,
                         SummarizeRow(DispatchDtype::kBf16, values.data(), kHiddenSize),
                         kHiddenSize, term.data());
      ASSERT_TRUE(term == expected) << "weight=" << weight << " exponent=" << exponent;
    }
  }
}

TEST_P(BuiltinExpertTest, DependsOnLayerExpertAndEveryInputByte) {
  constexpr int kHiddenSize = 131;
  std::mt19937_64 random(1);
  for (const DispatchDtype dtype : {DispatchDtype::kBf16, DispatchDtype::kFp8}) {
    const Bytes row = MakeGaussianRow(dtype, kHiddenSize, random);
    std::set<Bf16Row> outputs = {RunExpert(0, 0, dtype, row, kHiddenSize),
                                 RunExpert(1, 0, dtype, row, kHiddenSize),
                                 RunExpert(0, 1, dtype, row, kHiddenSize)};
    for (std::size_t index = 0; index < row.size(); ++index) {
      Bytes changed_row = row;
      changed_row[index] ^= 2U;
      outputs.insert(RunExpert(0, 0, dtype, changed_row, kHiddenSize));
    }
    EXPECT_EQ(outputs.size(), row.size() + 3);
  }
}

TEST_P(BuiltinExpertTest, ReturnsNanRowForNonFiniteElementAtAnyIndex) {
  constexpr int kHiddenSize = 70;
  for (const DispatchDtype dtype : {DispatchDtype::kBf16, DispatchDtype::kFp8}) {
    for (int index = 0; index < kHiddenSize; ++index) {
      std::vector<float> values(kHiddenSize, 1.0F);
      values[index] = index % 3 == 0 ? NAN : -INFINITY;
      Bytes row(GetDispatchRowBytes(dtype, kHiddenSize));
      EncodeDispatchRow(dtype, values, row.data());
      EXPECT_EQ(RunExpert(0, 0, dtype, row, kHiddenSize), Bf16Row(kHiddenSize, kCanonicalNan));
    }
  }
}

// Too few values near zero would make partial sums smaller than those of a real model.
TEST(BuiltinExpertDistributionTest, IsRoughlyGaussianWithScaleThatVariesByExpert) {
  std::mt19937_64 random(1);
  const Bytes row = MakeGaussianRow(DispatchDtype::kBf16, kMaxHiddenSize, random);
  std::set<double> deviations;
  std::array<double, 3> counts{};
  constexpr std::array<double, 3> kThresholds = {0.001, 1, 2};
  constexpr int kExpertCount = 64;
  for (int expert = 0; expert < kExpertCount; ++expert) {
    const Bf16Row output = RunExpert(0, expert, DispatchDtype::kBf16, row, kMaxHiddenSize);
    double square_sum = 0;
    for (const std::uint16_t bits : output) square_sum += std::pow(ConvertBf16ToFloat(bits), 2);
    const double deviation = std::sqrt(square_sum / kMaxHiddenSize);
    deviations.insert(deviation);
    for (const std::uint16_t bits : output) {
      for (std::size_t index = 0; index < counts.size(); ++index) {
        if (std::fabs(ConvertBf16ToFloat(bits)) < kThresholds[index] * deviation) ++counts[index];
      }
    }
  }
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const double expected = std::erf(kThresholds[index] / std::sqrt(2.0));
    EXPECT_NEAR(counts[index] / (kExpertCount * kMaxHiddenSize), expected, 0.1 * expected);
  }
  EXPECT_GT(*deviations.rbegin() / *deviations.begin(), 4);
}

}  // namespace
}  // namespace hulmesh
