#include "dataplane/expert/expert_host.h"

#include <utility>

#include "dataplane/expert/expert_messages.h"
#include "numeric/builtin_expert.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A job that has run without this machine's worker waits this long for a new one's experts.
constexpr Duration kReplacementLoadTimeout = std::chrono::seconds(1);
// A request's entry, and the head of its message.
constexpr std::size_t kRequestStateBytes = 96;

}  // namespace

void ExpertHost::HandleSnapshotChanged(const WorkerSnapshot& previous_worker) {
  const WorkerSnapshot& worker = GetWorker();
  if (worker.connection != 0 &&
      std::exchange(latest_connection_, worker.connection) != worker.connection) {
    awaited_reply_count_ = busy_reply_count_ = 0;
    monitor_ = {};
  }
  if (worker.withdrawal_count != previous_worker.withdrawal_count)
    withdrawal_request_id_ = first_request_id_ + requests_.size();
  if (worker.connection != previous_worker.connection || worker.is_paused) FailOpenRequests();
  DiscardClosedRequests();
  const bool is_available = worker.connection != 0 && !worker.is_paused &&
                            worker.holds_current_experts && GetBusyWorker() == 0;
  std::erase_if(attach_deadlines_, [&](const auto& entry) {
    return is_available || context_.snapshot->IsDecided({entry.first, UINT64_MAX});
  });
}

ExpertHost::Request* ExpertHost::FindRequest(std::uint64_t request_id) {
  const std::uint64_t index = request_id - first_request_id_;  // Wraps for an earlier id.
  return index < requests_.size() && requests_[index].slots != 0 ? &requests_[index] : nullptr;
}

void ExpertHost::HandleReply(ConnectionId connection, const ExpertReply& reply) {
  Request* request = FindRequest(reply.request_id);
  if (GetWorker().connection != connection) return;
  if (request == nullptr) return monitor_.HandleProgress(requests_.size(), context_.now);
  ValidateExpertReply(context_.config, reply, request->slots, /*allows_sum=*/false);
  context_.are_calls_cheap = reply.are_calls_cheap;
  const int row_count = std::popcount(request->slots);
  if (!reply.is_model_changing && !reply.lacks_memory)
    context_.RecordComputedRows(row_count, row_count * Duration(reply.row_nanoseconds));
  AnswerRequest(*request, reply);
  DiscardClosedRequests();
  monitor_.HandleReply(requests_.size(), context_.now);
}

void ExpertHost::AnswerRequest(Request& request, const ExpertReply& reply) {
  const Request answered = CloseRequest(request);
  if (answered.relay != nullptr)
    return ApplyExpertReply(reply, *answered.relay, answered.handle, answered.slots);
  answered.retained_entry->second.request.SetReply(reply);
  const bool lacks_memory =
      MemoryReservation(context_.memory).UseBytes(reply.terms.size(), "retained terms").has_value();
  if (reply.failed_slots != 0 || lacks_memory) retained_entries_.erase(answered.retained_entry);
}

void ExpertHost::HandleExpertCallsEnded(ConnectionId connection) {
  if (connection != latest_connection_ || awaited_reply_count_ == 0) return;
  --awaited_reply_count_;
  busy_reply_count_ = std::max(busy_reply_count_ - 1, 0);
  monitor_.HandleProgress(requests_.size(), context_.now);
}

void ExpertHost::RunExperts(const ExpertWork& work) {
  const bool is_builtin = context_.config.expert_mode == ExpertMode::kBuiltin;
  if (!is_builtin && RejectUnavailableWork(work)) return;
  thread_local std::vector<SlotAssignment> buffer;
  const ExpertWork new_work =
      retained_entries_.empty() ? work : SelectSlots(work, ~AttachToRetainedRequests(work), buffer);
  if (new_work.slots.empty()) return;
  if (!HasRequestSpace(work.relay->GetTag().job)) {
    const SlotMask slots = GetSlotMask(new_work.slots);
    return work.relay->AddUnavailableSlots(work.handle, slots, slots,
                                           UnavailableReason::kRowDropped);
  }
  return is_builtin ? RunBuiltinExperts(new_work) : SendRequest(new_work);
}

