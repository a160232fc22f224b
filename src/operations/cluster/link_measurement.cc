#include "operations/cluster/link_measurement.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/check.h"
#include "io/retry.h"
#include "operations/cluster/remote_probe.h"

namespace hulmesh {
namespace {

constexpr double kOutlierFraction = 0.7;

// Replaces the reports of `machines`. Returns those of them that still measure.
std::vector<MachineId> UpdateReports(const StateDirectory& state_directory,
                                     const AdminRequest& request,
                                     std::span<const MachineId> machines,
                                     std::vector<NodeReport>& reports) {
  const auto replies = SendRemoteRequests(state_directory, request, machines);
  std::vector<MachineId> measuring_machines;
  for (const MachineId machine : machines) {
    const Bytes reply = replies[machine].value_or(Bytes());
    reports[machine] =
        reply.size() == sizeof(NodeReport) ? LoadUnaligned<NodeReport>(reply.data()) : NodeReport{};
    if (std::ranges::any_of(reports[machine].ports, &PortReport::is_measuring)) {
      measuring_machines.push_back(machine);
    }
  }
  return measuring_machines;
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
  std::vector<NodeReport> reports(topology.GetMachineCount());
  std::vector<MachineId> machines =
      UpdateReports(state_directory, {.command = AdminCommand::kMeasureLinks, .duration = duration},
                    MachineSet::MakeFull(topology.GetMachineCount()).ToVector(), reports);
  Require<Error>(!machines.empty(), "no node of {} runs with a link",
                 state_directory.GetRoot().native());
  std::this_thread::sleep_for(duration);
  RetryUntil(kNever, [&] {
    return (machines = UpdateReports(state_directory, {}, machines, reports)).empty();
  });
  std::vector<MeasuredLink> links;
  for (int index = 0; index < topology.GetLinkIdCount(); ++index) {
    const auto link = static_cast<LinkId>(index);
    if (!topology.HasLink(link)) continue;
    links.push_back(
        {link, reports[GetSender(link)].ports[GetPort(link)].measured_bytes_per_second});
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
