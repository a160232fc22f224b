#include "monitor/status_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "monitor/status_json.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// Limits each list, so that a large failure still fits one screen. The JSON form is complete.
constexpr std::size_t kMaxListedCount = 12;

std::string FormatOmittedCount(const json& list) {
  return list.size() > kMaxListedCount ? fmt::format(" and {} more", list.size() - kMaxListedCount)
                                       : "";
}

std::string FormatIndexes(const json& list) {
  auto indexes = list.get<std::vector<int>>();
  indexes.resize(std::min(indexes.size(), kMaxListedCount));
  return fmt::format("{}{}", fmt::join(indexes, ", "), FormatOmittedCount(list));
}

std::string FormatSeconds(const json& value) {
  if (value.is_null()) return "-";
  const double seconds = value;
  return seconds < 1 ? fmt::format("{:.1f} ms", seconds * 1e3) : fmt::format("{:.2f} s", seconds);
}

std::string FormatLinkTable(std::string_view title, const json& links) {
  if (links.empty()) return "";
  constexpr std::string_view kRowFormat = "  {:<18} {:>6} {:>11} {:>10} {:>12} {:>7}\n";
  std::string text = fmt::format("\n{}\n", title);
  text += fmt::format(kRowFormat, "link", "rate", "last step", "busy", "peak queue", "weight");
  for (std::size_t index = 0; index < std::min(links.size(), kMaxListedCount); ++index) {
    const json& link = links[index];
    text += fmt::format(kRowFormat,
                        fmt::format("{} {} to {}", link["machine"].dump(),
                                    link["direction"].get<std::string>(), link["neighbor"].dump()),
                        fmt::format("{:.0f}%", 100 * link["measured_fraction"].get<double>()),
                        fmt::format("{:.1f} kB", link["step_bytes"].get<double>() / 1e3),
                        FormatSeconds(link["busy_seconds"]),
                        fmt::format("{:.1f} kB", link["peak_queue_bytes"].get<double>() / 1e3),
                        fmt::format("{:.2f}", link["weight"].get<double>()));
  }
  if (links.size() > kMaxListedCount) text += fmt::format(" {}\n", FormatOmittedCount(links));
  return text;
}

std::string FormatExpertTable(const json& experts) {
  if (experts.empty()) return "";
  constexpr std::string_view kRowFormat = "  {:<8} {:>8} {:>8}  {}\n";
  std::string text = "\nHot experts\n";
  text += fmt::format(kRowFormat, "expert", "tokens", "to mean", "hosts");
  for (const json& expert : experts) {
    text += fmt::format(kRowFormat, expert["expert"].dump(), expert["token_count"].dump(),
                        fmt::format("{:.1f}x", expert["mean_ratio"].get<double>()),
                        FormatIndexes(expert["hosts"]));
  }
  return text;
}

std::string FormatStepTimes(const json& document) {
  const json& steps = document["recent_steps"];
  if (steps.empty()) return "";
  std::vector<double> seconds;
  for (const json& step : steps) seconds.push_back(step["step_seconds"]);
  std::sort(seconds.begin(), seconds.end());
  const json& ideal_seconds = document["estimated_ideal_seconds"];
  return fmt::format(
      "Step time  latest {}{}; median {} and maximum {} of the last {}\n",
      FormatSeconds(steps.back()["step_seconds"]),
      ideal_seconds.is_null() ? "" : " (ideal switch: about " + FormatSeconds(ideal_seconds) + ")",
      FormatSeconds(seconds[(seconds.size() - 1) / 2]), FormatSeconds(seconds.back()),
      seconds.size());
}

}  // namespace

std::string FormatStatusText(const Snapshot& snapshot) {
  const json document = ConvertSnapshotToJson(snapshot, /*include_all_links=*/false);
  const ClusterConfig& config = snapshot.config;
  std::string text =
      fmt::format("Cluster    {}: {}, policy {}, link rate {}\n",
                  document["state"].get<std::string>(), config.topology.GetName(),
                  FormatPolicy(config.policy), FormatLinkRate(config.link_bytes_per_second));
  if (!snapshot.status) return text + fmt::format("Reason     {}\n", snapshot.error);

  const ClusterStatus& status = *snapshot.status;
  text += fmt::format("Members    {} of {} in epoch {}, root {}\n", status.members.GetCount(),
                      config.GetMachineCount(), status.epoch, status.root);
  if (const json& machines = document["dead_machines"]; !machines.empty()) {
    text += fmt::format("Dead       machines {}\n", FormatIndexes(machines));
  }
  if (const json& experts = document["unhosted_experts"]; !experts.empty()) {
    text +=
        fmt::format("No host    experts {}; their tokens are refused\n", FormatIndexes(experts));
  }
  text += fmt::format("Links      {} degraded, {} down between members\n",
                      document["degraded_links"].size(), document["down_links"].size());
  text += fmt::format("Steps      {} decided, {} in flight, {} failed\n", status.decided_step_count,
                      status.pending_step_count, status.failed_step_count);
  text += FormatStepTimes(document);
  text += fmt::format("Tokens     {}, of which {} refused\n", status.token_count,
                      status.refused_token_count);
  text += fmt::format("Results    {} with fewer than {} copies\n",
                      status.under_replicated_result_count, config.copy_count);
  return text + FormatLinkTable("Degraded links", document["degraded_links"]) +
         FormatLinkTable("Links down", document["down_links"]) +
         FormatLinkTable("Busiest links", document["busiest_links"]) +
         FormatExpertTable(document["hot_experts"]);
}

}  // namespace hulmesh