// The row may wait for space in the worker's ring, and the term for its link. The slots of one
// token of each job always fit, and each job can use an equal share of the limit.
bool ExpertHost::HasRequestSpace(JobId job) {
  const std::size_t slot_bytes = 2 * context_.config.GetResultRowBytes() + kRequestStateBytes;
  if (request_limit_.HasSpace(open_slot_count_ * slot_bytes)) return true;
  const auto found = job_slot_counts_.find(job);
  return found == job_slot_counts_.end() || std::cmp_less(found->second, context_.config.top_k) ||
         request_limit_.HasSpace(found->second * slot_bytes * job_slot_counts_.size());
}

bool ExpertHost::RejectUnavailableWork(const ExpertWork& work) {
  const StepTag& tag = work.relay->GetTag();
  const SlotMask slots = GetSlotMask(work.slots);
  const std::optional<UnavailableReason> reason = FindUnavailableReason(tag);
  if (reason == UnavailableReason::kNoWorker)
    attach_deadlines_.try_emplace(tag.GetCall().job, context_.now + kWorkerStartTimeout);
  if (reason) {
    work.relay->AddUnavailableSlots(work.handle, slots, slots, *reason);
    return true;
  }
  if (const SlotMask unconfirmed_slots = FindUnconfirmedSlots(work)) {
    work.relay->AddUnavailableSlots(work.handle, slots, unconfirmed_slots,
                                    SelectUnconfirmedReason(tag));
    return true;
  }
  return false;
}

SlotMask ExpertHost::AttachToRetainedRequests(const ExpertWork& work) {
  const StepTag tag = work.relay->GetTag().RemoveEpoch();
  SlotMask slots = 0;
  auto [entry, end] = retained_entries_.equal_range({tag.GetCall(), work.source, work.token_index});
  std::vector<SlotAssignment> buffer;
  // Several attempts of a token can each have left a request for the same slot.
  for (; entry != end; ++entry) {
    if (entry->second.tag == tag)
      slots |= entry->second.request.AddAttempt(SelectSlots(work, ~slots, buffer));
  }
  return slots;
}

void ExpertHost::OpenRequest(const ExpertWork& work) {
  requests_.push_back({work.relay, work.handle, GetSlotMask(work.slots), work.source,
                       work.token_index, work.relay->GetTag().job});
  open_slot_count_ += std::popcount(requests_.back().slots);
  job_slot_counts_[requests_.back().job] += std::popcount(requests_.back().slots);
}

ExpertHost::Request ExpertHost::CloseRequest(Request& request) {
  open_slot_count_ -= std::popcount(request.slots);
  if ((job_slot_counts_[request.job] -= std::popcount(request.slots)) == 0)
    job_slot_counts_.erase(request.job);
  return std::exchange(request, {});
}

void ExpertHost::SendRequest(const ExpertWork& work) {
  SendToWorker(EncodeRequestHead(first_request_id_ + requests_.size(), work), work.row);
  OpenRequest(work);
  monitor_.HandleRequest(requests_.size(), context_.now);
  has_new_requests_ = true;
}

Delivery ExpertHost::SelectConfirmedSlots(ClientId client, const ExpertWork& work) {
  // The log either attaches the client soon, or records that its rank is lost.
  if (GetWorker().connection == 0 || GetWorker().client != client) return {};
  const SlotMask slots = FindUnconfirmedSlots(work);
  const bool has_failed =
      slots != 0 && SelectUnconfirmedReason(work.relay->GetTag()) != UnavailableReason::kStarting;
  return {GetSlotMask(work.slots) & ~slots, has_failed ? slots : 0};
}

SlotMask ExpertHost::FindUnconfirmedSlots(const ExpertWork& work) const {
  SlotMask slots = 0;
  for (const SlotAssignment& slot : work.slots) {
    if (!ContainsExpert(*GetWorker().confirmed_experts, work.relay->GetTag().layer, slot.expert))
      slots |= 1U << slot.slot;
  }
  return slots;
}

