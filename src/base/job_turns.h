#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// Decides which of the jobs that wait for a link or a worker has the turn, by start-time fair
// queueing. Jobs that keep waiting get equal amounts, and a high-priority one 15 times as much. A
// job that has used less than its share goes first for one burst. Not thread-safe. Measurements:
// journal/job-isolation.md.
class JobTurns {
 public:
  // The amounts are in the unit of Charge, for a job of normal priority.
  JobTurns(std::int64_t turn_amount, std::int64_t burst_amount)
      : turn_service_(turn_amount * kHighPriorityWeight),
        burst_service_(burst_amount * kHighPriorityWeight) {}

  // `job` begins to wait, or has more work. It keeps a high priority while it is remembered.
  void AddJob(JobId job, bool has_high_priority);
  // Requires that `job` waits.
  void RemoveJob(JobId job);

  // Returns the share of the job that has the turn, relative to a normal one, or 0 without any.
  [[nodiscard]] int GetWeight() const {
    return waiting_.empty() ? 0 : static_cast<int>(kHighPriorityWeight / waiting_.front().cost);
  }

  // The following require a job that waits, and concern the one that has the turn.
  [[nodiscard]] JobId GetJob() const { return waiting_.front().job; }
  // Returns the amount after which another job has the turn.
  [[nodiscard]] std::int64_t GetRemainingAmount() const {
    return (turn_end_ - waiting_.front().service - 1) / waiting_.front().cost + 1;
  }
  // True if it has a high priority, or goes first beside a job that has used up its burst.
  [[nodiscard]] bool IsOvertaking() const {
    const Share& share = waiting_.front();
    return share.cost < kHighPriorityWeight ||
           (share.service < virtual_time_ && virtual_time_ - lead_start_ >= burst_service_);
  }
  void Charge(std::int64_t amount);

 private:
  static constexpr std::int64_t kHighPriorityWeight = 15;

  struct Share {
    JobId job = 0;
    std::int64_t service = 0;                 // In virtual time.
    std::int64_t cost = kHighPriorityWeight;  // The virtual time of one unit.
  };

  // Moves the job with the least service to the front, unless the present turn goes on.
  void UpdateTurn(bool has_turn);

  std::int64_t turn_service_;
  std::int64_t burst_service_;
  std::int64_t virtual_time_ = 0;  // The highest service of any job.
  std::int64_t turn_end_ = 0;
  JobId leading_job_ = 0;
  std::int64_t lead_start_ = 0;  // Since this virtual time, only `leading_job_` has advanced it.
  std::vector<Share> waiting_;
  std::vector<Share> idle_;  // Ascending by job. Those with a whole burst are removed lazily.
};

}  // namespace hulmesh
