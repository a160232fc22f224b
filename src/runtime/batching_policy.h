#pragma once

#include <algorithm>
#include <chrono>
#include <limits>
#include <utility>

#include "dataplane/api/step_progress.h"
#include "protocol/limits.h"

namespace hulmesh {

// Decides how long the event loop ignores its sockets after a round. A round starts with cold
// caches and costs about 100 us whatever it moves, so under load a delay saves most of the CPU
// time. It also adds to the latency of each hop, so it is zero unless the links are busy or the
// step is far from both its start and its end. Measurements: journal/event-loop.md.
class BatchingPolicy {
 public:
  // The delay for busy links. With it, the rounds' fixed costs take about a third of the CPUs.
  static constexpr Duration kBusyDelayPerNodeOfCpu = std::chrono::microseconds(650);
  static constexpr Duration kMaxBusyDelay = std::chrono::milliseconds(14);
  // Utilizations of all links, in both directions, with no delay and with the full delay.
  static constexpr double kLightUtilization = 0.03;
  static constexpr double kHeavyUtilization = 0.6;
  static constexpr Duration kAveragingTime = std::chrono::milliseconds(4);

  // A step whose links need less time is a chain of some 30 hops, whose delays would exceed that
  // time. So busy links do not delay it. Measurements: journal/time-small-steps.md.
  static constexpr Duration kMaxShortStepTime = std::chrono::milliseconds(50);

  // The delay in the middle of a long step is at most these shares of the fields of StepProgress.
  static constexpr double kElapsedShare = 1.0 / 6;
  static constexpr double kRemainingShare = 1.0 / 20;
  static constexpr double kDurationShare = 0.01;

  // The last tokens need about 25 rounds, so busy links also shorten their delay toward the end of
  // a step, down to a share of the full one. Other machines' tokens follow for at most kTailTime.
  static constexpr double kTailRemainingShare = 1.0 / 25;
  static constexpr double kMinTailShare = 0.4;
  static constexpr Duration kTailTime = std::chrono::milliseconds(150);

  // A delay that collects more than this per link saves no further CPU time.
  static constexpr double kSufficientBatchBytes = 128 << 10;

  // Faster links than the CPUs can fill are never busy. A CPU receives and sends about this many
  // bytes a second, and small steps stay below the light utilization of it.
  static constexpr double kCpuBytesPerSecond = 1.5e9;
  static constexpr double kLightCpuUtilization = 0.35;
  // Longer than the bursts of small steps.
  static constexpr Duration kSustainedAveragingTime = std::chrono::milliseconds(50);
  // A node that moves more in a round needs more than its share of the CPUs.
  static constexpr std::size_t kSufficientRoundBytes = 600 << 10;

  // The results of a thread's open tokens exceed this only in large steps.
  static constexpr std::size_t kMaxOpenResultBytes = 4 << 20;

  // An emulated wire makes up for a delay afterwards. A real link is idle once its kernel queue is.
  static constexpr Duration kMaxRealLinkDelay = std::chrono::milliseconds(3);

  // From this delay on, nearly each round has input on each link.
  static constexpr Duration kMinPeriod = std::chrono::milliseconds(2);

  // A rate of 0 means unlimited.
  BatchingPolicy(double link_bytes_per_second, bool emulates_links, double nodes_per_cpu)
      : link_bytes_per_second_(link_bytes_per_second),
        nodes_per_cpu_(nodes_per_cpu),
        busy_delay_(std::min<Seconds>(kMaxBusyDelay, nodes_per_cpu * kBusyDelayPerNodeOfCpu)),
        max_delay_(std::min<Seconds>(emulates_links ? kMaxBatchingDelay : kMaxRealLinkDelay,
                                     2 * busy_delay_)) {}

  void SetLinkRate(double bytes_per_second) { link_bytes_per_second_ = bytes_per_second; }

