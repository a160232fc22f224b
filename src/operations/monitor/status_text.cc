#include "operations/monitor/status_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "operations/monitor/problems.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// Limits each list, so that a large failure still fits one screen. The JSON form is complete.
constexpr std::size_t kMaxListedCount = 12;

std::string FormatOmittedCount(const json& list) {
  return list.size() > kMaxListedCount ? fmt::format(" and {} more", list.size() - kMaxListedCount)
                                       : "";
}

std::string GetText(const json& value) {
  if (value.is_null()) return "unknown";
  return value.is_string() ? value.get<std::string>() : value.dump();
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
                        FormatList(expert["hosts"]));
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

std::string FormatLimit(std::string_view title, const json& step) {
  if (step.is_null() || step["waited_for"].is_null()) return "";
  return fmt::format("Limit      {} ({}): {}\n", title, FormatSeconds(step["step_seconds"]),
                     GetText(step["waited_for"]));
}

std::string FormatLimits(const json& document) {
  const json& steps = document["recent_steps"];
  std::string text;
  if (!steps.empty()) {
    const json& slowest =
        *std::max_element(steps.begin(), steps.end(), [](const json& left, const json& right) {
          return left["step_seconds"] < right["step_seconds"];
        });
    text = FormatLimit("latest step", steps.back());
    if (&slowest != &steps.back())
      text += FormatLimit("slowest, step " + GetText(slowest["step"]), slowest);
  }
  const std::uint64_t count = document["non_durable_step_count"];
  const std::uint64_t failed_count = document["non_durable_failed_step_count"];
  if (count + failed_count == 0) return text;
  const double seconds = document["non_durable_seconds"];
  return fmt::format(
      "{}Steps      {} non-durable, with {} tokens and a mean of {}; {} failed, and {} "
      "tokens refused\n{}",
      text, count, GetText(document["non_durable_token_count"]),
      FormatSeconds(count == 0 ? json() : json(seconds / count)), failed_count,
      GetText(document["non_durable_refused_token_count"]),
      FormatLimit("a recent non-durable step", document["non_durable_recent_step"]));
}

std::string FormatPlacement(const json& document) {
  const json& changes = document["placement_changes"];
  const auto latest = std::find_if(changes.rbegin(), changes.rend(),
                                   [](const json& change) { return change["error"].is_null(); });
  return fmt::format("Placement  version {}{}{}{}\n", GetText(document["placement_version"]),
                     latest == changes.rend() ? ""
                                              : fmt::format(", which moved {} slots before step {}",
                                                            GetText((*latest)["moved_slot_count"]),
                                                            GetText((*latest)["step"])),
                     document["is_loading_placement"] ? "; workers are loading the next" : "",
                     document["rebalance_slot_count"] == 0
                         ? ""
                         : fmt::format("; rebalancing {} slots a layer",
                                       GetText(document["rebalance_slot_count"])));
}

std::string FormatEtcdMembers(const json& members) {
  if (members.front()["is_healthy"].is_null()) return "";
  std::vector<std::string> states;
  for (const json& member : members) {
    const char* const role = member["is_leader"] ? "leader" : "follower";
    states.push_back(
        fmt::format("{} {}", GetText(member["member"]), member["is_healthy"] ? role : "unhealthy"));
  }
  return fmt::format("etcd       {}\n", fmt::join(states, ", "));
}

std::string FormatJobs(const json& jobs) {
  if (jobs.empty()) return "";
  std::string text = "\nJobs\n";
  for (std::size_t index = 0; index < std::min(jobs.size(), kMaxListedCount); ++index) {
    const json& job = jobs[index];
    text += fmt::format("  job {}: {} at call {}, {} ranks", GetText(job["job"]),
                        GetText(job["state"]), GetText(job["next_call"]), job["ranks"].size());
    for (const std::string state : {"awaited", "joining", "lost"}) {
      const json& ranks = job[state + "_ranks"];
      if (!ranks.empty()) text += fmt::format("; {}: {}", state, FormatList(ranks));
    }
    text += "\n";
  }
  if (jobs.size() > kMaxListedCount) text += fmt::format(" {}\n", FormatOmittedCount(jobs));
  return text;
}

}  // namespace

std::string FormatStatusText(const json& document) {
  const auto get_text = [&](const char* field) { return GetText(document.at(field)); };
  std::string text = fmt::format("Cluster    {}: {}, policy {}, link rate {}\n", get_text("state"),
                                 get_text("topology"), get_text("policy"), get_text("link_rate"));
  for (const json& problem : document["problems"]) {
    text += fmt::format("{:<10} {}\n", problem["is_critical"] ? "CRITICAL" : "Warning",
                        EscapeText(GetText(problem["message"])));
  }
  if (document["state"] != "stopped") text += FormatEtcdMembers(document["etcd_members"]);
  if (document["state"] != "serving") return text;

  text += fmt::format("Members    {} of {} in epoch {}, root {}\n", get_text("member_count"),
                      get_text("machine_count"), get_text("epoch"), get_text("root"));
  if (!document["absent_machines"].empty()) {
    text += fmt::format("Absent     {}\n", FormatList(document["absent_machines"]));
  }
  if (!document["drained_machines"].empty()) {
    text += fmt::format("Drained    {}\n", FormatList(document["drained_machines"]));
  }
  if (document["expert_mode"] == "client") {
    text += fmt::format("Workers    {} absent, paused, blocked or failing\n",
                        document["absent_workers"].size());
  }
  text += fmt::format("Links      {} degraded, {} down between members\n",
                      document["degraded_links"].size(), document["down_links"].size());
  text += fmt::format("Steps      {} decided, {} in flight; {} failed in all\n",
                      get_text("decided_step_count"), get_text("pending_step_count"),
                      get_text("failed_step_count"));
  text += FormatStepTimes(document) + FormatLimits(document);
  text += fmt::format("Tokens     {} in all, of which {} refused\n", get_text("token_count"),
                      get_text("refused_token_count"));
  text += FormatPlacement(document);
  text += fmt::format("Results    {} with fewer than {} copies, {} lost, {} unclaimed\n",
                      get_text("under_replicated_result_count"), get_text("copy_count"),
                      get_text("lost_result_count"), get_text("unclaimed_result_count"));
  text += fmt::format("Disk       {:.1f} GB free on this host\n",
                      document["free_disk_bytes"].get<double>() / 1e9);
  return text + FormatJobs(document["jobs"]) +
         FormatLinkTable("Degraded links", document["degraded_links"]) +
         FormatLinkTable("Links down", document["down_links"]) +
         FormatLinkTable("Busiest links", document["busiest_links"]) +
         FormatExpertTable(document["hot_experts"]);
}

}  // namespace hulmesh
