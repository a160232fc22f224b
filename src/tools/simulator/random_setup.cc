#include "tools/simulator/random_setup.h"

#include <algorithm>

#include "tools/workload/workload_placement.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr int kSmallMachineCount = 27;

ClusterConfig DrawConfig(Scheduler& scheduler, std::array<int, 3> shape, Focus focus) {
  ClusterConfig config{.topology = MakeTorus(shape)};
  const int machine_count = config.GetMachineCount();
  config.top_k = scheduler.DrawChoice<int>({1, 2, 4, 8});
  config.expert_count = config.top_k + static_cast<int>(scheduler.DrawIndex(2UL * machine_count));
  config.hidden_size = scheduler.DrawChoice<int>({1, 8, 16, 33, 160});
  config.layer_count = scheduler.DrawChoice<int>({1, 1, 1, 3});
  config.dispatch_dtype =
      DispatchDtype(scheduler.DrawIndex(static_cast<std::size_t>(DispatchDtype::kLast) + 1));
  while (!GetRowLayout(config.dispatch_dtype).SupportsSize(config.hidden_size))
    ++config.hidden_size;
  config.link_bytes_per_second = scheduler.DrawChoice<double>({0, 10e6 / 8, 100e6 / 8});
  if (scheduler.DrawBool(0.25)) {
    config.policy =
        scheduler.DrawChoice<Policy>({Policy::kStaticTree, Policy::kEcmp, Policy::kDimensionOrder});
  }
  if (focus == Focus::kWorkers || scheduler.DrawBool(0.4)) config.expert_mode = ExpertMode::kClient;
  if (config.expert_mode == ExpertMode::kBuiltin && scheduler.DrawBool(0.15)) {
    config.expert_row_time = scheduler.DrawLogUniform(10us, 500us);
  }
  config.allow_faults = true;
  if (scheduler.DrawBool(0.2)) config.window = scheduler.DrawChoice<int>({2, 3});
  config.copy_count =
      scheduler.DrawChoice<int>({2, 2, 2, focus == Focus::kStorage ? 1 : 2, 1, 3, 4});
  if (scheduler.DrawBool(0.6)) config.retained_step_count = scheduler.DrawChoice<int>({1, 2, 32});
  if (scheduler.DrawBool(0.15)) config.unclaimed_retention = 2s;
  config.compresses_rows = scheduler.DrawBool(0.8);
  config.fsync = scheduler.DrawBool(0.8);
  if (scheduler.DrawBool(0.2)) {
    for (int machine = 0; machine < machine_count; ++machine) {
      config.host_indexes.push_back(2 * machine / machine_count);
    }
  }
  config.placement = DrawPlacement(scheduler, config);
  ValidateClusterConfig(config);
  return config;
}

SimulationOptions DrawOptions(Scheduler& scheduler, Focus focus) {
  SimulationOptions options{.link_latency = scheduler.DrawLogUniform(5us, 1ms),
                            .link_jitter = scheduler.DrawLogUniform(1us, 2ms),
                            .max_client_latency = scheduler.DrawLogUniform(5us, 2ms),
                            .max_scheduling_delay = scheduler.DrawLogUniform(5us, 4ms),
                            .split_probability = scheduler.DrawChoice<double>({0, 0.05}),
                            .commit_latency = scheduler.DrawLogUniform(500us, 20ms),
                            .max_sync_delay = scheduler.DrawLogUniform(10us, 30ms)};
  if (scheduler.DrawBool(0.3)) {
    // Each batch of several tokens starts before its last rows, as a large one does.
    options.min_overlapped_bytes = options.rows_message_bytes = 0;
    options.max_rows_delay = scheduler.DrawLogUniform(100us, 15ms);
  }
  if (focus == Focus::kStorage || scheduler.DrawBool(0.5)) {
    options.log_limits = kSmallLogLimits;
    if (focus == Focus::kStorage && scheduler.DrawBool(0.7)) {
      options.log_limits.retained_step_count = 8;
      options.log_limits.retention_time = 0s;
    }
  }
  return options;
}

