#include "dataplane/exchange/exchange.h"

#include "dataplane/exchange/step.h"

namespace hulmesh {

Exchange::Exchange(const ClusterConfig& config, MachineId machine, const Registry& registry,
                   Router& router, Transport& transport, ResultWriter& store, ExchangeHost& host,
                   const Time& now)
    : context_(std::make_unique<ExchangeContext>(
          ExchangeContext{config, machine, registry, router, transport, store, host, now})),
      expert_host_(std::make_unique<ExpertHost>(*context_)) {
  transport.SetStepRecordHandler(this);
}

Exchange::~Exchange() { context_->transport.SetStepRecordHandler(nullptr); }

void Exchange::EndEpoch() {
  context_->is_serving = false;
  expert_host_->EndEpoch();
  for (const auto& [call, step] : steps_) {
    step->EndEpoch();
    ActivateSource(call, *step);
  }
}

void Exchange::BeginEpoch(const MachineSet& sources) { expert_host_->BeginEpoch(sources); }

void Exchange::SetAvoidedHosts(const MachineSet& hosts, const MachineSet& busy_hosts) {
  context_->avoided_hosts = hosts;
  context_->busy_hosts = busy_hosts;
}

void Exchange::SetComputeLoads(std::vector<ComputeLoad> loads) {
  context_->balancer.SetLoads(std::move(loads));
}

ComputeLoad Exchange::GetComputeLoad() const {
  return context_->compute_meter.GetLoad(context_->now);
}

ComputeLoad Exchange::SelectPublishedComputeLoad() {
  return context_->balancer.SelectPublishedLoad(
      GetComputeLoad(), context_->registry.placements.GetCurrent().placement, context_->now);
}

void Exchange::HandleOutcome(const Outcome& outcome) {
  context_->compute_meter.RecordStep(std::chrono::microseconds(outcome.timing.exchange));
  if (Step* step = FindStep(outcome.call)) step->HandleOutcome(outcome);
}

void Exchange::HandleRegistryChanged() {
  context_->compute_meter.EndSteps(context_->now);
  const JobTable& jobs = context_->registry.jobs;
  // A job's calls are decided in order.
  for (auto entry = steps_.begin(); entry != steps_.end();) {
    const CallId call = entry->first;
    if (jobs.IsDecided(call)) {
      active_steps_.erase(call);
      entry = steps_.erase(entry);
    } else {
      entry = steps_.upper_bound({call.job, UINT64_MAX});
    }
  }
  expert_host_->HandleRegistryChanged();
  for (const auto& [number, host] : context_->two_call_hosts) {
    steps_.at(host->GetCall())->HandleRegistryChanged();
  }
}

void Exchange::OpenSource(const CallId& call, ConnectionId connection, ClientId client,
                          Submit submit) {
  if (context_->registry.jobs.IsDecided(call)) return;
  Step& step = OpenStep(call);
  step.OpenSource(connection, client, std::move(submit));
  ActivateSource(call, step);
}

void Exchange::AppendRows(const CallId& call, ByteView rows) {
  if (Source* source = FindSource(call)) source->AppendRows(rows);
}

void Exchange::StartSource(const CallId& call, Time worker_deadline) {
  Source* source = FindSource(call);
  if (source == nullptr) return;
  source->Start(worker_deadline);
  ActivateSource(call, *FindStep(call));
}

void Exchange::DropSource(const CallId& call) {
  if (Step* step = FindStep(call)) step->DropSource();
}

void Exchange::HandleBarrier(const CallId& call) {
  if (Step* step = FindStep(call)) step->HandleBarrier();
}

void Exchange::HandleConnectionClosed(ConnectionId connection) {
  expert_host_->HandleConnectionClosed(connection);
  for (const auto& [call, step] : steps_) step->HandleConnectionClosed(connection);
}

SourceState Exchange::GetSourceState(const CallId& call) const {
  const Source* source = FindSource(call);
  return source == nullptr ? SourceState{} : source->GetState();
}

std::vector<CallId> Exchange::TakeChangedCalls() {
  CollectBackupChanges();
  std::vector<CallId> calls = std::exchange(context_->changed_calls, {});
  std::ranges::sort(calls);
  calls.erase(std::unique(calls.begin(), calls.end()), calls.end());
  std::erase_if(calls, [&](const CallId& call) {
    Step* step = FindStep(call);
    if (step != nullptr) ActivateSource(call, *step);  // A failed source must free its memory.
    return step == nullptr || step->FindSource() == nullptr;
  });
  return calls;
}

bool Exchange::HasChangedCalls() const { return !context_->changed_calls.empty(); }

CallWait Exchange::DescribeWait(const CallId& call) const {
  const Step* step = FindStep(call);
  return step == nullptr ? CallWait{} : step->DescribeWait();
}

void Exchange::SetWorker(ConnectionId connection) { expert_host_->SetWorker(connection); }

void Exchange::SetWorkerPaused(bool is_paused) { expert_host_->SetWorkerPaused(is_paused); }

void Exchange::HandleExpertReply(ConnectionId connection, const ExpertReply& reply) {
  if ((reply.request_id & TwoCallHost::kRequestIdFlag) == 0) {
    expert_host_->HandleReply(connection, reply);
    return;
  }
  const auto found = context_->two_call_hosts.find(TwoCallHost::GetHostNumber(reply.request_id));
  if (found != context_->two_call_hosts.end()) found->second->HandleReply(connection, reply);
}

void Exchange::HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply) {
  expert_host_->HandleExpertsLoaded(connection, reply);
}

