#pragma once

#include <fmt/core.h>

#include <functional>
#include <ostream>
#include <random>
#include <utility>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// The virtual clock, the event queue and the only source of randomness of one simulation.
class Scheduler {
 public:
  using Action = std::function<void()>;

  // `trace` may be nullptr; otherwise it must outlive the scheduler.
  Scheduler(std::uint64_t seed, std::ostream* trace) : random_(seed), trace_(trace) {}

  [[nodiscard]] Time GetTime() const { return now_; }
  [[nodiscard]] std::uint64_t GetEventCount() const { return event_count_; }
  // Events with the same time run in the order in which they were scheduled.
  void ScheduleAt(Time time, Action action);
  void ScheduleAfter(Duration delay, Action action) { ScheduleAt(now_ + delay, std::move(action)); }
  // Runs events until `condition` holds, and returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration);

  [[nodiscard]] std::mt19937_64& GetRandom() { return random_; }
  // Returns a value in [0, count).
  std::size_t DrawIndex(std::size_t count) { return random_() % count; }
  bool DrawBool(double probability) { return probability > 0 && DrawUniform() < probability; }
  // Returns a value in [0, maximum].
  Duration DrawDuration(Duration maximum) { return Duration(DrawIndex(maximum.count() + 1)); }
  // Returns a value in [minimum, maximum] whose logarithm is uniform.
  Duration DrawLogUniform(Duration minimum, Duration maximum);
  template <typename Value>
  Value DrawChoice(const std::vector<Value>& values) {
    return values[DrawIndex(values.size())];
  }

  [[nodiscard]] bool IsTracing() const { return trace_ != nullptr; }
  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (trace_ == nullptr) return;
    *trace_ << fmt::format("{:11.6f} ", ConvertToSeconds(now_))
            << fmt::format(format, std::forward<Arguments>(arguments)...) << '\n'
            << std::flush;
  }

 private:
  struct Event {
    Time time;
    std::uint64_t order = 0;
    Action action;
    bool operator<(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  double DrawUniform() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }

  std::mt19937_64 random_;
  std::ostream* trace_;
  Time now_{};
  std::uint64_t event_count_ = 0;
  std::vector<Event> heap_;
};

// Keeps the deliveries of one connection in order although their latencies differ.
class OrderedChannel {
 public:
  Time ReserveArrivalTime(Time earliest_time) {
    return last_arrival_time_ = std::max(last_arrival_time_, earliest_time);
  }

 private:
  Time last_arrival_time_{};
};

}  // namespace hulmesh
