#include "dataplane/source/one_call_source.h"

#include "dataplane/relay/route_codec.h"

namespace hulmesh {
namespace {

// Bounds the result bytes of one source's tokens in flight, and so the memory of all queues.
constexpr std::size_t kWindowBytes = 1 << 20;
// A worker reads an expert's weights once for each window, so small clusters have larger ones.
constexpr std::size_t kWorkerClusterWindowBytes = 128 << 20;
// A step is long if its links need several round trips of a token. Half of its batch is then in
// flight only if the machines are behind the router's pace, and more would only lengthen the
// queues. Measurements: journal/data-plane-limits.md.
constexpr Duration kLongStepDuration = std::chrono::milliseconds(100);
constexpr int kLongStepLatencyCount = 100;
constexpr std::uint32_t kMinWindowTokenCount = 64;
// The wait for a worker doubles between these.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(200);
// The hedges of a shard's sources add at most one in this many tokens, after a burst.
constexpr std::uint32_t kTokensPerHedge = 128;
constexpr std::uint32_t kMaxHedgeBurst = 256;

bool IsLongStep(const ClusterConfig& config, Duration expected_duration) {
  return expected_duration >= kLongStepDuration + kLongStepLatencyCount * config.link_latency;
}

}  // namespace

MachineSet OneCallSource::FindLoadingHosts() const {
  MachineSet hosts;
  if (!IsRunning()) return hosts;
  for (const auto& [token_index, failed] : failed_hosts_) {
    for (const UnavailableSlots& answer : failed.answers) {
      if (IsTemporary(answer)) hosts.Insert(answer.host);
    }
  }
  return hosts;
}

void OneCallSource::HandleTokenComplete(std::uint32_t handle,
                                        std::span<const UnavailableSlots> unavailable,
                                        std::span<const PartialSumView> sums) {
  const Attempt attempt = attempts_.Remove(handle);
  const std::uint32_t token_index = attempt.route.token_index;
  if (IsFinished(token_index)) return;
  // The backup paths and the placement of an earlier epoch may no longer exist.
  const bool is_of_this_epoch = IsRunning() && attempt.epoch == GetEpoch();
  if (unavailable.empty()) {
    static const BackupPaths kShortestPaths;
    return CompleteToken(token_index, 0, sums,
                         is_of_this_epoch ? attempt.route.backup_paths : kShortestPaths);
  }
  if (!IsInFlight(token_index) || tokens_[token_index].handle != handle) return;
  if (is_of_this_epoch) {
    for (const UnavailableSlots& answer : unavailable) {
      if (answer.reason == UnavailableReason::kOwnerChanged) return Fail(answer);
      failed_hosts_[token_index].answers.push_back(answer);
    }
  }
  ScheduleResend(token_index);
}

void OneCallSource::EndEpoch() {
  Source::EndEpoch();
  failed_hosts_.clear();
  for (std::uint32_t token_index = 0; token_index < tokens_.size(); ++token_index) {
    if (!IsInFlight(token_index)) SetStage(token_index, Stage::kIdle);
  }
}

void OneCallSource::PrepareRound(Epoch epoch) {
  for (const std::uint32_t token_index : ListLostTokens(epoch)) SetStage(token_index, Stage::kIdle);
}

void OneCallSource::SetStage(std::uint32_t token_index, Stage stage) {
  open_count_ += stage != Stage::kIdle ? 1 : 0;
  open_count_ -= std::exchange(tokens_[token_index].stage, stage) != Stage::kIdle ? 1 : 0;
}

void OneCallSource::ScheduleResend(std::uint32_t token_index) {
  SetStage(token_index, IsRunning() ? Stage::kScheduled : Stage::kIdle);
  if (IsRunning()) ScheduleRetry(token_index, {});
}

void OneCallSource::CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                                  std::span<const PartialSumView> sums,
                                  const BackupPaths& backup_paths) {
  SetStage(token_index, Stage::kIdle);
  if (!failed_hosts_.empty()) failed_hosts_.erase(token_index);
  FinishToken(token_index, refused_slots, sums, backup_paths);
}

template <typename Predicate>
std::vector<std::uint32_t> OneCallSource::ListSentTokens(Predicate is_match) const {
  std::vector<std::uint32_t> token_indexes;
  for (std::uint32_t handle = 0; handle < attempts_.GetCapacity(); ++handle) {
    const std::uint32_t token_index = attempts_[handle].route.token_index;
    if (IsInFlight(token_index) && tokens_[token_index].handle == handle &&
        is_match(attempts_[handle]))
      token_indexes.push_back(token_index);
  }
  return token_indexes;
}

// Each loss leads to a new epoch, and until then the routes would cross the same links.
std::vector<std::uint32_t> OneCallSource::ListLostTokens(Epoch epoch) const {
  const ShardContext& context = GetContext();
  return ListSentTokens([&](const Attempt& attempt) {
    if (attempt.epoch >= epoch) return false;
    return attempt.epoch < context.transport.GetAdmissionEpoch() ||
           HasTreeLink(context.config.topology, context.machine, attempt.route, [&](LinkId link) {
             return context.snapshot->links->GetLossEpoch(link) >= attempt.epoch;
           });
  });
}

