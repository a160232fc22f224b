#pragma once

#include <algorithm>
#include <cstddef>

namespace hulmesh {

// Limits the hedges of a shard's sources to one in kTokensPerHedge tokens, after a burst. A step
// waits for its last token, so a burst covers all that a job has in flight. A fixed reserve
// follows, which is refilled first, so that a large burst leaves later small steps their hedges.
class HedgeBudget {
 public:
  static constexpr std::size_t kTokensPerHedge = 128;
  static constexpr std::size_t kReserveHedgeCount = 256;

  void RecordSentToken() {
    std::size_t& debt = reserve_debt_ > 0 ? reserve_debt_ : burst_debt_;
    debt -= std::min<std::size_t>(debt, 1);
  }
  // These two take the number of tokens that the job has in flight.
  [[nodiscard]] bool CanHedge(std::size_t pending_count) const {
    return HasBurstHedge(pending_count) || reserve_debt_ < kReserveHedgeCount * kTokensPerHedge;
  }
  void RecordHedge(std::size_t pending_count) {
    (HasBurstHedge(pending_count) ? burst_debt_ : reserve_debt_) += kTokensPerHedge;
  }

 private:
  [[nodiscard]] bool HasBurstHedge(std::size_t pending_count) const {
    return burst_debt_ < pending_count * kTokensPerHedge;
  }

  // In tokens that the sources must send to repay their hedges.
  std::size_t burst_debt_ = 0;
  std::size_t reserve_debt_ = 0;
};

}  // namespace hulmesh
