#include "dataplane/expert/retained_request.h"

#include "base/backlog_copy.h"
#include "dataplane/expert/expert_messages.h"
#include "protocol/term_selection.h"

namespace hulmesh {
namespace {

// A two-call step retains all its terms, for which malloc would map new pages in each step. The
// pool is a shared one, since MemoryAdmission can release those.
std::shared_ptr<const std::uint8_t> CopyTerms(ByteView terms) {
  constexpr std::size_t kChunkBytes = 512 << 10;
  static SharedChunkPool pool(kChunkBytes, ChunkPool::PageSize::kNormal);
  thread_local std::weak_ptr<std::uint8_t[]> open_chunk;
  thread_local std::size_t backlog_bytes = 0;  // Since no chunk of this thread was open.
  thread_local std::size_t used_bytes = 0;
  std::shared_ptr<std::uint8_t[]> chunk = open_chunk.lock();
  if (chunk == nullptr) backlog_bytes = 0;
  if (chunk == nullptr || used_bytes + terms.size() > kChunkBytes) {
    open_chunk = chunk = terms.size() <= kChunkBytes
                             ? pool.AllocateChunk()
                             : std::make_shared_for_overwrite<std::uint8_t[]>(terms.size());
    used_bytes = 0;
  }
  std::uint8_t* const copy = chunk.get() + std::exchange(used_bytes, used_bytes + terms.size());
  CopyToBacklog(terms, copy, backlog_bytes += terms.size());
  return {std::move(chunk), copy};
}

}  // namespace

bool RetainedRequest::IsAwaitedBy(const Relay& relay) const {
  return std::ranges::find(attempts_, &relay, &Attempt::relay) != attempts_.end();
}

SlotMask RetainedRequest::AddAttempt(const ExpertWork& work) {
  const SlotMask slots = slots_ & GetSlotMask(work.slots);
  if (slots == 0) return 0;
  attempts_.push_back({work.relay, work.handle, slots});
  if (is_answered_) ForwardReply({terms_.get(), terms_size_});
  return slots;
}

void RetainedRequest::SetReply(const ExpertReply& reply) {
  if (std::exchange(is_answered_, true)) return;
  failed_slots_ = reply.failed_slots;
  is_model_changing_ = reply.is_model_changing;
  lacks_memory_ = reply.lacks_memory;
  if (!reply.terms.empty()) terms_ = CopyTerms(reply.terms);
  terms_size_ = reply.terms.size();
  ForwardReply(reply.terms);
}

void RetainedRequest::ForwardReply(ByteView terms) {
  for (const auto [relay, handle, slots] : std::exchange(attempts_, {})) {
    if (failed_slots_ != 0 && (slots & failed_slots_) == 0) {
      // The reply lacks these terms although their experts work. Only a worker can be asked again.
      relay->AddUnavailableSlots(handle, slots, slots,
                                 relay->GetTag().is_two_call == 0 ? UnavailableReason::kTermsMissing
                                                                  : UnavailableReason::kFailed);
    } else if (slots == slots_ || failed_slots_ != 0) {
      ApplyExpertReply({.failed_slots = slots & failed_slots_,
                        .terms = terms,
                        .is_model_changing = is_model_changing_,
                        .lacks_memory = lacks_memory_},
                       *relay, handle, slots);
    } else {
      relay->AddTerms(handle, slots, SelectTerms(terms, term_bytes_, slots_, slots));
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