bool OneCallSource::IsBlocked(const TokenRoute& route) const {
  const ShardContext& context = GetContext();
  const LinkSnapshot& links = *context.snapshot->links;
  if (!links.unresponsive_workers.IsEmpty()) {
    std::vector<MachineId> hosts(context.config.top_k, kNoMachine);
    FindSlotHosts(context.config.topology, context.machine, route.nodes, hosts.data());
    if (std::ranges::any_of(
            hosts, [&](MachineId host) { return links.unresponsive_workers.Contains(host); }))
      return true;
  }
  return !links.unresponsive_links.empty() &&
         HasTreeLink(context.config.topology, context.machine, route,
                     [&](LinkId link) { return links.IsUnresponsive(link); });
}

void OneCallSource::HandleLinksChanged() {
  if (!IsRunning()) return;
  for (const std::uint32_t token_index : ListLostTokens(GetEpoch())) ScheduleResend(token_index);
  const auto is_blocked = [&](const Attempt& attempt) { return IsBlocked(attempt.route); };
  for (const std::uint32_t token_index : ListSentTokens(is_blocked)) HedgeToken(token_index);
}

void OneCallSource::HedgeToken(std::uint32_t token_index) {
  std::uint32_t& debt = GetContext().hedge_debt;
  if (!IsRunning() || debt >= kMaxHedgeBurst * kTokensPerHedge) return;
  // The links limit a long step, so hedges after false reports would multiply its time and load.
  if (IsLongStep(GetContext().config, GetExpectedDuration())) return;
  TokenRoute route;
  RouteToken(MakeRetryRequest(token_index), route);
  if (route.refused_slots != 0 || IsBlocked(route)) return;
  debt += kTokensPerHedge;
  SendAttempt(token_index, route);
}

void OneCallSource::RouteToken(BatchRequest request, TokenRoute& route) const {
  const ShardContext& context = GetContext();
  request.avoided_hosts = context.snapshot->hosts->avoided_hosts |
                          context.snapshot->links->suspects |
                          context.snapshot->links->unresponsive_workers;
  context.router.RouteToken(request, route);
}

void OneCallSource::ConstrainRound(std::span<const std::uint32_t> token_indexes,
                                   BatchRequest& request) {
  const ShardContext& context = GetContext();
  request.avoided_hosts = context.snapshot->hosts->avoided_hosts;
  pinned_hosts_ = context.balancer.PinSlots(request, context.snapshot->members, GetTag().index);
  if (!slot_hosts_.empty()) {
    PinEarlierHosts(token_indexes, request, pinned_hosts_);
  } else if (context.config.expert_mode == ExpertMode::kClient ||
             context.config.expert_row_time > Duration{}) {
    slot_hosts_.assign(std::size_t{GetTokenCount()} * context.config.top_k, kNoMachine);
  }
  request.pinned_hosts = pinned_hosts_;
}

void OneCallSource::PinEarlierHosts(std::span<const std::uint32_t> token_indexes,
                                    const BatchRequest& request,
                                    std::vector<MachineId>& pinned_hosts) const {
  const ShardContext& context = GetContext();
  const std::size_t top_k = context.config.top_k;
  const ForwardingSnapshot& snapshot = *context.snapshot;
  const MachineSet usable_hosts = snapshot.members - snapshot.hosts->avoided_hosts -
                                  snapshot.links->suspects - snapshot.links->unresponsive_workers -
                                  snapshot.drained_machines;
  for (std::size_t index = 0; index < request.expert_ids.size(); ++index) {
    const MachineId host = slot_hosts_[token_indexes[index / top_k] * top_k + index % top_k];
    if (!usable_hosts.Contains(host)) continue;
    const std::span<const MachineId> hosts =
        request.placement->GetHosts(request.layer, request.expert_ids[index]);
    if (hosts.size() < 2 || !std::ranges::binary_search(hosts, host)) continue;
    pinned_hosts.resize(request.expert_ids.size(), kNoMachine);
    pinned_hosts[index] = host;
  }
}

bool OneCallSource::IsWindowOpen() const {
  const ClusterConfig& config = GetContext().config;
  const std::size_t byte_count = open_count_ * config.GetResultRowBytes();
  // The shards divide these two limits among them.
  const std::size_t rank_byte_count = byte_count * GetContext().sharing_count;
  const std::size_t rank_open_count = open_count_ * GetContext().sharing_count;
  if (byte_count >= kWindowBytes &&
      (config.expert_mode == ExpertMode::kBuiltin ||
       rank_byte_count * config.GetMachineCount() >= kWorkerClusterWindowBytes)) {
    return false;
  }
  return rank_open_count < std::max<std::size_t>(kMinWindowTokenCount, GetTokenCount() / 2) ||
         !IsLongStep(config, GetExpectedDuration());
}

