#include "dataplane/expert/retained_request.h"

#include "dataplane/expert/expert_messages.h"
#include "protocol/term_selection.h"

namespace hulmesh {

bool RetainedRequest::IsAwaitedBy(const Relay& relay) const {
  return std::ranges::find(attempts_, &relay, &Attempt::relay) != attempts_.end();
}

SlotMask RetainedRequest::AddAttempt(const ExpertWork& work) {
  const SlotMask slots = slots_ & GetSlotMask(work.slots);
  if (slots == 0) return 0;
  attempts_.push_back({work.relay, work.handle, slots});
  if (is_answered_) ForwardReply();
  return slots;
}

void RetainedRequest::SetReply(SlotMask failed_slots, ByteView terms, bool is_model_changing) {
  if (std::exchange(is_answered_, true)) return;
  failed_slots_ = failed_slots;
  is_model_changing_ = is_model_changing;
  terms_.assign(terms.begin(), terms.end());
  ForwardReply();
}

void RetainedRequest::ForwardReply() {
  for (const auto [relay, handle, slots] : std::exchange(attempts_, {})) {
    if (slots == slots_ || failed_slots_ != 0) {
      ApplyExpertReply({.failed_slots = slots == slots_ ? failed_slots_ : slots,
                        .terms = terms_,
                        .is_model_changing = is_model_changing_},
                       *relay, handle, slots);
    } else {
      relay->AddTerms(handle, slots, SelectTerms(terms_, term_bytes_, slots_, slots));
    }
  }
}

ExpertWork SelectSlots(ExpertWork work, SlotMask slots, std::vector<SlotAssignment>& buffer) {
  buffer.clear();
  std::ranges::copy_if(work.slots, std::back_inserter(buffer),
                       [&](const SlotAssignment& slot) { return (slots >> slot.slot) & 1U; });
  work.slots = buffer;
  return work;
}

}  // namespace hulmesh