void Exchange::HandleExpertCallsEnded(ConnectionId connection) {
  expert_host_->HandleExpertCallsEnded(connection);
}

bool Exchange::IsWorkerAvailable() const { return expert_host_->IsWorkerAvailable(); }

bool Exchange::IsWorkerBusy() const { return expert_host_->IsWorkerBusy(); }

ExpertLoadState Exchange::GetLoadState() const { return expert_host_->GetLoadState(); }

std::uint32_t Exchange::GetOldestPlacementVersion() const {
  PlacementVersion version = context_->registry.placements.GetCurrent().version;
  for (const auto& [call, step] : active_steps_) {
    version = std::min(version, step->FindSource()->GetPlacementVersion().value_or(version));
  }
  return version;
}

bool Exchange::UsesRetiringPlacement(JobId job) const {
  const PlacementVersion version = context_->registry.placements.GetCurrent().version;
  return std::ranges::any_of(active_steps_, [&](const auto& entry) {
    return entry.first.job == job &&
           entry.second->FindSource()->GetPlacementVersion().value_or(version) < version;
  });
}

void Exchange::Poll(bool is_serving) {
  context_->is_serving = is_serving;
  expert_host_->Poll();
  if (!is_serving) return;
  for (auto entry = active_steps_.begin(); entry != active_steps_.end();) {
    Step& step = *entry->second;
    step.PollSource();
    entry = step.FindSource()->IsIdle() ? active_steps_.erase(entry) : std::next(entry);
  }
}

Time Exchange::GetNextDeadline() const {
  Time deadline = expert_host_->GetNextDeadline();
  if (!context_->is_serving) return deadline;
  for (const auto& [call, step] : active_steps_) {
    deadline = std::min(deadline, step->FindSource()->GetNextDeadline());
  }
  return deadline;
}

bool Exchange::HasStepInFlight() const {
  return !active_steps_.empty() || context_->open_token_count > 0;
}

StepTelemetry Exchange::GetTelemetry(const CallId& call) const {
  const Step* step = FindStep(call);
  return step == nullptr ? StepTelemetry{} : step->GetTelemetry();
}

StepProgress Exchange::GetProgress() const {
  std::optional<StepProgress> first;
  for (const auto& [call, step] : active_steps_) {
    const std::optional<StepProgress> progress = step->FindSource()->GetProgress();
    if (progress && (!first || progress->remaining_time < first->remaining_time)) first = progress;
  }
  return first.value_or(StepProgress{});
}

std::size_t Exchange::GetOpenTokenCount() const { return context_->open_token_count; }

StepStream* Exchange::FindOrOpenStream(const StepTag& tag) {
  const CallId call = tag.GetCall();
  if (context_->registry.jobs.IsDecided(call)) return nullptr;
  return &OpenStep(call).OpenRelay(tag).GetStream();
}

void Exchange::HandleStepRecords(StepStream& stream, Port port,
                                 std::span<const ReceivedRecord> records) {
  Relay::GetOwner(stream).HandleRecords(port, records);
}

Step* Exchange::FindStep(const CallId& call) const {
  const auto found = steps_.find(call);
  return found == steps_.end() ? nullptr : found->second.get();
}

Source* Exchange::FindSource(const CallId& call) const {
  const Step* step = FindStep(call);
  return step == nullptr ? nullptr : step->FindSource();
}

Step& Exchange::OpenStep(const CallId& call) {
  std::unique_ptr<Step>& step = steps_[call];
  if (step == nullptr) step = std::make_unique<Step>(*context_, *expert_host_, call);
  return *step;
}

void Exchange::ActivateSource(const CallId& call, Step& step) {
  const Source* source = step.FindSource();
  if (source != nullptr && !source->IsIdle()) active_steps_.emplace(call, &step);
}

void Exchange::CollectBackupChanges() {
  for (const CallId& call : context_->store.TakeChangedCalls()) {
    Source* source = FindSource(call);
    if (source == nullptr) continue;
    context_->changed_calls.push_back(call);
    if (std::optional<Failure> failure = context_->store.GetBackupState(call).failure) {
      source->Fail(std::move(*failure));
    }
  }
}

}  // namespace hulmesh
