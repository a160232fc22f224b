#include "tools/bench/link_meter.h"

#include <cmath>
#include <numeric>

namespace hulmesh {

std::vector<CapacityChange> ListCapacityChanges(const CounterSample& first,
                                                const CounterSample& last,
                                                std::span<const LinkFaultSample> faults,
                                                std::vector<float> capacities) {
  std::vector<CapacityChange> changes;
  for (const LinkFaultSample& sample : faults) {
    const std::optional<NodeReport>& start = first.reports[GetSender(sample.link)];
    if (!start) continue;
    const double step_fraction = ConvertToSeconds(sample.time - first.end_time) /
                                 ConvertToSeconds(last.start_time - first.end_time);
    changes.push_back(MakeCapacityChange(
        sample.link, std::exchange(capacities[sample.link], sample.capacity), step_fraction,
        start->ports[GetPort(sample.link)].counts, sample.counts));
  }
  return changes;
}

std::uint64_t CountControlBytes(const CounterSample& first, const CounterSample& last) {
  std::uint64_t byte_count = 0;
  for (std::size_t machine = 0; machine < first.reports.size(); ++machine) {
    const std::optional<NodeReport>& earlier = first.reports[machine];
    const std::optional<NodeReport>& later = last.reports[machine];
    if (!earlier || !later || earlier->incarnation != later->incarnation) continue;
    for (Port port = 0; port < kPortCount; ++port) {
      byte_count +=
          later->ports[port].counts.control_bytes - earlier->ports[port].counts.control_bytes;
    }
  }
  return byte_count;
}

LinkMeter::LinkMeter(int machine_count, double link_bytes_per_second)
    : link_bytes_per_second_(link_bytes_per_second),
      counted_bytes_(static_cast<std::size_t>(machine_count) * kPortCount),
      kernel_bytes_(counted_bytes_.size()) {}

LinkTraffic LinkMeter::MeasureInterval(const CounterSample& first, const CounterSample& last,
                                       std::span<const float> capacities) {
  LinkTraffic traffic;
  const double seconds = ConvertToSeconds(last.end_time - first.start_time);
  for (LinkId link = 0; link < counted_bytes_.size(); ++link) {
    const std::optional<NodeReport>& earlier = first.reports[GetSender(link)];
    const std::optional<NodeReport>& later = last.reports[GetSender(link)];
    if (!earlier || !later) {
      traffic.AppendLink({}, {});
      continue;
    }
    const PortReport start =
        earlier->incarnation == later->incarnation ? earlier->ports[GetPort(link)] : PortReport{};
    const PortReport& end = later->ports[GetPort(link)];
    traffic.AppendLink(start.counts, end.counts);

    // A connection that is cut or reset drops frames, and the kernel discards its counters.
    if (!start.is_connected || !end.is_connected || capacities[link] == 0 ||
        end.kernel_sent_bytes < start.kernel_sent_bytes) {
      continue;
    }
    const auto kernel_bytes = static_cast<double>(end.kernel_sent_bytes - start.kernel_sent_bytes);
    kernel_bytes_[link] += kernel_bytes;
    counted_bytes_[link] +=
        static_cast<double>(traffic.dispatch_bytes[link] + traffic.combine_bytes[link]);
    max_rate_fraction_ =
        std::fmax(max_rate_fraction_,
                  DivideOrNan(kernel_bytes, seconds * link_bytes_per_second_ * capacities[link]));
  }
  return traffic;
}

nlohmann::ordered_json LinkMeter::Summarize() const {
  const auto get_error = [](double counted, double kernel) {
    return DivideOrNan(std::abs(counted - kernel), kernel);
  };
  double max_link_error = kUndefined;
  for (std::size_t link = 0; link < counted_bytes_.size(); ++link) {
    max_link_error =
        std::fmax(max_link_error, get_error(counted_bytes_[link], kernel_bytes_[link]));
  }
  const double counted = std::accumulate(counted_bytes_.begin(), counted_bytes_.end(), 0.0);
  const double kernel = std::accumulate(kernel_bytes_.begin(), kernel_bytes_.end(), 0.0);
  return {{"counted_link_bytes", static_cast<std::uint64_t>(counted)},
          {"kernel_link_bytes", static_cast<std::uint64_t>(kernel)},
          {"kernel_counter_error", get_error(counted, kernel)},
          {"kernel_counter_error_max", max_link_error},
          {"link_rate_fraction_max", max_rate_fraction_}};
}

}  // namespace hulmesh
