#include "exchange/source.h"

#include "exchange/route_codec.h"
#include "routing/guidance.h"

namespace hulmesh {
namespace {

// Bounds the result bytes of one source's tokens in flight, and so the memory of all queues.
constexpr std::size_t kWindowBytes = 1 << 20;
// A source sends this share of its tokens at once, and spreads the others over kPacedShare of the
// step's minimum duration. A burst would fill cold queues and take the CPU from the hot experts.
// Measurements: journal/node-cpu-cost.md.
constexpr double kInitialShare = 0.05;
constexpr double kPacedShare = 0.85;
// The distance table has left the cache by the next poll, so many tokens are planned at once.
constexpr int kPlannedTokensPerPoll = 96;
constexpr int kSentTokensPerPoll = 32;
// If no rank is expected to need guidance, a planning report waits this long for the result, so
// that both share one pass up the spanning tree. Measurements: journal/small-step-latency.md.
constexpr Duration kMaxPlanningReportDelay = std::chrono::milliseconds(50);
constexpr std::size_t kClientBatchBytes = 32 << 10;
constexpr std::size_t kMaxRejectionLength = 1024;

// Returns the reason for which `submit` is invalid, or an empty string.
std::string FindSubmitError(const ClusterConfig& config, MachineId rank, const Submit& submit) {
  if (!submit.rejection.empty()) return submit.rejection.substr(0, kMaxRejectionLength);
  const std::size_t slot_count = std::size_t{submit.token_count} * config.top_k;
  if (submit.layer >= config.layer_count) {
    return fmt::format("rank={}: layer={} is outside [0, {})", rank, submit.layer,
                       config.layer_count);
  }
  if (submit.token_count > kMaxBatchTokenCount) {
    return fmt::format("rank={}: token_count={} exceeds the limit of {}", rank, submit.token_count,
                       kMaxBatchTokenCount);
  }
  if (submit.expert_ids.size() != slot_count || submit.weights.size() != slot_count) {
    return fmt::format("rank={}: expected {} expert ids and weights, found {} and {}", rank,
                       slot_count, submit.expert_ids.size(), submit.weights.size());
  }
  if (submit.is_two_call && config.expert_mode != ExpertMode::kClient) {
    return fmt::format("rank={}: dispatch and combine need --expert-mode client", rank);
  }
  for (std::size_t index = 0; index < slot_count; ++index) {
    const ExpertId expert = submit.expert_ids[index];
    if (expert >= kNoExpert && expert < config.expert_count) continue;
    return fmt::format("rank={} token={}: expert id={} is outside [-1, {})", rank,
                       index / config.top_k, expert, config.expert_count);
  }
  return {};
}

}  // namespace

Source::Source(const ClusterConfig& config, MachineId machine, ExchangeHost& host,
               ConnectionId client, std::uint64_t group, Submit submit, Time now)
    : config_(config),
      machine_(machine),
      host_(host),
      client_(client),
      submit_(std::move(submit)),
      deadline_(now + std::chrono::milliseconds(submit_.timeout_milliseconds)) {
  submit_.rejection = FindSubmitError(config, machine, submit_);
  if (!submit_.rejection.empty()) {
    submit_.token_count = 0;
    submit_.layer = 0;
    ignores_rows_ = true;
  }
  tag_ = {group, submit_.sequence, submit_.layer, static_cast<std::uint8_t>(submit_.is_two_call)};
  is_finished_.resize(submit_.token_count);
  rows_.reserve(submit_.token_count * config.GetDispatchRowBytes());
  if (submit_.is_two_call) slot_hosts_.assign(submit_.expert_ids.size(), kNoMachine);
  host_.BeginResults(tag_.GetKey(), submit_.token_count);
}

StepProgress Source::GetProgress(Time now) const {
  // The duration of a two-call step depends on its client.
  if (!attempt_ || submit_.is_two_call) return {};
  const Duration elapsed_time = now - attempt_->start_time;
  const std::int64_t unfinished_count = submit_.token_count - finished_count_;
  const std::int64_t finished_count = std::ssize(attempt_->token_indexes) - unfinished_count;
  return {.elapsed_time = elapsed_time,
          .remaining_time = std::max(attempt_->minimum_duration - elapsed_time,
                                     elapsed_time / (finished_count + 1) * unfinished_count),
          .minimum_duration =
              attempt_->guidance_count > 0 ? attempt_->minimum_duration : EstimateDuration()};
}

// The time in which one link carries an unsummed result for each of this rank's slots.
Duration Source::EstimateDuration() const {
  if (config_.link_bytes_per_second == 0) return {};
  const auto bytes = static_cast<double>(attempt_->expert_ids.size() * config_.GetResultRowBytes());
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(bytes / config_.link_bytes_per_second));
}

