#include "tools/simulator/campaign.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/parallel.h"
#include "hulmesh/error.h"

namespace hulmesh {
namespace {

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
  EXPECT_GT(result.totals.failed_step_count, 100);
  EXPECT_GT(result.totals.early_output_count, 2000);
  EXPECT_GT(result.totals.placement_count, 50);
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

TEST(CampaignTest, SeedsWithMinimalBuffersHaveMemoryForOverlappingDispatches) {
  for (const std::uint64_t seed : {410875, 411031})
    EXPECT_EQ(RunRandomSeed(seed, std::nullopt, nullptr).violation, "") << seed;
}

TEST(CampaignTest, WorkersOfTwoModelsExplainAMismatchAtAJobsFirstStart) {
  EXPECT_EQ(RunRandomSeed(520902, std::nullopt, nullptr).violation, "");
}

TEST(CampaignTest, ModelOfASuccessorExplainsAMismatchOfAnEndedClient) {
  EXPECT_EQ(RunRandomSeed(619382, std::array{2, 1, 1}, nullptr).violation, "");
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
