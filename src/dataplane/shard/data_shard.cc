#include "dataplane/shard/data_shard.h"

namespace hulmesh {
namespace {

// A step with a relay, its stream and a bucket in a link queue. Measurements:
// journal/memory-bounds.md.
constexpr std::size_t kStepBytes = 1 << 10;

}  // namespace

DataShard::DataShard(ShardContext context) : context_(std::move(context)) {
  context_.transport.SetStepRecordHandler(this);
}

DataShard::~DataShard() { context_.transport.SetStepRecordHandler(nullptr); }

void DataShard::ApplyCommand(ShardCommand command) {
  std::visit([this]<typename Command>(Command& content) { Apply(std::move(content)); }, command);
}

void DataShard::Apply(shard_command::InstallSnapshot command) {
  const std::shared_ptr<const ForwardingSnapshot> previous =
      std::exchange(context_.snapshot, std::move(command.snapshot));
  const ForwardingSnapshot& snapshot = *context_.snapshot;
  if (previous == nullptr || previous->hosts != snapshot.hosts)
    context_.balancer.SetLoads(snapshot.hosts->compute_loads);
  may_use_old_placement_ |= previous != nullptr && previous->placement != snapshot.placement;
  CloseDecidedSteps();
  if (snapshot.is_serving && context_.earlier_open_token_count > 0) CloseAbandonedRelays();
  expert_host_.HandleSnapshotChanged(previous == nullptr ? snapshot.worker : previous->worker);
  for (const auto& [number, step] : two_call_steps_.steps) step->HandleSnapshotChanged();
  if (previous == nullptr) return;
  if (previous->hosts->busy_hosts != snapshot.hosts->busy_hosts) {
    for (const auto& [call, source] : active_sources_.GetSources())
      source->HandleBusyHostsChanged();
  }
  if (previous->links == snapshot.links) return;
  for (const auto& [call, source] : active_sources_.GetSources()) source->HandleLinksChanged();
}

// A job's calls are decided in order.
void DataShard::CloseDecidedSteps() {
  for (auto entry = steps_.begin(); entry != steps_.end();) {
    const CallId call = entry->first;
    if (context_.snapshot->IsDecided(call)) {
      active_sources_.RemoveSource(call);
      entry = steps_.erase(entry);
    } else {
      entry = steps_.upper_bound({call.job, UINT64_MAX});
    }
  }
  std::erase_if(first_open_indexes_, [&](const auto& entry) {
    return context_.snapshot->IsDecided({entry.first, UINT64_MAX});
  });
}

void DataShard::CloseEarlierCalls(const CallId& first_open_call) {
  CallIndex& index = first_open_indexes_[first_open_call.job];
  if (first_open_call.index <= index) return;
  const CallId first{first_open_call.job, std::exchange(index, first_open_call.index)};
  active_sources_.RemoveSources(first, first_open_call);
  steps_.erase(steps_.lower_bound(first), steps_.lower_bound(first_open_call));
}

void DataShard::CloseEarlierCalls(const StepTag& tag) {
  if (!tag.IsDurable() && tag.index >= tag.open_call_count)
    CloseEarlierCalls(CallId{tag.job, CallIndex{tag.index} + 1 - tag.open_call_count});
}

void DataShard::Apply(const shard_command::CloseCalls& command) {
  for (const CallId& call : command.first_open_calls) CloseEarlierCalls(call);
}

// A call whose ranks are all lost may never be decided. The log of a serving machine has the ranks
// that sent tokens in earlier epochs.
void DataShard::CloseAbandonedRelays() {
  for (const auto& [call, step] : steps_) {
    const JobSnapshot* job = context_.snapshot->FindJob(call.job);
    if (job != nullptr && job->GetCallRanks(call.index).IsEmpty()) step->CloseEarlierRelays();
  }
}

void DataShard::Apply(shard_command::EndEpoch /*command*/) {
  expert_host_.EndEpoch();
  for (const auto& [call, step] : steps_) step->EndEpoch();
}

void DataShard::Apply(const shard_command::RetainSources& command) {
  expert_host_.RetainSources(command.sources);
}

void DataShard::Apply(const shard_command::SetCaller& command) {
  if (Step* step = FindOrOpenStep(command.source.call)) step->SetCaller(command);
}

void DataShard::Apply(shard_command::OpenSource command) {
  const CallId call = command.source.call;
  CloseEarlierCalls(command.tag);
  if (Step* step = FindOrOpenStep(call))
    active_sources_.AddSource(
        call, step->OpenSource(std::move(command), active_sources_.OpenWindow(call.job)));
}

void DataShard::Apply(shard_command::CompleteSource command) {
  if (Source* source = active_sources_.FindSource(command.call)) source->HandleAllRows();
}

void DataShard::Apply(shard_command::BeginRound command) {
  Source* const source = active_sources_.FindSource(command.call);
  if (source == nullptr) return;
  StepTag tag = source->GetTag();
  tag.epoch = command.epoch;
  Relay& relay = FindStep(command.call)->OpenRelay(tag);
  source->BeginRound(relay, std::move(command));
}

void DataShard::Apply(shard_command::DropSource command) {
  active_sources_.RemoveSource(command.call);
  if (Step* step = FindStep(command.call)) step->DropSource();
}

void DataShard::Apply(shard_command::PassBarrier command) {
  if (Step* step = FindStep(command.call)) step->PassBarrier();
}

void DataShard::Apply(shard_command::HandleTimeout command) {
  const Step* step = FindStep(command.call);
  if (step != nullptr && step->HasOpenWorkerRequests()) expert_host_.HandleTimeout();
}

void DataShard::Apply(shard_command::InspectCall command) {
  shard_event::CallInspected event{command.request_id};
  if (const Step* step = FindStep(command.call); step != nullptr && command.needs_wait) {
    event.wait = step->DescribeWait();
  } else if (step != nullptr) {
    event.telemetry = step->GetTelemetry();
  }
  context_.events.emplace_back(std::move(event));
}

// Tokens move to a newer placement only when their source ends or gets a command.
bool DataShard::HasUrgentEvents() const {
  return !context_.events.empty() || !context_.changed_calls.empty() ||
         expert_host_.GetDrainedWithdrawalCount() != reported_status_.drained_withdrawal_count ||
         context_.snapshot->worker_version != reported_status_.worker_version ||
         expert_host_.GetBusyWorker() != reported_status_.busy_worker ||
         expert_host_.IsWorkerAbandoned() != reported_status_.is_worker_abandoned ||
         expert_host_.IsWorkerUnresponsive() != reported_status_.is_worker_unresponsive ||
         (active_sources_.GetSources().empty() &&
          context_.snapshot->placement->version != reported_status_.oldest_placement_version);
}

void DataShard::TakeEvents(std::vector<ShardEvent>& events) {
  expert_host_.RecordWaitTime();
  if (context_.computed_rows.row_count > 0 ||
      context_.computed_rows.wait_time >= kMinLoadWindowTime)
    events.emplace_back(std::exchange(context_.computed_rows, {}));
  std::ranges::move(context_.events, std::back_inserter(events));
  context_.events.clear();
  std::vector<CallId>& calls = context_.changed_calls;
  std::ranges::sort(calls);
  calls.erase(std::unique(calls.begin(), calls.end()), calls.end());
  for (const CallId& call : calls) {
    const Step* step = FindStep(call);
    if (const Source* source = step == nullptr ? nullptr : step->FindSource())
      events.emplace_back(source->DescribeProgress());
  }
  calls.clear();
  if (shard_event::ShardStatus status = MakeStatus(); status != reported_status_) {
    reported_status_ = status;
    events.emplace_back(std::move(status));
  }
}

shard_event::ShardStatus DataShard::MakeStatus() {
  const PlacementVersion current_version = context_.snapshot->placement->version;
  shard_event::ShardStatus status{
      .oldest_placement_version = current_version,
      .worker_version = context_.snapshot->worker_version,
      .drained_withdrawal_count = expert_host_.GetDrainedWithdrawalCount(),
      .busy_worker = expert_host_.GetBusyWorker(),
      .is_worker_abandoned = expert_host_.IsWorkerAbandoned(),
      .is_worker_unresponsive = expert_host_.IsWorkerUnresponsive(),
      .has_step_in_flight = HasStepInFlight()};
  if (!may_use_old_placement_) return status;
  for (const auto& [call, source] : active_sources_.GetSources()) {
    const PlacementVersion version = source->GetPlacementVersion().value_or(current_version);
    if (version >= current_version) continue;
    status.oldest_placement_version = std::min(status.oldest_placement_version, version);
    status.retiring_jobs.push_back(call.job);
  }
  may_use_old_placement_ = !status.retiring_jobs.empty();
  return status;
}

void DataShard::HandleExpertReply(ConnectionId connection, const ExpertReply& reply) {
  if ((reply.request_id & ShardContext::kTwoCallRequestFlag) == 0)
    return expert_host_.HandleReply(connection, reply);
  const auto found = two_call_steps_.steps.find(TwoCallHost::GetHostNumber(reply.request_id));
  if (found != two_call_steps_.steps.end()) found->second->HandleCallerReply(connection, reply);
}

void DataShard::HandleExpertCallsEnded(ConnectionId connection) {
  expert_host_.HandleExpertCallsEnded(connection);
}

bool DataShard::HasRowSpace(std::size_t byte_count) {
  return row_limit_.IsBelowMinimum(byte_count) ||
         row_limit_.HasSpace(context_.transport.GetRowByteCount());
}

bool DataShard::HasStepSpace() {
  const std::size_t count_bytes = context_.config.expert_count * sizeof(std::uint32_t);
  return step_limit_.HasSpace(steps_.size() * (kStepBytes + count_bytes));
}

// Waiting for an eighth more steps keeps the time of the searches linear.
void DataShard::CloseIdleSteps() {
  kept_step_count_ = std::min(kept_step_count_, steps_.size());
  if (steps_.size() <= kept_step_count_ + kept_step_count_ / 8 || HasStepSpace()) return;
  std::erase_if(steps_, [](const auto& entry) { return entry.second->IsIdle(); });
  kept_step_count_ = steps_.size();
}

void DataShard::Poll() {
  CloseIdleSteps();
  expert_host_.Poll();
  active_sources_.Poll();
}

Time DataShard::GetNextDeadline() const {
  return std::min(expert_host_.GetNextDeadline(), active_sources_.GetNextDeadline());
}

bool DataShard::HasStepInFlight() const {
  return !active_sources_.GetSources().empty() || context_.open_token_count > 0;
}

// The relays of the other epochs are closed, or were those of another process. A new one would take
// their answers for its own entries.
StepStream* DataShard::FindOrOpenStream(const StepTag& tag) {
  const Transport& transport = context_.transport;
  if (tag.epoch < transport.GetAdmissionEpoch() || tag.epoch > transport.GetEpoch()) return nullptr;
  CloseEarlierCalls(tag);
  Step* step = FindOrOpenStep(tag.GetCall());
  if (step == nullptr || tag.epoch < step->GetOldestEpoch()) return nullptr;
  Relay& relay = step->OpenRelay(tag);
  // Without memory, only a job's first unfinished call passes, and the others become idle.
  const auto awaits_earlier_call = [&] {
    return std::any_of(steps_.lower_bound({tag.job, 0}), steps_.find(tag.GetCall()),
                       [](const auto& entry) { return entry.second->HasOpenTokens(); });
  };
  relay.SetDropsRows(tag.is_two_call == 0 && step->FindSource() == nullptr && !HasStepSpace() &&
                     awaits_earlier_call());
  return &relay.GetStream();
}

void DataShard::HandleStepRecords(StepStream& stream, Port port,
                                  std::span<const ReceivedRecord> records) {
  Relay::GetOwner(stream).HandleRecords(port, records);
}

Step* DataShard::FindStep(const CallId& call) const {
  const auto found = steps_.find(call);
  return found == steps_.end() ? nullptr : found->second.get();
}

Step* DataShard::FindOrOpenStep(const CallId& call) {
  if (context_.snapshot->IsDecided(call)) return nullptr;
  const auto first_open = first_open_indexes_.find(call.job);
  if (first_open != first_open_indexes_.end() && call.index < first_open->second) return nullptr;
  std::unique_ptr<Step>& step = steps_[call];
  if (step == nullptr) step = std::make_unique<Step>(context_, expert_host_, two_call_steps_, call);
  return step.get();
}

}  // namespace hulmesh
