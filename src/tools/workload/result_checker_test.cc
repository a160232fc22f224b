#include "tools/workload/result_checker.h"

#include <gmock/gmock.h>

#include <cmath>

#include "numeric/float_formats.h"
#include "numeric/partial_sum.h"
#include "tools/workload/reference_sum.h"
#include "tools/workload/token_values.h"

namespace hulmesh {
namespace {

using ::testing::HasSubstr;

std::uint16_t AddTerms(std::initializer_list<float> terms) {
  ReferenceSum sum(1);
  for (const float term : terms) sum.AddTerm(1)[0] = RoundFloatToBf16(term);
  return sum.TakeSum()[0];
}

TEST(ReferenceSumTest, RoundsOnceWhereFloatAccumulatorsFail) {
  EXPECT_EQ(AddTerms({1, 0x1p-8F}), 0x3F80);
  EXPECT_EQ(AddTerms({1, 0x1p-8F, 0x1p-30F}), 0x3F81);
  EXPECT_EQ(AddTerms({1, 0x1p-8F, 0x1p-100F}), 0x3F81);
  EXPECT_EQ(AddTerms({-1, -0x3p-8F, 0x1p-100F}), 0xBF81);
  EXPECT_EQ(AddTerms({0x1p100F, 0x1p-133F, -0x1p100F}), 0x0001);
}

TEST(ReferenceSumTest, FollowsContractForZeroOverflowAndNan) {
  EXPECT_EQ(AddTerms({}), 0);
  EXPECT_EQ(AddTerms({-0.0F, -0.0F}), 0);
  EXPECT_EQ(AddTerms({0x1p127F, 0x1p127F, -0x1p127F}), 0x7F00);
  EXPECT_EQ(AddTerms({-0x1p127F, -0x1p127F}), 0xFF80);
  EXPECT_EQ(AddTerms({INFINITY, -1}), 0x7F80);
  EXPECT_EQ(AddTerms({INFINITY, -INFINITY}), kCanonicalNan);
  EXPECT_EQ(AddTerms({NAN, 1}), kCanonicalNan);
}

TEST(ReferenceSumTest, AgreesWithRelayArithmeticOnRandomBitPatterns) {
  constexpr int kHiddenSize = 70;
  Random random(1, RandomStream::kTokenValues);
  ReferenceSum sum(kHiddenSize);
  for (int trial = 0; trial < 1000; ++trial) {
    const std::uint32_t spread = 1 + random.DrawIndex(trial % 2 == 0 ? 45 : 256);
    const std::uint32_t lowest_exponent = random.DrawIndex(257 - spread);
    std::vector<Bytes> terms(1 + random.DrawIndex(kMaxTopK), Bytes(2 * kHiddenSize));
    std::vector<PartialSumView> views;
    for (Bytes& term : terms) {
      const auto weight = static_cast<float>(random.DrawUniform());
      const std::span<std::uint16_t> output = sum.AddTerm(weight);
      for (std::uint16_t& value : output) {
        value = (random.DrawBits() & 0x807FU) | (lowest_exponent + random.DrawIndex(spread)) << 7U;
      }
      ComputeTerm(weight, reinterpret_cast<std::uint8_t*>(output.data()), kHiddenSize, term.data());
      views.push_back({term, true});
    }
    std::vector<std::uint16_t> expected(kHiddenSize);
    RoundPartialSums(views, kHiddenSize, reinterpret_cast<std::uint8_t*>(expected.data()));
    ASSERT_THAT(expected, testing::ElementsAreArray(sum.TakeSum())) << "trial " << trial;
  }
}

// Expert e is on machine e. Rank 0 has one token, for experts 1, 2 and 3.
class ResultCheckerTest : public testing::TestWithParam<DispatchDtype> {
 protected:
  struct Contribution {
    int slot = 0;
    std::uint64_t step = 1;
  };

  [[nodiscard]] TokenValues GenerateValues(std::uint64_t step) const {
    TokenValues values;
    generator_.GenerateValues(step, 0, 1, values);
    return values;
  }

