#include "tools/workload/run_report.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "tools/workload/random_workload.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kReportFormatVersion = 1;
constexpr std::size_t kMaxFaultDetailCount = 24;
constexpr std::size_t kEarlyDetailCount = 32;

// The defined values of one metric over the steps of a run.
class Distribution {
 public:
  template <typename Record, typename Getter>
  Distribution(const std::vector<Record>& records, Getter get_value) {
    for (const Record& record : records) {
      const auto value = static_cast<double>(get_value(record));
      if (!std::isnan(value)) values_.push_back(value);
    }
    std::ranges::sort(values_);
  }

  // Uses the nearest rank, so p99 of fewer than 100 steps is their maximum.
  [[nodiscard]] double GetPercentile(std::size_t percent) const {
    return values_.empty() ? kUndefined : values_[(values_.size() * percent + 99) / 100 - 1];
  }
  [[nodiscard]] double GetMax() const { return GetPercentile(100); }
  [[nodiscard]] double GetSum() const {
    return std::accumulate(values_.begin(), values_.end(), 0.0);
  }
  [[nodiscard]] double GetMean() const {
    return DivideOrNan(GetSum(), static_cast<double>(values_.size()));
  }

 private:
  std::vector<double> values_;
};

double SumServedTokens(const std::vector<StepRecord>& steps) {
  double token_count = 0;
  for (const StepRecord& record : steps) {
    if (record.is_acknowledged)
      token_count += static_cast<double>(record.metrics.routed_token_count);
  }
  return token_count;
}

Json SummarizeCounts(const std::vector<StepRecord>& steps) {
  std::uint64_t token_count = 0;
  std::uint64_t failed_step_count = 0;
  std::optional<TokenCounts> results;
  for (const StepRecord& record : steps) {
    token_count += record.token_count;
    failed_step_count += record.is_acknowledged ? 0 : 1;
    if (record.results) results = results.value_or(TokenCounts{}) += *record.results;
  }
  Json json{{"step_count", steps.size()},
            {"failed_step_count", failed_step_count},
            {"token_count", token_count}};
  if (!results) return json;
  json.update({{"verified_count", results->verified_count},
               {"refused_count", results->refused_count},
               {"lost_count", results->lost_count},
               {"mismatch_count", results->mismatch_count}});
  return json;
}

Json SummarizeLoads(const std::vector<StepRecord>& steps) {
  const auto collect = [&](auto StepMetrics::*field) {
    return Distribution(steps, [&](const StepRecord& record) { return record.metrics.*field; });
  };
  const Distribution bounds(steps, [](const auto& record) { return record.metrics.bound.ratio; });
  Json misses = Json::array();
  for (const StepRecord& record : steps) {
    if (record.MissesLoadPromise()) misses.push_back(record.step);
  }
  return {{"load_ratio_p50", collect(&StepMetrics::load_ratio).GetPercentile(50)},
          {"load_ratio_max", collect(&StepMetrics::load_ratio).GetMax()},
          {"overlapped_ratio_max", collect(&StepMetrics::overlapped_ratio).GetMax()},
          {"bound_ratio_max", bounds.GetMax()},
          {"achievable_ratio_max", collect(&StepMetrics::achievable_ratio).GetMax()},
          {"links_per_token_mean", collect(&StepMetrics::links_per_token).GetMean()},
          {"busiest_link_bytes_mean", collect(&StepMetrics::busiest_link_bytes).GetMean()},
          {"load_promise_missed_steps", misses}};
}

// What the links allow, whatever the processes need. Undefined on unlimited links.
Json SummarizeLinkTimes(const ClusterConfig& config, const std::vector<StepRecord>& steps) {
  const Distribution seconds(
      steps, [&](const auto& record) { return record.GetBusiestLinkSeconds(config); });
  const Distribution ideal(steps,
                           [&](const auto& record) { return record.GetIdealSeconds(config); });
  return {{"busiest_link_seconds_p50", seconds.GetPercentile(50)},
          {"busiest_link_seconds_max", seconds.GetMax()},
          {"ideal_seconds_p50", ideal.GetPercentile(50)},
          {"tokens_per_second_limit", DivideOrNan(SumServedTokens(steps), seconds.GetSum())}};
}

