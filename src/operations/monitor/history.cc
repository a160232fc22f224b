#include "operations/monitor/history.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "operations/etcd/blocking_store.h"

namespace hulmesh {
namespace {

using nlohmann::json;

template <typename Record>
std::vector<Record> ReadRecords(const std::filesystem::path& path, const HistoryFilter& filter,
                                Duration timeout,
                                std::vector<Record> (HistoryReader::*list)(const HistoryFilter&)
                                    const) {
  const StateDirectory state_directory(path);
  const ClusterConfig config = LoadClusterConfig(state_directory);
  BlockingStore store(LoadDeployment(state_directory), state_directory, timeout);
  const HistoryReader reader(config, {}, std::bind_front(&BlockingStore::RunRequest, &store));
  return (reader.*list)(filter);
}

double ConvertMicrosecondsToSeconds(std::int64_t microseconds) {
  return ConvertToSeconds(std::chrono::microseconds(microseconds));
}

std::string FormatTime(UnixMilliseconds time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / std::milli::den),
                     time % std::milli::den);
}

// Names the party of the longest phase.
std::string DescribeWait(const StepHistoryRecord& record, std::int64_t start_microseconds) {
  const StepTiming& timing = record.outcome.timing;
  const std::array<std::pair<std::int64_t, std::string>, 5> phases{{
      {start_microseconds, fmt::format("the start of rank {}", timing.last_rank)},
      {timing.exchange, fmt::format("the links and experts of rank {}'s tokens", timing.last_rank)},
      {timing.backup, fmt::format("the copies of rank {}'s results", timing.last_rank)},
      {timing.report, "earlier steps"},
      {record.commit_microseconds.value_or(0), "etcd"},
  }};
  const std::string& party =
      std::ranges::max_element(phases, {}, [](const auto& phase) { return phase.first; })->second;
  return timing.has_epoch_change ? "a new epoch and " + party : party;
}

json ConvertStepToJson(const StepHistoryRecord& record) {
  const Outcome& outcome = record.outcome;
  const StepTiming& timing = outcome.timing;
  json step{{"step", outcome.step},
            {"time", FormatTime(timing.decision_time)},
            {"job", outcome.call.job},
            {"call", outcome.call.index},
            {"layer", outcome.layer},
            {"epoch", outcome.epoch},
            {"token_count", outcome.totals.token_count},
            {"refused_count", outcome.totals.refused_count},
            {"step_seconds", ConvertToSeconds(record.GetDuration())},
            {"failure", nullptr},
            {"phase_seconds", nullptr},
            {"waited_for", nullptr}};
  if (outcome.failure) {
    step["failure"] = outcome.failure->message;
    return step;
  }
  const std::int64_t start_microseconds = std::max<std::int64_t>(
      0, std::int64_t{timing.total} - timing.exchange - timing.backup - timing.report);
  step["phase_seconds"] = {
      {"start", ConvertMicrosecondsToSeconds(start_microseconds)},
      {"exchange", ConvertMicrosecondsToSeconds(timing.exchange)},
      {"backup", ConvertMicrosecondsToSeconds(timing.backup)},
      {"commit", ConvertMicrosecondsToSeconds(std::int64_t{timing.report} +
                                              record.commit_microseconds.value_or(0))}};
  step["waited_for"] = DescribeWait(record, start_microseconds);
  return step;
}

const char* FormatEventKind(EventKind kind) {
  constexpr std::array kNames{"epoch",  "failed_step", "placement", "link",
                              "worker", "upgrade",     "recovery"};
  return kNames.at(static_cast<std::size_t>(kind));
}

}  // namespace

json ReadStepHistory(const std::filesystem::path& state_directory, const HistoryFilter& filter,
                     Duration timeout) {
  json steps = json::array();
  for (const StepHistoryRecord& record :
       ReadRecords(state_directory, filter, timeout, &HistoryReader::ListSteps)) {
    steps.push_back(ConvertStepToJson(record));
  }
  return steps;
}

json ReadEventHistory(const std::filesystem::path& state_directory, const HistoryFilter& filter,
                      Duration timeout) {
  json events = json::array();
  for (const ClusterEvent& event :
       ReadRecords(state_directory, filter, timeout, &HistoryReader::ListEvents)) {
    events.push_back({{"time", FormatTime(event.time)},
                      {"kind", FormatEventKind(event.kind)},
                      {"message", event.message}});
  }
  return events;
}

std::string FormatStepHistory(const json& steps) {
  constexpr auto kRow = "{:<24} {:>9} {:>5} {:>5} {:>8} {:>7} {:>9} ";
  std::string text = fmt::format(kRow, "time", "step", "job", "layer", "tokens", "refused", "ms") +
                     "    start  exchange    backup    commit  waited for\n";
  const auto format_milliseconds = [](double seconds) {
    return fmt::format("{:9.1f}", seconds * std::milli::den);
  };
  for (const json& step : steps) {
    text += fmt::format(kRow, step["time"].get<std::string>(), step["step"].dump(),
                        step["job"].dump(), step["layer"].dump(), step["token_count"].dump(),
                        step["refused_count"].dump(), format_milliseconds(step["step_seconds"]));
    if (!step["failure"].is_null()) {
      text += fmt::format(" failed: {}\n", EscapeText(step["failure"].get<std::string>()));
      continue;
    }
    for (const char* phase : {"start", "exchange", "backup", "commit"}) {
      text += format_milliseconds(step["phase_seconds"][phase]) + " ";
    }
    text += fmt::format(" {}\n", step["waited_for"].get<std::string>());
  }
  return text;
}

std::string FormatEventHistory(const json& events) {
  std::string text;
  for (const json& event : events) {
    text += fmt::format("{}  {}\n", event["time"].get<std::string>(),
                        EscapeText(event["message"].get<std::string>()));
  }
  return text;
}

}  // namespace hulmesh