void DrawFaultCounts(Scheduler& scheduler, RandomSetup& setup) {
  setup.client_fault_share = 0.4;
  setup.placement_count = scheduler.DrawChoice<int>({0, 0, 1, 4});
  if (setup.has_single_fault) return;
  setup.fault_count = 1 + scheduler.DrawIndex(10);
  setup.caller_fault_probability = scheduler.DrawChoice<double>({0, 0, 0.02, 0.1});
  if (setup.focus == Focus::kJobs) {
    setup.fault_count += 15;
    setup.client_fault_share = 0.8;
    setup.caller_fault_probability = scheduler.DrawChoice<double>({0.05, 0.15, 0.3});
  } else if (setup.focus == Focus::kWorkers) {
    setup.client_fault_share = 0.7;
    setup.placement_count = 10;
    setup.max_expert_time = scheduler.DrawLogUniform(1ms, 100ms);
  } else if (setup.focus == Focus::kStorage) {
    setup.client_fault_share = 0.1;
    setup.call_count = 150;
  }
}

// Divides `machines` among at most `count` processes.
std::vector<std::vector<MachineId>> DrawRankLists(Scheduler& scheduler, const MachineSet& machines,
                                                  int count) {
  std::vector<std::vector<MachineId>> lists(count);
  for (const MachineId rank : machines.ToVector()) {
    lists[scheduler.DrawIndex(lists.size())].push_back(rank);
  }
  std::erase(lists, std::vector<MachineId>());
  return lists;
}

// Draws what all callers of a group have in common.
CallerOptions DrawCallerOptions(Scheduler& scheduler, const RandomSetup& setup) {
  CallerOptions options{
      .kind = scheduler.DrawChoice<CallerKind>({CallerKind::kContinue, CallerKind::kSynchronize}),
      .pass_length = scheduler.DrawChoice<std::uint64_t>({2, 2, 4, 6, 12})};
  options.max_think_time = 2 * setup.fault_time * options.pass_length / setup.call_count;
  options.is_two_call = setup.groups.back().is_durable &&
                        setup.config.expert_mode == ExpertMode::kClient && scheduler.DrawBool(0.35);
  options.overlaps_dispatches = options.is_two_call && scheduler.DrawBool(0.4);
  if (options.pass_length % 3 == 0 && setup.config.GetWindow() >= 3) options.overlap_count = 3;
  options.combines_in_reverse = options.overlaps_dispatches && scheduler.DrawBool(0.5);
  return options;
}

void AddGroup(Scheduler& scheduler, RandomSetup& setup, bool is_durable) {
  const int machine_count = setup.config.GetMachineCount();
  MachineSet& world =
      setup.groups.emplace_back(GroupSetup{{}, is_durable, scheduler.DrawBool(0.25)}).world;
  const auto rank_probability = scheduler.DrawChoice<double>({1, 1, 0.5, 0.1});
  world.Insert(scheduler.DrawIndex(machine_count));
  for (int machine = 0; machine < machine_count; ++machine) {
    if (scheduler.DrawBool(rank_probability)) world.Insert(machine);
  }
  const CallerOptions shared_options = DrawCallerOptions(scheduler, setup);
  const bool may_restart =
      shared_options.kind == CallerKind::kSynchronize && !shared_options.overlaps_dispatches;
  const bool serves_experts = setup.config.expert_mode == ExpertMode::kClient &&
                              setup.groups.size() == 1 && scheduler.DrawBool(0.5);
  const int process_count =
      setup.focus == Focus::kJobs && is_durable
          ? 8
          : scheduler.DrawChoice<int>({1, 2, 2, 3, std::min(machine_count, 8)});
  for (std::vector<MachineId>& ranks : DrawRankLists(scheduler, world, process_count)) {
    CallerOptions caller = shared_options;
    caller.wait = CallerWait(scheduler.DrawIndex(3));
    caller.max_open_call_count = scheduler.DrawChoice<std::size_t>({2, 4, 128});
    if (may_restart && caller.wait != CallerWait::kNothing && scheduler.DrawBool(0.6)) {
      caller.kind = CallerKind::kRestart;
    }
    setup.processes.push_back({std::move(ranks), setup.groups.size() - 1, serves_experts, caller});
  }
}

