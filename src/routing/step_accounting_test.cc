#include "routing/step_accounting.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "protocol/wire_sizes.h"
#include "routing/link_loads.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

constexpr int kTopK = 4;
constexpr int kExpertCount = 32;
constexpr int kTokenCount = 300;
constexpr double kRowBytes = 2048;

ClusterConfig MakeConfig(Topology topology, Policy policy = Policy::kAdaptive) {
  ClusterConfig config{.topology = std::move(topology),
                       .expert_count = kExpertCount,
                       .top_k = kTopK,
                       .layer_count = 2,
                       .dispatch_dtype = DispatchDtype::kFp8,
                       .policy = policy,
                       .compresses_rows = false};
  config.placement = MakeDefaultPlacement(config.topology, kExpertCount, 1);
  return config;
}

StepAccounting MakeAccounting(const ClusterConfig& config, int thread_count = 2) {
  return {config, {.thread_count = thread_count}};
}

// Runs a step in which each token picks `hot_expert` and three random experts. Only the last
// `source_count` machines have tokens, unless that is 0.
PlannedTraffic RunSkewedStep(StepAccounting& accounting, const ClusterConfig& config, int layer,
                             ExpertId hot_expert, int token_count = kTokenCount,
                             int source_count = 0) {
  std::mt19937 random(hot_expert);
  std::vector<std::vector<ExpertId>> batches(config.GetMachineCount());
  for (std::vector<ExpertId>& batch :
       std::span(batches).last(source_count > 0 ? source_count : batches.size())) {
    for (int index = 0; index < token_count * kTopK; ++index) {
      const auto other =
          static_cast<ExpertId>((hot_expert + 1 + random() % (kExpertCount - 1)) % kExpertCount);
      batch.push_back(index % kTopK == 0 ? hot_expert : other);
    }
  }
  return accounting.RunStep(layer,
                            std::vector<std::span<const ExpertId>>(batches.begin(), batches.end()));
}

// Returns the busiest link's combine load over that of the hot host's port on an ideal switch.
double ComputeCombineRatio(const PlannedTraffic& traffic, const NetworkView& view,
                           double port_capacity = kPortCount) {
  double max_load = 0;
  for (std::size_t link = 0; link < traffic.combine_bytes.size(); ++link) {
    if (traffic.combine_bytes[link] == 0) continue;
    max_load = std::max(
        max_load, static_cast<double>(traffic.combine_bytes[link]) / view.link_capacities[link]);
  }
  return max_load / ((view.members.GetCount() - 1) * kTokenCount * kRowBytes / port_capacity);
}

TEST(StepAccountingTest, CountsHeadersRowsAndBackupOfOneToken) {
  ClusterConfig config = MakeConfig(MakeMesh({3, 1, 1}));
  config.expert_count = 3;
  config.placement = {{0, 1, 2}};
  StepAccounting accounting = MakeAccounting(config);
  const std::vector<ExpertId> token{0, 1, 2, kNoExpert};
  const PlannedTraffic traffic =
      accounting.RunStep(0, std::vector<std::span<const ExpertId>>{token, {}, {}});
  EXPECT_EQ(traffic.tree_link_count, 2U);
  EXPECT_EQ(traffic.max_tree_depth, 2);
  EXPECT_EQ(traffic.combine_bytes[MakeLinkId(2, 1)], kCombineHeaderBytes + 2048);
  EXPECT_EQ(traffic.combine_bytes[MakeLinkId(1, 1)],
            kCombineHeaderBytes + static_cast<std::size_t>(EstimateSumBytes(config, 2)));
  EXPECT_GT(traffic.combine_bytes[MakeLinkId(0, 0)], kRowBytes);
  EXPECT_EQ(traffic.dispatch_bytes[MakeLinkId(0, 0)] - traffic.dispatch_bytes[MakeLinkId(1, 0)],
            kRouteNodeBytes + kRouteSlotBytes);
}

