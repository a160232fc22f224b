#include "dataplane/exchange/expert_host.h"

#include "control/registry/replica_approval.h"
#include "dataplane/exchange/expert_messages.h"
#include "numeric/builtin_expert.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A job that has run without this machine's worker waits this long for a new one's experts.
constexpr Duration kReplacementLoadTimeout = std::chrono::seconds(1);
// A change of the placement waits this long for a paused worker that must load an expert.
constexpr auto kPausedLoadTimeout = std::chrono::seconds(10);

}  // namespace

void ExpertHost::SetWorker(ConnectionId connection) {
  if (connection == (worker_ ? worker_->connection : 0)) return;
  DetachWorker();
  if (connection == 0) return;
  const WorkerRecord& record = context_.registry.workers.GetWorker(context_.machine);
  worker_ = std::exchange(detached_worker_, std::nullopt);
  if (worker_ && worker_->connection == connection && worker_->client == record.client.id) {
    worker_->loader.RepeatRequest();
  } else {
    worker_ = Worker{connection, record.client.id};
  }
  worker_->change_position = record.change_position;
  worker_->attach_time = context_.now;
  has_had_worker_ = true;
  HandleRegistryChanged();
}

void ExpertHost::DetachWorker() {
  FailOpenRequests();
  pause_time_ = kNever;
  if (worker_) detached_worker_ = std::exchange(worker_, std::nullopt);
}

ExpertHost::Worker* ExpertHost::FindWorker(ConnectionId connection) {
  std::optional<Worker>& worker = worker_ ? worker_ : detached_worker_;
  return worker && worker->connection == connection ? &*worker : nullptr;
}

void ExpertHost::SetWorkerPaused(bool is_paused) {
  pause_time_ = is_paused ? std::min(pause_time_, context_.now) : kNever;
  if (is_paused) FailOpenRequests();
}

void ExpertHost::HandleConnectionClosed(ConnectionId connection) {
  if (FindWorker(connection) == nullptr) return;
  DetachWorker();
  detached_worker_.reset();
}

void ExpertHost::HandleRegistryChanged() {
  std::erase_if(attach_deadlines_, [&](const auto& entry) {
    return context_.registry.jobs.IsDecided({entry.first, UINT64_MAX}) || IsWorkerAvailable();
  });
  if (!worker_) return;
  const ClientDescription& client = context_.registry.workers.GetWorker(context_.machine).client;
  if (worker_->client != client.id) return DetachWorker();
  worker_->model_hash = HashModelId(client.model_id);
  if (worker_->loader.FollowPlacement(context_.registry.placements, context_.machine,
                                      context_.config.GetMachineCount())) {
    worker_->drop_request_id = first_request_id_ + requests_.size();
  }
  worker_->loader.FollowReplicas(context_.registry, context_.machine,
                                 context_.config.GetMachineCount());
}

ExpertHost::Request* ExpertHost::FindRequest(std::uint64_t request_id) {
  const std::uint64_t index = request_id - first_request_id_;  // Wraps for an earlier id.
  return index < requests_.size() && requests_[index].slots != 0 ? &requests_[index] : nullptr;
}

void ExpertHost::HandleReply(ConnectionId connection, const ExpertReply& reply) {
  Request* request = FindRequest(reply.request_id);
  if (!worker_ || worker_->connection != connection || request == nullptr) return;
  ValidateExpertReply(context_.config, reply, request->slots, /*allows_sum=*/false);
  if (!reply.is_model_changing) {
    context_.compute_meter.RecordRows(std::popcount(request->slots),
                                      Duration(reply.row_nanoseconds), context_.now);
  }
  AnswerRequest(*request, reply);
  DiscardClosedRequests();
}

void ExpertHost::AnswerRequest(Request& request, const ExpertReply& reply) {
  const Request answered = std::exchange(request, {});
  if (answered.relay != nullptr)
    return ApplyExpertReply(reply, *answered.relay, answered.handle, answered.slots);
  answered.kept_entry->second.request.SetReply(reply.failed_slots, reply.terms,
                                               reply.is_model_changing);
  const bool lacks_memory =
      MemoryReservation(context_.memory).UseBytes(reply.terms.size(), "kept terms").has_value();
  if (reply.failed_slots != 0 || lacks_memory) kept_entries_.erase(answered.kept_entry);
}

void ExpertHost::HandleExpertsLoaded(ConnectionId connection, const ExpertsLoaded& reply) {
  if (Worker* worker = FindWorker(connection)) worker->loader.HandleReply(reply);
}

