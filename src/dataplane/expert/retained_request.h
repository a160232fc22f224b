#pragma once

#include <vector>

#include "dataplane/relay/relay.h"

namespace hulmesh {

// A request for some slots of one token that outlives the epochs. Its one reply answers each
// attempt of the token. No term counts twice, since a source takes the sum of only one attempt.
class RetainedRequest {
 public:
  RetainedRequest(SlotMask slots, std::size_t term_bytes)
      : slots_(slots), term_bytes_(term_bytes) {}

  [[nodiscard]] SlotMask GetSlots() const { return slots_; }
  [[nodiscard]] bool IsAnswered() const { return is_answered_; }
  [[nodiscard]] bool IsAwaitedBy(const Relay& relay) const;

  // Returns the slots of `work` that this request has, and answers them now or at its reply.
  SlotMask AddAttempt(const ExpertWork& work);
  // Answers the entry `handle` of `relay`, which waits for all slots, at the reply.
  void AddFirstAttempt(Relay& relay, std::uint32_t handle) {
    attempts_.push_back({&relay, handle, slots_});
  }
  // Does nothing if the request is answered.
  void SetReply(const ExpertReply& reply);
  // The relays of the epochs before `epoch` are about to be destroyed.
  void RemoveEarlierAttempts(Epoch epoch) {
    std::erase_if(attempts_,
                  [&](const Attempt& attempt) { return attempt.relay->GetTag().epoch < epoch; });
  }

 private:
  // A relay's entry that waits for some of the slots. A route can reach a machine on several
  // branches, and each sending of a token has its own route.
  struct Attempt {
    Relay* relay = nullptr;
    std::uint32_t handle = 0;
    SlotMask slots = 0;
  };

  void ForwardReply(ByteView terms);

  SlotMask slots_;
  std::uint32_t term_bytes_;
  std::vector<Attempt> attempts_;  // Any of them may be the source's latest.
  bool is_answered_ = false;
  bool is_model_changing_ = false;
  bool lacks_memory_ = false;
  SlotMask failed_slots_ = 0;
  std::shared_ptr<const std::uint8_t> terms_;
  std::size_t terms_size_ = 0;
};

// Returns `work` with only `slots`. The result is valid while `buffer` is unchanged.
[[nodiscard]] ExpertWork SelectSlots(ExpertWork work, SlotMask slots,
                                     std::vector<SlotAssignment>& buffer);

}  // namespace hulmesh
