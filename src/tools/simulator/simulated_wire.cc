#include "tools/simulator/simulated_wire.h"

#include <algorithm>

namespace hulmesh {
namespace {

// Shorter frames would cost more events, and longer ones add latency at each hop.
constexpr double kFrameSeconds = 1e-3;
constexpr double kMinFrameBytes = 256;
constexpr double kMaxFrameBudget = 32 << 10;

}  // namespace

std::size_t SimulatedWire::GetFrameBudget() const {
  return static_cast<std::size_t>(IsUnlimited() ? kMaxFrameBudget
                                                : std::clamp(bytes_per_second_ * kFrameSeconds,
                                                             kMinFrameBytes, kMaxFrameBudget));
}

Time SimulatedWire::GetRefillTime() const {
  return std::chrono::floor<Time>(idle_time_) - max_refill_delay_;
}

Time SimulatedWire::QueueFrame(std::size_t byte_count, Time ready_time) {
  if (IsUnlimited()) return ready_time;
  const Seconds duration(static_cast<double>(byte_count) / bytes_per_second_);
  idle_time_ = std::max<Seconds>(idle_time_, ready_time) + duration;
  busy_time_ += duration;
  transmitted_bytes_ += byte_count;
  return std::chrono::ceil<Time>(idle_time_);
}

InterfaceCounters SimulatedWire::GetCounters() const {
  return {transmitted_bytes_, std::chrono::round<Duration>(busy_time_)};
}

}  // namespace hulmesh
