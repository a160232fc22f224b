#include "net/link/link_comparator.h"

#include <algorithm>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A check is conclusive for buckets of up to this time of their rate.
constexpr Duration kMaxBucketTime = 1s;
// By then, a burst at four times the rate has emptied such a bucket, and the backlog is measured.
constexpr Duration kCheckTimeout = 500ms;
// Two measurements of one rate differ by less than this factor.
constexpr double kRateTolerance = 1.5;
// So many slow links, or all of at least two, show the network's rate and no faults.
constexpr std::size_t kMinCommonLinkCount = 3;
// Those links may recover, so their rate limits the reference only briefly. While it keeps
// returning, as behind token buckets, that time grows, which saves checks.
constexpr Duration kMinCommonRateLifetime = 2s;
constexpr Duration kMaxCommonRateLifetime = 30s;
constexpr int kLifetimeGrowthFactor = 4;
// A shared network that keeps one link's backlog steady for this long does so for others too. Their
// isolated stalls then explain nothing.
constexpr Duration kMinLastingBacklogTime = 300ms;

}  // namespace

void LinkComparator::CompareLinks(const Links& links, Time now) {
  SetReferenceRates(links, now);
  std::bitset<kPortCount> suspects;
  for (Port port = 0; port < kPortCount; ++port) {
    const RateEstimator* estimator = links[port].estimator;
    if (estimator == nullptr || estimator->GetFraction() == 1) {
      degraded_rates_[port] = 0;
    } else {
      // A link that has recovered may still be far below the peak of a burst.
      suspects[port] = estimator->GetRate() > kRateTolerance * degraded_rates_[port];
    }
  }
  if (suspects.any() && !CheckSuspects(links, suspects, now)) return;
  StopCheck(links);
  failed_ports_.reset();
}

// Links that share a network slow each other down, so the rates of their backlogs come first.
void LinkComparator::SetReferenceRates(const Links& links, Time now) {
  for (const auto& [estimator, peer_rates] : links) {
    if (estimator == nullptr) continue;
    const std::optional<double> peer_rate =
        estimator->GetSteadyTime() >= kMinLastingBacklogTime || estimator->GetFraction() < 1
            ? peer_rates.steady
            : peer_rates.any;
    peak_rate_ = std::max(peak_rate_, estimator->GetPeakRate());
    estimator->SetReferenceRate(std::min({peak_rate_, peer_rate.value_or(peak_rate_),
                                          now < common_rate_end_ ? common_rate_ : peak_rate_}));
  }
}

bool LinkComparator::CheckSuspects(const Links& links, std::bitset<kPortCount> suspects, Time now) {
  double slow_rate = 0;
  std::size_t link_count = 0;
  for (Port port = 0; port < kPortCount; ++port) {
    if (links[port].estimator != nullptr) ++link_count;
    if (suspects[port]) slow_rate = std::max(slow_rate, links[port].estimator->GetRate());
  }
  const bool is_undecided = check_ ? ContinueCheck(links, now) : slow_rate > checked_rate_;
  if (is_undecided && (suspects | failed_ports_).count() >=
                          std::clamp<std::size_t>(link_count, 2, kMinCommonLinkCount)) {
    common_rate_ = slow_rate;
    if (now > common_rate_end_ + kMaxCommonRateLifetime) common_rate_lifetime_ = {};
    common_rate_lifetime_ = std::clamp(kLifetimeGrowthFactor * common_rate_lifetime_,
                                       kMinCommonRateLifetime, kMaxCommonRateLifetime);
    common_rate_end_ = now + common_rate_lifetime_;
    for (Port port = 0; port < kPortCount; ++port) {
      if (!suspects[port]) continue;
      links[port].estimator->ClearDegradation();
      degraded_rates_[port] = 0;
    }
    return true;
  }
  if (is_undecided && (check_ || StartCheck(links, slow_rate, now))) return false;
  for (Port port = 0; port < kPortCount; ++port) {
    if (suspects[port]) degraded_rates_[port] = links[port].estimator->GetRate();
  }
  return true;
}

bool LinkComparator::StartCheck(const Links& links, double slow_rate, Time now) {
  for (Port port = 0; port < kPortCount; ++port) {
    RateEstimator* estimator = links[port].estimator;
    if (estimator == nullptr || !estimator->IsConnected() || estimator->GetFraction() < 1 ||
        failed_ports_[port]) {
      continue;
    }
    check_ = {port, slow_rate, estimator->GetLatestObservation()};
    check_->start.time = now;
    estimator->StartLongProbe(slow_rate, now + kCheckTimeout);
    return true;
  }
  return false;
}

// An overdue check, as on a host without spare CPU time, is no evidence against a fault.
bool LinkComparator::ContinueCheck(const Links& links, Time now) {
  Check& check = check_.value();
  const RateEstimator& estimator = *links[check.port].estimator;
  if (now >= check.start.time + kCheckTimeout || !estimator.IsConnected()) return false;
  const TcpObservation& observation = estimator.GetLatestObservation();
  if (std::exchange(check.observation_time, observation.time) == observation.time) return true;
  const double max_slow_rate = kRateTolerance * check.slow_rate;
  if (observation.GetWireBytesSince(check.start) >=
      check.slow_rate * ConvertToSeconds(kMaxBucketTime) +
          max_slow_rate * ConvertToSeconds(now - check.start.time)) {
    checked_rate_ = std::max(checked_rate_, max_slow_rate);
    return false;
  }
  const auto finding = check.meter.RecordObservation(observation, max_slow_rate);
  if ((finding && finding->is_confirmed) || estimator.GetFraction() < 1) {
    failed_ports_.set(check.port);
    StopCheck(links);
  }
  return true;
}

void LinkComparator::StopCheck(const Links& links) {
  if (check_) links[std::exchange(check_, {})->port].estimator->StopProbe();
}

}  // namespace hulmesh
