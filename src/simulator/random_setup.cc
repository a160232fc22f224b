#include "simulator/random_setup.h"

#include <algorithm>

#include "workload/workload_placement.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr int kSmallMachineCount = 27;

ClusterConfig DrawConfig(Scheduler& scheduler, std::array<int, 3> shape) {
  ClusterConfig config{.topology = MakeTorus(shape)};
  const int machine_count = config.GetMachineCount();
  config.top_k = scheduler.DrawChoice<int>({1, 2, 4, 8});
  config.expert_count = config.top_k + static_cast<int>(scheduler.DrawIndex(2UL * machine_count));
  config.hidden_size = scheduler.DrawChoice<int>({1, 8, 16, 33, 160});
  config.layer_count = scheduler.DrawChoice<int>({1, 1, 3});
  config.dispatch_dtype = scheduler.DrawBool(0.5) ? DispatchDtype::kBf16 : DispatchDtype::kFp8;
  config.link_bytes_per_second = scheduler.DrawChoice<double>({0, 10e6 / 8, 100e6 / 8});
  if (scheduler.DrawBool(0.25)) {
    config.policy =
        scheduler.DrawChoice<Policy>({Policy::kStaticTree, Policy::kEcmp, Policy::kDimensionOrder});
  }
  if (scheduler.DrawBool(0.35)) config.expert_mode = ExpertMode::kClient;
  config.allow_faults = true;
  config.window = scheduler.DrawChoice<int>({1, 2});
  config.copy_count = scheduler.DrawChoice<int>({2, 2, 2, 2, 1, 3, 4});
  config.retained_step_count = scheduler.DrawChoice<int>({1, 2, 8});
  config.fsync = scheduler.DrawBool(0.3);
  if (scheduler.DrawBool(0.2)) {
    for (int machine = 0; machine < machine_count; ++machine) {
      config.host_indexes.push_back(2 * machine / machine_count);
    }
  }
  config.placement = DrawPlacement(scheduler, config);
  ValidateClusterConfig(config);
  return config;
}

GroupSetup DrawGroup(Scheduler& scheduler, const ClusterConfig& config) {
  GroupSetup group;
  const int machine_count = config.GetMachineCount();
  const auto rank_probability = scheduler.DrawChoice<double>({1, 1, 0.5, 0.1});
  group.world.Insert(scheduler.DrawIndex(machine_count));
  for (int machine = 0; machine < machine_count; ++machine) {
    if (scheduler.DrawBool(rank_probability)) group.world.Insert(machine);
  }
  group.client_ranks.resize(scheduler.DrawChoice<int>({1, 2, 3, machine_count}));
  for (const MachineId rank : group.world.ToVector()) {
    group.client_ranks[scheduler.DrawIndex(group.client_ranks.size())].push_back(rank);
  }
  std::erase(group.client_ranks, std::vector<MachineId>());
  group.is_two_call = config.expert_mode == ExpertMode::kClient && scheduler.DrawBool(0.5);
  return group;
}

}  // namespace

std::string RandomSetup::Describe() const {
  std::string text = fmt::format(
      "{}, torus={} policy={} rate={} experts={} ({}) top_k={} hidden={} window={} copies={} "
      "retain={} fsync={} calls={} max_tokens={} unbounded_timeouts={}",
      has_single_fault ? "single fault" : "overlapping faults", config.topology.GetName(),
      FormatPolicy(config.policy), FormatLinkRate(config.link_bytes_per_second),
      config.expert_count, config.expert_mode == ExpertMode::kClient ? "client" : "builtin",
      config.top_k, config.hidden_size, config.window, config.copy_count,
      config.retained_step_count, config.fsync, call_count, max_token_count,
      has_unbounded_timeouts);
  for (const GroupSetup& group : groups) {
    text += fmt::format(", {}group {} in {} clients", group.is_two_call ? "two-call " : "",
                        group.world.ToString(), group.client_ranks.size());
  }
  return text;
}