UnavailableReason ExpertHost::SelectUnconfirmedReason(const StepTag& tag) {
  const WorkerSnapshot& worker = GetWorker();
  if (!worker.is_loading) return UnavailableReason::kFailed;
  const JobId job = tag.job;
  // A job that has run while this machine or its worker was absent has had refusals from it.
  const JobSnapshot* job_state = context_.snapshot->FindJob(job);
  const LogPosition first_start_position = std::min<LogPosition>(
      tag.start_position, job_state == nullptr ? UINT64_MAX : job_state->first_start_position);
  if (std::max(worker.detach_position, context_.snapshot->admission_position) >
      first_start_position)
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
  const RowSummary row = SummarizeRow(tag.dtype, work.row.data(), config.hidden_size);
  const auto compute_term = [&](const SlotAssignment& slot, std::uint8_t* term) {
    ComputeBuiltinTerm(tag.layer, slot.expert, slot.weight, row, config.hidden_size, term);
  };
  if (config.expert_row_time == Duration{}) {
    for (const SlotAssignment& slot : work.slots)
      compute_term(slot, work.relay->AllocateTerm(work.handle));
    return work.relay->AddAllocatedTerms(work.handle, GetSlotMask(work.slots));
  }
  Bytes terms(work.slots.size() * config.GetResultRowBytes());
  for (std::size_t index = 0; index < work.slots.size(); ++index)
    compute_term(work.slots[index], &terms[index * config.GetResultRowBytes()]);
  // The emulated device computes one row at a time, and uses no CPU. The shards share it equally.
  const Time start_time =
      std::max(context_.now, delayed_terms_.empty() ? Time{} : delayed_terms_.back().ready_time);
  delayed_terms_.push_back(
      {start_time + std::ssize(work.slots) * config.expert_row_time * context_.sharing_count,
       first_request_id_ + requests_.size(), std::move(terms)});
  OpenRequest(work);
}

void ExpertHost::ReleaseDelayedTerms() {
  for (; !delayed_terms_.empty() && delayed_terms_.front().ready_time <= context_.now;
       delayed_terms_.pop_front()) {
    Request* request = FindRequest(delayed_terms_.front().request_id);
    if (request == nullptr) continue;
    const int row_count = std::popcount(request->slots);
    context_.RecordComputedRows(row_count, row_count * context_.config.expert_row_time);
    AnswerRequest(*request, {.terms = delayed_terms_.front().terms});
    DiscardClosedRequests();
  }
}

std::optional<UnavailableReason> ExpertHost::FindUnavailableReason(const StepTag& tag) const {
  const WorkerSnapshot& worker = GetWorker();
  // A token can overtake the log entry that attaches the worker.
  const bool is_log_behind = context_.snapshot->log_position < tag.start_position;
  // The missing entries may have evicted this machine, and so detached the worker.
  if (is_log_behind && !context_.snapshot->is_serving) return UnavailableReason::kStarting;
  // A job that started while the log had the worker detached would also accept its successor.
  if (worker.connection == 0 || !worker.is_recorded) {
    if (is_log_behind || worker.awaits_reconnection) return UnavailableReason::kStarting;
    return UnavailableReason::kNoWorker;
  }
  if (worker.is_paused) return UnavailableReason::kFailed;
  if (worker.model_hash == tag.model_hash) return std::nullopt;
  if (is_log_behind) return UnavailableReason::kStarting;
  return worker.change_position > tag.start_position ? UnavailableReason::kOwnerChanged
                                                     : UnavailableReason::kOtherModel;
}

bool ExpertHost::HasOpenRequests(const Relay& relay) const {
  return std::ranges::find(requests_, &relay, &Request::relay) != requests_.end() ||
         std::ranges::any_of(retained_entries_, [&](const auto& entry) {
           return entry.second.request.IsAwaitedBy(relay);
         });
}