TEST(StepAccountingTest, PaddingTokensAddNoByte) {
  const ClusterConfig config = MakeConfig(MakeTorus({2, 2, 2}));
  const auto run_step = [&](std::size_t token_count) {
    std::vector<ExpertId> batch(token_count * kTopK, kNoExpert);
    batch[1] = 7;
    const PlannedTraffic traffic =
        MakeAccounting(config).RunStep(0, std::vector<std::span<const ExpertId>>(8, batch));
    return std::tuple(traffic.token_count, traffic.dispatch_bytes, traffic.combine_bytes);
  };
  EXPECT_EQ(run_step(500), run_step(1));
}

TEST(StepAccountingTest, SourceWhoseExpertsAreAllLocalTakesPartInThePriceUpdates) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  const std::vector<ExpertId> batch(std::size_t{kTokenCount} * kTopK, 0);
  const PlannedTraffic traffic =
      MakeAccounting(config).RunStep(0, std::vector<std::span<const ExpertId>>(64, batch));
  EXPECT_EQ(traffic.token_count, 64U * kTokenCount);
  EXPECT_GT(traffic.price_update_count, 1);
}

TEST(StepAccountingTest, ResultDoesNotDependOnThreadCount) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 5, 8}));
  StepAccounting serial = MakeAccounting(config, 1);
  StepAccounting parallel = MakeAccounting(config, 3);
  EXPECT_EQ(RunSkewedStep(serial, config, 0, 5).combine_bytes,
            RunSkewedStep(parallel, config, 0, 5).combine_bytes);
}

TEST(StepAccountingTest, ResultDoesNotDependOnVectorWidth) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 5, 6}));
  const auto run_step = [&] {
    StepAccounting accounting = MakeAccounting(config);
    return RunSkewedStep(accounting, config, 0, 5, 64).combine_bytes;
  };
  const std::vector expected_bytes = run_step();
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_TRUE(run_step() == expected_bytes) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(AdaptivePolicyTest, BalancesHotPortsFromFirstStepOfEachLayerAndAfterShift) {
  for (const Topology& topology : {MakeTorus({4, 4, 4}), MakeRandomRegularGraph(64, 1)}) {
    const ClusterConfig config = MakeConfig(topology);
    StepAccounting accounting = MakeAccounting(config);
    for (int step = 0; step < 12; ++step) {
      const auto hot_expert = static_cast<ExpertId>(step % 2 + (step < 8 ? 0 : 20));
      EXPECT_LT(ComputeCombineRatio(RunSkewedStep(accounting, config, step % 2, hot_expert),
                                    MakeHealthyView(topology)),
                1.1)
          << topology.GetName() << " step " << step;
    }
  }
}

TEST(AdaptivePolicyTest, ConcurrentJobsLoadTheLinksLikeOneJob) {
  const ClusterConfig config = MakeConfig(MakeTorus({3, 3, 3}));
  for (const int token_count : {40, kTokenCount, 2000}) {
    const auto measure_busiest_link = [&](int job_count) {
      StepAccounting accounting(config, {.job_count = job_count});
      double bytes = 0;
      for (int step = 0; step < 3; ++step) {
        bytes += static_cast<double>(
            std::ranges::max(RunSkewedStep(accounting, config, 0, 5, token_count).combine_bytes));
      }
      return bytes;
    };
    const double max_bytes = 1.05 * measure_busiest_link(1);
    EXPECT_LT(max_bytes, 1.2 * 3 * 26 * token_count * kRowBytes / kPortCount) << token_count;
    for (const int job_count : {3, 27})
      EXPECT_LT(measure_busiest_link(job_count), max_bytes) << token_count << " " << job_count;
  }
}

