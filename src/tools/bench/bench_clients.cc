#include "tools/bench/bench_clients.h"

#include <numeric>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr const char* kModelId = "bench";

ClientOptions MakeJobOptions(const ClusterConfig& config, std::span<const MachineId> ranks,
                             bool is_durable) {
  ClientOptions options{.ranks{ranks.begin(), ranks.end()}, .is_durable = is_durable};
  if (static_cast<int>(ranks.size()) < config.GetMachineCount()) {
    Require(is_durable,
            "--no-durable needs a cluster on one host, since only commits keep the hosts in step");
    options.world.resize(config.GetMachineCount());
    std::iota(options.world.begin(), options.world.end(), 0);
    // No value depends on a host's launch or weights unnoticed, since each result is checked.
    options.group_name = options.model_id = kModelId;
    if (FindLaunchId().empty()) options.launch_id = "bench";
  }
  return options;
}

void AddExperts(BenchExperts& experts, WeightSlots& slots, ClientOptions& options) {
  options.expert_function = [&experts, &slots](const ExpertBatch& batch) {
    slots.RequireLoaded(batch);
    experts.ServeBatch(batch);
  };
  options.expert_slot_count = slots.GetSlotCount();
  options.load_experts = std::bind_front(&WeightSlots::LoadExperts, &slots);
  options.drop_experts = std::bind_front(&WeightSlots::DropExperts, &slots);
}

ClientOptions MakeWorkerOptions(const MachineSet& hosts, const char* model_id) {
  const std::vector<MachineId> ranks = hosts.ToVector();
  return {.ranks{ranks.begin(), ranks.end()}, .model_id = model_id};
}

}  // namespace

BenchClients::BenchClients(const StateDirectory& state_directory, const Scenario& scenario,
                           std::span<const MachineId> ranks, BenchExperts& experts,
                           WeightSlots& slots, bool is_durable) {
  const bool serves_experts = scenario.config.expert_mode == ExpertMode::kClient;
  if (scenario.job_count == 1 && scenario.other_model_hosts.IsEmpty()) {
    ClientOptions options = MakeJobOptions(scenario.config, ranks, is_durable);
    if (serves_experts) AddExperts(experts, slots, options);
    jobs_.emplace_back(state_directory, options);
    return;
  }
  if (serves_experts) {
    ClientOptions options =
        MakeWorkerOptions(MachineSet(ranks) - scenario.other_model_hosts, kModelId);
    AddExperts(experts, slots, options);
    workers_.emplace_back(state_directory.GetRoot(), options).WaitForFirstLoads();
  }
  if (!scenario.other_model_hosts.IsEmpty()) {
    ClientOptions options = MakeWorkerOptions(scenario.other_model_hosts, "bench-other");
    // The check of the results finds these zeros.
    options.expert_function = [](const ExpertBatch& batch) { std::ranges::fill(batch.output, 0); };
    workers_.emplace_back(state_directory.GetRoot(), options);
  }
  const std::size_t job_count = scenario.job_count;
  for (std::size_t job = 0; job < job_count; ++job) {
    const std::span job_ranks =
        ranks.first((job + 1) * ranks.size() / job_count).subspan(job * ranks.size() / job_count);
    jobs_.emplace_back(state_directory, ClientOptions{.ranks{job_ranks.begin(), job_ranks.end()},
                                                      .model_id = serves_experts ? kModelId : "",
                                                      .is_durable = is_durable});
  }
}

}  // namespace hulmesh
