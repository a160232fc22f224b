#include "tools/workload/random_usage.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/workload/popularity.h"
#include "tools/workload/random.h"

namespace hulmesh {
namespace {

// With more machines, their data threads would starve each other on one host.
constexpr int kMaxThreadedMachineCount = 128;
constexpr int kMachinesPerOtherHost = 4;

// In every second pass, only some random machines have tokens.
class IdleSourceWorkload final : public Workload {
 public:
  IdleSourceWorkload(std::shared_ptr<const Workload> workload, std::uint64_t seed, int layer_count,
                     int source_count)
      : workload_(std::move(workload)),
        seed_(seed),
        layer_count_(layer_count),
        source_count_(source_count) {}

  [[nodiscard]] StepTokens GenerateStep(std::uint64_t step) const override {
    StepTokens tokens = workload_->GenerateStep(step);
    const std::uint64_t pass = step / layer_count_;
    if (pass % 2 == 0) return tokens;
    Random random(seed_, RandomStream::kUsage, {pass});
    const std::vector<int> machines = DrawPermutation(tokens.GetMachineCount(), random);
    for (const int machine : std::span(machines).subspan(source_count_))
      tokens.expert_ids[machine].clear();
    return tokens;
  }

 private:
  std::shared_ptr<const Workload> workload_;
  std::uint64_t seed_;
  int layer_count_;
  int source_count_;
};

// Gives the first of `machines` one replica of each expert, and their own experts to the next ones.
// Returns those first machines.
MachineSet PlaceOtherModel(const std::vector<int>& machines, ClusterConfig& config) {
  const int machine_count = config.GetMachineCount();
  const int other_count = machine_count / kMachinesPerOtherHost;
  std::vector<int> new_hosts(machine_count);
  MachineSet other_hosts;
  for (int index = 0; index < machine_count; ++index) {
    new_hosts[machines[index]] = machines[index < other_count ? index + other_count : index];
    if (index < other_count) other_hosts.Insert(machines[index]);
  }
  const Placement placement = config.MakePlacement();
  for (int layer = 0; layer < std::ssize(config.placement); ++layer) {
    HostLists hosts(config.expert_count);
    for (int expert = 0; expert < config.expert_count; ++expert) {
      hosts[expert].push_back(machines[expert % other_count]);
      for (const MachineId host : placement.GetHosts(layer, expert)) {
        if (std::ranges::count(hosts[expert], new_hosts[host]) == 0)
          hosts[expert].push_back(new_hosts[host]);
      }
    }
    config.placement[layer] = MakePlacementRow(hosts, machine_count);
  }
  config.placement = PadPlacementRows(std::move(config.placement), machine_count);
  return other_hosts;
}

}  // namespace

void DrawRandomUsage(const OpenChoices& choices, Scenario& scenario) {
  ClusterConfig& config = scenario.config;
  const int machine_count = config.GetMachineCount();
  Random random(scenario.spec.seed, RandomStream::kUsage);
  const int job_count = DrawChoice(random, {1, 1, 2, 8, 32});
  const bool has_other_model = DrawChoice(random, {false, false, true});
  const int thread_count = DrawChoice(random, {1, 2, 4});
  const int source_count = std::max(
      1,
      DrawChoice(random, {machine_count, machine_count, machine_count / 2, machine_count / 8, 1}));

  if (choices.jobs) scenario.job_count = std::min(job_count, machine_count);
  if (choices.models && has_other_model && machine_count >= kMachinesPerOtherHost) {
    config.expert_mode = ExpertMode::kClient;
    scenario.other_model_hosts = PlaceOtherModel(DrawPermutation(machine_count, random), config);
  }
  if (choices.data_threads && machine_count <= kMaxThreadedMachineCount)
    config.data_thread_count = thread_count;
  scenario.workload = std::make_shared<IdleSourceWorkload>(scenario.workload, scenario.spec.seed,
                                                           config.layer_count, source_count);
  scenario.usage =
      fmt::format(", {} jobs, {} hosts of another model, {} data threads, {} sources in odd passes",
                  scenario.job_count, scenario.other_model_hosts.GetCount(),
                  config.data_thread_count, source_count);
}

PlacementRows RemoveHosts(PlacementRows rows, const MachineSet& machines, int machine_count) {
  for (std::vector<ExpertId>& row : rows) {
    const std::size_t slot_count = row.size() / machine_count;
    for (const MachineId machine : machines.ToVector())
      std::ranges::fill(std::span(row).subspan(machine * slot_count, slot_count), kNoExpert);
  }
  return rows;
}

}  // namespace hulmesh
