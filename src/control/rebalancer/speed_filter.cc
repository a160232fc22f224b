#include "control/rebalancer/speed_filter.h"

#include <algorithm>

namespace hulmesh {
namespace {

constexpr int kMaxRequiredStepCount = 1024;

}  // namespace

bool SpeedFilter::AddStep(const ComputeSpeeds& speeds) {
  is_bound_ &= speeds.is_bound;
  slow_hosts_ = slow_hosts_ & speeds.slow_hosts;
  candidates_ = candidates_ & speeds.slow_hosts;
  if (candidates_.IsEmpty() && is_bound_ == speeds.is_bound) step_count_ = 0;
  if (step_count_ == 0) candidates_ = speeds.slow_hosts - slow_hosts_;
  if (candidates_.IsEmpty() && is_bound_ == speeds.is_bound) return false;
  if (++step_count_ < required_step_count_) return false;
  is_bound_ = true;
  slow_hosts_ = slow_hosts_ | candidates_;
  candidates_ = {};
  step_count_ = 0;
  required_step_count_ = std::min(2 * required_step_count_, kMaxRequiredStepCount);
  return true;
}

}  // namespace hulmesh