// Price updates that end before most sources have started are like a step of few sources.
TEST(AdaptivePolicyTest, StepOfFewSourcesDoesNotReplaceTheLayersPrices) {
  const ClusterConfig config = MakeConfig(MakeTorus({3, 3, 3}));
  const auto measure_busiest_link = [&](int source_count, int token_count) {
    StepAccounting accounting = MakeAccounting(config);
    double bytes = 0;
    for (int step = 0; step < 4; ++step) {
      const PlannedTraffic traffic = RunSkewedStep(accounting, config, 0, 5, 32);
      if (step > 0) bytes += static_cast<double>(std::ranges::max(traffic.combine_bytes));
      if (source_count > 0) RunSkewedStep(accounting, config, 0, 9, token_count, source_count);
    }
    return bytes;
  };
  const double max_bytes = 1.1 * measure_busiest_link(0, 0);
  EXPECT_LT(measure_busiest_link(1, 600), 1.2 * 3 * 26 * 32 * kRowBytes / kPortCount);
  EXPECT_LT(measure_busiest_link(1, 600), max_bytes);
  EXPECT_LT(measure_busiest_link(1, 6000), max_bytes);
  EXPECT_LT(measure_busiest_link(3, 300), max_bytes);
}

TEST(AdaptivePolicyTest, LongStepWithAnotherHotHostKeepsThePricesOfShortSteps) {
  const ClusterConfig config = MakeConfig(MakeTorus({3, 3, 3}));
  StepAccounting accounting = MakeAccounting(config);
  const auto measure_short_step = [&] {
    return std::ranges::max(RunSkewedStep(accounting, config, 0, 5, 9).combine_bytes);
  };
  measure_short_step();
  const double max_bytes = 1.2 * static_cast<double>(measure_short_step());
  for (int step = 0; step < 3; ++step) {
    RunSkewedStep(accounting, config, 0, 19);
    EXPECT_LT(measure_short_step(), max_bytes) << step;
  }
}

TEST(AdaptivePolicyTest, SingleJobBalancesItsOwnLinksOnThePricesOfAllJobs) {
  const ClusterConfig config = MakeConfig(MakeTorus({3, 3, 3}));
  StepAccounting accounting(config, {.job_count = 27});
  RunSkewedStep(accounting, config, 0, 5, 64);
  for (int step = 0; step < 4; ++step) {
    const PlannedTraffic traffic = RunSkewedStep(accounting, config, 0, 5, 512, 1);
    EXPECT_LT(std::ranges::max(traffic.combine_bytes), 0.6 * 512 * kRowBytes) << step;
  }
}

TEST(AdaptivePolicyTest, JobsAreConcurrentAlthoughMostAreIdle) {
  const ClusterConfig config = MakeConfig(MakeTorus({3, 3, 3}));
  StepAccounting accounting(config, {.job_count = 27});
  for (int step = 0; step < 5; ++step)
    EXPECT_GT(RunSkewedStep(accounting, config, 0, 5, 400, 9).price_update_count, 6) << step;
}

TEST(AdaptivePolicyTest, AvoidedReplicasLoadTheLinksLikeAbsentOnes) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  const auto measure_busiest_link = [&](bool has_replicas) {
    AccountingOptions options;
    config.placement = {std::vector<ExpertId>(config.GetMachineCount(), kNoExpert)};
    for (ExpertId expert = 0; expert < kExpertCount; ++expert) {
      const int host = 2 * expert + (expert / 2 + expert / 8) % 2;
      config.placement[0][host] = expert;
      if (has_replicas) config.placement[0][host ^ 1] = expert;
      options.avoided_hosts.Insert(host ^ 1);
    }
    StepAccounting accounting(config, options);
    double bytes = 0;
    for (const int token_count : {32, 32, 100}) {
      bytes += static_cast<double>(
          std::ranges::max(RunSkewedStep(accounting, config, 0, 5, token_count).combine_bytes));
    }
    return bytes;
  };
  EXPECT_LT(measure_busiest_link(true), 1.03 * measure_busiest_link(false));
}

TEST(AdaptivePolicyTest, NewHotHostGetsThePriorInsteadOfTheLayersPrices) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  config.link_bytes_per_second = 0;  // A step follows only the prices that it starts with.
  const auto measure_busiest_link = [&](int earlier_step_count) {
    StepAccounting accounting = MakeAccounting(config);
    for (int step = 0; step < earlier_step_count; ++step) RunSkewedStep(accounting, config, 0, 5);
    return std::ranges::max(RunSkewedStep(accounting, config, 0, 20).combine_bytes);
  };
  EXPECT_LT(measure_busiest_link(3), 1.05 * measure_busiest_link(0));
}

