#pragma once

#include <map>
#include <optional>

#include "base/types.h"

namespace hulmesh {

// Limits the tokens that all calls of one job have in flight from one shard. The oldest call never
// waits for a later one. The window shrinks when machines drop attempts for lack of memory.
class SendWindow {
 public:
  struct TokenCounts {
    std::size_t pending_count = 0;  // Sent, or scheduled for a retry.
    std::size_t sent_count = 0;
  };
  using CountField = std::size_t TokenCounts::*;
  using Calls = std::multimap<CallIndex, TokenCounts>;

  // The result is valid until RemoveCall.
  [[nodiscard]] Calls::iterator AddCall(CallIndex index) { return calls_.insert({index, {}}); }
  void RemoveCall(Calls::iterator call);
  void SetCounts(Calls::iterator call, const TokenCounts& counts);

  // True if `call` may add a token to `field`, in a window of at most `max_token_count`.
  [[nodiscard]] bool IsOpen(Calls::const_iterator call, CountField field,
                            std::size_t max_token_count) const;
  // False if that holds for no call but the oldest.
  [[nodiscard]] bool HasSpaceForLaterCalls(CountField field, std::size_t max_token_count) const;

  // An attempt names the generation in which it was sent, so a burst of drops counts once.
  [[nodiscard]] std::uint32_t GetGeneration() const { return generation_; }
  // Returns the delay of the token's next attempt.
  [[nodiscard]] Duration HandleDrop(std::uint32_t generation);
  void HandleResult();

 private:
  Calls calls_;
  TokenCounts total_;
  std::size_t congestion_limit_ = SIZE_MAX;
  // Set from a drop until the next result, which restores this limit.
  std::optional<std::size_t> recovery_limit_;
  std::size_t result_count_ = 0;  // Since the latest change of `congestion_limit_`.
  std::uint32_t generation_ = 0;
  Duration retry_delay_{};
};

}  // namespace hulmesh
