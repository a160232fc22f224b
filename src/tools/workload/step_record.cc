#include "tools/workload/step_record.h"

#include <fmt/core.h>

#include <cmath>

#include "base/text.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

// Routing is at fault if it is more than this factor above what is achievable.
constexpr double kRoutingTolerance = 1.1;

// Returns "routing", "placement", "routing and placement", or nothing if that is not known.
std::string FindCauseOfMiss(const StepMetrics& metrics) {
  if (std::isnan(metrics.achievable_ratio)) {
    return metrics.bound.ratio > kPromisedLoadRatio &&
                   metrics.load_ratio <= kRoutingTolerance * metrics.bound.ratio
               ? "placement"
               : "";
  }
  if (metrics.achievable_ratio <= kPromisedLoadRatio) return "routing";
  return metrics.load_ratio <= kRoutingTolerance * metrics.achievable_ratio
             ? "placement"
             : "routing and placement";
}

std::string DescribePromiseMiss(const StepMetrics& metrics) {
  if (std::isnan(metrics.bound.ratio)) {
    return fmt::format("load ratio above {}: a link or machine failed during the step",
                       kPromisedLoadRatio);
  }
  std::string text = fmt::format("load ratio above {}: the {} limit is {:.2f}", kPromisedLoadRatio,
                                 FormatBoundLimit(metrics.bound.limit), metrics.bound.ratio);
  if (!std::isnan(metrics.achievable_ratio))
    text += fmt::format(" and {:.2f} is achievable", metrics.achievable_ratio);
  const std::string cause = FindCauseOfMiss(metrics);
  return text + (cause.empty() ? "; --optimize-all tells the cause" : "; cause: " + cause);
}

std::string FormatResults(const StepRecord& record) {
  if (!record.results) return fmt::format("{} tokens", record.token_count);
  const TokenCounts& results = *record.results;
  std::string text = fmt::format("{}/{} verified", results.verified_count, record.token_count);
  if (results.refused_count > 0) text += fmt::format(", {} refused", results.refused_count);
  if (results.lost_count > 0) text += fmt::format(", {} lost", results.lost_count);
  if (results.mismatch_count > 0) text += fmt::format(", {} WRONG", results.mismatch_count);
  return text;
}

}  // namespace

double StepRecord::GetBusiestLinkSeconds(const ClusterConfig& config) const {
  return DivideOrNan(metrics.busiest_link_load, config.link_bytes_per_second);
}

double StepRecord::GetIdealSeconds(const ClusterConfig& config) const {
  return DivideOrNan(metrics.switch_loads.overlapped, config.link_bytes_per_second);
}

double StepRecord::GetTimeRatio(const ClusterConfig& config) const {
  return step_seconds ? DivideOrNan(*step_seconds, GetIdealSeconds(config)) : kUndefined;
}

Json ConvertStepToJson(const Scenario& scenario, const StepRecord& record) {
  const StepMetrics& metrics = record.metrics;
  Json json{{"step", record.step},
            {"layer", record.layer},
            {"status", !record.is_acknowledged ? "failed"
                       : record.is_durable     ? "acknowledged"
                                               : "completed"},
            {"token_count", record.token_count}};
  if (!record.is_acknowledged) json["failure_reason"] = record.failure_reason;
  if (record.results) {
    json["verified_count"] = record.results->verified_count;
    json["refused_count"] = record.results->refused_count;
    json["lost_count"] = record.results->lost_count;
    json["mismatch_count"] = record.results->mismatch_count;
  }
  json.update({{"load_ratio", metrics.load_ratio},
               {"dispatch_ratio", metrics.dispatch_ratio},
               {"combine_ratio", metrics.combine_ratio},
               {"overlapped_ratio", metrics.overlapped_ratio},
               {"achievable_ratio", metrics.achievable_ratio},
               {"bound_ratio", metrics.bound.ratio},
               {"bound_limit", FormatBoundLimit(metrics.bound.limit)},
               {"bound_is_sampled", metrics.bound.is_sampled},
               {"volume_bound_ratio", metrics.bound.volume_ratio},
               {"load_promise_missed", record.MissesLoadPromise()},
               {"busiest_link", metrics.busiest_link},
               {"busiest_link_bytes", metrics.busiest_link_bytes},
               {"busiest_link_seconds", record.GetBusiestLinkSeconds(scenario.config)},
               {"mean_link_bytes", metrics.mean_link_bytes},
               {"total_link_bytes", metrics.total_link_bytes},
               {"links_per_token", metrics.links_per_token},
               {"switch_dispatch_link_bytes", metrics.switch_loads.dispatch},
               {"switch_link_bytes", metrics.switch_loads.overlapped}});
  if (record.MissesLoadPromise()) {
    const std::string cause = FindCauseOfMiss(metrics);
    json["load_promise_note"] = DescribePromiseMiss(metrics);
    json["load_promise_cause"] = cause.empty() ? Json() : Json(cause);
  }
  if (record.step_seconds) {
    json["step_seconds"] = *record.step_seconds;
    json["ideal_seconds"] = record.GetIdealSeconds(scenario.config);
    json["time_ratio"] = record.GetTimeRatio(scenario.config);
  }
  Json& faults = json["faults"] = Json::array();
  for (const ScheduledFault& fault : scenario.GetFaultsOfStep(record.step)) {
    faults.push_back(FormatScheduledFault(fault));
  }
  json.update(record.extra_fields);
  return json;
}

std::string FormatStep(const Scenario& scenario, const StepRecord& record) {
  std::string text = fmt::format("step {:>3}  ", record.step);
  if (scenario.config.layer_count > 1) text += fmt::format("layer {:>2}  ", record.layer);
  if (const double seconds = record.GetBusiestLinkSeconds(scenario.config);
      !record.step_seconds && !std::isnan(seconds)) {
    text += fmt::format("busiest link {:.3f} ms  ", 1e3 * seconds);
  }
  text += record.is_acknowledged ? FormatResults(record)
                                 : "FAILED: " + EscapeText(record.failure_reason);
  if (record.step_seconds) text += fmt::format("  {:.4f} s", *record.step_seconds);
  const auto append_ratio = [&](std::string_view name, double ratio) {
    if (!std::isnan(ratio)) text += fmt::format("  {} {:.3f}", name, ratio);
  };
  append_ratio("time ratio", record.GetTimeRatio(scenario.config));
  append_ratio("load ratio", record.metrics.load_ratio);
  if (!record.step_seconds) {
    append_ratio("overlapped", record.metrics.overlapped_ratio);
    append_ratio("achievable", record.metrics.achievable_ratio);
    append_ratio("bound", record.metrics.bound.ratio);
    text += fmt::format("  {:.1f} links a token", record.metrics.links_per_token);
  }
  if (record.MissesLoadPromise())
    text += fmt::format("  [{}]", DescribePromiseMiss(record.metrics));
  for (const ScheduledFault& fault : scenario.GetFaultsOfStep(record.step)) {
    text += fmt::format("  [fault {}]", FormatFault(fault.fault));
  }
  return text;
}

}  // namespace hulmesh