void AddWorkers(Scheduler& scheduler, RandomSetup& setup) {
  const int machine_count = setup.config.GetMachineCount();
  MachineSet machines = MachineSet::MakeFull(machine_count);
  if (setup.processes.front().serves_experts) machines = machines - setup.groups.front().world;
  const int process_count = scheduler.DrawChoice<int>({1, 3, std::min(machine_count, 8)});
  for (std::vector<MachineId>& ranks : DrawRankLists(scheduler, machines, process_count)) {
    setup.processes.push_back({std::move(ranks), std::nullopt, /*serves_experts=*/true});
  }
}

// The rebalancer searches only after hundreds of tokens, so the batches grow.
void AddRebalancer(Scheduler& scheduler, RandomSetup& setup) {
  ClusterConfig& config = setup.config;
  const int machine_count = config.GetMachineCount();
  config.min_replica_count = std::min(machine_count, scheduler.DrawChoice<int>({1, 2}));
  config.rebalance_slot_count = config.expert_count * scheduler.DrawChoice<int>({2, 3});
  // Such a worker holds any placement of DrawPlacement, but may have no spare slot.
  const int max_share = (3 * config.expert_count + machine_count - 1) / machine_count;
  setup.expert_slot_count = max_share * scheduler.DrawChoice<int>({1, 2});
  setup.max_token_count = std::max(setup.max_token_count, 24U);
}

}  // namespace

std::string RandomSetup::Describe() const {
  std::string text = fmt::format(
      "{}, focus={} torus={} policy={} rate={} experts={} ({}) top_k={} hidden={} dtype={} "
      "early_starts={} layers={} window={} "
      "copies={} retain={} fsync={} data_threads={} max_tokens={} model_ids={} "
      "unbounded_timeouts={} "
      "caller_faults={} rebalance_slots={}",
      has_single_fault ? "single fault" : "overlapping faults",
      std::array{"none", "jobs", "workers", "storage"}[static_cast<int>(focus)],
      config.topology.GetName(), FormatPolicy(config.policy),
      FormatLinkRate(config.link_bytes_per_second), config.expert_count,
      FormatExpertMode(config.expert_mode), config.top_k, config.hidden_size,
      FormatDispatchDtype(config.dispatch_dtype), options.min_overlapped_bytes.has_value(),
      config.layer_count, config.GetWindow(), config.copy_count,
      config.GetRetainedStepCount(/*is_job_live=*/true), config.fsync, config.data_thread_count,
      max_token_count, has_model_ids, has_unbounded_timeouts, caller_fault_probability,
      config.rebalance_slot_count);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    text += groups[group].is_durable ? ", group" : ", non-durable group";
    for (const ProcessSetup& process : processes) {
      if (process.group != group) continue;
      const CallerOptions& caller = process.caller;
      text += fmt::format(
          " {}:{}/{}{}{}", MachineSet(process.ranks).ToString(),
          std::array{"continue", "restart", "synchronize"}[static_cast<int>(caller.kind)],
          std::array{"acknowledgement", "outputs", "nothing"}[static_cast<int>(caller.wait)],
          caller.is_two_call ? "/two-call" : "", caller.overlaps_dispatches ? "/overlap" : "");
    }
  }
  return text;
}

// A host reserves a term for each slot and a sum, and a source a row and a result. An admission
// also needs a margin of up to the reserved bytes.
std::uint64_t RandomSetup::ComputeStepMemoryBytes() const {
  constexpr std::uint64_t kCallStateBytes = 24 << 10;
  constexpr std::uint64_t kTokenStateBytes = 512;
  const auto compute_batch_bytes = [&](int row_count) {
    return kCallStateBytes +
           max_token_count * (row_count * config.GetResultRowBytes() + kTokenStateBytes);
  };
  std::uint64_t byte_count = 0;
  for (const ProcessSetup& process : processes) {
    const CallerOptions& caller = process.caller;
    byte_count += caller.is_two_call ? process.ranks.size() *
                                           (caller.overlaps_dispatches ? caller.overlap_count : 1) *
                                           compute_batch_bytes(config.top_k + 3)
                                     : caller.max_open_call_count * compute_batch_bytes(2);
  }
  return 2 * byte_count;
}