Json SummarizeTimes(const ClusterConfig& config, const std::vector<StepRecord>& steps) {
  const Distribution seconds(
      steps, [](const auto& record) { return record.step_seconds.value_or(kUndefined); });
  if (std::isnan(seconds.GetMax())) return Json::object();
  const Distribution ratios(steps, [&](const auto& record) { return record.GetTimeRatio(config); });
  const Distribution ideal(steps,
                           [&](const auto& record) { return record.GetIdealSeconds(config); });
  const Distribution bytes(steps,
                           [](const auto& record) { return record.metrics.total_link_bytes; });
  return {{"step_seconds_p50", seconds.GetPercentile(50)},
          {"step_seconds_p99", seconds.GetPercentile(99)},
          {"step_seconds_max", seconds.GetMax()},
          {"step_seconds_mean", seconds.GetMean()},
          {"step_seconds_total", seconds.GetSum()},
          {"time_ratio_p50", ratios.GetPercentile(50)},
          {"time_ratio_p99", ratios.GetPercentile(99)},
          {"time_ratio_total", DivideOrNan(seconds.GetSum(), ideal.GetSum())},
          {"link_bytes_per_second", DivideOrNan(bytes.GetSum(), seconds.GetSum())},
          {"tokens_per_second", DivideOrNan(SumServedTokens(steps), seconds.GetSum())}};
}

Json ConvertTreeToJson(const PlannerSample& sample) {
  if (sample.source == kNoMachine) return nullptr;
  Json experts = Json::array();
  for (std::size_t slot = 0; slot < sample.experts.size(); ++slot) {
    if (sample.experts[slot] == kNoExpert) continue;
    experts.push_back({{"expert", sample.experts[slot]}, {"machine", sample.hosts[slot]}});
  }
  return {{"source", sample.source}, {"experts", experts}, {"links", sample.links}};
}

struct SummaryItem {
  std::string_view field;
  std::string_view format;
  double scale = 1;
};

// Returns one line with the items whose field is a number, or nothing if there are none.
std::string FormatItems(const Json& summary, std::string_view title,
                        std::initializer_list<SummaryItem> items) {
  std::string text;
  for (const SummaryItem& item : items) {
    const auto found = summary.find(std::string(item.field));
    if (found == summary.end() || !found->is_number() || std::isnan(found->get<double>())) continue;
    text += text.empty() ? fmt::format("{:<12}", title) : ", ";
    text += fmt::format(fmt::runtime(item.format), found->get<double>() * item.scale);
  }
  return text.empty() ? text : text + '\n';
}

}  // namespace

RunReport::RunReport(const Scenario& scenario, std::string source)
    : scenario_(scenario),
      config_(scenario.config),
      source_(std::move(source)),
      planner_sample_(SamplePlanner(scenario.config, scenario.workload->GenerateStep(0))) {}

void RunReport::SetPlacement(PlacementRows rows) {
  if (rows == PadPlacementRows(config_.placement, config_.GetMachineCount())) return;
  config_.placement = std::move(rows);
  planner_sample_ = SamplePlanner(config_, scenario_.workload->GenerateStep(0));
}

void RunReport::AddStep(StepRecord record, const LinkTraffic& traffic, const NetworkView& view) {
  OptimizeStep(record);
  last_details_ = {record.step, traffic, view};
  if (steps_.empty() || record.metrics.load_ratio > worst_load_ratio_) {
    worst_load_ratio_ = std::fmax(0, record.metrics.load_ratio);
    worst_details_ = last_details_;
  }
  // The planner measures no time, so there the busiest link stands for it.
  const double cost = record.step_seconds.value_or(record.metrics.busiest_link_bytes);
  if (cost > slowest_cost_) {
    slowest_cost_ = cost;
    slowest_details_ = last_details_;
  }
  const bool is_near_fault = std::ranges::any_of(scenario_.faults, [&](const auto& fault) {
    return record.step + 1 >= fault.step && record.step <= fault.step + 1;
  });
  if (steps_.size() < kEarlyDetailCount ||
      (is_near_fault &&
       early_and_fault_details_.size() < kEarlyDetailCount + kMaxFaultDetailCount)) {
    early_and_fault_details_.push_back(last_details_);
  }
  steps_.push_back(std::move(record));
}