void ExpertHost::EndEpoch() {
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    Request& request = requests_[index];
    if (request.relay == nullptr) continue;
    const StepTag tag = request.relay->GetTag().RemoveEpoch();
    request.retained_entry = retained_entries_.insert(
        {{tag.GetCall(), request.source, request.token_index},
         {tag, first_request_id_ + index, {request.slots, context_.config.GetResultRowBytes()}}});
    request.retained_entry->second.request.AddFirstAttempt(*std::exchange(request.relay, nullptr),
                                                           request.handle);
  }
}

void ExpertHost::RetainSources(const MachineSet& sources) {
  for (auto entry = retained_entries_.begin(); entry != retained_entries_.end();) {
    entry = sources.Contains(std::get<MachineId>(entry->first)) ? std::next(entry)
                                                                : CancelRetainedRequest(entry);
  }
}

void ExpertHost::CancelRetainedRequests(const CallId& call) {
  auto entry = retained_entries_.lower_bound({call, 0, 0});
  while (entry != retained_entries_.end() && std::get<CallId>(entry->first) == call)
    entry = CancelRetainedRequest(entry);
}

ExpertHost::RetainedEntries::iterator ExpertHost::CancelRetainedRequest(
    RetainedEntries::iterator entry) {
  if (Request* request = FindRequest(entry->second.request_id)) {
    CloseRequest(*request);
    cancelled_ids_.Insert(entry->second.request_id);
    DiscardClosedRequests();
  }
  return retained_entries_.erase(entry);
}

void ExpertHost::CancelRequests(const Relay& relay) {
  if (relay.GetOpenTokenCount() == 0) return;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (requests_[index].relay != &relay) continue;
    CloseRequest(requests_[index]);
    cancelled_ids_.Insert(first_request_id_ + index);
  }
  DiscardClosedRequests();
}

void ExpertHost::StopCancelledWork() {
  const RangeSet request_ids = std::exchange(cancelled_ids_, {});
  const bool has_timeout = std::exchange(has_timeout_, false);
  if (GetWorker().connection != 0) {
    const bool needs_reply = monitor_.AbandonRequests() || has_timeout;
    if (needs_reply) ++awaited_reply_count_;
    if (has_timeout) busy_reply_count_ = awaited_reply_count_;
    SendToWorker(EncodeClientMessage(RequestsCancelled{request_ids, needs_reply}));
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

Time ExpertHost::GetNextDeadline() const {
  if (has_new_requests_ || has_timeout_ || !cancelled_ids_.IsEmpty()) return context_.now;
  return delayed_terms_.empty() ? monitor_.GetNextDeadline() : delayed_terms_.front().ready_time;
}

void ExpertHost::Poll() {
  if (has_timeout_ || !cancelled_ids_.IsEmpty()) StopCancelledWork();
  ReleaseDelayedTerms();
  if (requests_.empty()) monitor_.HandleCancellation();
  if (monitor_.Poll(context_.now)) {
    // A hedge can lead to the cancellation of all requests, and the worker would then stay silent.
    ++awaited_reply_count_;
    SendToWorker(EncodeClientMessage(RequestsCancelled{.needs_reply = true}));
  }
  if (std::exchange(has_new_requests_, false)) SendToWorker(EncodeClientMessage(ExpertBatchEnd{}));
  RecordWaitTime();
}

void ExpertHost::RecordWaitTime() {
  context_.computed_rows.wait_time += context_.now - std::min(wait_start_time_, context_.now);
  wait_start_time_ = requests_.empty() ? kNever : context_.now;
}

void ExpertHost::FailOpenRequests() {
  for (Request& request : requests_) {
    if (request.slots != 0) AnswerRequest(request, {.failed_slots = request.slots});
  }
  retained_entries_.clear();
  DiscardClosedRequests();
}

void ExpertHost::DiscardClosedRequests() {
  for (; !requests_.empty() && requests_.front().slots == 0; ++first_request_id_) {
    requests_.pop_front();
  }
  if (first_request_id_ >= withdrawal_request_id_)
    drained_withdrawal_count_ = GetWorker().withdrawal_count;
}

}  // namespace hulmesh