void ExpertHost::HandleExpertCallsEnded(ConnectionId connection) {
  Worker* worker = FindWorker(connection);
  if (worker != nullptr && worker->awaited_reply_count > 0) --worker->awaited_reply_count;
}

bool ExpertHost::IsWorkerAvailable() const {
  return context_.config.expert_mode == ExpertMode::kBuiltin ||
         (worker_ && !IsPaused() && worker_->awaited_reply_count == 0 &&
          worker_->loader.HoldsCurrentExperts());
}

bool ExpertHost::IsWorkerBusy() const { return worker_ && !IsPaused() && !IsWorkerAvailable(); }

ExpertLoadState ExpertHost::GetLoadState() const {
  // The root must know that the worker is gone when it decides on the Switch.
  if (!worker_) return {!context_.registry.workers.GetWorker(context_.machine).is_attached};
  ExpertLoadState state = worker_->loader.GetState();
  if (IsWorkerAvailable() || context_.registry.placements.FindPrepared() == nullptr) return state;
  // Only the worker knows of a write that no step has used.
  const bool needs_approval = !FindCheckpointReceivers(context_.registry, context_.machine,
                                                       context_.config.GetMachineCount())
                                   .IsEmpty();
  if (IsLastPreparedHost()) {
    state.is_loaded = false;
  } else if (!worker_->loader.GainsExperts() && !needs_approval) {
    return {};
  }
  if (!state.is_loaded && pause_time_ <= context_.now - kPausedLoadTimeout)
    state.error = fmt::format("it has been silent for {} s", kPausedLoadTimeout.count());
  return state;
}

bool ExpertHost::IsLastPreparedHost() const {
  const PlacementTable& table = context_.registry.placements;
  const Placement& current = *table.GetCurrent().placement;
  const Placement& prepared = *table.FindPrepared()->placement;
  const auto is_serving = [&](MachineId host) {
    return host != context_.machine && context_.registry.members.Contains(host) &&
           !context_.avoided_hosts.Contains(host);
  };
  const PlacementRows rows = ListHostedExperts({{&current, &prepared}}, context_.machine,
                                               context_.config.GetMachineCount());
  for (int layer = 0; layer < std::ssize(rows); ++layer) {
    for (const ExpertId expert : rows[layer]) {
      const std::span<const MachineId> hosts = prepared.GetHosts(layer, expert);
      if (std::ranges::binary_search(hosts, context_.machine) &&
          std::ranges::none_of(hosts, is_serving) &&
          std::ranges::any_of(current.GetHosts(layer, expert), is_serving)) {
        return true;
      }
    }
  }
  return false;
}

void ExpertHost::RunExperts(const ExpertWork& work) {
  const bool is_builtin = context_.config.expert_mode == ExpertMode::kBuiltin;
  if (!is_builtin && RejectUnavailableWork(work)) return;
  thread_local std::vector<SlotAssignment> buffer;
  const ExpertWork new_work =
      kept_entries_.empty() ? work : SelectSlots(work, ~AttachToKeptRequests(work), buffer);
  if (new_work.slots.empty()) return;
  return is_builtin ? RunBuiltinExperts(new_work) : SendRequest(new_work);
}

bool ExpertHost::RejectUnavailableWork(const ExpertWork& work) {
  const StepTag& tag = work.relay->GetTag();
  const SlotMask slots = GetSlotMask(work.slots);
  const std::optional<UnavailableReason> reason = FindUnavailableReason(tag);
  if (reason == UnavailableReason::kNoWorker)
    attach_deadlines_.try_emplace(tag.GetCall().job, context_.now + kWorkerStartTimeout);
  if (reason || !worker_) {
    work.relay->AddUnavailableSlots(work.handle, slots, slots,
                                    reason.value_or(UnavailableReason::kNoWorker));
    return true;
  }
  if (const SlotMask unconfirmed_slots = FindUnconfirmedSlots(*worker_, work)) {
    work.relay->AddUnavailableSlots(work.handle, slots, unconfirmed_slots,
                                    SelectUnconfirmedReason(*worker_, tag));
    return true;
  }
  return false;
}

SlotMask ExpertHost::AttachToKeptRequests(const ExpertWork& work) {
  const StepTag& tag = work.relay->GetTag();
  SlotMask slots = 0;
  auto [entry, end] = kept_entries_.equal_range({tag.GetCall(), work.source, work.token_index});
  for (; entry != end; ++entry) {
    if (entry->second.tag == tag) slots |= entry->second.request.AddAttempt(work);
  }
  return slots;
}

void ExpertHost::OpenRequest(const ExpertWork& work) {
  requests_.push_back(
      {work.relay, work.handle, GetSlotMask(work.slots), work.source, work.token_index});
}