void RunReport::OptimizeStep(StepRecord& record) {
  StepMetrics& metrics = record.metrics;
  const std::shared_ptr<const RoutingProblem> problem = std::move(metrics.problem);
  const bool is_selected =
      scenario_.optimizes_all_steps ||
      (record.MissesLoadPromise() && optimized_step_count_ < scenario_.optimized_step_count);
  if (!problem || !is_selected || std::isnan(metrics.load_ratio)) return;
  ++optimized_step_count_;
  metrics.achievable_ratio =
      std::min(metrics.load_ratio, ComputeAchievableRatio(scenario_.config, *problem));
}

double RunReport::CountServedTokens() const { return SumServedTokens(steps_); }

Json RunReport::MakeConfigJson() const {
  Json faults = Json::array();
  for (const ScheduledFault& fault : scenario_.faults)
    faults.push_back(FormatScheduledFault(fault));
  Json json{{"format_version", kReportFormatVersion}, {"source", source_},
            {"workload", scenario_.spec.name},        {"seed", scenario_.spec.seed},
            {"steps", scenario_.step_count},          {"faults", faults}};
  if (scenario_.trace_path.empty()) {
    json["tokens"] = scenario_.spec.token_count ? *scenario_.spec.token_count
                                                : GetWorkloadDefaults(scenario_.spec).token_count;
    if (scenario_.spec.name == kRandomWorkloadName)
      json["scenario"] = DescribeRandomScenario(scenario_.spec.seed) + scenario_.usage;
  } else {
    json["trace"] = scenario_.trace_path;
  }
  if (!scenario_.counts_digest.empty()) json["counts_digest"] = scenario_.counts_digest;
  json.update(config_fields_);
  json.update(ConvertConfigToJson(config_));
  return json;
}

Json RunReport::MakeSummaryJson() const {
  Json json = SummarizeCounts(steps_);
  json.update(SummarizeLinkTimes(scenario_.config, steps_));
  json.update(SummarizeLoads(steps_));
  json.update(SummarizeTimes(scenario_.config, steps_));
  if (!pass_seconds_.empty()) {
    const Distribution seconds(pass_seconds_, std::identity());
    json.update({{"pass_seconds_p50", seconds.GetPercentile(50)},
                 {"pass_seconds_p99", seconds.GetPercentile(99)},
                 {"pass_seconds_max", seconds.GetMax()},
                 {"pass_seconds", pass_seconds_}});
  }
  json.update(summary_fields_);
  json["errors"] = errors_;
  Json& fault_steps = json["fault_steps"] = Json::array();
  for (const StepRecord& record : steps_) {
    if (scenario_.GetFaultsOfStep(record.step).empty()) continue;
    fault_steps.push_back(ConvertStepToJson(scenario_, record));
  }
  return json;
}

Json RunReport::MakeLinkDetailsJson() const {
  Json json = Json::array();
  if (steps_.empty()) return json;
  std::map<std::uint64_t, const LinkDetails*> details_by_step{
      {worst_details_.step, &worst_details_},
      {slowest_details_.step, &slowest_details_},
      {last_details_.step, &last_details_}};
  for (const LinkDetails& details : early_and_fault_details_) {
    details_by_step[details.step] = &details;
  }
  const MachineSet machines = MachineSet::MakeFull(scenario_.config.GetMachineCount());
  for (const auto& [step, details] : details_by_step) {
    json.push_back({{"step", step},
                    {"dead_machines", (machines - details->view.members).ToVector()},
                    {"dispatch_bytes", details->traffic.dispatch_bytes},
                    {"combine_bytes", details->traffic.combine_bytes},
                    {"capacities", details->view.link_capacities}});
  }
  return json;
}

