#include "control/exchange/source_tracker.h"

#include "protocol/model_mismatch.h"

namespace hulmesh {

using shard_event::SourceProgress;

SourceTracker::SourceTracker(ExchangeContext& context, const SourceId& id, ConnectionId connection,
                             ClientId client, Submit submit)
    : context_(context),
      id_(id),
      connection_(connection),
      client_(client),
      tag_{.job = id.call.job,
           .index = id.call.index,
           .open_call_count = submit.open_call_count,
           .has_high_priority = submit.has_high_priority,
           .layer = submit.layer,
           .is_two_call = static_cast<std::uint8_t>(submit.is_two_call),
           .dtype = submit.dtype} {
  std::optional<Failure> failure = ValidateSubmit(context.config, context.machine, submit);
  if (!failure) {
    batch_ = std::make_shared<SourceBatch>(context.config, context.memory, std::move(submit));
    failure = batch_->AllocateRows();
  }
  if (tag_.is_two_call != 0)
    context_.shards.BroadcastCommand(shard_command::SetCaller{id_, failure ? 0 : connection_});
  if (failure) Fail(std::move(*failure));
  MarkChanged();
}

void SourceTracker::AppendRows(ByteView rows) {
  if (batch_ == nullptr) return;
  if (std::optional<Failure> failure = batch_->AppendRows(rows)) return Fail(std::move(*failure));
  if (!batch_->HasAllRows()) return;
  MarkChanged();
  if (!IsStoring()) return;
  batch_.reset();
  context_.shards.BroadcastCommand(shard_command::CompleteSource{id_.call});
}

void SourceTracker::Start(Time worker_deadline) {
  const Job* job = context_.registry.jobs.FindJob(tag_.job);
  if (phase_ != Phase::kHeld || job == nullptr || !job->start) return;
  phase_ = Phase::kStarted;
  worker_deadline_ = worker_deadline;
  tag_.start_position = job->start->position;
  tag_.model_hash = HashModelId(job->start->model_id);
}

void SourceTracker::Drop() {
  is_dropped_ = true;
  Stop();
}

void SourceTracker::Fail(Failure failure) {
  if (phase_ == Phase::kStopped) return;
  failure_ = std::move(failure);
  Stop();
  MarkChanged();
}

void SourceTracker::Stop() {
  const Phase phase = std::exchange(phase_, Phase::kStopped);
  if (phase == Phase::kStopped) return;
  if (phase == Phase::kStoring) context_.store.AbandonResults(id_.call);
  context_.shards.BroadcastCommand(shard_command::DropSource{id_.call});
  has_sent_seal_ = false;
  batch_.reset();
}

void SourceTracker::HandleBarrier() {
  if (phase_ == Phase::kStopped || std::exchange(has_passed_barrier_, true)) return;
  if (const Job* job = context_.registry.jobs.FindJob(tag_.job))
    barrier_lost_ranks_ = MachineRanges(job->GetWorld() - job->GetCallRanks(tag_.index));
  context_.shards.BroadcastCommand(shard_command::PassBarrier{id_.call});
  MarkChanged();
}

void SourceTracker::HandleConnectionClosed(ConnectionId connection) {
  if (tag_.is_two_call != 0 && connection == connection_)
    context_.shards.BroadcastCommand(shard_command::SetCaller{id_, 0});
}

void SourceTracker::EndEpoch() {
  round_epoch_.reset();
  has_sent_seal_ = false;
  MarkChanged();
}

SourceState SourceTracker::GetState() const {
  if (is_dropped_) return {};
  if (failure_) return {.failure = failure_};
  SourceState state{.has_all_rows = batch_ == nullptr || batch_->HasAllRows()};
  if (std::ranges::any_of(shard_progress_, &SourceProgress::has_missed_barrier)) {
    return {.failure = Failure{FailureCode::kJoin,
                               fmt::format("rank {} has returned after the other ranks' dispatch; "
                                           "all ranks must continue from a common point",
                                           context_.machine)}};
  }
  state.are_tokens_finished = AreTokensFinished();
  for (const SourceProgress& progress : shard_progress_) {
    state.refused_count += progress.refused_count;
    state.digest += progress.digest;
  }
  state.is_delivered = tag_.is_two_call != 0 && state.has_all_rows && IsDelivered();
  // Until a shard has passed the barrier, it can still report that it lacked memory for a token.
  const bool awaits_barrier =
      tag_.is_two_call != 0 && barrier_shard_count_ < context_.shards.GetCount();
  if (!has_sent_seal_ || awaits_barrier) return state;
  const BackupState backup = context_.store.GetBackupState(id_.call);
  if (backup.is_confirmed) state.confirmed = backup.summary;
  return state;
}

bool SourceTracker::AreTokensFinished() const {
  return IsStoring() && batch_ == nullptr &&
         std::ranges::all_of(shard_progress_, &SourceProgress::are_tokens_finished);
}

bool SourceTracker::IsDelivered() const {
  if (has_passed_barrier_) return true;
  const Job* job = context_.registry.jobs.FindJob(tag_.job);
  return IsStoring() && job != nullptr &&
         std::ranges::all_of(shard_progress_, [&](const SourceProgress& progress) {
           return progress.are_tokens_finished ||
                  (progress.is_delivered && progress.epoch == round_epoch_ &&
                   progress.job_version == job->version);
         });
}

MachineSet SourceTracker::GetAwaitedHolders() const {
  return has_sent_seal_ ? context_.store.GetBackupState(id_.call).awaited_holders : MachineSet();
}

void SourceTracker::HandleEvent(std::size_t shard_index, const SourceProgress& progress) {
  shard_progress_[shard_index] = progress;
  MarkChanged();
}

void SourceTracker::HandleEvent(std::size_t /*shard_index*/,
                                const shard_event::SourceFailed& event) {
  const auto* answer = std::get_if<UnavailableSlots>(&event.cause);
  Fail(answer == nullptr ? std::get<Failure>(event.cause) : DescribeWorkerConflict(*answer));
}

void SourceTracker::HandleEvent(std::size_t /*shard_index*/,
                                const shard_event::BarrierPassed& /*event*/) {
  if (++barrier_shard_count_ < context_.shards.GetCount() || phase_ == Phase::kStopped) return;
  context_.send_to_client(connection_,
                          EncodeClientMessage(DispatchComplete{tag_.index, barrier_lost_ranks_}));
  MarkChanged();
}

Failure SourceTracker::DescribeWorkerConflict(const UnavailableSlots& answer) const {
  const MachineId host = answer.host;
  const ClientDescription& worker = context_.registry.workers.GetWorker(host).client;
  const Job* job = context_.registry.jobs.FindJob(tag_.job);
  const std::string model_key = job != nullptr && job->start ? job->start->model_id : "";
  if (answer.reason == UnavailableReason::kOwnerChanged && IsUnnamedModel(model_key)) {
    return {FailureCode::kOwnerChange,
            fmt::format("the worker of rank={} was replaced by one that may have other weights "
                        "({}); workers that connect with the same model_id fail no step",
                        host, worker.process)};
  }
  Failure failure = MakeModelMismatch(worker, "the job", model_key);
  failure.message.insert(0,
                         fmt::format("no replica can replace the worker of rank={}, since ", host));
  return failure;
}

bool SourceTracker::NeedsPoll() const {
  if (IsIdle()) return false;
  return IsStoring() ? !round_epoch_ || AreTokensFinished()
                     : batch_->HasFirstRows(context_.min_overlapped_bytes);
}

void SourceTracker::Poll() {
  if (!NeedsPoll()) return;
  if (!IsStoring()) OpenShardSources();
  if (!round_epoch_) BeginRound();
  if (AreTokensFinished()) SendSeal();
}

void SourceTracker::OpenShardSources() {
  const ShardSet& shards = context_.shards;
  const std::shared_ptr<const SourceBatch> batch = batch_;
  if (batch->HasAllRows()) batch_.reset();
  std::vector<std::vector<std::uint32_t>> token_indexes(shards.GetCount());
  const std::uint32_t row_count = batch->GetRoutedTokens().size();
  for (std::uint32_t row_index = 0; row_index < row_count; ++row_index) {
    token_indexes[shards.SelectShard(context_.machine, row_index, row_count)].push_back(
        batch->GetRoutedTokens()[row_index]);
  }
  phase_ = Phase::kStoring;
  if (tag_.IsDurable())
    context_.store.BeginResults({id_.call, client_, tag_.layer, batch->GetTokenCount(), row_count});
  for (std::size_t index = 0; index < shards.GetCount(); ++index) {
    shard_progress_.push_back({id_, token_indexes[index].empty()});
    if (token_indexes[index].empty()) continue;
    shards.GetChannel(index).SendCommand(
        shard_command::OpenSource{id_, tag_, connection_, batch, std::move(token_indexes[index]),
                                  worker_deadline_, batch->GetFirstMissingToken()});
  }
}

void SourceTracker::BeginRound() {
  const Epoch epoch = context_.registry.epoch;
  round_epoch_ = epoch;
  for (std::size_t index = 0; index < shard_progress_.size(); ++index) {
    if (shard_progress_[index].are_tokens_finished) continue;
    context_.shards.GetChannel(index).SendCommand(
        shard_command::BeginRound{id_.call, epoch, context_.store.GetBackupHolders(id_.call)});
  }
}

void SourceTracker::SendSeal() {
  if (!tag_.IsDurable()) {
    has_sent_seal_ = true;
    return MarkChanged();
  }
  const BackupState backup = context_.store.GetBackupState(id_.call);
  if (backup.failure || !backup.summary) {
    return Fail(backup.failure.value_or(
        Failure{FailureCode::kAbandoned,
                fmt::format("rank={} no longer has its results", context_.machine)}));
  }
  context_.send_to_client(
      connection_,
      EncodeClientMessage(Sealed{tag_.index, context_.registry.epoch, backup.summary->digest}));
  has_sent_seal_ = true;
  MarkChanged();
}

}  // namespace hulmesh
