#include "dataplane/exchange/source.h"

#include "dataplane/exchange/expert_batcher.h"
#include "dataplane/exchange/route_codec.h"

namespace hulmesh {
namespace {

// Bounds the time for which one source delays the node's other work.
constexpr int kSentTokensPerPoll = 32;
constexpr std::size_t kClientBatchBytes = 32 << 10;

}  // namespace

Source::Source(ExchangeContext& context, const CallId& call, ConnectionId connection,
               ClientId client, Submit submit)
    : context_(context),
      connection_(connection),
      client_(client),
      token_count_(submit.token_count),
      tag_{.job = call.job,
           .index = call.index,
           .layer = submit.layer,
           .is_two_call = static_cast<std::uint8_t>(submit.is_two_call),
           .dtype = submit.dtype},
      failure_(ValidateSubmit(context.config, context.machine, submit)) {
  if (!failure_) AdmitBatch(std::move(submit));
  if (failure_) phase_ = Phase::kStopped;
  MarkChanged();
}

void Source::AdmitBatch(Submit submit) {
  const ClusterConfig& config = context_.config;
  // The results wait in memory until they are committed.
  const std::uint64_t byte_count =
      token_count_ *
      (GetDispatchRowBytes(tag_.dtype, config.hidden_size) + config.GetResultRowBytes());
  failure_ = memory_.AdmitBytes(byte_count, "its batch and the results");
  if (failure_) return;
  batch_ = std::make_unique<SourceBatch>(config, std::move(submit));
  is_finished_.resize(token_count_);
  for (std::uint32_t token_index = 0; token_index < token_count_; ++token_index) {
    const bool is_padding = IsPaddingToken(batch_->GetExpertIds(token_index));
    is_finished_[token_index] = is_padding;
    unfinished_count_ += is_padding ? 0 : 1;
  }
}

void Source::AppendRows(ByteView rows) {
  if (batch_ == nullptr) return;
  if (std::optional<Failure> failure =
          memory_.UseBytes(rows.size(), "the next rows of its batch")) {
    Fail(std::move(*failure));
    Stop();
    return;
  }
  batch_->AppendRows(rows);
  if (batch_->HasAllRows()) MarkChanged();
}

void Source::Start(Time worker_deadline) {
  const Job* job = context_.registry.jobs.FindJob(tag_.job);
  if (phase_ != Phase::kHeld || job == nullptr || !job->start) return;
  phase_ = Phase::kStarted;
  worker_deadline_ = worker_deadline;
  tag_.start_position = job->start->position;
  tag_.model_hash = HashModelId(job->start->model_id);
}

SourceState Source::GetState() const {
  if (is_dropped_) return {};
  if (failure_) return {.failure = failure_};
  SourceState state{.has_all_rows = batch_ == nullptr || batch_->HasAllRows()};
  if (phase_ != Phase::kStoring) return state;
  state.are_tokens_finished = state.has_all_rows && unfinished_count_ == 0;
  if (!has_sent_seal_) return state;
  const BackupState backup = context_.store.GetBackupState(tag_.GetCall());
  if (backup.is_confirmed) state.confirmed = backup.summary;
  return state;
}

CallWait Source::DescribeWait() const {
  if (!has_sent_seal_) return {};
  return {.awaited_holders = context_.store.GetBackupState(tag_.GetCall()).awaited_holders};
}

void Source::Drop() {
  is_dropped_ = true;
  Stop();
}

void Source::Stop() {
  has_sent_seal_ = false;
  if (std::exchange(phase_, Phase::kStopped) == Phase::kStoring) {
    context_.store.AbandonResults(tag_.GetCall());
  }
  ReleaseInput();
}

void Source::Fail(Failure failure) {
  if (failure_ || is_dropped_) return;
  failure_ = std::move(failure);
  MarkChanged();
}

bool Source::CanBeginRound() const {
  return (phase_ == Phase::kStarted || phase_ == Phase::kStoring) && !failure_ &&
         round_ == nullptr && unfinished_count_ > 0 && batch_->HasAllRows();
}

void Source::BeginRound(Relay& relay) {
  BeginResults();
  const VersionedPlacement& placement = context_.registry.placements.GetCurrent();
  round_ = std::make_unique<Round>(Round{&relay, context_.now, placement.version});
  if (!first_placement_version_) first_placement_version_ = placement.version;
  Round& round = *round_;
  round.token_indexes.reserve(unfinished_count_);
  round.expert_ids.reserve(std::size_t{unfinished_count_} * context_.config.top_k);
  for (std::uint32_t token_index = 0; token_index < token_count_; ++token_index) {
    if (is_finished_[token_index]) continue;
    round.token_indexes.push_back(token_index);
    std::ranges::copy(GetExpertIds(token_index), std::back_inserter(round.expert_ids));
  }
  if (context_.config.expert_mode == ExpertMode::kClient && tag_.is_two_call == 0) {
    round.announced_counts = CountAnnouncedSlots(
        *placement.placement, context_.config.GetMachineCount(), tag_.layer, round.expert_ids);
  }
  round.backup_holders = context_.store.GetBackupHolders(tag_.GetCall());
  BatchRequest request{.layer = tag_.layer,
                       .placement = placement.placement,
                       .expert_ids = round.expert_ids,
                       .backup_holders = round.backup_holders};
  if (const Job* job = context_.registry.jobs.FindJob(tag_.job))
    request.source_count = static_cast<int>(job->ranks.size());
  ConstrainRound(round.token_indexes, request);
  round.router = context_.router.BeginBatch({tag_.job, tag_.index}, request, tag_.is_two_call != 0,
                                            context_.now);
}

void Source::BeginResults() {
  if (phase_ != Phase::kStarted) return;
  phase_ = Phase::kStoring;
  context_.store.BeginResults(
      {tag_.GetCall(), client_, tag_.layer, token_count_, unfinished_count_});
}

void Source::EndEpoch() {
  round_.reset();
  has_sent_seal_ = false;
  MarkChanged();
}

bool Source::IsIdle() const {
  return phase_ == Phase::kStopped || (!failure_ && (phase_ == Phase::kHeld || has_sent_seal_));
}

void Source::Poll() {
  if (IsRunning()) SendDueTokens();
  if (failure_) Stop();
  if (!IsIdle() && CanSeal()) SendSeal();
}

bool Source::CanSeal() const {
  return unfinished_count_ == 0 && (batch_ == nullptr || batch_->HasAllRows());
}

void Source::SendSeal() {
  BeginResults();
  ReleaseInput();
  const BackupState backup = context_.store.GetBackupState(tag_.GetCall());
  if (backup.failure || !backup.summary) {
    Fail(backup.failure.value_or(
        Failure{FailureCode::kAbandoned,
                fmt::format("rank={} no longer has its results", context_.machine)}));
    return;
  }
  AppendClientMessage(Sealed{tag_.index, context_.registry.epoch, backup.summary->digest},
                      client_output_);
  FlushClientOutput();
  client_output_ = Bytes();
  has_sent_seal_ = true;
  MarkChanged();
}

void Source::SendDueTokens() {
  Round& round = *round_;
  thread_local TokenRoute route;
  for (int count = 0; count < kSentTokensPerPoll && IsRunning(); ++count) {
    if (!round.retries.empty() && context_.now >= round.retries.begin()->first) {
      RetryToken(round.retries.extract(round.retries.begin()).mapped());
    } else if (IsWindowOpen() && context_.now >= round.router->GetNextSendTime()) {
      round.router->RouteNextToken(context_.now, route);
      ++round.routed_count;
      HandleRoutedToken(round.token_indexes[route.token_index], route);
    } else {
      return;
    }
  }
}

Time Source::GetNextDeadline() const {
  if (IsIdle()) return kNever;
  if (failure_ || CanBeginRound() || CanSeal()) return context_.now;
  if (!IsRunning()) return kNever;
  return std::min(round_->retries.empty() ? kNever : round_->retries.begin()->first,
                  IsWindowOpen() ? round_->router->GetNextSendTime() : kNever);
}

std::optional<PlacementVersion> Source::GetPlacementVersion() const {
  // The tokens of a two-call step keep their hosts in later rounds.
  if (tag_.is_two_call != 0 && batch_ != nullptr) return first_placement_version_;
  if (!IsRunning()) return std::nullopt;
  return round_->placement_version;
}

std::optional<StepProgress> Source::GetProgress() const {
  // The duration of a two-call step depends on its callers.
  if (!IsRunning() || tag_.is_two_call != 0) return std::nullopt;
  const Duration elapsed_time = context_.now - round_->start_time;
  const Duration expected_duration = GetExpectedDuration();
  const std::int64_t finished_count = std::ssize(round_->token_indexes) - unfinished_count_;
  return StepProgress{
      .elapsed_time = elapsed_time,
      .remaining_time = std::max<Duration>(expected_duration - elapsed_time,
                                           elapsed_time / (finished_count + 1) * unfinished_count_),
      .minimum_duration = expected_duration};
}

bool Source::AreTokensRouted() const {
  return round_->routed_count == round_->token_indexes.size();
}

BatchRequest Source::MakeRetryRequest(std::uint32_t token_index) const {
  return {.layer = tag_.layer,
          .placement = context_.registry.placements.GetCurrent().placement,
          .expert_ids = GetExpertIds(token_index),
          .backup_holders = round_->backup_holders};
}

void Source::ScheduleRetry(std::uint32_t token_index, Duration delay) {
  round_->retries.emplace(context_.now + delay, token_index);
}

void Source::SendToken(std::uint32_t handle, std::uint32_t token_index,
                       std::span<const RouteNode> nodes) {
  thread_local Bytes route;
  EncodeRoute(nodes, GetExpertIds(token_index), batch_->GetWeights(token_index), route,
              round_->announced_counts);
  const std::uint8_t progress =
      (round_->routed_count - 1) * RecordHeader::kProgressCount / round_->token_indexes.size();
  round_->relay->StartToken(handle, token_index, progress, route, batch_->GetRow(token_index));
}

void Source::FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                         std::span<const PartialSumView> sums, const BackupPaths& backup_paths) {
  HULMESH_CHECK(!is_finished_[token_index], "token={} is finished twice", token_index);
  thread_local Bytes row;
  row.resize(context_.config.GetResultRowBytes());
  TokenResult result{token_index, refused_slots};
  if (refused_slots == 0) {
    RoundPartialSums(sums, context_.config.hidden_size, row.data());
    result.row = row;
  }
  // A client that does not read makes the node hold each result twice.
  if (std::optional<Failure> failure = memory_.UseBytes(row.size(), "its next results")) {
    return Fail(std::move(*failure));
  }
  is_finished_[token_index] = true;
  --unfinished_count_;
  context_.store.AppendResult(tag_.GetCall(), result, backup_paths);
  AppendClientMessage(ResultRow{tag_.index, result}, client_output_);
  if (client_output_.size() >= kClientBatchBytes) FlushClientOutput();
}

void Source::FlushClientOutput() {
  context_.host.SendToClient(connection_, client_output_);
  client_output_.clear();
}

void Source::ReleaseInput() {
  round_.reset();
  batch_.reset();
  memory_.ReturnAllBytes();
}

}  // namespace hulmesh
