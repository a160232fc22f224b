#pragma once

#include <map>

#include "base/types.h"

namespace hulmesh {

// Limits the tokens that all calls of one job have in flight from one shard. The oldest call never
// waits for a later one. After drops for lack of memory, a congestion limit follows the number of
// tokens that the machines have accepted. Measurements: journal/send-window.md.
class SendWindow {
 public:
  struct TokenCounts {
    std::size_t pending_count = 0;  // Sent, or scheduled for a retry.
    std::size_t sent_count = 0;
  };
  using CountField = std::size_t TokenCounts::*;
  using Calls = std::multimap<CallIndex, TokenCounts>;
  static constexpr std::size_t kUnlimited = std::size_t{1} << 32U;

  // The result is valid until RemoveCall.
  [[nodiscard]] Calls::iterator AddCall(CallIndex index) { return calls_.insert({index, {}}); }
  void RemoveCall(Calls::iterator call);
  void SetCounts(Calls::iterator call, const TokenCounts& counts);
  [[nodiscard]] std::size_t GetPendingCount() const { return total_.pending_count; }

  // Returns the time from which `call` may add a token to `field`, in a window of at most
  // `max_token_count`, or kNever if that needs an answer first.
  [[nodiscard]] Time GetOpenTime(Calls::const_iterator call, CountField field,
                                 std::size_t max_token_count) const;
  // No call but the oldest has an earlier open time.
  [[nodiscard]] Time GetLaterCallsOpenTime(CountField field, std::size_t max_token_count) const;

  // An attempt names the generation in which it was sent, so a burst of drops is one event.
  [[nodiscard]] std::uint32_t GetGeneration() const { return generation_; }
  // `round_trip_time` is the age of the dropped attempt, or 0 if that includes a wait for a caller.
  // Returns the delay of the token's next attempt.
  [[nodiscard]] Duration HandleDrop(std::uint32_t generation, Duration round_trip_time, Time now);
  void HandleResult();

 private:
  // These two are inverses. They include the growth since the latest drop.
  [[nodiscard]] std::size_t GetCongestionLimit(Time now) const;
  [[nodiscard]] Time GetCongestionLimitTime(std::size_t token_count) const;

  Calls calls_;
  TokenCounts total_;
  std::size_t congestion_limit_ = kUnlimited;
  std::size_t min_congestion_limit_ = 1;  // Of this generation.
  std::size_t peak_sent_count_ = 0;       // In this generation.
  std::size_t result_count_ = 0;          // Since the latest increment of `congestion_limit_`.
  std::uint32_t generation_ = 0;
  Duration backoff_{};
  // From `growth_time_` on, the limit is higher by 1, and the difference doubles in each interval.
  Time growth_time_ = kNever;
  Duration growth_interval_{};
};

}  // namespace hulmesh
