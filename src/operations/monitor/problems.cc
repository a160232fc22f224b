#include "operations/monitor/problems.h"

#include <fmt/format.h>

#include <array>

#include "protocol/limits.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxListedCount = 12;
constexpr double kBlockedPlacementSeconds = 10;

// Each function returns an empty string if the problem is absent.

std::string DescribeList(const json& document, const char* field, const char* format) {
  const json list = document.value(field, json::array());
  return list.empty() ? "" : fmt::format(fmt::runtime(format), FormatList(list));
}

std::string DescribeCount(const json& document, const char* field, const char* format) {
  const json count = document.value(field, json());
  return count.is_null() || count == 0 ? "" : fmt::format(fmt::runtime(format), count.dump());
}

std::string DescribeLinks(const json& document, const char* field, const char* state) {
  json names = json::array();
  for (const json& link : document.value(field, json::array())) {
    names.push_back(link["machine"].dump() + " " + link["direction"].get<std::string>());
  }
  return names.empty() ? "" : fmt::format("links {} are {}", FormatList(names), state);
}

std::string DescribeFailingReplicas(const json& document) {
  json names = json::array();
  for (const json& replica : document.value("failing_replicas", json::array())) {
    names.push_back(fmt::format("expert {} of layer {} on machine {}", replica["expert"].dump(),
                                replica["layer"].dump(), replica["machine"].dump()));
  }
  return names.empty() ? "" : "workers keep raising for " + FormatList(names);
}

// A healthy member has completed a write, which proves a quorum, even of one member after a
// recovery.
std::string DescribeUnhealthyEtcd(const json& document, bool lacks_quorum) {
  std::vector<std::string> causes;
  for (const json& member : document["etcd_members"]) {
    if (member["is_healthy"] != false) continue;
    causes.push_back(fmt::format("member {} on {} ({})", member["member"].dump(),
                                 member["host"].get<std::string>(),
                                 member["error"].get<std::string>()));
  }
  if (causes.empty() || document["state"] == "stopped" ||
      lacks_quorum != (causes.size() == document["etcd_members"].size())) {
    return "";
  }
  return fmt::format("etcd {} {}", lacks_quorum ? "has no quorum:" : "runs without",
                     fmt::join(causes, lacks_quorum ? ", " : " and "));
}

std::string DescribeDeadMachines(const json& document) {
  json hosts = json::array();
  for (const json& host : document.value("hosts", json::array())) {
    if (host["member_count"].get<int>() + host.value("absent_count", 0) < host["machine_count"])
      hosts.push_back(host["name"]);
  }
  if (hosts.empty()) return "";
  json machines = json::array();
  std::ranges::set_difference(document["dead_machines"].get<std::vector<int>>(),
                              document.value("absent_machines", std::vector<int>()),
                              std::back_inserter(machines));
  return fmt::format("machines {} are dead{}", FormatList(machines),
                     document["hosts"].size() > 1 ? ", on " + FormatList(hosts) : "");
}

std::string DescribeStuckSteps(const json& document) {
  json descriptions = json::array();
  for (const json& job : document.value("jobs", json::array())) {
    if (job["awaited"].is_null()) continue;
    descriptions.push_back(fmt::format("call {} of job {} has been open for {:.0f} s: {}",
                                       job["next_call"].dump(), job["job"].dump(),
                                       job["pending_seconds"].get<double>(),
                                       job["awaited"].get<std::string>()));
  }
  return FormatList(descriptions);
}

std::string DescribeUnknownCounts(const json& document) {
  return document.value("under_replicated_result_count", json(0)).is_null()
             ? "the copies of stored results have not been counted since the membership changed"
             : "";
}

// An operator's own change reports its error to the operator.
std::string DescribeAbandonedPlacement(const json& document) {
  const json changes = document.value("placement_changes", json::array());
  if (document["rebalance_slot_count"] == 0 || changes.empty() || changes.back()["error"].is_null())
    return "";
  return "the latest change of the placement was abandoned: " +
         changes.back()["error"].get<std::string>();
}

std::string DescribeBlockedPlacement(const json& document) {
  const json wait = document.value("placement_wait", json());
  if (wait.is_null() || wait["seconds"] < kBlockedPlacementSeconds) return "";
  const bool is_loading = document["is_loading_placement"];
  return fmt::format(
      "a change of the placement blocks later ones, and has waited {:.0f} s for {} of ranks {}{}",
      wait["seconds"].get<double>(), is_loading ? "the workers" : "open steps with tokens",
      FormatList(wait["ranks"]), is_loading ? "" : ", which any rank of their jobs can delay");
}

