// P4 on graphs that one crash splits: whichever part continues, it can fetch each retained result.

#include <gtest/gtest.h>

#include "tools/simulator/checked_run.h"
#include "topology/topology_builders.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

struct Layout {
  std::string name;
  Topology topology;
  std::vector<std::uint16_t> host_indexes;
  std::vector<std::uint16_t> rack_indexes;
};

// Machine `index + 1` is linked to `parents[index]`.
Topology MakeTree(const std::vector<MachineId>& parents) {
  std::vector<Endpoint> endpoints((parents.size() + 1) * kPortCount);
  std::vector<Port> port_counts(parents.size() + 1);
  for (MachineId machine = 1; machine <= parents.size(); ++machine) {
    const Endpoint child{machine, port_counts[machine]++};
    const Endpoint parent{parents[machine - 1], port_counts[parents[machine - 1]]++};
    endpoints[MakeLinkId(child.machine, child.port)] = parent;
    endpoints[MakeLinkId(parent.machine, parent.port)] = child;
  }
  return {"tree", {}, endpoints};
}

std::vector<Layout> ListLayouts() {
  return {{"Line", MakeTopology("mesh:7x1x1")},
          {"ThreeEqualBranches", MakeTree({0, 0, 0, 1, 2, 3})},
          {"SevenLeavesOfOneHost", MakeTree({0, 0, 1, 0, 1, 0, 1, 0}), {0, 0, 1, 1, 1, 1, 1, 2, 2}},
          {"AlternatingRacks", MakeTopology("6x1x1"), {0, 1, 2, 3, 4, 5}, {0, 1, 0, 1, 0, 1}}};
}

// Returns each machine, host and rack.
std::vector<MachineSet> ListCrashDomains(const Layout& layout) {
  std::map<std::pair<int, int>, MachineSet> domains;
  for (int machine = 0; machine < layout.topology.GetMachineCount(); ++machine) {
    domains[{0, machine}].Insert(machine);
    if (!layout.host_indexes.empty()) domains[{1, layout.host_indexes[machine]}].Insert(machine);
    if (!layout.rack_indexes.empty()) domains[{2, layout.rack_indexes[machine]}].Insert(machine);
  }
  std::vector<MachineSet> machine_sets;
  machine_sets.reserve(domains.size());
  for (const auto& [key, machines] : domains) machine_sets.push_back(machines);
  return machine_sets;
}

// One process runs a job on all machines, each of which hosts the only expert.
RandomSetup MakeSetup(const Layout& layout) {
  const MachineSet machines = MachineSet::MakeFull(layout.topology.GetMachineCount());
  RandomSetup setup;
  setup.config = {.topology = layout.topology,
                  .placement = {std::vector<ExpertId>(machines.GetCount())},
                  .expert_count = 1,
                  .top_k = 1,
                  .hidden_size = 8,
                  .link_bytes_per_second = 0,
                  .expert_mode = ExpertMode::kBuiltin};
  setup.config.host_indexes = layout.host_indexes;
  setup.config.rack_indexes = layout.rack_indexes;
  setup.options = {.link_jitter = 100us, .max_sync_delay = 1ms};
  setup.max_token_count = 4;
  setup.call_timeout = 4s;
  setup.groups.emplace_back().world = machines;
  setup.processes.push_back({machines.ToVector(), 0, false, {.max_think_time = 10ms}});
  return setup;
}

// The crash follows a commit at once, so that no machine knows the outcome. With
// `restarts_survivors`, the parts that do not continue answer without ever joining an epoch.
void ExpectResultsAfterCrash(const Layout& layout, const MachineSet& crashed_machines,
                             bool restarts_survivors) {
  Scheduler scheduler(crashed_machines.ToVector().front(), nullptr);
  const RandomSetup setup = MakeSetup(layout);
  CheckedRun run(scheduler, setup);
  const RunHistory& history = run.checker.history;
  run.AwaitHealthyCluster();
  run.launcher.StartMissingProcesses();
  run.AwaitCompleteSteps();
  const std::size_t step_count = history.GetSteps().size() + 2;
  ASSERT_TRUE(scheduler.RunUntil([&] { return history.GetSteps().size() >= step_count; }, 60s));
  run.launcher.FindProcess(0)->client->Kill();
  for (const MachineId machine : crashed_machines.ToVector()) {
    run.cluster.KillMachine(machine, /*is_silent=*/true);
  }
  const MachineSet& members = history.GetRegistry().members;
  ASSERT_TRUE(scheduler.RunUntil([&] { return (members & crashed_machines).IsEmpty(); }, 60s));
  for (int machine = 0; restarts_survivors && machine < setup.config.GetMachineCount(); ++machine) {
    if (crashed_machines.Contains(machine) || members.Contains(machine)) continue;
    run.cluster.KillMachine(machine);
    run.cluster.GetDisk(machine).LoseAllUnsyncedData();
    run.cluster.StartMachine(machine);
  }

  int fetch_count = 0;
  for (StepId step = step_count - 3; step < step_count; ++step) {
    for (const auto& entry : history.GetSteps()[step].calls) {
      run.requester.Fetch(step, entry.first, [&](const FetchRecord& fetch) {
        EXPECT_EQ(fetch.reply.status, FetchStatus::kOk)
            << "step=" << fetch.step << " rank=" << fetch.rank;
        ++fetch_count;
      });
    }
  }
  run.AwaitAnswers("a fetch gets no answer");
  EXPECT_EQ(fetch_count, 3 * setup.config.GetMachineCount());
  const Node& root = run.cluster.FindProcess(history.GetEpochs().back().root)->GetNode();
  run.AwaitCondition("results remain lost or unrepaired", [&] {
    const std::optional<ResultCounts> counts = root.GetStatus().result_counts;
    return counts && counts->lost_count == 0 && counts->repair_count == 0;
  });
}

class PartitionFetchTest : public testing::TestWithParam<std::size_t> {};

TEST_P(PartitionFetchTest, FetchesEachResultAfterTheCrashOfAnyMachineHostOrRack) {
  const Layout layout = ListLayouts()[GetParam()];
  for (const MachineSet& machines : ListCrashDomains(layout)) {
    for (const bool restarts_survivors : {false, true}) {
      SCOPED_TRACE(fmt::format("crashed_machines={} restarts_survivors={}", machines.ToString(),
                               restarts_survivors));
      ExpectResultsAfterCrash(layout, machines, restarts_survivors);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, PartitionFetchTest,
                         testing::Range<std::size_t>(0, ListLayouts().size()),
                         [](const auto& info) { return ListLayouts()[info.param].name; });

}  // namespace
}  // namespace hulmesh
