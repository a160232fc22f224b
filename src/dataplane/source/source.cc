#include "dataplane/source/source.h"

#include "dataplane/relay/route_codec.h"
#include "protocol/message_head.h"

namespace hulmesh {
namespace {

// Bounds the time for which one source delays the node's other work.
constexpr int kSentTokensPerPoll = 32;
// Shorter results are collected, since the shards take turns at the connection.
constexpr std::size_t kClientBatchBytes = 8 << 10;

}  // namespace

Source::Source(ShardContext& context, shard_command::OpenSource command,
               std::shared_ptr<SendWindow> window)
    : context_(context),
      id_(command.source),
      tag_(command.tag),
      connection_(command.connection),
      worker_deadline_(command.worker_deadline),
      batch_(std::move(command.batch)),
      row_count_(command.row_count),
      is_unfinished_(batch_->GetTokenCount()),
      unfinished_count_(command.token_indexes.size()),
      other_token_count_(batch_->GetRoutedTokens().size() - unfinished_count_),
      attempts_(batch_->GetTokenCount()),
      window_(std::move(window)),
      window_call_(window_->AddCall(id_.call.index)) {
  for (const std::uint32_t token_index : command.token_indexes) is_unfinished_[token_index] = true;
}

Source::~Source() {
  if (window_) window_->RemoveCall(window_call_);
}

shard_event::SourceProgress Source::DescribeProgress() const {
  return {.source = id_,
          .are_tokens_finished = IsOver() && !has_failed_,
          .epoch = round_ ? round_->relay->GetTag().epoch : 0,
          .refused_count = refused_count_,
          .digest = digest_};
}

void Source::Fail(decltype(shard_event::SourceFailed::cause) cause) {
  if (std::exchange(has_failed_, true)) return;
  context_.events.emplace_back(shard_event::SourceFailed{id_, std::move(cause)});
  RequestPoll();
}

bool Source::IsSendingThrough(const Relay& relay) const {
  return !HasEnded() && first_epoch_ && relay.GetTag().epoch >= *first_epoch_ &&
         relay.GetTag().RemoveEpoch() == tag_;
}

void Source::BeginRound(Relay& relay, shard_command::BeginRound command) {
  if (HasEnded()) return;
  for (const std::uint32_t token_index : ListLostTokens(command.epoch))
    UpdateStage(token_index, Stage::kIdle);
  const PlacementSnapshot& placement = *context_.snapshot->placement;
  round_ =
      std::make_unique<Round>(Round{&relay, context_.now, unfinished_count_, placement.version});
  if (!first_epoch_) {
    first_epoch_ = command.epoch;
    first_placement_version_ = placement.version;
  }
  Round& round = *round_;
  round.token_indexes.reserve(unfinished_count_);
  round.expert_ids.reserve(std::size_t{unfinished_count_} * context_.config.top_k);
  for (std::uint32_t token_index = 0; token_index < is_unfinished_.size(); ++token_index) {
    if (IsFinished(token_index) || attempts_.IsInFlight(token_index)) continue;
    round.token_indexes.push_back(token_index);
    round.first_token_count += token_index < row_count_ ? 1 : 0;
    std::ranges::copy(GetExpertIds(token_index), std::back_inserter(round.expert_ids));
  }
  if (context_.config.expert_mode == ExpertMode::kClient && tag_.is_two_call == 0) {
    round.announced_counts =
        CountAnnouncedSlots(*placement.current, context_.config.GetMachineCount(), tag_.layer,
                            batch_->GetAllExpertIds());
  }
  round.backup_holders = std::move(command.backup_holders);
  BatchRequest request{.layer = tag_.layer,
                       .placement = placement.current,
                       .expert_ids = round.expert_ids,
                       .backup_holders = round.backup_holders,
                       .first_token_count = round.first_token_count};
  request.other_token_count = other_token_count_;
  request.model_hash = tag_.model_hash;
  for (const JobSnapshot& job : context_.snapshot->jobs) {
    const auto rank_count = static_cast<int>(job.ranks.size());
    if (job.id == tag_.job) {
      request.source_count = rank_count;
    } else if (job.start_position) {
      request.other_source_count += rank_count;
    }
  }
  ConstrainRound(round.token_indexes, request);
  round.router = context_.router.BeginBatch({tag_.job, tag_.index}, request, tag_.is_two_call != 0,
                                            context_.now);
  RequestPoll();
  HandlePendingChanged();
}

void Source::EndEpoch() {
  if (round_ == nullptr) return;
  for (const auto& [time, token_index] : round_->retries) UpdateStage(token_index, Stage::kIdle);
  round_.reset();
}

void Source::Close() {
  std::exchange(window_, nullptr)->RemoveCall(window_call_);
  if (!has_failed_) FlushClientOutput();
  client_output_ = Bytes();
  round_.reset();
  batch_.reset();
  MarkChanged();
}

void Source::HandleAllRows() {
  const bool is_outdated =
      IsAwaitingRows() && round_->placement_version != context_.snapshot->placement->version;
  row_count_ = UINT32_MAX;
  RequestPoll();
  if (!is_outdated) return;
  Relay& relay = *round_->relay;
  shard_command::BeginRound command{id_.call, relay.GetTag().epoch, round_->backup_holders};
  round_.reset();
  BeginRound(relay, std::move(command));
}

bool Source::IsAwaitingRows() const {
  return row_count_ != UINT32_MAX && tag_.is_two_call == 0 && IsRunning() &&
         round_->routed_count == round_->first_token_count && attempts_.GetPendingCount() == 0;
}

bool Source::HasNewTokens() const {
  return IsRunning() && !AreTokensRouted() &&
         (row_count_ == UINT32_MAX || round_->routed_count < round_->first_token_count);
}

Time Source::GetNextSendTime() const {
  const Time open_time = HasNewTokens() ? GetWindowOpenTime() : kNever;
  return open_time == kNever ? kNever : std::max(open_time, round_->router->GetNextSendTime());
}

// A scheduled token already counts as pending, but a fault or a drop can schedule more than fit.
Time Source::GetNextRetryTime() const {
  if (!HasRetries()) return kNever;
  return std::max(round_->retries.begin()->first,
                  window_->GetOpenTime(window_call_, &SendWindow::TokenCounts::sent_count,
                                       GetWindowTokenCount()));
}

void Source::SendRetries() {
  for (int count = 0; count < kSentTokensPerPoll && GetNextRetryTime() <= context_.now; ++count) {
    const std::uint32_t token_index = round_->retries.extract(round_->retries.begin()).mapped();
    if (!IsFinished(token_index)) RetryToken(token_index);
  }
}

void Source::SendNewTokens() {
  thread_local TokenRoute route;
  for (int count = 0; count < kSentTokensPerPoll && GetNextSendTime() <= context_.now; ++count) {
    Round& round = *round_;
    round.router->RouteNextToken(context_.now, route);
    ++round.routed_count;
    const std::uint32_t token_index = round.token_indexes[route.token_index];
    if (IsFinished(token_index)) continue;
    // The round's prices and hosts outlast a suspicion, so its router ignores the suspects.
    if (IsBlocked(route) || ReachesSuspect(route)) {
      ScheduleResend(token_index);
    } else {
      HandleRoutedToken(token_index, route);
    }
  }
}

std::optional<PlacementVersion> Source::GetPlacementVersion() const {
  // The tokens of a two-call step keep their hosts in later rounds.
  if (tag_.is_two_call != 0 && batch_ != nullptr) return first_placement_version_;
  if (!IsRunning() || IsAwaitingRows()) return std::nullopt;
  return round_->placement_version;
}

std::optional<StepProgress> Source::GetProgress() const {
  // The duration of a two-call step depends on its callers.
  if (!IsRunning() || tag_.is_two_call != 0) return std::nullopt;
  const Duration elapsed_time = context_.now - round_->start_time;
  const Duration expected_duration = round_->router->GetExpectedDuration();
  const std::int64_t finished_count = round_->unfinished_count - unfinished_count_;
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
          .placement = context_.snapshot->placement->current,
          .expert_ids = GetExpertIds(token_index),
          .backup_holders = round_->backup_holders};
}