  // Records the bytes that a round received and sent on links. Returns the earliest start of the
  // next round.
  [[nodiscard]] Time FinishRound(std::size_t link_bytes, Time round_start,
                                 const StepProgress& progress) {
    const Seconds elapsed = round_start - std::exchange(previous_round_start_, round_start);
    const auto update_rate = [&](double& rate, Seconds averaging_time) {
      rate = (rate * averaging_time.count() + static_cast<double>(link_bytes)) /
             (averaging_time + elapsed).count();
    };
    update_rate(bytes_per_second_, kAveragingTime);
    update_rate(sustained_bytes_per_second_, kSustainedAveragingTime);
    const Duration previous_time = std::exchange(step_elapsed_time_, progress.elapsed_time);
    if (step_elapsed_time_ > Duration{} &&
        (previous_time == Duration{} || step_elapsed_time_ < previous_time)) {
      step_bytes_ = 0;
    }
    step_bytes_ += static_cast<double>(link_bytes);
    if (progress.remaining_time > Duration{})
      step_end_time_ = round_start + progress.remaining_time;
    const Seconds delay = std::min(std::max(GetLinkDelay(progress), GetCpuDelay(link_bytes)),
                                   GetTailDelay(round_start));
    return round_start + std::chrono::duration_cast<Duration>(delay);
  }

  // Returns another lower bound of that start, also for a node with CPUs to itself. If its open
  // tokens are the work of many rounds, its neighbors have work too, and their input need not wake
  // it. Measurements: journal/time-fast-links.md.
  [[nodiscard]] Time GetPipelinedRoundTime(std::size_t link_bytes, Time round_start,
                                           const StepProgress& progress,
                                           std::size_t open_result_bytes) const {
    if (open_result_bytes <= kMaxOpenResultBytes || link_bytes >= kSufficientRoundBytes)
      return round_start;
    auto delay =
        std::min<Seconds>({2 * kBusyDelayPerNodeOfCpu, progress.elapsed_time * kElapsedShare,
                           progress.remaining_time * kRemainingShare});
    if (link_bytes_per_second_ > 0)
      delay = std::min(delay, Seconds(kSufficientBatchBytes / link_bytes_per_second_));
    return round_start + std::chrono::duration_cast<Duration>(delay);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  [[nodiscard]] static double GetFraction(double utilization, double light_utilization) {
    return std::clamp((utilization - light_utilization) / (kHeavyUtilization - light_utilization),
                      0.0, 1.0);
  }

  [[nodiscard]] Seconds GetLinkDelay(const StepProgress& progress) const {
    if (link_bytes_per_second_ == 0) return {};
    const double total_rate = 2 * kPortCount * link_bytes_per_second_;
    if (std::max<Seconds>(progress.minimum_duration, Seconds(step_bytes_ / total_rate)) <
        kMaxShortStepTime) {
      return {};
    }
    const double fraction = GetFraction(bytes_per_second_ / total_rate, kLightUtilization);
    const Seconds limit =
        std::min<Seconds>(max_delay_, Seconds(kSufficientBatchBytes / link_bytes_per_second_));
    const Seconds busy_delay = fraction * std::min(busy_delay_, limit);
    const Seconds step_delay = std::min<Seconds>(
        {progress.elapsed_time * kElapsedShare, progress.remaining_time * kRemainingShare,
         progress.minimum_duration * kDurationShare, limit});
    return std::max(busy_delay, step_delay);
  }

  [[nodiscard]] Seconds GetTailDelay(Time now) const {
    if (now > step_end_time_ + kTailTime) return max_delay_;
    return std::max<Seconds>(kMinTailShare * busy_delay_,
                             (step_end_time_ - now) * kTailRemainingShare);
  }

  [[nodiscard]] Seconds GetCpuDelay(std::size_t link_bytes) const {
    const double rate = std::min(bytes_per_second_, sustained_bytes_per_second_);
    const Seconds delay =
        GetFraction(rate * nodes_per_cpu_ / kCpuBytesPerSecond, kLightCpuUtilization) *
        std::min(busy_delay_, max_delay_);
    return delay >= kMinPeriod && link_bytes < kSufficientRoundBytes ? delay : Seconds{};
  }

  double link_bytes_per_second_;
  double nodes_per_cpu_;
  Seconds busy_delay_;
  Seconds max_delay_;
  double bytes_per_second_ = 0;
  double sustained_bytes_per_second_ = 0;
  // Received and sent since this machine's latest step began.
  double step_bytes_ = std::numeric_limits<double>::infinity();
  Duration step_elapsed_time_{};
  Time previous_round_start_{};
  Time step_end_time_{};  // The latest estimate.
};

}  // namespace hulmesh