std::string DescribeLowDisk(const json& document) {
  const double bytes = document["free_disk_bytes"];
  if (bytes < kLowDiskBytes) return fmt::format("this host's disk has {:.0f} MB free", bytes / 1e6);
  const json& result_bytes = document["free_result_bytes"];
  if (result_bytes.is_null() || result_bytes >= kLowDiskBytes) return "";
  return fmt::format("this host's disk has {:.0f} MB free for results",
                     result_bytes.get<double>() / 1e6);
}

struct Rule {
  const char* kind;
  bool is_critical;
  std::string (*describe)(const json& document);
};

constexpr std::array kRules = std::to_array<Rule>({
    {"not_serving", true,
     [](const json& document) { return document.value("error", std::string()); }},
    {"credentials", true,
     [](const json& document) { return document.value("credentials_error", std::string()); }},
    {"etcd_quorum", true,
     [](const json& document) {
       return document.value("etcd_error", DescribeUnhealthyEtcd(document, true));
     }},
    {"unhosted_experts", true,
     [](const json& document) {
       return DescribeList(document, "unhosted_experts",
                           "experts {} have no live host, so their tokens are refused");
     }},
    {"storage_unavailable", true,
     [](const json& document) {
       const json error = document.value("storage_error", json());
       return error.is_null() ? "" : "no durable step commits: " + error.get<std::string>();
     }},
    {"lost_results", true,
     [](const json& document) {
       return DescribeCount(document, "lost_result_count",
                            "{} retained results have no copy on any member");
     }},
    {"under_replicated_results", true,
     [](const json& document) {
       return DescribeCount(document, "under_replicated_result_count", "{} results lack a copy");
     }},
    {"uncounted_results", true, DescribeUnknownCounts},
    {"stuck_steps", false, DescribeStuckSteps},
    {"dead_machines", false, DescribeDeadMachines},
    {"under_replicated_experts", false,
     [](const json& document) {
       return DescribeList(document, "under_replicated_experts",
                           "experts {} have fewer live replicas than --min-replicas requires");
     }},
    {"abandoned_placement", false, DescribeAbandonedPlacement},
    {"blocked_placement", false, DescribeBlockedPlacement},
    {"absent_workers", false,
     [](const json& document) {
       return DescribeList(document, "absent_workers",
                           "the workers of machines {} are absent, paused, blocked or failing");
     }},
    {"failing_replicas", false, DescribeFailingReplicas},
    {"etcd_member", false,
     [](const json& document) { return DescribeUnhealthyEtcd(document, false); }},
    {"slow_machines", false,
     [](const json& document) {
       return DescribeList(document, "slow_machines",
                           "machines {} send slowly on all links; check their CPUs");
     }},
    {"slow_workers", false,
     [](const json& document) {
       return DescribeList(document, "slow_workers", "the workers of machines {} compute slowly");
     }},
    {"slow_disks", false,
     [](const json& document) {
       return DescribeList(document, "slow_disks", "the disks of machines {} sync slowly");
     }},
    {"unresponsive_machines", false,
     [](const json& document) {
       return DescribeList(
           document, "unresponsive_machines",
           "machines {}, their links or their workers keep pausing, so tokens go around them");
     }},
    {"down_links", false,
     [](const json& document) { return DescribeLinks(document, "down_links", "down"); }},
    {"degraded_links", false,
     [](const json& document) { return DescribeLinks(document, "degraded_links", "slow"); }},
    {"low_disk", false, DescribeLowDisk},
});

}  // namespace

json ListProblems(const json& document) {
  json problems = json::array();
  for (const Rule& rule : kRules) {
    const std::string message = rule.describe(document);
    if (message.empty()) continue;
    problems.push_back(
        {{"kind", rule.kind}, {"is_critical", rule.is_critical}, {"message", message}});
  }
  return problems;
}

json ListProblemKinds() {
  json kinds = json::array();
  for (const Rule& rule : kRules)
    kinds.push_back({{"kind", rule.kind}, {"is_critical", rule.is_critical}});
  return kinds;
}

std::string FormatList(const json& list) {
  std::vector<std::string> items;
  for (const json& item : list) {
    if (items.size() == kMaxListedCount) break;
    items.push_back(item.is_string() ? item.get<std::string>() : item.dump());
  }
  const std::size_t omitted_count = list.size() - items.size();
  return fmt::format("{}{}", fmt::join(items, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace hulmesh