RandomSetup DrawSetup(Scheduler& scheduler, std::optional<std::array<int, 3>> shape) {
  const std::vector<std::array<int, 3>> small_shapes = {
      {1, 1, 1}, {2, 1, 1}, {2, 1, 1}, {3, 1, 1}, {3, 1, 1}, {3, 1, 1}, {1, 4, 1},
      {1, 1, 5}, {2, 2, 1}, {2, 2, 1}, {2, 2, 1}, {3, 2, 1}, {3, 2, 1}, {2, 2, 2},
      {2, 2, 2}, {3, 3, 1}, {3, 2, 2}, {2, 4, 2}, {3, 3, 3}};
  const auto focus = scheduler.DrawChoice<Focus>(
      {Focus::kNone, Focus::kNone, Focus::kJobs, Focus::kJobs, Focus::kWorkers, Focus::kStorage});
  if (!shape) {
    shape = focus == Focus::kNone
                ? scheduler.DrawChoice(small_shapes)
                : std::array{scheduler.DrawChoice<int>({focus == Focus::kStorage ? 5 : 2, 3, 3, 4}),
                             1, 1};
  }
  RandomSetup setup{DrawConfig(scheduler, *shape, focus), DrawOptions(scheduler, focus), focus};
  if (scheduler.DrawBool(0.5)) {
    setup.config.data_thread_count = scheduler.DrawChoice<int>({2, 3});
    setup.options.max_shard_delay = scheduler.DrawLogUniform(100us, 30ms);
    setup.options.max_inline_batch_bytes =
        scheduler.DrawChoice<int>({0, 0, 1, 2}) * setup.config.GetResultRowBytes();
  }
  const int machine_count = setup.config.GetMachineCount();
  const bool is_small = machine_count <= kSmallMachineCount;
  // Of two machines, the one without the fault can be the one that is evicted.
  setup.has_single_fault = focus == Focus::kNone && machine_count >= 3 && scheduler.DrawBool(0.6);
  setup.has_unbounded_timeouts = !setup.has_single_fault && scheduler.DrawBool(0.4);
  setup.fault_time = scheduler.DrawChoice<Duration>({1s, 2s, 4s});
  setup.call_count = machine_count <= 6 ? scheduler.DrawChoice<int>({12, 24, 60}) : 10;
  setup.max_token_count = is_small ? scheduler.DrawChoice<int>({1, 2, 3, 3, 12}) : 3;
  setup.call_timeout = scheduler.DrawChoice<Duration>({1500ms, 4s});
  setup.max_expert_time = scheduler.DrawLogUniform(10us, 20ms);
  setup.max_load_time = scheduler.DrawLogUniform(100us, 300ms);
  setup.has_model_ids = scheduler.DrawBool(0.5);
  setup.are_experts_deterministic = scheduler.DrawBool(0.5);
  DrawFaultCounts(scheduler, setup);
  // The first group may be the workers.
  const bool has_non_durable_group = scheduler.DrawBool(0.35);
  const bool is_first = scheduler.DrawBool(0.5);
  if (has_non_durable_group && is_first) AddGroup(scheduler, setup, /*is_durable=*/false);
  for (int count = scheduler.DrawChoice<int>({1, 1, 1, 2, 3}); count > 0; --count) {
    AddGroup(scheduler, setup, /*is_durable=*/true);
  }
  if (has_non_durable_group && !is_first) AddGroup(scheduler, setup, /*is_durable=*/false);
  if (setup.config.expert_mode == ExpertMode::kClient) AddWorkers(scheduler, setup);
  // A worker without a model id matches no other.
  setup.has_model_ids |=
      std::ranges::count(setup.processes, true, &ProcessSetup::serves_experts) > 1;
  if (machine_count <= 4 && setup.call_count < 20 && scheduler.DrawBool(0.03)) {
    // Fills the source's window and needs several file writes and transfer windows.
    setup.config.hidden_size = 4096;
    setup.config.link_bytes_per_second *= 100;
    setup.max_token_count = 150;
  }
  if (machine_count <= 8 && scheduler.DrawBool(0.08)) AddRebalancer(scheduler, setup);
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