void Source::ReplaceClient(ConnectionId client) {
  client_ = client;
  ignores_rows_ = true;
  client_output_.clear();
}

void Source::HandleClientClosed(Time now) {
  client_ = 0;
  const std::size_t row_count = rows_.size() / config_.GetDispatchRowBytes();
  if (row_count == submit_.token_count || !submit_.rejection.empty()) return;
  submit_.rejection = fmt::format("the client of rank={} disconnected after {} of {} tokens",
                                  machine_, row_count, submit_.token_count);
  SendDelayedReport(now);
  if (attempt_) host_.SendFailure(MakeReport(ReportKind::kPlanning, now));
}

void Source::AppendRows(ByteView rows) {
  if (ignores_rows_) return;
  const std::size_t row_bytes = config_.GetDispatchRowBytes();
  Require<CorruptData>(
      rows.size() % row_bytes == 0 && rows_.size() + rows.size() <= submit_.token_count * row_bytes,
      "{} bytes of rows do not fit token_count={} with {} bytes a row", rows_.size() + rows.size(),
      submit_.token_count, row_bytes);
  rows_.insert(rows_.end(), rows.begin(), rows.end());
}

void Source::BeginAttempt(Planner& planner, Relay& relay, const MachineSet& members,
                          std::span<const MachineId> backup_holders, bool expects_guidance,
                          Time now) {
  Attempt& attempt = attempt_.emplace(Attempt{.relay = &relay, .start_time = now});
  attempt.backup_holders.assign(backup_holders.begin(), backup_holders.end());
  for (std::uint32_t token = 0; token < submit_.token_count; ++token) {
    if (is_finished_[token]) continue;
    attempt.token_indexes.push_back(token);
    for (int slot = 0; slot < config_.top_k; ++slot) {
      const std::size_t index = std::size_t{token} * config_.top_k + slot;
      attempt.expert_ids.push_back(submit_.expert_ids[index]);
      if (!submit_.is_two_call) continue;
      attempt.pinned_hosts.push_back(members.Contains(slot_hosts_[index]) ? slot_hosts_[index]
                                                                          : kNoMachine);
    }
  }
  attempt.planner = planner.BeginBatch({.layer = submit_.layer,
                                        .expert_ids = attempt.expert_ids,
                                        .pinned_hosts = attempt.pinned_hosts,
                                        .backup_holders = attempt.backup_holders});
  if (attempt.token_indexes.size() <= kSmallBatchTokenCount &&
      config_.expert_mode != ExpertMode::kClient) {
    while (attempt.planner->CanPlanToken()) PlanToken(attempt);
    attempt.awaits_guidance = attempt.planned_tokens.size() < attempt.token_indexes.size();
  }
  // The first guidance shows that all ranks are connected, and so the workers among them. It also
  // shows that no new epoch precedes the step, which would void the tokens in flight.
  attempt.holds_early_tokens = config_.expert_mode == ExpertMode::kClient ||
                               (attempt.awaits_guidance && host_.IsEpochOutdated());
  if (!attempt.awaits_guidance && !expects_guidance && submit_.rejection.empty()) {
    attempt.planning_report_time = now + std::min(kMaxPlanningReportDelay, (deadline_ - now) / 4);
  }
  SendReports(attempt, now);
}

