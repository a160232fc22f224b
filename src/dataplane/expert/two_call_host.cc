#include "dataplane/expert/two_call_host.h"

#include "dataplane/expert/expert_messages.h"

namespace hulmesh {
namespace {

// A request, its attempt and its index, in tables that double.
constexpr std::size_t kRequestStateBytes = 320;

// Does nothing if it is answered.
void FailRequest(RetainedRequest& request) {
  request.SetReply({.failed_slots = request.GetSlots()});
}

void FailSlots(Relay& relay, std::uint32_t handle, SlotMask slots,
               UnavailableReason reason = UnavailableReason::kFailed) {
  if (slots != 0) relay.AddUnavailableSlots(handle, slots, slots, reason);
}

}  // namespace

bool TwoCallHost::HasOpenRequests() const {
  return state_ == State::kCombining && !std::ranges::all_of(requests_, &Request::IsAnswered);
}

void TwoCallHost::SetCaller(ConnectionId connection) {
  if (state_ != State::kAwaitingCaller) ForgetTokens();
  state_ = State::kDispatching;
  connection_ = connection;
  if (!held_messages_.empty()) SendHeldRequests();
}

// If a token's source is gone, its placement can have been retired, and the expert dropped.
void TwoCallHost::SendHeldRequests() {
  const PlacementSnapshot& placement = *context_.snapshot->placement;
  const bool has_changed = placement.change_position != held_change_position_;
  for (; !held_messages_.empty(); held_messages_.pop_front()) {
    ByteView input = held_messages_.front();
    const auto held = Decode<ExpertRequest>(TakeClientMessage(input).value().body);
    if (!has_changed || std::ranges::all_of(held.slots, [&](const SlotAssignment& slot) {
          return ContainsExpert(placement.required_experts, held.layer, slot.expert);
        })) {
      context_.environment.SendToClient(connection_, held_messages_.front(), {});
    } else {
      FailRequest(requests_[static_cast<std::uint32_t>(held.request_id)]);
    }
  }
}

void TwoCallHost::RemoveCaller() {
  state_ = State::kWithoutCaller;
  connection_ = 0;
  FailOpenRequests();
}

bool TwoCallHost::PassBarrier() {
  if (state_ != State::kDispatching) return false;
  state_ = State::kCombining;
  compute_start_time_ = context_.now;
  return true;
}

void TwoCallHost::HandleSnapshotChanged() {
  if (!first_indexes_.empty() && !TakesTokens(start_position_)) ForgetTokens();
}

Delivery TwoCallHost::AddToken(const ExpertWork& work) {
  const Delivery delivery = AddAttempt(work);
  if (has_dropped_terms_) work.relay->SetShortage(memory_.GetShortage());
  if (delivery.accepted_slots != GetSlotMask(work.slots))
    rejection_epoch_ = std::max(rejection_epoch_, work.relay->GetTag().epoch);
  return delivery;
}

Delivery TwoCallHost::AddAttempt(const ExpertWork& work) {
  const LogPosition start_position = work.relay->GetTag().start_position;
  const SlotMask slots = GetSlotMask(work.slots);
  if (!TakesTokens(start_position)) {
    // If the source's log is ahead and has this rank back in the call, it sends the token again.
    FailSlots(*work.relay, work.handle, slots);
    return {};
  }
  if (std::exchange(start_position_, start_position) != start_position) ForgetTokens();
  const std::uint64_t key = (std::uint64_t{work.source} << 32U) | work.token_index;
  std::uint32_t& first_index = first_indexes_.try_emplace(key, kNoRequest).first->second;
  SlotMask known_slots = 0;
  for (std::uint32_t index = first_index; index != kNoRequest;
       index = requests_[index].next_index) {
    known_slots |= requests_[index].AddAttempt(work);
  }
  if (slots == known_slots) return {slots};

  thread_local std::vector<SlotAssignment> buffer;
  Delivery delivery = AdmitSlots(SelectSlots(work, slots & ~known_slots, buffer));
  if (delivery.accepted_slots != 0)
    AddRequest(SelectSlots(work, delivery.accepted_slots, buffer), first_index);
  delivery.accepted_slots |= known_slots;
  FailSlots(
      *work.relay, work.handle, slots & ~delivery.accepted_slots,
      delivery.late_slots != 0 ? UnavailableReason::kPastBarrier : UnavailableReason::kFailed);
  return delivery;
}

Delivery TwoCallHost::AdmitSlots(const ExpertWork& work) {
  const SlotMask slots = GetSlotMask(work.slots);
  if (state_ == State::kCombining) return {0, slots, slots};
  if (state_ == State::kWithoutCaller) return {0, slots};
  if (work.relay->GetTag().epoch < rejection_epoch_) return {};
  const ForwardingSnapshot& snapshot = *context_.snapshot;
  // The caller is not known yet.
  if (state_ == State::kAwaitingCaller && snapshot.log_position < start_position_) return {};
  const JobSnapshot* job = snapshot.FindJob(call_.job);
  const Delivery delivery = job != nullptr && job->serving_client != 0
                                ? expert_host_.SelectConfirmedSlots(job->serving_client, work)
                                : Delivery{slots};
  if (delivery.accepted_slots != 0 && !failure_) {
    failure_ = memory_.AdmitBytes(work.row.size() + GetReplyBytes(delivery.accepted_slots),
                                  "the tokens that are dispatched to it");
    if (!failure_) memory_.ReturnBytes(work.row.size());
  }
  return failure_ ? Delivery{0, slots} : delivery;
}

std::uint64_t TwoCallHost::GetReplyBytes(SlotMask slots) const {
  return (std::popcount(slots) + 1) * context_.config.GetResultRowBytes() + kRequestStateBytes;
}

void TwoCallHost::AddRequest(const ExpertWork& work, std::uint32_t& first_index) {
  const std::uint32_t index = requests_.size();
  requests_.push_back({{GetSlotMask(work.slots), context_.config.GetResultRowBytes()},
                       std::exchange(first_index, index)});
  requests_.back().AddAttempt(work);
  const ByteView head =
      EncodeRequestHead(ShardContext::kTwoCallRequestFlag | context_.GetRequestIdBase() |
                            (std::uint64_t{number_} << 32U) | index,
                        work);
  if (state_ == State::kDispatching) {
    context_.environment.SendToClient(connection_, head, work.row);
  } else {
    if (held_messages_.empty())
      held_change_position_ = context_.snapshot->placement->change_position;
    held_messages_.push_back(ConcatenateBytes({{head, work.row}}));
  }
}

void TwoCallHost::HandleReply(ConnectionId connection, const ExpertReply& reply) {
  const auto index = static_cast<std::uint32_t>(reply.request_id);
  if (connection != connection_ || index >= requests_.size()) return;
  Request& request = requests_[index];
  if (request.IsAnswered()) return;
  ValidateExpertReply(context_.config, reply, request.GetSlots(), /*allows_sum=*/true);
  RecordComputeTime();
  // The other nodes of the host may have reserved the same memory. This rank may have finished, so
  // the token's source fails the step: it repeats a dropped token, and then gets the shortage.
  const std::size_t term_bytes = reply.failed_slots == 0 ? reply.terms.size() : 0;
  has_dropped_terms_ =
      has_dropped_terms_ || memory_.UseBytes(term_bytes, "the terms of its caller");
  memory_.ReturnBytes(GetReplyBytes(request.GetSlots()) - term_bytes);
  if (has_dropped_terms_)
    return request.SetReply({.failed_slots = request.GetSlots(), .lacks_memory = true});
  request.SetReply({.failed_slots = reply.failed_slots, .terms = reply.terms.first(term_bytes)});
}

// The caller answers the requests of all shards in one call.
void TwoCallHost::RecordComputeTime() {
  const std::optional<Time> start_time = std::exchange(compute_start_time_, std::nullopt);
  if (!start_time) return;
  int row_count = 0;
  for (const Request& request : requests_) row_count += std::popcount(request.GetSlots());
  context_.RecordComputedRows(row_count, (context_.now - *start_time) / context_.sharing_count);
}

void TwoCallHost::RemoveEarlierAttempts(Epoch epoch) {
  for (Request& request : requests_) request.RemoveEarlierAttempts(epoch);
}

void TwoCallHost::FailOpenRequests() {
  held_messages_.clear();
  memory_.ReturnAllBytes();
  for (Request& request : requests_) FailRequest(request);
}

void TwoCallHost::ForgetTokens() {
  FailOpenRequests();
  first_indexes_.clear();
  has_dropped_terms_ = false;
}

bool TwoCallHost::TakesTokens(LogPosition start_position) const {
  const ForwardingSnapshot& snapshot = *context_.snapshot;
  if (start_position < start_position_) return false;
  if (snapshot.log_position < start_position) return true;
  const JobSnapshot* job = snapshot.FindJob(call_.job);
  if (job == nullptr || job->start_position != start_position) return false;
  return state_ != State::kAwaitingCaller || job->local_calls.Contains(call_.index);
}

}  // namespace hulmesh
