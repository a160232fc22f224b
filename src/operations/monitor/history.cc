#include "operations/monitor/history.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "operations/etcd/blocking_etcd_client.h"
#include "operations/monitor/step_limit.h"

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
  BlockingEtcdClient etcd(LoadDeployment(state_directory), state_directory, timeout);
  const HistoryReader reader(config, {}, std::bind_front(&BlockingEtcdClient::RunRequest, &etcd));
  return (reader.*list)(filter);
}

std::string FormatTime(UnixMilliseconds time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / std::milli::den),
                     time % std::milli::den);
}

json ConvertStepToJson(const StepHistoryRecord& record) {
  const Outcome& outcome = record.outcome;
  const StepTiming& timing = outcome.timing;
  json step{{"step", outcome.step},
            {"time", FormatTime(timing.decision_time)},
            {"job", outcome.call.job},
            {"call", outcome.call.index},
            {"layer", outcome.layer},
            {"label", outcome.failure ? outcome.failure->minimum_label : timing.label},
            {"epoch", outcome.epoch},
            {"token_count", outcome.totals.token_count},
            {"refused_count", outcome.totals.refused_count},
            {"step_seconds", ConvertToSeconds(record.GetDuration())},
            {"failure", nullptr},
            {"phase_seconds", nullptr},
            {"limit", nullptr},
            {"waited_for", nullptr}};
  if (outcome.failure) {
    step["failure"] = outcome.failure->message;
  } else {
    step.update(DescribeStepLimit(timing, record.commit_microseconds.value_or(0)));
  }
  return step;
}

const char* FormatEventKind(EventKind kind) {
  constexpr std::array kNames{"epoch",  "failed_step", "placement", "link",
                              "worker", "upgrade",     "recovery",  "settings"};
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
  constexpr auto kRow = "{:<24} {:>9} {:>5} {:>5} {:>6} {:>8} {:>7} {:>9} ";
  std::string text =
      fmt::format(kRow, "time", "step", "job", "layer", "label", "tokens", "refused", "ms") +
      "    start  exchange    backup    commit  waited for\n";
  const auto format_milliseconds = [](double seconds) {
    return fmt::format("{:9.1f}", seconds * std::milli::den);
  };
  for (const json& step : steps) {
    text +=
        fmt::format(kRow, step["time"].get<std::string>(), step["step"].dump(), step["job"].dump(),
                    step["layer"].dump(), step["label"].dump(), step["token_count"].dump(),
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