void Source::HandleGuidance(const GuidanceMessage& guidance) {
  if (!attempt_ || attempt_->report_count == 0) return;
  Attempt& attempt = *attempt_;
  Require<CorruptData>(attempt.guidance_count < attempt.report_count,
                       "guidance precedes its report");
  while (attempt.planner->CanPlanToken()) PlanToken(attempt);
  attempt.planner->ApplyGuidance(guidance.content);
  attempt.minimum_duration = std::chrono::microseconds(guidance.minimum_microseconds);
  if (submit_.is_two_call) {  // Its dispatch does not overlap with the larger results.
    attempt.minimum_duration *= static_cast<std::int64_t>(config_.GetDispatchRowBytes());
    attempt.minimum_duration /= static_cast<std::int64_t>(config_.GetResultRowBytes());
  }
  ++attempt.guidance_count;
  if (guidance.is_after_barrier && !has_delivered_tokens_) has_withdrawn_ = true;
}

void Source::EndAttempt() {
  if (attempt_ && attempt_->guidance_count > 0) has_started_in_earlier_epoch_ = true;
  attempt_.reset();
}

// The slots were assigned when they were planned, and their hosts may no longer have the experts.
void Source::HandlePlacementChange() { std::ranges::fill(slot_hosts_, kNoMachine); }

void Source::HandleBarrier() {
  if (std::exchange(has_passed_barrier_, true)) return;
  host_.SendToClient(client_, EncodeClientMessage(DispatchComplete{submit_.sequence}));
}

void Source::HandleTokenDelivered() {
  if (attempt_) --attempt_->undelivered_count;
}

void Source::HandleTokenComplete(std::uint32_t token_index, SlotMask refused_slots,
                                 std::span<const PartialSumView> sums) {
  if (!attempt_) return;
  const auto token = attempt_->tokens_in_flight.extract(token_index);
  HULMESH_CHECK(!token.empty(), "token={} completed twice", token_index);
  FinishToken(token_index, refused_slots, sums, token.mapped());
}

Time Source::Poll(Time now) {
  if (!attempt_ || !submit_.rejection.empty()) return kNever;
  Attempt& attempt = *attempt_;
  // A round's report needs its tokens planned; after the last round they are planned on demand.
  const auto needs_planning = [&] {
    return attempt.planner->CanPlanToken() &&
           (attempt.planned_tokens.empty() || attempt.planner->NeedsGuidance());
  };
  if (needs_planning()) {
    for (int count = 0; count < kPlannedTokensPerPoll && attempt.planner->CanPlanToken(); ++count) {
      PlanToken(attempt);
    }
  }
  for (int count = 0; count < kSentTokensPerPoll && now >= GetSendTime(attempt); ++count) {
    SendToken(attempt);
  }
  SendReports(attempt, now);
  if (needs_planning()) return now;
  return std::min(GetSendTime(attempt),
                  attempt.report_count == 0 ? attempt.planning_report_time : kNever);
}

void Source::PlanToken(Attempt& attempt) {
  thread_local TokenRoute route;
  attempt.planner->PlanNextToken(route);
  const std::uint32_t token_index = attempt.token_indexes[route.token_index];
  const std::size_t offset = std::size_t{token_index} * config_.top_k;
  if (submit_.is_two_call)
    FindSlotHosts(config_.topology, machine_, route.nodes, &slot_hosts_[offset]);
  const bool has_slots = std::any_of(route.nodes.begin(), route.nodes.end(),
                                     [](const RouteNode& node) { return node.slots != 0; });
  attempt.planned_tokens.push_back(
      {token_index, route.refused_slots,
       has_slots ? EncodeRoute(route.nodes, &submit_.expert_ids[offset], &submit_.weights[offset])
                 : Bytes{},
       route.backup_paths});
}

Time Source::GetSendTime(const Attempt& attempt) const {
  if (attempt.planned_tokens.empty()) return kNever;
  if (attempt.holds_early_tokens && attempt.guidance_count == 0) return kNever;
  // In two-call mode no result returns before all tokens are sent.
  if (!submit_.is_two_call &&
      attempt.tokens_in_flight.size() * config_.GetResultRowBytes() >= kWindowBytes) {
    return kNever;
  }
  if (attempt.planned_tokens.front().token_index >= rows_.size() / config_.GetDispatchRowBytes())
    return kNever;
  const double progress =
      static_cast<double>(attempt.sent_count) / static_cast<double>(attempt.token_indexes.size());
  return attempt.start_time +
         std::chrono::duration_cast<Duration>(attempt.minimum_duration *
                                              (progress - kInitialShare) * kPacedShare);
}

