#include <fmt/core.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/range_set.h"
#include "cli/command_registry.h"
#include "client/library/cluster_requests.h"

namespace hulmesh {
namespace {

struct ResultsOptions {
  std::filesystem::path state_directory;
  double timeout_seconds = 30;
  bool use_json = false;
  bool selects_unclaimed = false;
  bool selects_all = false;
  std::vector<StepId> steps;
};

internal::RequestLimits MakeLimits(const ResultsOptions& options) {
  return {internal::MakeDeadline(Timeout(options.timeout_seconds))};
}

std::vector<StoredStep> ListSteps(internal::ClusterRequests& requests,
                                  const ResultsOptions& options) {
  std::vector<StoredStep> steps;
  // While jobs commit, no page is empty.
  const StepId end_step = requests.GetStatus(MakeLimits(options)).decided_step_count;
  for (StepId first_step = 0; first_step < end_step;) {
    std::vector<StoredStep> page = requests.ListResults(first_step, MakeLimits(options));
    if (page.empty()) break;
    first_step = page.back().step + 1;
    for (StoredStep& step : page) {
      if (!options.selects_unclaimed || !step.unclaimed_ranks.IsEmpty()) {
        steps.push_back(std::move(step));
      }
    }
  }
  return steps;
}

void PrintJson(const std::vector<StoredStep>& steps) {
  nlohmann::json document = nlohmann::json::array();
  for (const StoredStep& step : steps) {
    document.push_back({{"step", step.step},
                        {"job", step.job},
                        {"token_count", step.token_count},
                        {"ranks", step.ranks.ToVector()},
                        {"unclaimed_ranks", step.unclaimed_ranks.ToVector()},
                        {"lost_ranks", step.lost_ranks.ToVector()}});
  }
  fmt::print("{}\n", document.dump());
}

void PrintTable(const std::vector<StoredStep>& steps) {
  static constexpr char kFormat[] = "{:>10}  {:>6}  {:>6}  {:>10}  {:<16}  {}\n";
  const auto format_ranks = [](const MachineSet& ranks) {
    return ranks.IsEmpty() ? "-" : ranks.ToString();
  };
  fmt::print(kFormat, "step", "job", "ranks", "tokens", "unclaimed ranks", "ranks without a copy");
  for (const StoredStep& step : steps) {
    fmt::print(kFormat, step.step, step.job, step.ranks.GetCount(), step.token_count,
               format_ranks(step.unclaimed_ranks), format_ranks(step.lost_ranks));
  }
}

void ReleaseSteps(internal::ClusterRequests& requests, const ResultsOptions& options) {
  RangeSet steps;
  for (const StepId step : options.steps) {
    Require(step < UINT64_MAX, "--step={} is not decided", step);
    steps.Insert(step);
  }
  const std::optional<ClusterStatus> status =
      options.selects_all ? std::optional(requests.GetStatus(MakeLimits(options))) : std::nullopt;
  if (options.selects_all || options.selects_unclaimed) {
    for (const StoredStep& step : ListSteps(requests, options)) steps.Insert(step.step);
  }
  // The highest steps go first, so that nothing is released if one is undecided.
  std::uint64_t step_count = 0;
  std::vector<RangeSet::Range> ranges = steps.GetRanges();
  std::ranges::reverse(ranges);
  for (const auto& [begin, end] : ranges) {
    requests.Release(begin, MakeLimits(options), end - begin);
    step_count += end - begin;
  }
  // The list omits the steps whose outcomes a recovery has missed.
  if (status && status->skipped_step_count > 0)
    requests.Release(0, MakeLimits(options), status->decided_step_count);
  fmt::print("Released {} {}.\n", step_count, step_count == 1 ? "step" : "steps");
}

CommandRunner DefineResults(CLI::App& command) {
  auto options = std::make_shared<ResultsOptions>();
  command.description("List or free the stored results of a cluster")->require_subcommand(1);
  CLI::App* list = command.add_subcommand("list", "List the steps whose results are retained");
  CLI::App* release = command.add_subcommand("release", "Free the results of all ranks of steps");
  for (CLI::App* subcommand : {list, release}) {
    AddStateDirectoryOption(*subcommand, options->state_directory);
    subcommand->add_option("--timeout", options->timeout_seconds, "Seconds to wait for each reply")
        ->check(CLI::Range(0.05, 3600.0));
  }
  list->add_flag("--json", options->use_json, "Print JSON");
  list->add_flag("--unclaimed", options->selects_unclaimed,
                 "Only steps with results that no client has received");
  CLI::App* selection = release->add_option_group("steps")->require_option(1);
  selection->add_option("--step", options->steps, "Step numbers")
      ->delimiter(',')
      ->check(CLI::NonNegativeNumber);
  selection->add_flag("--unclaimed", options->selects_unclaimed,
                      "Every step with results that no client has received; this can include the "
                      "latest steps of a running job");
  selection->add_flag("--all", options->selects_all, "Every retained step");
  command.footer(
      "Examples:\n"
      "  hulmesh results list --state-dir /tmp/cluster --unclaimed\n"
      "  hulmesh results release --state-dir /tmp/cluster --step 17,42\n"
      "  hulmesh results release --state-dir /tmp/cluster --unclaimed");
  return [options, list] {
    internal::ClusterRequests requests{StateDirectory(options->state_directory)};
    if (list->parsed()) {
      (options->use_json ? PrintJson : PrintTable)(ListSteps(requests, *options));
    } else {
      ReleaseSteps(requests, *options);
    }
    return 0;
  };
}

const CommandRegistration kRegistration("results", DefineResults);

}  // namespace
}  // namespace hulmesh
