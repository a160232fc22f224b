#include "exchange/two_call_host.h"

#include "exchange/expert_messages.h"

namespace hulmesh {

TwoCallHost::TwoCallHost(ExchangeContext& context, const CallId& call)
    : context_(context), call_(call), number_(context.two_call_host_count++ & INT32_MAX) {
  context.two_call_hosts.emplace(number_, this);
}

bool TwoCallHost::HasOpenRequests() const {
  return state_ == State::kCombining && !std::ranges::all_of(requests_, &Request::is_answered);
}

void TwoCallHost::SetCaller(ConnectionId connection) {
  if (state_ != State::kAwaitingCaller) ForgetTokens();
  state_ = State::kDispatching;
  connection_ = connection;
  if (!held_messages_.empty())
    context_.host.SendToClient(connection, std::exchange(held_messages_, {}));
}

void TwoCallHost::RemoveCaller() {
  state_ = State::kWithoutCaller;
  connection_ = 0;
  FailOpenRequests();
}

void TwoCallHost::HandleBarrier() {
  if (state_ != State::kDispatching) return;
  state_ = State::kCombining;
  compute_start_time_ = context_.now;
  context_.host.SendToClient(connection_, EncodeClientMessage(DispatchComplete{call_.index}));
}

void TwoCallHost::HandleRegistryChanged() {
  if (!first_indexes_.empty() && !TakesTokens(start_position_)) ForgetTokens();
}

bool TwoCallHost::AddToken(const ExpertWork& work) {
  const LogPosition start_position = work.relay->GetTag().start_position;
  SlotMask new_slots = GetSlotMask(work.slots);
  if (!TakesTokens(start_position)) {
    // If the source's log is ahead and has this rank back in the call, it sends the token again.
    work.relay->AddUnavailableSlots(work.handle, new_slots, new_slots, UnavailableReason::kFailed);
    return false;
  }
  if (std::exchange(start_position_, start_position) != start_position) ForgetTokens();
  const std::uint64_t key = (std::uint64_t{work.source} << 32U) | work.token_index;
  std::uint32_t& first_index = first_indexes_.try_emplace(key, kNoRequest).first->second;
  for (std::uint32_t index = first_index; index != kNoRequest;
       index = requests_[index].next_index) {
    Request& request = requests_[index];
    if ((request.slots & ~new_slots) != 0) continue;
    new_slots &= ~request.slots;
    if (request.relay != nullptr) {  // Its source has given up that attempt.
      request.relay->AddUnavailableSlots(request.handle, request.slots, request.slots,
                                         UnavailableReason::kFailed);
    }
    request.relay = work.relay;
    request.handle = work.handle;
    ForwardReply(request);
  }
  if (new_slots == 0) return true;

  const bool is_before_barrier = state_ == State::kAwaitingCaller || state_ == State::kDispatching;
  if (is_before_barrier && !failure_) {
    failure_ = context_.memory.AdmitBytes(work.row.size() + context_.config.GetResultRowBytes(),
                                          "the tokens that are dispatched to it");
  }
  if (!is_before_barrier || failure_) {
    work.relay->AddUnavailableSlots(work.handle, new_slots, new_slots, UnavailableReason::kFailed);
    return true;
  }
  thread_local std::vector<SlotAssignment> slots;
  slots.clear();
  std::ranges::copy_if(work.slots, std::back_inserter(slots),
                       [&](const SlotAssignment& slot) { return (new_slots >> slot.slot) & 1U; });
  ExpertWork new_work = work;
  new_work.slots = slots;
  AddRequest(new_work, first_index);
  return true;
}

void TwoCallHost::AddRequest(const ExpertWork& work, std::uint32_t& first_index) {
  const std::uint32_t index = requests_.size();
  requests_.push_back(
      {GetSlotMask(work.slots), std::exchange(first_index, index), work.relay, work.handle});
  const ByteView message =
      EncodeExpertRequest(kRequestIdFlag | (std::uint64_t{number_} << 32U) | index, work);
  if (state_ == State::kDispatching) {
    context_.host.SendToClient(connection_, message);
  } else {
    held_messages_.insert(held_messages_.end(), message.begin(), message.end());
  }
}

void TwoCallHost::HandleReply(ConnectionId connection, const ExpertReply& reply) {
  const auto index = static_cast<std::uint32_t>(reply.request_id);
  if (connection != connection_ || index >= requests_.size()) return;
  Request& request = requests_[index];
  if (request.is_answered) return;
  ValidateExpertReply(context_.config, reply, request.slots);
  RecordComputeTime();
  request.is_answered = true;
  request.failed_slots = reply.failed_slots;
  request.terms.assign(reply.terms.begin(), reply.terms.end());
  ForwardReply(request);
}

// The caller answers all requests in one call.
void TwoCallHost::RecordComputeTime() {
  const std::optional<Time> start_time = std::exchange(compute_start_time_, std::nullopt);
  if (!start_time) return;
  int row_count = 0;
  for (const Request& request : requests_) row_count += std::popcount(request.slots);
  context_.compute_meter.RecordRows(row_count, (context_.now - *start_time) / row_count,
                                    context_.now);
}

void TwoCallHost::EndEpoch() {
  for (Request& request : requests_) request.relay = nullptr;
}

void TwoCallHost::FailOpenRequests() {
  held_messages_ = Bytes();
  for (Request& request : requests_) {
    if (std::exchange(request.is_answered, true)) continue;
    request.failed_slots = request.slots;
    ForwardReply(request);
  }
}

void TwoCallHost::ForwardReply(Request& request) {
  if (!request.is_answered || request.relay == nullptr) return;
  ApplyExpertReply({.failed_slots = request.failed_slots, .terms = request.terms},
                   *std::exchange(request.relay, nullptr), request.handle, request.slots);
}

void TwoCallHost::ForgetTokens() {
  FailOpenRequests();
  first_indexes_.clear();
}

bool TwoCallHost::TakesTokens(LogPosition start_position) const {
  const Registry& registry = context_.registry;
  if (start_position < start_position_) return false;
  if (registry.position < start_position) return true;
  const Job* job = registry.jobs.FindJob(call_.job);
  if (job == nullptr || !job->is_running || !job->start || job->start->position != start_position) {
    return false;
  }
  return state_ != State::kAwaitingCaller || job->IsInCall(context_.machine, call_.index);
}

}  // namespace hulmesh