TEST(AdaptivePolicyTest, HasLessLoadedBusiestLinkThanEachBaseline) {
  const auto measure_policy = [](Policy policy) {
    const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}), policy);
    StepAccounting accounting = MakeAccounting(config);
    return std::ranges::max(RunSkewedStep(accounting, config, 0, 5).combine_bytes);
  };
  for (const Policy policy : {Policy::kStaticTree, Policy::kEcmp, Policy::kDimensionOrder}) {
    EXPECT_LT(measure_policy(Policy::kAdaptive), measure_policy(policy)) << FormatPolicy(policy);
  }
}

TEST(AdaptivePolicyTest, SmallStepsAndStepsOfFewBytesSendNoMessage) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  StepAccounting accounting = MakeAccounting(config);
  EXPECT_GT(RunSkewedStep(accounting, config, 0, 5).price_update_count, 10);
  EXPECT_EQ(RunSkewedStep(accounting, config, 1, 9, 8).control_bytes, 0U);
  config.hidden_size = 16;
  StepAccounting short_row_accounting = MakeAccounting(config);
  EXPECT_EQ(RunSkewedStep(short_row_accounting, config, 0, 5, 20).control_bytes, 0U);
}

TEST(AdaptivePolicyTest, SendsWithinTheTimeOfTheBusiestLinkAlsoIfSourcesStartLate) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  const double link_seconds =
      63 * kTokenCount * kRowBytes / kPortCount / config.link_bytes_per_second;
  for (const int skew_milliseconds : {0, 100}) {
    StepAccounting accounting(config, {.start_skew = std::chrono::milliseconds(skew_milliseconds)});
    const PlannedTraffic traffic = RunSkewedStep(accounting, config, 0, 5);
    EXPECT_NEAR(traffic.send_seconds / link_seconds, 0.88, 0.12) << skew_milliseconds;
    EXPECT_LT(ComputeCombineRatio(traffic, MakeHealthyView(config.topology)), 1.1)
        << skew_milliseconds;
  }
}

TEST(AdaptivePolicyTest, FirstSourcesToStartDoNotDecideThePrices) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 8}));
  std::mt19937 random(1);
  std::vector<std::vector<ExpertId>> batches(config.GetMachineCount(),
                                             std::vector<ExpertId>(std::size_t{100} * kTopK));
  for (std::vector<ExpertId>& batch : batches) {
    for (ExpertId& expert : batch) expert = static_cast<ExpertId>(random() % kExpertCount);
  }
  const auto measure_busiest_link = [&](int skew_milliseconds) {
    StepAccounting accounting(config, {.start_skew = std::chrono::milliseconds(skew_milliseconds)});
    const PlannedTraffic traffic = accounting.RunStep(
        0, std::vector<std::span<const ExpertId>>(batches.begin(), batches.end()));
    return static_cast<double>(std::ranges::max(traffic.combine_bytes));
  };
  EXPECT_LT(measure_busiest_link(50), 1.08 * measure_busiest_link(0));
}

TEST(AdaptivePolicyTest, PricesStayStableIfARoundTripTakesAThirdOfTheStep) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  config.placement = MakeDefaultPlacement(config.topology, kExpertCount, 2);
  const auto measure_worst_later_step = [&](Duration hop_latency) {
    StepAccounting accounting(config, {.hop_latency = hop_latency});
    RunSkewedStep(accounting, config, 0, 5);
    std::uint64_t bytes = 0;
    for (int step = 0; step < 6; ++step)
      bytes =
          std::max(bytes, std::ranges::max(RunSkewedStep(accounting, config, 0, 5).combine_bytes));
    return static_cast<double>(bytes);
  };
  EXPECT_LT(measure_worst_later_step(std::chrono::milliseconds(15)),
            1.15 * measure_worst_later_step(std::chrono::milliseconds(1)));
}

