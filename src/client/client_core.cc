#include "client/client_core.h"

#include <algorithm>

#include "client/batch_validation.h"
#include "protocol/wire_sizes.h"

namespace hulmesh::internal {
namespace {

// The root's timeout is shorter than the client's, so that a StepFailed that names the cause
// arrives before the client gives up.
constexpr double kTimeoutMarginFraction = 0.2;
constexpr Timeout kMaxTimeoutMargin{2};
constexpr Timeout kInterruptCheckInterval{0.1};

ClusterSettings GetSettings(const ClusterConfig& config) {
  const bool is_fp8 = config.dispatch_dtype == DispatchDtype::kFp8;
  return {.machine_count = config.GetMachineCount(),
          .expert_count = config.expert_count,
          .top_k = config.top_k,
          .hidden_size = config.hidden_size,
          .layer_count = config.layer_count,
          .window = config.window,
          .is_fp8 = is_fp8,
          .has_client_experts = config.expert_mode == ExpertMode::kClient,
          .row_bytes = config.GetDispatchRowBytes(),
          .scale_count = is_fp8 ? (config.hidden_size + kFp8BlockSize - 1) / kFp8BlockSize : 0,
          .max_token_count = kMaxBatchTokenCount};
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

GroupDescription DescribeGroup(const StateDirectory& state_directory,
                               const ClientOptions& options) {
  const ClusterSettings settings = GetSettings(LoadClusterConfig(state_directory));
  Require(!options.expert_function || settings.has_client_experts,
          "an expert function needs a cluster with --expert-mode client; this one is builtin");
  Require(!options.expert_function || !options.ranks.empty(), "an expert function needs ranks");
  Require(!options.placement_callback || options.expert_function,
          "a placement callback needs an expert function");
  Require(options.group_name.empty() || !options.world.empty(), "group_name={} needs a world",
          options.group_name);

  const MachineSet ranks = ConvertRanks(options.ranks, "ranks", settings.machine_count);
  const MachineSet remote_ranks = ranks - MachineSet(ListLocalMachines(state_directory));
  Require(remote_ranks.IsEmpty(), "ranks {} do not run on the host of state_dir={}",
          remote_ranks.ToString(), state_directory.GetRoot().string());
  const MachineSet world =
      options.world.empty() ? ranks : ConvertRanks(options.world, "world", settings.machine_count);
  Require(ranks.IsSubsetOf(world), "ranks {} are not in world={}", (ranks - world).ToString(),
          world.ToString());

  // A client that owns its whole world has nobody to agree with, and must not collide with another.
  const std::uint64_t group =
      ranks == world ? GenerateGroupId() : HashBytes(Encode(world.ToVector(), options.group_name));
  const std::vector<MachineId> sorted_ranks = ranks.ToVector();
  return {.settings = settings,
          .ranks{sorted_ranks.begin(), sorted_ranks.end()},
          .world = world,
          .hello{.protocol_version = kProtocolVersion,
                 .group = group,
                 .serves_experts = static_cast<bool>(options.expert_function)}};
}

}  // namespace

ClientCore::ClientCore(const StateDirectory& state_directory, const ClientOptions& options)
    : default_timeout_(options.timeout),
      check_interrupt_(options.check_interrupt),
      group_(DescribeGroup(state_directory, options)),
      requests_(state_directory),
      connections_(group_, state_directory, options.io_thread_count, *this),
      experts_(group_, options, connections_),
      step_queue_(group_, connections_, requests_) {
  const TimePoint deadline = MakeDeadline(default_timeout_);
  try {
    connections_.Start();
    step_queue_.Start(deadline);
  } catch (...) {
    connections_.Stop();
    throw;
  }
}

ClientCore::~ClientCore() {
  step_queue_.Drain();
  connections_.Stop();  // The I/O threads call the members that are destroyed before them.
}

bool ClientCore::WaitInterruptibly(TimePoint deadline,
                                   const std::function<bool(TimePoint)>& wait) const {
  if (!check_interrupt_) return wait(deadline);
  while (!wait(std::min(deadline, MakeDeadline(kInterruptCheckInterval)))) {
    if (Clock::now() >= deadline) return false;
    check_interrupt_();
  }
  return true;
}

void ClientCore::FinishStep(ClientStep& step, TimePoint deadline) {
  try {
    const auto wait = [&](TimePoint end) { return step_queue_.WaitForCompletion(step, end); };
    if (!WaitInterruptibly(deadline, wait)) step_queue_.Cancel(step, "timed out");
  } catch (...) {
    step_queue_.Cancel(step, "was interrupted");
    throw;
  }
}

std::shared_ptr<ClientStep> ClientCore::CreateStep(Timeout timeout) const {
  auto step = std::make_shared<ClientStep>();
  step->result.times.submitted = Clock::now();
  step->deadline = MakeDeadline(timeout);
  step->cluster_deadline =
      step->deadline - std::chrono::duration_cast<Clock::duration>(
                           std::min(kTimeoutMarginFraction * timeout, kMaxTimeoutMargin));
  step->ranks.resize(group_.ranks.size());
  return step;
}

std::shared_ptr<ClientStep> ClientCore::SubmitStep(std::span<const TokenBatch> batches,
                                                   const StepOptions& options, bool is_two_call) {
  const ClusterSettings& settings = group_.settings;
  std::shared_ptr<ClientStep> step;
  try {
    step = CreateStep(options.timeout.value_or(default_timeout_));
    Require(!group_.ranks.empty(), "a client without ranks cannot submit a step");
    Require(options.layer >= 0 && options.layer < settings.layer_count,
            "layer={} is outside [0, layer_count={})", options.layer, settings.layer_count);
    Require(!is_two_call || settings.has_client_experts,
            "dispatch needs a cluster with --expert-mode client; this one is builtin");
    Require(!step_queue_.IsWindowHeldByCaller(),
            "window={} is full with a dispatch that has not been combined", settings.window);
    AssignBatches(ValidateBatches(settings, group_.ranks, batches), *step);
  } catch (const std::exception& error) {
    RejectStep(error.what(), options);
    throw;
  }
  step->layer = static_cast<std::uint16_t>(options.layer);
  step->is_two_call = is_two_call;
  step->allow_refused = options.allow_refused;
  std::size_t token_count = 0;
  for (const TokenBatch& batch : batches) token_count += batch.token_count;
  step->progress.Start(options.on_progress, token_count);
  step_queue_.AddStep(step);
  return step;
}

void ClientCore::AssignBatches(const std::vector<TokenBatch>& batches, ClientStep& step) {
  const int hidden_size = group_.settings.hidden_size;
  std::size_t element_count = 0;
  for (const TokenBatch& batch : batches) {
    if (batch.output.empty()) element_count += batch.token_count * hidden_size;
  }
  const std::shared_ptr<void> storage = group_.memory_pool->Allocate(2 * element_count);
  std::span unassigned(static_cast<std::uint16_t*>(storage.get()), element_count);
  for (std::size_t index = 0; index < batches.size(); ++index) {
    const TokenBatch& batch = batches[index];
    RankStep& rank = step.ranks[index];
    rank.batch = batch;
    if (batch.output.empty()) {
      const auto output = unassigned.first(batch.token_count * hidden_size);
      unassigned = unassigned.subspan(output.size());
      rank.results = ResultAssembler(group_.ranks[index], hidden_size, output, storage);
    } else {
      rank.results = ResultAssembler(group_.ranks[index], hidden_size, batch.output, nullptr);
    }
  }
}

void ClientCore::RejectStep(const std::string& reason, const StepOptions& options) {
  // Nobody else waits for a client that owns its whole world.
  if (!group_.HasPeers()) return;
  const bool has_valid_timeout = options.timeout && options.timeout->count() >= 0;
  const auto step = CreateStep(has_valid_timeout ? *options.timeout : default_timeout_);
  if (options.layer >= 0 && options.layer < group_.settings.layer_count) {
    step->layer = static_cast<std::uint16_t>(options.layer);
  }
  for (RankStep& rank : step->ranks) rank.rejection = reason.empty() ? "no reason given" : reason;
  step->is_complete = true;
  step_queue_.AddStep(step);
}

}  // namespace hulmesh::internal
