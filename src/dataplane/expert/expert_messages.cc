#include "dataplane/expert/expert_messages.h"

#include "protocol/message_head.h"

namespace hulmesh {

ByteView EncodeRequestHead(std::uint64_t request_id, const ExpertWork& work) {
  thread_local ExpertRequest request;
  const StepTag tag = work.relay->GetTag();
  request.slots.assign(work.slots.begin(), work.slots.end());
  request = {.request_id = request_id,
             .call = tag.GetCall(),
             .layer = tag.layer,
             .is_two_call = tag.is_two_call != 0,
             .dtype = tag.dtype,
             .source = work.source,
             .token_index = work.token_index,
             .slots = std::move(request.slots),
             .model_hash = tag.model_hash,
             .has_high_priority = tag.has_high_priority != 0};
  return EncodeMessageHead(request, work.row.size());
}

void ValidateExpertReply(const ClusterConfig& config, const ExpertReply& reply, SlotMask slots,
                         bool allows_sum) {
  Require<CorruptData>((reply.failed_slots & ~slots) == 0,
                       "expert reply has failed_slots={:#x}, but its request has slots={:#x}",
                       reply.failed_slots, slots);
  const std::size_t row_bytes = config.GetResultRowBytes();
  const std::size_t size = reply.terms.size();
  const int slot_count = std::popcount(slots);
  Require<CorruptData>(reply.failed_slots != 0 || (allows_sum && size == row_bytes) ||
                           size == slot_count * row_bytes,
                       "expert reply has {} bytes; expected {}{} rows of {} bytes", size,
                       allows_sum ? "1 or " : "", slot_count, row_bytes);
}

void ApplyExpertReply(const ExpertReply& reply, Relay& relay, std::uint32_t handle,
                      SlotMask slots) {
  if (reply.failed_slots == 0) {
    relay.AddTerms(handle, slots, reply.terms);
  } else {
    if (reply.lacks_memory)
      return relay.AddUnavailableSlots(handle, slots, slots, UnavailableReason::kRowDropped);
    relay.AddUnavailableSlots(
        handle, slots, reply.failed_slots,
        reply.is_model_changing ? UnavailableReason::kStarting : UnavailableReason::kFailed);
  }
}

}  // namespace hulmesh
