// The methods of Source that send attempts within the window, and replace those that are lost,
// dropped or blocked.
#include "base/backoff.h"
#include "dataplane/relay/route_codec.h"
#include "dataplane/source/source.h"

namespace hulmesh {
namespace {

// Bounds the result bytes of the tokens that one job has in flight from one shard.
constexpr std::size_t kWindowBytes = 1 << 20;
// A data thread waits for a CPU more often than a node with one thread. With a worker, the larger
// window would overflow its rings. Measurements: journal/row-copies.md, journal/time-fast-links.md.
constexpr std::size_t kLargeWindowBytes = 2 << 20;
// Up to this size, nodes with a worker and one thread also get the larger window, and so fewer
// small rounds.
constexpr int kMaxLargeWindowMachineCount = 32;
// A worker reads an expert's weights once for each window, so small clusters have larger ones,
// unless its calls are cheap.
constexpr std::size_t kWorkerClusterWindowBytes = 128 << 20;
// Half of a long step's batch is in flight only if the machines are behind the router's pace, and
// more would only lengthen the queues. Measurements: journal/data-plane-limits.md.
constexpr std::uint32_t kMinWindowTokenCount = 64;
// A step is long if its links need several round trips of a token.
constexpr Duration kLongStepDuration = std::chrono::milliseconds(100);
constexpr int kLongStepLatencyCount = 100;
// The batch's admission covers this many attempts. Their table doubles.
constexpr std::uint32_t kInitialAttemptCount = 64;
// The heap's overhead for a route, its backup paths, and the record of a token's retries.
constexpr std::size_t kAttemptHeapBytes = 256;

}  // namespace

bool Source::IsLongStep() const {
  return round_->router->GetExpectedDuration() >=
         kLongStepDuration + kLongStepLatencyCount * context_.config.link_latency;
}

std::size_t Source::GetWindowTokenCount() const {
  // The hosts keep all tokens of such a step, and return their terms at once. So a window would
  // cost round trips, and not lower the peak of the queues.
  if (tag_.is_two_call != 0) return SendWindow::kUnlimited;
  const ClusterConfig& config = context_.config;
  const bool is_builtin = config.expert_mode == ExpertMode::kBuiltin;
  const bool has_large_window =
      context_.sharing_count > 1
          ? is_builtin
          : !is_builtin && config.GetMachineCount() <= kMaxLargeWindowMachineCount;
  std::size_t byte_count = has_large_window ? kLargeWindowBytes : kWindowBytes;
  if (!is_builtin && !context_.are_calls_cheap) {
    byte_count = std::max(
        byte_count, kWorkerClusterWindowBytes / config.GetMachineCount() / context_.sharing_count);
  }
  return (byte_count - 1) / config.GetResultRowBytes() + 1;
}

Time Source::GetWindowOpenTime() const {
  if (tag_.is_two_call == 0 &&
      attempts_.GetPendingCount() * context_.sharing_count >=
          std::max(kMinWindowTokenCount,
                   static_cast<std::uint32_t>(batch_->GetRoutedTokens().size() / 2)) &&
      IsLongStep()) {
    return kNever;
  }
  return window_->GetOpenTime(window_call_, &SendWindow::TokenCounts::pending_count,
                              GetWindowTokenCount());
}

void Source::UpdateStage(std::uint32_t token_index, Stage stage) {
  attempts_.SetStage(token_index, stage);
  if (window_) window_->SetCounts(window_call_, attempts_.GetCounts());
}

void Source::SetStage(std::uint32_t token_index, Stage stage) {
  const bool had_pending_tokens = attempts_.GetPendingCount() > 0;
  UpdateStage(token_index, stage);
  if (had_pending_tokens != (attempts_.GetPendingCount() > 0)) HandlePendingChanged();
}

void Source::ScheduleResend(std::uint32_t token_index, Duration delay) {
  SetStage(token_index, IsRunning() ? Stage::kScheduled : Stage::kIdle);
  if (!IsRunning()) return;
  if (round_->retries.empty()) RequestPoll();
  round_->retries.emplace(context_.now + delay, token_index);
}

void Source::HandleDroppedAttempt(const Attempt& attempt) {
  const bool is_delivered = attempts_.GetStage(attempt.route.token_index) == Stage::kDelivered;
  const Duration delay = window_->HandleDrop(
      attempt.window_generation, is_delivered ? Duration{} : context_.now - attempt.send_time,
      context_.now);
  // With equal delays, the tokens of two sources could displace each other in every attempt.
  const std::uint64_t bits = MixBits(context_.now.count() + context_.machine);
  ScheduleResend(attempt.route.token_index, delay - Duration(bits % (delay.count() / 2 + 1)));
}

// Waits for a host that reads the next entries of the log, or loads its experts.
void Source::ScheduleRetry(std::uint32_t token_index, Duration& delay) {
  delay = ComputeRetryDelay(delay);
  ScheduleResend(token_index, delay);
}

void Source::SendAttempt(std::uint32_t token_index, TokenRoute& route) {
  context_.hedge_budget.RecordSentToken();
  const std::uint32_t handle =
      attempts_.AddAttempt({round_->relay->GetTag().epoch,
                            {token_index, 0, route.nodes, std::move(route.backup_paths)},
                            window_->GetGeneration(),
                            context_.now});
  SetStage(token_index, Stage::kSent);
  if (handle + 1 >= std::max(admitted_attempt_count_, kInitialAttemptCount)) {
    const std::size_t count = handle + 1;
    std::optional<Failure> failure =
        MemoryReservation(context_.memory)
            .UseBytes(count * (2 * sizeof(Attempt) + kAttemptHeapBytes +
                               route.nodes.size() * sizeof(RouteNode)),
                      "the routes of its tokens in flight");
    if (failure) return Fail(std::move(*failure));
    admitted_attempt_count_ = 2 * count;
  }
  thread_local Bytes encoded_route;
  EncodeRoute(route.nodes, GetExpertIds(token_index), batch_->GetWeights(token_index),
              encoded_route, round_->announced_counts);
  const std::uint8_t progress = round_->routed_count == 0
                                    ? 0
                                    : (round_->routed_count - 1) * RecordHeader::kProgressCount /
                                          round_->token_indexes.size();
  round_->relay->StartToken(handle, token_index, progress, encoded_route,
                            batch_->GetRow(token_index));
}

const BackupPaths& Source::GetBackupPaths(const Attempt& attempt) const {
  static const BackupPaths kShortestPaths;
  return IsOfThisEpoch(attempt) ? attempt.route.backup_paths : kShortestPaths;
}

// Each loss leads to a new epoch, and until then the routes would cross the same links.
std::vector<std::uint32_t> Source::ListLostTokens(Epoch epoch) const {
  return attempts_.ListTokens([&](const Attempt& attempt) {
    if (attempt.epoch >= epoch) return false;
    return attempt.epoch < context_.transport.GetAdmissionEpoch() ||
           HasTreeLink(context_.config.topology, context_.machine, attempt.route, [&](LinkId link) {
             return context_.snapshot->links->GetLossEpoch(link) >= attempt.epoch;
           });
  });
}

bool Source::NeedsWorker(const TokenRoute& route, const MachineSet& machines) const {
  if (machines.IsEmpty() || tag_.is_two_call != 0) return false;
  std::vector<MachineId> hosts(context_.config.top_k, kNoMachine);
  FindSlotHosts(context_.config.topology, context_.machine, route.nodes, hosts.data());
  return std::ranges::any_of(hosts, [&](MachineId host) { return machines.Contains(host); });
}

bool Source::IsBlocked(const TokenRoute& route) const {
  const LinkSnapshot& links = *context_.snapshot->links;
  if (NeedsWorker(route, links.unresponsive_workers) ||
      NeedsWorker(route, context_.snapshot->hosts->busy_hosts))
    return true;
  return !links.unresponsive_links.empty() &&
         HasTreeLink(context_.config.topology, context_.machine, route,
                     [&](LinkId link) { return links.IsUnresponsive(link); });
}

bool Source::ReachesSuspect(const TokenRoute& route) const {
  const MachineSet& suspects = context_.snapshot->links->suspects;
  const Topology& topology = context_.config.topology;
  return !suspects.IsEmpty() && HasTreeLink(topology, context_.machine, route, [&](LinkId link) {
    return suspects.Contains(topology.GetEndpoint(link).machine);
  });
}

// A worker becomes busy only after a timeout or a second of silence, so this needs no budget.
void Source::HandleBusyHostsChanged() {
  const MachineSet& hosts = context_.snapshot->hosts->busy_hosts;
  if (!IsRunning() || hosts.IsEmpty()) return;
  const auto is_blocked = [&](const Attempt& attempt) { return NeedsWorker(attempt.route, hosts); };
  TokenRoute route;
  for (const std::uint32_t token_index : attempts_.ListTokens(is_blocked)) {
    if (!IsRunning()) return;
    RouteHedge(token_index, route);
    if (route.refused_slots == 0 && !NeedsWorker(route, hosts))
      HandleRoutedToken(token_index, route);
  }
}

void Source::HandleLinksChanged() {
  if (!IsRunning()) return;
  for (const std::uint32_t token_index : ListLostTokens(round_->relay->GetTag().epoch))
    ScheduleResend(token_index);
  // The links limit a long step, so hedges after false reports would multiply its time and load.
  if (IsLongStep()) return;
  const std::size_t pending_count = window_->GetPendingCount();
  const auto is_blocked = [&](const Attempt& attempt) { return IsBlocked(attempt.route); };
  TokenRoute route;
  for (const std::uint32_t token_index : attempts_.ListTokens(is_blocked)) {
    if (!IsRunning() || !context_.hedge_budget.CanHedge(pending_count)) return;
    RouteHedge(token_index, route);
    if (route.refused_slots != 0 || IsBlocked(route)) continue;
    context_.hedge_budget.RecordHedge(pending_count);
    HandleRoutedToken(token_index, route);
  }
}

}  // namespace hulmesh