TEST(AdaptivePolicyTest, LayerForgetsItsPricesWhenItsExpertsMove) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  config.link_bytes_per_second = 0;  // The step follows only the prices that it starts with.
  StepAccounting accounting = MakeAccounting(config);
  for (int step = 0; step < 3; ++step) RunSkewedStep(accounting, config, 0, 5);
  std::ranges::reverse(config.placement[0]);
  accounting.SetPlacement(std::make_shared<Placement>(config.MakePlacement()));
  StepAccounting fresh_accounting = MakeAccounting(config);
  const auto measure_busiest_link = [&](StepAccounting& planner) {
    return static_cast<double>(
        std::ranges::max(RunSkewedStep(planner, config, 0, 5).combine_bytes));
  };
  EXPECT_LT(measure_busiest_link(accounting), 1.05 * measure_busiest_link(fresh_accounting));
}

TEST(StepAccountingTest, LinkLatencyFlattensTheTreesOfShortSteps) {
  const auto measure_depth = [](Duration link_latency, int token_count) {
    ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
    config.link_latency = link_latency;
    StepAccounting accounting = MakeAccounting(config);
    return RunSkewedStep(accounting, config, 0, 5, token_count);
  };
  const Duration latency = std::chrono::milliseconds(5);
  EXPECT_LE(measure_depth(latency, 8).max_tree_depth, 6);  // The diameter.
  EXPECT_LT(static_cast<double>(measure_depth(latency, 12).tree_depth_sum),
            0.95 * static_cast<double>(measure_depth({}, 12).tree_depth_sum));
}

TEST(AdaptivePolicyTest, ShortStepsAreSentAtOnceAndImproveOnTheirLayersPrices) {
  ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  config.link_bytes_per_second = 0;
  StepAccounting accounting = MakeAccounting(config);
  for (int step = 0; step < 4; ++step)
    EXPECT_EQ(RunSkewedStep(accounting, config, 0, 5).send_seconds, 0);
  EXPECT_LT(ComputeCombineRatio(RunSkewedStep(accounting, config, 0, 5),
                                MakeHealthyView(config.topology)),
            1.2);
}

TEST(AdaptivePolicyTest, QueueDepthDrainsALinkThatIsSlowerThanItsKnownCapacity) {
  const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
  StepAccounting accounting = MakeAccounting(config);
  NetworkView view = MakeHealthyView(config.topology);
  view.link_capacities.Set(MakeLinkId(config.MakePlacement().GetHosts(0, 5).front(), 2), 0.6F);
  accounting.SetView(view, true);
  // An equal share on that link would give 1.6.
  EXPECT_LT(ComputeCombineRatio(RunSkewedStep(accounting, config, 0, 5), view, 5.6), 1.2);
}

TEST(AdaptivePolicyTest, DrainsSlowPortOfHotHostInNextStepAndRefillsItAfterRecovery) {
  for (const float fraction : {0.1F, 0.25F, 0.5F}) {
    const ClusterConfig config = MakeConfig(MakeTorus({4, 4, 4}));
    StepAccounting accounting = MakeAccounting(config);
    for (int step = 0; step < 3; ++step) RunSkewedStep(accounting, config, 0, 5);
    NetworkView view = MakeHealthyView(config.topology);
    const LinkId link = MakeLinkId(config.MakePlacement().GetHosts(0, 5).front(), 2);
    const LinkId reverse = config.topology.GetReverseLink(link);
    for (const LinkId end : {link, reverse}) view.link_capacities.Set(end, fraction);
    accounting.SetView(view);
    EXPECT_LT(ComputeCombineRatio(RunSkewedStep(accounting, config, 0, 5), view, 5 + fraction),
              1.2);
    for (const LinkId end : {link, reverse}) view.link_capacities.Set(end, 1);
    accounting.SetView(view);
    EXPECT_LT(ComputeCombineRatio(RunSkewedStep(accounting, config, 0, 5), view), 1.1);
  }
}

}  // namespace
}  // namespace hulmesh