void Source::FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                         std::span<const PartialSumView> sums, const BackupPaths& backup_paths) {
  HULMESH_CHECK(is_unfinished_[token_index], "token={} is finished twice", token_index);
  thread_local Bytes row;
  row.resize(context_.config.GetResultRowBytes());
  TokenResult result{token_index, refused_slots};
  if (refused_slots == 0) {
    RoundPartialSums(sums, context_.config.hidden_size, row.data());
    result.row = row;
  }
  if (tag_.IsDurable()) {
    if (std::optional<Failure> failure = batch_->UseResultMemory())
      return Fail(std::move(*failure));
  }
  // The caller's next layer waits for the row, but not for its hash or its backup.
  ReturnResult(result);
  if (tag_.IsDurable()) {
    context_.environment.StoreResult(id_, result, backup_paths);
  } else {
    digest_ += HashTokenResult(result);
  }
  is_unfinished_[token_index] = false;
  if (--unfinished_count_ == 0) RequestPoll();
  window_->HandleResult();
  SetStage(token_index, Stage::kIdle);
  refused_count_ += refused_slots != 0 ? 1 : 0;
}

void Source::ReturnResult(const TokenResult& result) {
  const ByteView head = EncodeMessageHead(
      ResultRow{tag_.index, {result.token_index, result.refused_slots}}, result.row.size());
  client_output_.insert(client_output_.end(), head.begin(), head.end());
  if (client_output_.size() + result.row.size() >= kClientBatchBytes)
    return FlushClientOutput(result.row);
  client_output_.insert(client_output_.end(), result.row.begin(), result.row.end());
}

void Source::FlushClientOutput(ByteView row) {
  if (!client_output_.empty()) context_.environment.SendToClient(connection_, client_output_, row);
  client_output_.clear();
}

}  // namespace hulmesh
