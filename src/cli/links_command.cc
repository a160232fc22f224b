#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/command_registry.h"
#include "client/library/status_query.h"
#include "operations/cluster/link_measurement.h"

namespace hulmesh {
namespace {

struct MeasureArguments {
  std::filesystem::path state_directory;
  double seconds = 2;
  bool use_json = false;
};

void PrintJson(const Topology& topology, const std::vector<MeasuredLink>& links) {
  nlohmann::json document = {{"suggested_link_rate", nullptr}, {"links", nlohmann::json::array()}};
  if (const double rate = SuggestLinkRate(links); rate > 0)
    document["suggested_link_rate"] = FormatLinkRate(rate);
  for (const auto& [link, bytes_per_second] : links) {
    document["links"].push_back({{"machine", GetSender(link)},
                                 {"direction", FormatDirection(GetPort(link))},
                                 {"neighbor", topology.GetEndpoint(link).machine},
                                 {"bits_per_second", 8 * bytes_per_second}});
  }
  fmt::print("{}\n", document.dump(2));
}

void PrintTable(const ClusterConfig& config, const std::vector<MeasuredLink>& links) {
  const double threshold = ComputeOutlierThreshold(links);
  fmt::print("{:<18} {:>10}\n", "link", "Mbit/s");
  for (const auto& [link, bytes_per_second] : links) {
    const char* const outlier_note = bytes_per_second < threshold ? "  slow" : "";
    fmt::print("{:<18} {:>10.1f}{}\n",
               fmt::format("{} {} to {}", GetSender(link), FormatDirection(GetPort(link)),
                           config.topology.GetEndpoint(link).machine),
               8e-6 * bytes_per_second, bytes_per_second == 0 ? "  down" : outlier_note);
  }
  if (const double rate = SuggestLinkRate(links); rate > 0) {
    fmt::print("Suggested: --link-rate {}\n", FormatLinkRate(rate));
  }
  if (config.emulates_links && config.link_bytes_per_second > 0) {
    fmt::print(
        "The emulated wire limits each link to {}; --link-emulation off shows the network.\n",
        FormatLinkRate(config.link_bytes_per_second));
  }
}

int RunMeasure(const MeasureArguments& arguments) {
  const ClusterConfig config = QueryClusterConfig(arguments.state_directory);
  std::vector<MeasuredLink> links =
      MeasureLinks(arguments.state_directory,
                   std::chrono::round<Duration>(std::chrono::duration<double>(arguments.seconds)));
  std::erase_if(links, [&](const MeasuredLink& each) {
    return config.deferred_machines.Contains(GetSender(each.link)) ||
           config.deferred_machines.Contains(config.topology.GetEndpoint(each.link).machine);
  });
  if (arguments.use_json) {
    PrintJson(config.topology, links);
  } else {
    PrintTable(config, links);
  }
  return 0;
}

CommandRunner DefineLinks(CLI::App& command) {
  command.description("Measure the links of a running cluster");
  command.require_subcommand(1);
  CLI::App& measure =
      *command.add_subcommand("measure", "Fill the links of all hosts at once, and suggest a rate");
  measure.footer("Example:\n  hulmesh links measure --state-dir /srv/mesh");
  const auto arguments = std::make_shared<MeasureArguments>();
  AddStateDirectoryOption(measure, arguments->state_directory);
  measure.add_option("--seconds", arguments->seconds, "Duration of the measurement")
      ->check(CLI::Range(0.1, 60.0));
  measure.add_flag("--json", arguments->use_json, "Print JSON");
  return [arguments] { return RunMeasure(*arguments); };
}

const CommandRegistration kRegistration("links", DefineLinks);

}  // namespace
}  // namespace hulmesh