void OneCallSource::HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) {
  if (IsFinished(token_index)) return;
  if (route.refused_slots != 0) {
    CompleteToken(token_index, route.refused_slots | FindUnservedSlots(token_index), {},
                  route.backup_paths);
    return;
  }
  // The round's prices and hosts outlast a suspicion, so its router ignores the suspects.
  if (tokens_[token_index].stage == Stage::kIdle && (IsBlocked(route) || ReachesSuspect(route)))
    return ScheduleResend(token_index);
  SendAttempt(token_index, route);
}

bool OneCallSource::ReachesSuspect(const TokenRoute& route) const {
  const ShardContext& context = GetContext();
  const MachineSet& suspects = context.snapshot->links->suspects;
  const Topology& topology = context.config.topology;
  return !suspects.IsEmpty() && HasTreeLink(topology, context.machine, route, [&](LinkId link) {
    return suspects.Contains(topology.GetEndpoint(link).machine);
  });
}

void OneCallSource::SendAttempt(std::uint32_t token_index, TokenRoute& route) {
  ShardContext& context = GetContext();
  if (!slot_hosts_.empty()) {
    FindSlotHosts(context.config.topology, context.machine, route.nodes,
                  &slot_hosts_[std::size_t{token_index} * context.config.top_k]);
  }
  context.hedge_debt -= std::min(context.hedge_debt, 1U);
  const LinkSnapshot& links = *context.snapshot->links;
  if (!links.unresponsive_links.empty()) {
    // A holder that the shortest path does not reach in time gets another one beside it.
    const Topology& topology = context.config.topology;
    bool is_path_blocked = false;
    VisitBackupLinks(topology, context.machine, route, [&](LinkId link) {
      is_path_blocked |=
          links.IsUnresponsive(link) || links.suspects.Contains(topology.GetEndpoint(link).machine);
    });
    if (is_path_blocked) route.backup_paths = {};
  }
  const std::uint32_t handle =
      attempts_.Insert({GetEpoch(), {token_index, 0, route.nodes, std::move(route.backup_paths)}});
  tokens_[token_index].handle = handle;
  SetStage(token_index, Stage::kSent);
  SendToken(handle, token_index, route.nodes);
}

void OneCallSource::RetryToken(std::uint32_t token_index) {
  if (IsFinished(token_index)) return;
  ShardContext& context = GetContext();
  FailedHosts& failed = failed_hosts_[token_index];
  const bool has_waited = std::exchange(failed.has_waited, false);
  if (has_waited) {
    std::erase_if(failed.answers, [](const UnavailableSlots& answer) {
      return answer.reason == UnavailableReason::kStarting ||
             answer.reason == UnavailableReason::kNoWorker;
    });
  }
  std::vector<MachineSet> excluded_hosts(context.config.top_k);
  SlotMask temporary_slots = 0;
  for (const UnavailableSlots& answer : failed.answers) {
    if (IsTemporary(answer)) temporary_slots |= answer.slots;
    for (SlotMask slots = answer.slots; slots != 0; slots &= slots - 1) {
      excluded_hosts[std::countr_zero(slots)].Insert(answer.host);
    }
  }
  BatchRequest request = MakeRetryRequest(token_index);
  request.excluded_hosts = excluded_hosts;
  std::vector<MachineId> pinned_hosts;
  if (failed.answers.empty() && !has_waited && !slot_hosts_.empty())
    PinEarlierHosts({&token_index, 1}, request, pinned_hosts);
  request.pinned_hosts = pinned_hosts;
  TokenRoute route;
  RouteToken(request, route);

  const SlotMask final_slots = route.refused_slots & ~temporary_slots;
  if (route.refused_slots != 0 && final_slots == 0) {
    failed.has_waited = true;
    failed.retry_delay = std::clamp(2 * failed.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    ScheduleRetry(token_index, failed.retry_delay);
    return;
  }
  for (const UnavailableSlots& answer : failed.answers) {
    if (answer.reason != UnavailableReason::kOtherModel || (answer.slots & final_slots) == 0)
      continue;
    Fail(answer);
    return;
  }
  route.refused_slots = final_slots;
  HandleRoutedToken(token_index, route);
}

bool OneCallSource::IsTemporary(const UnavailableSlots& answer) const {
  return answer.reason == UnavailableReason::kStarting ||
         (answer.reason == UnavailableReason::kNoWorker && GetContext().now < GetWorkerDeadline());
}

SlotMask OneCallSource::FindUnservedSlots(std::uint32_t token_index) const {
  const ShardContext& context = GetContext();
  if (context.now < GetWorkerDeadline()) return 0;
  const Placement& placement = *context.snapshot->placement->current;
  const HostSnapshot& hosts = *context.snapshot->hosts;
  const std::span<const ExpertId> expert_ids = GetExpertIds(token_index);
  const auto is_unavailable = [&](MachineId host) {
    return (hosts.avoided_hosts.Contains(host) && !hosts.busy_hosts.Contains(host)) ||
           !context.snapshot->members.Contains(host);
  };
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < expert_ids.size(); ++slot) {
    if (expert_ids[slot] != kNoExpert &&
        std::ranges::all_of(placement.GetHosts(GetTag().layer, expert_ids[slot]), is_unavailable)) {
      slots |= 1U << slot;
    }
  }
  return slots;
}

}  // namespace hulmesh
