#include "cluster/link_measurement.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/check.h"
#include "cluster/node_probe.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kOutlierFraction = 0.7;

bool IsMeasuring(const std::optional<NodeReport>& report) {
  return report && std::ranges::any_of(report->ports, &PortReport::is_measuring);
}

std::vector<double> ListLiveRates(const std::vector<MeasuredLink>& links) {
  std::vector<double> rates;
  for (const MeasuredLink& link : links) {
    if (link.bytes_per_second > 0) rates.push_back(link.bytes_per_second);
  }
  std::ranges::sort(rates);
  return rates;
}

}  // namespace

std::vector<MeasuredLink> MeasureLinks(const StateDirectory& state_directory, Duration duration) {
  const Topology topology = LoadClusterConfig(state_directory).topology;
  const std::vector<MachineId> machines = ListLocalMachines(state_directory);
  NodeProbe probe(state_directory);
  auto reports = probe.StartLinkMeasurement(duration);
  Require<Error>(std::ranges::any_of(reports, IsMeasuring), "no node of {} runs with a link",
                 state_directory.GetRoot().native());
  std::this_thread::sleep_for(duration);
  do {
    std::this_thread::sleep_for(50ms);
    reports = probe.ReadReports();
  } while (std::ranges::any_of(reports, IsMeasuring));
  std::vector<MeasuredLink> links;
  for (const MachineId machine : machines) {
    const NodeReport report = reports[machine].value_or(NodeReport{});
    for (Port port = 0; port < kPortCount; ++port) {
      const LinkId link = MakeLinkId(machine, port);
      if (topology.HasLink(link))
        links.push_back({link, report.ports[port].measured_bytes_per_second});
    }
  }
  return links;
}

double ComputeOutlierThreshold(const std::vector<MeasuredLink>& links) {
  const std::vector<double> rates = ListLiveRates(links);
  return rates.empty() ? 0 : kOutlierFraction * rates[rates.size() / 2];
}

double SuggestLinkRate(const std::vector<MeasuredLink>& links) {
  const std::vector<double> rates = ListLiveRates(links);
  if (rates.empty()) return 0;
  const double bits_per_second =
      8 * *std::ranges::lower_bound(rates, ComputeOutlierThreshold(links));
  const double unit = std::pow(10, std::floor(std::log10(bits_per_second)) - 1);
  return std::floor(bits_per_second / unit) * unit / 8;
}

}  // namespace hulmesh