RandomSetup DrawSetup(Scheduler& scheduler, std::uint64_t seed,
                      std::optional<std::array<int, 3>> shape) {
  const std::vector<std::array<int, 3>> small_shapes = {
      {1, 1, 1}, {2, 1, 1}, {3, 1, 1}, {1, 4, 1}, {1, 1, 5}, {2, 2, 1}, {2, 2, 1}, {3, 2, 1},
      {3, 2, 1}, {2, 2, 2}, {2, 2, 2}, {2, 2, 2}, {3, 3, 1}, {3, 2, 2}, {2, 4, 2}, {3, 3, 3}};
  RandomSetup setup{DrawConfig(scheduler, shape ? *shape : scheduler.DrawChoice(small_shapes))};
  const int machine_count = setup.config.GetMachineCount();
  const bool is_small = machine_count <= kSmallMachineCount;
  setup.timing = {.link_latency = scheduler.DrawLogUniform(5us, 1ms),
                  .link_jitter = scheduler.DrawLogUniform(1us, 2ms),
                  .max_client_latency = scheduler.DrawLogUniform(5us, 2ms),
                  .max_scheduling_delay = scheduler.DrawLogUniform(5us, 4ms),
                  .split_probability = scheduler.DrawChoice<double>({0, 0.05})};
  // Of two machines, the one without the fault can be the one that is evicted.
  setup.has_single_fault = machine_count >= 3 && scheduler.DrawBool(0.4);
  setup.groups.resize(scheduler.DrawChoice<int>({1, 1, 2, 3}));
  for (GroupSetup& group : setup.groups) group = DrawGroup(scheduler, setup.config);
  setup.call_count = 2 + scheduler.DrawIndex(is_small ? 10 : 3);
  setup.max_token_count = is_small ? scheduler.DrawChoice<int>({1, 3, 3, 8, 40}) : 3;
  setup.max_think_time = scheduler.DrawChoice<Duration>({0ms, 10ms, 200ms, 1s});
  if (machine_count <= 6 && scheduler.DrawBool(0.08)) {
    // Runs past the outcome history while a machine is away.
    setup.call_count = 150 + scheduler.DrawIndex(150);
    setup.max_token_count = 2;
    setup.max_think_time = scheduler.DrawChoice<Duration>({0ms, 10ms});
  }
  setup.max_expert_time = scheduler.DrawLogUniform(10us, 20ms);
  if (!setup.has_single_fault && setup.call_count < 100) {
    setup.client_fault_probability = scheduler.DrawChoice<double>({0, 0, 0.2});
  }
  setup.receipt_probability = scheduler.DrawChoice<double>({1, 1, 0.9, 0.3});

  // A second generator adds variants without changing the other draws of a seed.
  Scheduler variants(MixBits(seed), nullptr);
  setup.has_unbounded_timeouts =
      variants.DrawBool(0.6) && !setup.has_single_fault && setup.client_fault_probability == 0;
  if (variants.DrawBool(0.02) && machine_count <= 4 && setup.call_count < 100) {
    // Fills the source's window and needs several file writes and transfer windows.
    setup.config.hidden_size = 4096;
    setup.config.link_bytes_per_second *= 100;
    setup.max_token_count = 200;
  }
  return setup;
}

PlacementRows DrawPlacement(Scheduler& scheduler, const ClusterConfig& config) {
  Random random(scheduler.GetRandom()(), RandomStream::kPlacement);
  const std::vector<int> replica_counts(config.expert_count, scheduler.DrawChoice<int>({1, 2, 3}));
  PlacementRows rows(scheduler.DrawBool(0.5) ? 1 : config.layer_count);
  for (std::vector<ExpertId>& row : rows) {
    row = DrawRandomRow(replica_counts, config.GetMachineCount(), random);
  }
  return rows;
}

}  // namespace hulmesh
