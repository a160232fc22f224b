#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "dataplane/transport/link_monitor.h"
#include "net/link/rate_estimator.h"

namespace hulmesh {

// Decides which of a machine's unlimited TCP links are degraded. Their reference is the highest
// throughput of any of them, which may be the burst of a token bucket. The first link that empties
// its bucket then seems slow, so a slow link counts only once another one has passed a *check*: a
// probe that no bucket at the slow rate could pass. Rates are in bytes per second. Uses no clock or
// socket. See journal/slow-links-without-a-rate.md.
class LinkComparator {
 public:
  struct Link {
    RateEstimator* estimator = nullptr;  // nullptr for a link within the host.
    PeerRates peer_rates;
  };
  using Links = std::array<Link, kPortCount>;

  // Sets the estimators' references, and starts and ends their probes for a check.
  void CompareLinks(const Links& links, Time now);
  // While this is false, the port's link counts as healthy, whatever its estimator says.
  [[nodiscard]] bool IsDegraded(Port port) const { return degraded_rates_[port] > 0; }

 private:
  struct Check {
    Port port = 0;
    double slow_rate = 0;
    TcpObservation start;
    BacklogMeter meter;
    Time observation_time{};  // Of the latest one that `meter` has.
  };

  void SetReferenceRates(const Links& links, Time now);
  // Takes the slow links whose rates have no decision. Returns false while a check runs.
  [[nodiscard]] bool CheckSuspects(const Links& links, std::bitset<kPortCount> suspects, Time now);
  // Returns false if no link is left for a check.
  [[nodiscard]] bool StartCheck(const Links& links, double slow_rate, Time now);
  // Returns false if the check has passed, or is overdue.
  [[nodiscard]] bool ContinueCheck(const Links& links, Time now);
  void StopCheck(const Links& links);

  double peak_rate_ = 0;
  double checked_rate_ = 0;  // The highest slow rate for which a check has passed.
  double common_rate_ = 0;   // At which several links were slow. It limits the reference.
  Duration common_rate_lifetime_{};
  Time common_rate_end_{};
  std::array<double, kPortCount> degraded_rates_{};  // Of the latest decision; 0 if healthy.
  std::bitset<kPortCount> failed_ports_;             // In the checks for the present suspects.
  std::optional<Check> check_;
};

}  // namespace hulmesh
