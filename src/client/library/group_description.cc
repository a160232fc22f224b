#include "client/library/group_description.h"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "client/library/cluster_requests.h"
#include "protocol/limits.h"

namespace hulmesh {

std::size_t ClusterSettings::GetRowBytes(Dtype dtype) const {
  return GetDispatchRowBytes(internal::ConvertDtype(dtype), hidden_size);
}

int ClusterSettings::GetScaleCount(Dtype dtype) const {
  return static_cast<int>(GetRowLayout(internal::ConvertDtype(dtype)).GetScaleCount(hidden_size));
}

namespace internal {
namespace {

ClusterSettings GetSettings(const ClusterConfig& config) {
  ClusterSettings settings{.machine_count = config.GetMachineCount(),
                           .expert_count = config.expert_count,
                           .top_k = config.top_k,
                           .hidden_size = config.hidden_size,
                           .layer_count = config.layer_count,
                           .window = config.GetWindow(),
                           .is_fp8 = config.dispatch_dtype == DispatchDtype::kFp8,
                           .has_client_experts = config.expert_mode == ExpertMode::kClient,
                           .row_bytes = config.GetDispatchRowBytes(),
                           .max_token_count = kMaxBatchTokenCount,
                           .default_dtype = ConvertDtype(config.dispatch_dtype)};
  settings.scale_count = settings.GetScaleCount(settings.GetDefaultDtype());
  return settings;
}

MachineSet ConvertRanks(const std::vector<int>& ranks, const char* name, int machine_count) {
  MachineSet machines;
  for (const int rank : ranks) {
    Require(rank >= 0 && rank < machine_count, "{} has rank {}, outside [0, machine_count={})",
            name, rank, machine_count);
    Require(!machines.Contains(static_cast<MachineId>(rank)), "{} has rank {} twice", name, rank);
    machines.Insert(static_cast<MachineId>(rank));
  }
  return machines;
}

std::string DescribeProcess() {
  utsname system{};
  uname(&system);
  return fmt::format("process {} on {}", getpid(), system.nodename);
}

ClientDescription DescribeClient(const ClusterSettings& settings, const ClientOptions& options) {
  const bool serves_experts = options.expert_function || options.grouped_expert_function;
  Require(!options.expert_function || !options.grouped_expert_function,
          "pass an expert function or a grouped expert function, not both");
  Require(!serves_experts || settings.has_client_experts,
          "an expert function needs a cluster with --expert-mode client; this one is builtin");
  Require(!serves_experts || !options.ranks.empty(), "an expert function needs ranks");
  Require(!options.has_fixed_placement || !options.ranks.empty(), "a fixed placement needs ranks");
  Require(!options.placement_callback || serves_experts,
          "a placement callback needs an expert function");
  Require(options.expert_slot_count >= 0 && options.expert_slot_count <= kMaxExpertCount,
          "expert_slot_count={} is outside [0, {}]", options.expert_slot_count, kMaxExpertCount);
  const bool has_slots = options.expert_slot_count > 0;
  Require(
      has_slots == static_cast<bool>(options.load_experts) && (has_slots || !options.drop_experts),
      "expert_slot_count={}: it must be positive if and only if load_experts is given, which "
      "drop_experts needs too",
      options.expert_slot_count);
  Require(!has_slots || (serves_experts && !options.has_fixed_placement),
          "load_experts needs an expert function, and excludes a fixed placement");
  Require(options.model_id.size() <= kMaxTextBytes, "model_id has {} bytes; the limit is {}",
          options.model_id.size(), kMaxTextBytes);
  return {.id = GenerateId(),
          .process = DescribeProcess(),
          .model_id = options.model_id,
          .serves_experts = serves_experts,
          .has_fixed_placement = options.has_fixed_placement,
          .expert_slot_count = options.placement_callback && !has_slots
                                   ? kCallbackSlotCount
                                   : static_cast<std::uint16_t>(options.expert_slot_count)};
}

}  // namespace

GroupDescription DescribeGroup(const StateDirectory& state_directory,
                               const ClientOptions& options) {
  const ClusterConfig config = LoadClusterConfig(state_directory);
  const ClusterSettings settings = GetSettings(config);
  const ClientDescription client = DescribeClient(settings, options);
  Require(options.group_name.empty() || !options.world.empty(), "group_name={} needs a world",
          options.group_name);

  const std::vector<MachineId> local_machines = ListLocalMachines(state_directory);
  const MachineSet ranks = ConvertRanks(options.ranks, "ranks", settings.machine_count);
  const MachineSet remote_ranks = ranks - MachineSet(local_machines);
  Require(remote_ranks.IsEmpty(), "ranks {} do not run on the host of state_dir={}",
          remote_ranks.ToString(), state_directory.GetRoot().string());
  const MachineSet world =
      options.world.empty() ? ranks : ConvertRanks(options.world, "world", settings.machine_count);
  Require(ranks.IsSubsetOf(world), "ranks {} are not in world={}", (ranks - world).ToString(),
          world.ToString());

  Require(options.is_durable || ranks == world,
          "a job that is not durable cannot have peers, since only a commit gives them one "
          "outcome, but world={} has ranks of other clients; omit world, so that ranks {} are a "
          "job of their own",
          world.ToString(), ranks.ToString());

  const std::string launch_id =
      options.launch_id.empty() ? FindLaunchId(world.GetCount()) : options.launch_id;
  Require(ranks == world || !launch_id.empty(),
          "world={} has ranks of other clients, so this client needs the id of its launch, or it "
          "could pair with a process of another; pass launch_id, set HULMESH_LAUNCH_ID or give "
          "torchrun an --rdzv-id, with one value for all processes and a new one for each launch",
          world.ToString());

  // A client that owns its whole world has nobody to agree with, and must not collide with another.
  const std::uint64_t group =
      ranks == world ? GenerateId()
                     : HashBytes(Encode(world.ToVector(), options.group_name, launch_id));
  const std::vector<MachineId> sorted_ranks = ranks.ToVector();
  return {.settings = settings,
          .ranks{sorted_ranks.begin(), sorted_ranks.end()},
          .session{client, group, sorted_ranks, world, local_machines, settings.window,
                   settings.has_client_experts, options.is_durable,
                   options.priority == Priority::kHigh},
          .data_thread_count = config.data_thread_count};
}

}  // namespace internal
}  // namespace hulmesh
