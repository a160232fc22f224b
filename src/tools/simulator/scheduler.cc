#include "tools/simulator/scheduler.h"

#include <algorithm>
#include <cmath>

namespace hulmesh {

void Scheduler::ScheduleAt(Time time, Action action) {
  heap_.push_back({std::max(time, now_), event_count_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end());
}

bool Scheduler::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!condition()) {
    if (heap_.empty() || heap_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    const Event event = std::move(heap_.back());
    heap_.pop_back();
    now_ = event.time;
    event.action();
  }
  return true;
}

void Scheduler::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

Duration Scheduler::DrawLogUniform(Duration minimum, Duration maximum) {
  const double ratio = static_cast<double>(maximum.count()) / static_cast<double>(minimum.count());
  return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, DrawUniform()));
}

}  // namespace hulmesh
