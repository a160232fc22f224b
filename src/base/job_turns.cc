#include "base/job_turns.h"

#include <algorithm>
#include <utility>

namespace hulmesh {

void JobTurns::AddJob(JobId job, bool has_high_priority) {
  auto share = std::ranges::find(waiting_, job, &Share::job);
  const bool is_new = share == waiting_.end();
  if (is_new) {
    const auto idle = std::ranges::lower_bound(idle_, job, {}, &Share::job);
    share = waiting_.insert(
        share, idle != idle_.end() && idle->job == job ? *idle : Share{job, INT64_MIN});
    share->service = std::max(share->service, virtual_time_ - burst_service_);
  }
  if (has_high_priority) share->cost = 1;
  if (is_new) UpdateTurn(/*has_turn=*/true);
}

void JobTurns::RemoveJob(JobId job) {
  const auto share = std::ranges::find(waiting_, job, &Share::job);
  if (idle_.size() == idle_.capacity()) {
    std::erase_if(
        idle_, [&](const Share& idle) { return idle.service <= virtual_time_ - burst_service_; });
    idle_.reserve(2 * idle_.size() + 1);
  }
  auto idle = std::ranges::lower_bound(idle_, job, {}, &Share::job);
  if (idle == idle_.end() || idle->job != job) idle = idle_.emplace(idle);
  *idle = *share;
  const bool had_turn = share == waiting_.begin();
  waiting_.erase(share);
  if (!waiting_.empty()) UpdateTurn(/*has_turn=*/!had_turn);
}

void JobTurns::Charge(std::int64_t amount) {
  Share& share = waiting_.front();
  share.service += amount * share.cost;
  if (share.service > virtual_time_) {
    if (std::exchange(leading_job_, share.job) != share.job) lead_start_ = virtual_time_;
    virtual_time_ = share.service;
  }
  if (share.service >= turn_end_) UpdateTurn(/*has_turn=*/false);
}

void JobTurns::UpdateTurn(bool has_turn) {
  turn_end_ = INT64_MAX / 2;
  if (waiting_.size() == 1) return;
  const auto find_next = [&] {
    return std::ranges::min_element(waiting_.begin() + 1, waiting_.end(), {}, &Share::service);
  };
  auto next = find_next();
  if (waiting_.front().service >= next->service + (has_turn ? turn_service_ : 1)) {
    std::iter_swap(waiting_.begin(), next);
    next = find_next();
  }
  turn_end_ = next->service + turn_service_;
}

}  // namespace hulmesh
