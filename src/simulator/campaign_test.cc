#include "simulator/campaign.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/parallel.h"
#include "hulmesh/error.h"

namespace hulmesh {
namespace {

// Each seed that has ever shown a violation; journal/simulator-findings.md has the causes.
constexpr std::array kRegressionSeeds{
    32,   86,   145,   159,   167,   241,   295,   417,   543,   578,   605,  669,  757,  769,
    811,  911,  1192,  1387,  1408,  1811,  1861,  1984,  2001,  2046,  2072, 2079, 2126, 2254,
    2277, 2314, 2376,  2377,  2494,  2550,  2724,  2844,  2880,  2986,  3063, 3151, 3618, 3629,
    3834, 3896, 3909,  4121,  4239,  4303,  4375,  4518,  4779,  4857,  4944, 4997, 5267, 5385,
    5389, 5419, 5504,  5569,  5659,  5668,  5901,  5973,  6194,  6510,  6542, 7214, 7220, 7340,
    7358, 7376, 7394,  7589,  7692,  7758,  7909,  7973,  8074,  8158,  8434, 8556, 8705, 9434,
    9880, 9974, 10038, 15605, 33575, 48765, 63521, 65820, 68271, 92783, 99236};

TEST(CampaignTest, FixedSeedsKeepAllPromisesAndExerciseFaults) {
  const CampaignResult result =
      RunCampaign({.seed_count = 200, .thread_count = GetAvailableCpuCount()},
                  [](std::uint64_t seed, const RandomRunResult& run) {
                    ADD_FAILURE() << "seed " << seed << ": " << run.violation;
                  });
  EXPECT_EQ(result.seed_count, 200);
  EXPECT_GT(result.totals.fault_count, 400);
  EXPECT_GT(result.totals.epoch_count, 400);
  EXPECT_GT(result.totals.committed_step_count, 2000);
  EXPECT_GT(result.totals.tokens.verified_count, 20000);
  EXPECT_GT(result.totals.tokens.refused_count, 0);
}

TEST(CampaignTest, SeedsThatOnceFailedKeepAllPromises) {
  RunInParallel(kRegressionSeeds.size(), [](std::size_t index) {
    const int seed = kRegressionSeeds[index];
    EXPECT_EQ(RunRandomSeed(seed, std::nullopt, nullptr).violation, "") << "seed " << seed;
  });
}

TEST(CampaignTest, SeedReproducesEveryEvent) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::ostringstream first_trace;
    std::ostringstream second_trace;
    const RandomRunResult first = RunRandomSeed(seed, std::nullopt, &first_trace);
    EXPECT_EQ(RunRandomSeed(seed, std::nullopt, &second_trace), first);
    EXPECT_EQ(RunRandomSeed(seed, std::nullopt, nullptr), first);
    EXPECT_EQ(first_trace.str(), second_trace.str());
    EXPECT_THAT(first_trace.str(), ::testing::HasSubstr("committed"));
  }
}

TEST(CampaignTest, ParsesSeedAndInclusiveRange) {
  CampaignOptions options;
  ParseSeedRange("10-19", options);
  EXPECT_EQ(options.first_seed, 10);
  EXPECT_EQ(options.seed_count, 10);
  ParseSeedRange("7", options);
  EXPECT_EQ(options.seed_count, 1);
  for (const char* text : {"", "x", "5-4", "1-", "-1", "1-2-3"}) {
    EXPECT_THROW(ParseSeedRange(text, options), InvalidArgument) << text;
  }
}

}  // namespace
}  // namespace hulmesh
