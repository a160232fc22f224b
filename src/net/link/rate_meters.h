#pragma once

#include <array>
#include <optional>

#include "net/link/tcp_observation.h"

namespace hulmesh {

// Adds up the backlogs of a link, which may be as brief as a short step's, and finds out whether
// they are slow. Rates are in bytes per second. Acknowledgements wait behind the other direction's
// data, so a backlog's rate is that of the faster direction.
class BacklogMeter {
 public:
  struct Finding {
    double rate = 0;
    bool is_confirmed = false;  // Otherwise it may be a stall, or late acknowledgements.
  };

  // Returns a finding each time that a sample ends while the backlogs are below `max_slow_rate`.
  [[nodiscard]] std::optional<Finding> RecordObservation(const TcpObservation& observation,
                                                         double max_slow_rate);
  // Returns the mean rate of the recent backlogs, if a sample has ended since the previous call.
  [[nodiscard]] std::optional<double> TakeMeanRate();
  // Returns the duration of the latest samples, as far back as they have had a large share of the
  // link's bytes. It is 0 for isolated stalls, as on hosts that lack CPU time.
  [[nodiscard]] Duration GetSteadyTime() const { return steady_time_; }

 private:
  struct Sample {
    void Add(const Sample& other);
    [[nodiscard]] double GetRate() const;

    TcpObservation start;
    Duration duration{};
    double delivered_bytes = 0;
    double received_bytes = 0;
    double waiting_byte_seconds = 0;
    Duration longest_silence{};
  };

  [[nodiscard]] std::optional<Sample> TakeSample(const TcpObservation& observation);
  void UpdateMean(const Sample& sample);
  void UpdateSteadyTime(const Sample& sample, const TcpObservation& observation);

  TcpObservation previous_;
  Time backlog_start_time_{};
  std::optional<TcpObservation>
      progress_;                // The latest one of this backlog with newly acked bytes.
  Duration longest_silence_{};  // Since `progress_`.
  Sample sample_;
  Time sample_end_time_{};  // Of the latest one.
  Sample slow_samples_;     // The sum of the latest ones, while that is slow.
  int slow_sample_count_ = 0;
  std::array<Sample, 3> recent_samples_;  // Oldest first.
  Duration steady_time_{};
  double mean_rate_ = 0;
  Duration mean_duration_{};
  bool has_new_mean_ = false;
};

// Finds the highest rate at which a link has certainly carried bytes.
class PeakRateMeter {
 public:
  // A traffic shaper passes a burst at any rate, so a shorter time would overestimate the link.
  static constexpr Duration kMinWindow = std::chrono::milliseconds(5);

  void RecordObservation(const TcpObservation& observation);
  // Returns bytes per second, or 0.
  [[nodiscard]] double GetRate() const { return rate_; }

 private:
  std::optional<TcpObservation> start_;
  double rate_ = 0;
};

}  // namespace hulmesh