void ExpertHost::SendRequest(const ExpertWork& work) {
  context_.host.SendToClient(worker_.value().connection,
                             EncodeExpertRequest(first_request_id_ + requests_.size(), work));
  OpenRequest(work);
  batcher_.AddRequest(work.source, work.relay->GetTag().GetCall(), work.slots, work.row.size(),
                      context_.now);
}

Delivery ExpertHost::SelectConfirmedSlots(ClientId client, const ExpertWork& work) {
  // The log either attaches the client soon, or records that its rank is lost.
  if (!worker_ || worker_->client != client) return {};
  const SlotMask slots = FindUnconfirmedSlots(*worker_, work);
  const bool has_failed = slots != 0 && SelectUnconfirmedReason(*worker_, work.relay->GetTag()) !=
                                            UnavailableReason::kStarting;
  return {GetSlotMask(work.slots) & ~slots, has_failed ? slots : 0};
}

SlotMask ExpertHost::FindUnconfirmedSlots(const Worker& worker, const ExpertWork& work) {
  SlotMask slots = 0;
  for (const SlotAssignment& slot : work.slots) {
    if (!worker.loader.IsConfirmed(work.relay->GetTag().layer, slot.expert))
      slots |= 1U << slot.slot;
  }
  return slots;
}

UnavailableReason ExpertHost::SelectUnconfirmedReason(const Worker& worker, const StepTag& tag) {
  if (!worker.loader.IsLoading()) return UnavailableReason::kFailed;
  const JobId job = tag.job;
  if (context_.registry.workers.GetWorker(context_.machine).detach_position > tag.start_position)
    attach_deadlines_[job] = Time::min();
  const auto deadline = attach_deadlines_.find(job);
  const bool is_late = deadline != attach_deadlines_.end() &&
                       deadline->second < worker.attach_time &&
                       context_.now >= worker.attach_time + kReplacementLoadTimeout;
  return is_late ? UnavailableReason::kNoWorker : UnavailableReason::kStarting;
}

void ExpertHost::RunBuiltinExperts(const ExpertWork& work) {
  const ClusterConfig& config = context_.config;
  const StepTag& tag = work.relay->GetTag();
  thread_local Bytes terms;
  terms.resize(std::max(terms.size(), work.slots.size() * config.GetResultRowBytes()));
  std::uint8_t* term = terms.data();
  for (const SlotAssignment& slot : work.slots) {
    RunBuiltinExpert(tag.layer, slot.expert, tag.dtype, work.row.data(), config.hidden_size, term);
    ComputeTerm(slot.weight, term, config.hidden_size, term);
    term += config.GetResultRowBytes();
  }
  if (config.expert_row_time == Duration{}) {
    work.relay->AddTerms(work.handle, GetSlotMask(work.slots), {terms.data(), term});
    return;
  }
  // The emulated device computes one row at a time, and uses no CPU.
  const Time start_time =
      std::max(context_.now, delayed_terms_.empty() ? Time{} : delayed_terms_.back().ready_time);
  delayed_terms_.push_back({start_time + std::ssize(work.slots) * config.expert_row_time,
                            first_request_id_ + requests_.size(),
                            {terms.data(), term}});
  OpenRequest(work);
}

void ExpertHost::ReleaseDelayedTerms() {
  for (; !delayed_terms_.empty() && delayed_terms_.front().ready_time <= context_.now;
       delayed_terms_.pop_front()) {
    Request* request = FindRequest(delayed_terms_.front().request_id);
    if (request == nullptr) continue;
    context_.compute_meter.RecordRows(std::popcount(request->slots),
                                      context_.config.expert_row_time, context_.now);
    AnswerRequest(*request, {.terms = delayed_terms_.front().terms});
    DiscardClosedRequests();
  }
}

std::optional<UnavailableReason> ExpertHost::FindUnavailableReason(const StepTag& tag) const {
  const Registry& registry = context_.registry;
  // A token can overtake the log entry that attaches the worker.
  const bool is_log_behind = registry.position < tag.start_position;
  // The missing entries may have evicted this machine, and so detached the worker.
  if (is_log_behind && !context_.is_serving) return UnavailableReason::kStarting;
  // A job that started while the log had the worker detached would also accept its successor.
  const bool is_attached = registry.workers.GetWorker(context_.machine).is_attached;
  if (!worker_ || !is_attached) {
    const bool awaits_reconnection = !has_had_worker_ && is_attached;
    if (is_log_behind || awaits_reconnection) return UnavailableReason::kStarting;
    return UnavailableReason::kNoWorker;
  }
  if (IsPaused()) return UnavailableReason::kFailed;
  if (worker_->model_hash != tag.model_hash)
    return is_log_behind ? UnavailableReason::kStarting : UnavailableReason::kOtherModel;
  if (worker_->change_position > tag.start_position) return UnavailableReason::kOwnerChanged;
  return std::nullopt;
}