Json RunReport::ConvertToJson() const {
  Json steps = Json::array();
  for (const StepRecord& record : steps_) steps.push_back(ConvertStepToJson(scenario_, record));
  return {{"config", MakeConfigJson()},
          {"steps", std::move(steps)},
          {"summary", MakeSummaryJson()},
          {"link_details", MakeLinkDetailsJson()},
          {"sample_tree", ConvertTreeToJson(planner_sample_)}};
}

std::string RunReport::FormatSummary() const {
  const Json summary = MakeSummaryJson();
  std::string text;
  if (scenario_.spec.name == kRandomWorkloadName) {
    text = fmt::format("{:<12}{}, {}\n", "scenario", scenario_.config.topology.GetName(),
                       DescribeRandomScenario(scenario_.spec.seed) + scenario_.usage);
  }
  text += FormatItems(summary, "steps",
                      {{"step_count", "{:.0f} run"}, {"failed_step_count", "{:.0f} failed"}});
  text += FormatItems(summary, "tokens",
                      {{"token_count", "{:.0f} submitted"},
                       {"verified_count", "{:.0f} verified"},
                       {"refused_count", "{:.0f} refused"},
                       {"lost_count", "{:.0f} lost"},
                       {"mismatch_count", "{:.0f} wrong"}});
  text += FormatItems(summary, "step time",
                      {{"step_seconds_p50", "p50 {:.4f} s"},
                       {"step_seconds_p99", "p99 {:.4f} s"},
                       {"step_seconds_max", "max {:.4f} s"}});
  text += FormatItems(summary, "pass time",
                      {{"pass_seconds_p50", "p50 {:.4f} s"},
                       {"pass_seconds_p99", "p99 {:.4f} s"},
                       {"pass_seconds_max", "max {:.4f} s"}});
  text += FormatItems(summary, "time ratio",
                      {{"time_ratio_p50", "p50 {:.3f}"}, {"time_ratio_p99", "p99 {:.3f}"}});
  text += FormatItems(summary, "link time",
                      {{"busiest_link_seconds_p50", "the busiest link needs p50 {:.3f} ms", 1e3},
                       {"busiest_link_seconds_max", "max {:.3f} ms", 1e3},
                       {"ideal_seconds_p50", "the switch p50 {:.3f} ms", 1e3}});
  text += FormatItems(summary, "load ratio",
                      {{"load_ratio_p50", "p50 {:.3f}"},
                       {"load_ratio_max", "max {:.3f}"},
                       {"achievable_ratio_max", "achievable {:.3f}"},
                       {"bound_ratio_max", "lower bound {:.3f}"},
                       {"overlapped_ratio_max", "overlapped max {:.3f}"},
                       {"links_per_token_mean", "{:.1f} links a token"}});
  text += FormatItems(summary, "throughput",
                      {{"tokens_per_second", "{:.0f} tokens/s"},
                       {"link_bytes_per_second", "{:.3f} GB/s on all links", 1e-9}});
  text += FormatItems(summary, "links",
                      {{"kernel_counter_error", "bytes within {:.3f}% of the kernel's count", 100},
                       {"link_rate_fraction_max", "busiest at {:.1f}% of its rate", 100}});
  text += FormatItems(summary, "nodes",
                      {{"cluster_start_seconds", "up in {:.1f} s"},
                       {"peak_memory_bytes", "{:.2f} GB peak memory", 1e-9},
                       {"cpu_seconds", "{:.1f} CPU seconds"}});
  text += FormatItems(summary, "planner",
                      {{"planner_seconds_per_node", "{:.2f} ms a step on each node", 1e3},
                       {"controller_seconds_per_step", "{:.2f} ms on the root", 1e3},
                       {"planner_memory_bytes_per_node", "{:.2f} MB a node", 1e-6}});
  if (const std::size_t count = summary["load_promise_missed_steps"].size(); count > 0) {
    text += fmt::format("The load ratio is above {} in {} of {} steps.\n", kPromisedLoadRatio,
                        count, steps_.size());
  }
  return text;
}

}  // namespace hulmesh