  // Adds the contributions with the relays' arithmetic.
  void SetOutput(std::initializer_list<Contribution> contributions) {
    std::vector<std::vector<std::uint16_t>> terms;
    std::vector<PartialSumView> views;
    for (const Contribution& contribution : contributions) {
      const TokenValues values = GenerateValues(contribution.step);
      auto* const term = reinterpret_cast<std::uint8_t*>(terms.emplace_back(256).data());
      oracle_(0, expert_ids_[contribution.slot], values.rows.data(), terms.back());
      ComputeTerm(values.weights[contribution.slot], term, 256, term);
      views.push_back({{term, 512}, true});
    }
    RoundPartialSums(views, 256, reinterpret_cast<std::uint8_t*>(output_.data()));
  }

  void SetRefusal(SlotMask slots) {
    refused_slots_ = slots;
    std::ranges::fill(output_, kCanonicalNan);
  }

  [[nodiscard]] CheckResult CheckResults() const {
    const TokenValues values = GenerateValues(1);
    return CheckRankResults(config_, config_.MakePlacement(), members_,
                            {.rows = values.rows,
                             .expert_ids = expert_ids_,
                             .weights = values.weights,
                             .output = output_,
                             .refused_slots = {&refused_slots_, 1}},
                            oracle_);
  }

  ClusterConfig config_{.topology = MakeTorus({4, 1, 1}),
                        .placement = {{0, 1, 2, 3}},
                        .expert_count = 4,
                        .top_k = 4,
                        .hidden_size = 256,
                        .dispatch_dtype = GetParam()};
  TokenValueGenerator generator_{config_, 1};
  ExpertOracle oracle_ = MakeBuiltinOracle(config_);
  MemberBounds members_{MachineSet::MakeFull(4), MachineSet::MakeFull(4)};
  std::vector<ExpertId> expert_ids_{1, 2, 3, kNoExpert};
  std::vector<std::uint16_t> output_ = std::vector<std::uint16_t>(256);
  SlotMask refused_slots_ = 0;
};

TEST_P(ResultCheckerTest, AcceptsContributionsInAnyOrder) {
  SetOutput({{2}, {0}, {1}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.verified_count = 1});
}

TEST_P(ResultCheckerTest, CatchesDroppedContribution) {
  SetOutput({{0}, {2}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
}

TEST_P(ResultCheckerTest, CatchesDoubledContribution) {
  SetOutput({{0}, {1}, {1}, {2}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
}

TEST_P(ResultCheckerTest, CatchesContributionOfPreviousStep) {
  SetOutput({{0}, {.slot = 1, .step = 0}, {2}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
}

TEST_P(ResultCheckerTest, CatchesOneWrongBit) {
  SetOutput({{0}, {1}, {2}});
  output_.back() ^= 1U;
  EXPECT_THAT(CheckResults().first_error, HasSubstr("rank 0, token 0: element 255"));
}

TEST_P(ResultCheckerTest, ReportsRefusalOfExpertWithLiveHost) {
  members_.certain.Erase(2);
  SetRefusal(0b011);
  EXPECT_EQ(CheckResults().unexplained_refusal_count, 1);
}

TEST_P(ResultCheckerTest, AcceptsResultOrRefusalWhileHostDies) {
  members_.certain.Erase(2);
  SetOutput({{0}, {1}, {2}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.verified_count = 1});
  SetRefusal(0b010);
  EXPECT_EQ(CheckResults().counts, TokenCounts{.refused_count = 1});
  EXPECT_EQ(CheckResults().first_error, "");
  output_[5] = 0;
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
}

TEST_P(ResultCheckerTest, RequiresRefusalOfEveryExpertWithoutHost) {
  members_.certain = members_.possible = MachineSet::MakeFull(2);
  SetOutput({{0}, {1}, {2}});
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
  SetRefusal(0b010);
  EXPECT_EQ(CheckResults().counts, TokenCounts{.mismatch_count = 1});
  SetRefusal(0b110);
  EXPECT_EQ(CheckResults().counts, TokenCounts{.refused_count = 1});
}

INSTANTIATE_TEST_SUITE_P(Dtypes, ResultCheckerTest,
                         testing::Values(DispatchDtype::kBf16, DispatchDtype::kFp8));

}  // namespace
}  // namespace hulmesh