bool ExpertHost::HasOpenRequests(const Relay& relay) const {
  return std::ranges::find(requests_, &relay, &Request::relay) != requests_.end() ||
         std::ranges::any_of(kept_entries_, [&](const auto& entry) {
           return entry.second.request.IsAwaitedBy(relay);
         });
}

void ExpertHost::EndEpoch() {
  for (auto& [key, entry] : kept_entries_) entry.request.ClearAttempts();
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    Request& request = requests_[index];
    if (request.relay == nullptr) continue;
    const StepTag& tag = std::exchange(request.relay, nullptr)->GetTag();
    request.kept_entry = kept_entries_.insert(
        {{tag.GetCall(), request.source, request.token_index},
         {tag, first_request_id_ + index, {request.slots, context_.config.GetResultRowBytes()}}});
  }
}

void ExpertHost::BeginEpoch(const MachineSet& sources) {
  for (auto entry = kept_entries_.begin(); entry != kept_entries_.end();) {
    entry = sources.Contains(std::get<MachineId>(entry->first)) ? std::next(entry)
                                                                : CancelKeptRequest(entry);
  }
}

void ExpertHost::CancelKeptRequests(const CallId& call) {
  auto entry = kept_entries_.lower_bound({call, 0, 0});
  while (entry != kept_entries_.end() && std::get<CallId>(entry->first) == call)
    entry = CancelKeptRequest(entry);
}

ExpertHost::KeptEntries::iterator ExpertHost::CancelKeptRequest(KeptEntries::iterator entry) {
  if (Request* request = FindRequest(entry->second.request_id)) {
    *request = {};
    cancelled_ids_.Insert(entry->second.request_id);
    DiscardClosedRequests();
  }
  return kept_entries_.erase(entry);
}

void ExpertHost::CancelRequests(const Relay& relay) {
  if (relay.GetOpenTokenCount() == 0) return;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (requests_[index].relay != &relay) continue;
    requests_[index] = {};
    cancelled_ids_.Insert(first_request_id_ + index);
  }
  DiscardClosedRequests();
}

void ExpertHost::StopCancelledWork() {
  const RangeSet request_ids = std::exchange(cancelled_ids_, {});
  const bool needs_reply = std::exchange(has_timeout_, false);
  if (worker_) {
    worker_->awaited_reply_count += needs_reply ? 1 : 0;
    context_.host.SendToClient(worker_->connection,
                               EncodeClientMessage(RequestsCancelled{request_ids, needs_reply}));
  }
  // The emulated device skips the rows too.
  Time previous_time = context_.now;
  Duration saved_time{};
  for (DelayedTerms& terms : delayed_terms_) {
    const Duration duration = std::max(terms.ready_time - previous_time, Duration{});
    previous_time += duration;
    if (request_ids.Contains(terms.request_id)) saved_time += duration;
    terms.ready_time -= saved_time;
  }
}

bool ExpertHost::HasPendingLoad() const {
  return worker_ && first_request_id_ >= worker_->drop_request_id && worker_->loader.HasRequest();
}

Time ExpertHost::GetNextDeadline() const {
  if (HasPendingLoad() || !cancelled_ids_.IsEmpty()) return context_.now;
  return delayed_terms_.empty() ? batcher_.GetDeadline() : delayed_terms_.front().ready_time;
}

void ExpertHost::Poll() {
  if (!cancelled_ids_.IsEmpty()) StopCancelledWork();
  ReleaseDelayedTerms();
  if (context_.now >= batcher_.GetDeadline()) {
    context_.host.SendToClient(worker_ ? worker_->connection : 0,
                               EncodeClientMessage(batcher_.EndBatch()));
  }
  if (!worker_ || !HasPendingLoad()) return;
  context_.host.SendToClient(worker_->connection,
                             EncodeClientMessage(worker_->loader.TakeRequest()));
}

void ExpertHost::FailOpenRequests() {
  for (Request& request : requests_) {
    if (request.slots != 0) AnswerRequest(request, {.failed_slots = request.slots});
  }
  kept_entries_.clear();
  DiscardClosedRequests();
}

void ExpertHost::DiscardClosedRequests() {
  for (; !requests_.empty() && requests_.front().slots == 0; ++first_request_id_) {
    requests_.pop_front();
  }
}

}  // namespace hulmesh