void Source::SendToken(Attempt& attempt) {
  PlannedToken token = std::move(attempt.planned_tokens.front());
  attempt.planned_tokens.pop_front();
  const std::uint8_t progress = attempt.sent_count++ * 256 / attempt.token_indexes.size();
  if (has_withdrawn_) return;
  if (token.route.empty()) {
    FinishToken(token.token_index, token.refused_slots, {}, token.backup_paths);
    return;
  }
  attempt.tokens_in_flight.emplace(token.token_index, std::move(token.backup_paths));
  ++attempt.undelivered_count;
  const std::size_t row_bytes = config_.GetDispatchRowBytes();
  attempt.relay->StartToken(machine_, token.token_index, progress, token.route,
                            ByteView(rows_).subspan(token.token_index * row_bytes, row_bytes));
}

void Source::FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                         std::span<const PartialSumView> sums, const BackupPaths& backup_paths) {
  thread_local Bytes row;
  row.resize(config_.GetResultRowBytes());
  TokenResult result{token_index, refused_slots};
  if (refused_slots == 0) {
    RoundPartialSums(sums, config_.hidden_size, row.data());
    result.row = row;
  }
  is_finished_[token_index] = true;
  ++finished_count_;
  host_.AppendResult(tag_.GetKey(), result, backup_paths);
  AppendClientMessage(ResultRow{submit_.sequence, result}, client_output_);
  if (client_output_.size() >= kClientBatchBytes || finished_count_ == submit_.token_count) {
    host_.SendToClient(client_, client_output_);
    client_output_.clear();
  }
}

Report Source::MakeReport(ReportKind kind, Time now) const {
  return {.id = {tag_.GetKey(), kind},
          .world = submit_.world,
          .ranks = MachineSet(std::span(&machine_, 1)),
          .layer = submit_.layer,
          .is_two_call = submit_.is_two_call,
          .is_after_barrier = has_passed_barrier_,
          .timeout_nanoseconds = std::max(deadline_ - now, Duration{}).count(),
          .error = submit_.rejection};
}

void Source::SendPlanningReport(Attempt& attempt, Time now) {
  if (attempt.report_count > attempt.guidance_count) return;
  if (attempt.report_count > 0 && attempt.planner->CanPlanToken()) return;
  Report report = MakeReport(ReportKind::kPlanning, now);
  report.id.round = attempt.report_count++;
  attempt.planning_report_time = now;
  report.awaits_guidance = attempt.awaits_guidance;
  report.counts = PackedCounts::Pack(attempt.planner->TakeReport());
  host_.SendReport(report);
}

void Source::SendDelayedReport(Time now) {
  if (attempt_ && attempt_->report_count == 0) SendPlanningReport(*attempt_, now);
}

void Source::SendReports(Attempt& attempt, Time now) {
  const bool needs_guidance = attempt.guidance_count == 0 || attempt.planner->NeedsGuidance();
  if (needs_guidance && now >= attempt.planning_report_time) SendPlanningReport(attempt, now);
  if (attempt.sent_count < attempt.token_indexes.size() || !submit_.rejection.empty()) return;
  if (submit_.is_two_call) {
    if (needs_guidance || attempt.undelivered_count > 0) return;
    has_delivered_tokens_ = true;
    if (!std::exchange(attempt.has_reported_delivery, true)) {
      host_.SendReport(MakeReport(ReportKind::kDelivered, now));
    }
    if (!has_passed_barrier_) return;
  }
  if (attempt.has_reported_result) return;
  Bytes items;
  if (!has_withdrawn_) {
    if (finished_count_ < submit_.token_count) return;
    const std::optional<RankResult> result = host_.GetConfirmedResult(tag_.GetKey());
    if (!result) return;
    items = Encode(*result);
  }
  attempt.has_reported_result = true;
  SendDelayedReport(now);
  Report report = MakeReport(ReportKind::kFinished, now);
  report.items = std::move(items);
  host_.SendReport(report);
}

}  // namespace hulmesh
