#include <fmt/core.h>

#include <cstdio>
#include <iostream>
#include <memory>

#include "base/parallel.h"
#include "cli/command_registry.h"
#include "cli/workload_flags.h"
#include "tools/simulator/campaign.h"
#include "tools/simulator/workload_run.h"

namespace hulmesh {
namespace {

struct SimulateFlags {
  explicit SimulateFlags(CLI::App& command) : workload(command) {}

  WorkloadFlags workload;
  std::string seed_range;
  std::string record_time = "0s";
  std::string commit_latency = "2500us";
  std::string sync_latency = "0s";
  int thread_count = GetAvailableCpuCount();
  bool prints_events = false;
};

int RunWorkloadMode(const SimulateFlags& flags) {
  const Scenario scenario = flags.workload.MakeScenario();
  const Duration sync_latency = ParseDuration("--sync-latency", flags.sync_latency);
  const SimulationOptions options{
      .commit_latency = ParseDuration("--commit-latency", flags.commit_latency),
      .min_sync_delay = sync_latency,
      .max_sync_delay = sync_latency,
      .record_time = ParseDuration("--record-time", flags.record_time)};
  return flags.workload.PublishReport(
      SimulateWorkload(scenario, options, std::bind_front(PrintStep, std::cref(scenario)),
                       flags.prints_events ? &std::cout : nullptr));
}

int RunCampaignMode(const CLI::App& command, const SimulateFlags& flags) {
  CampaignOptions options{.thread_count = flags.thread_count,
                          .trace = flags.prints_events ? &std::cout : nullptr};
  ParseSeedRange(flags.seed_range, options);
  for (const CLI::Option* option : command.parse_order()) {
    const std::string name = option->get_name();
    if (name == "--torus") {
      options.shape = ParseShape(option->as<std::string>());
    } else {
      Require(name == "--campaign" || name == "--threads" || name == "--events",
              "{} does not apply to --campaign, whose seeds select everything but --torus", name);
    }
  }
  const CampaignResult result =
      RunCampaign(options, [](std::uint64_t seed, const RandomRunResult& run) {
        fmt::print("seed {}: {} [{}]\n", seed, run.violation, run.setup);
        std::fflush(stdout);
      });
  fmt::print("{}\n", result.FormatSummary());
  return result.violation_count == 0 ? 0 : 1;
}

CommandRunner DefineSimulateCommand(CLI::App& command) {
  command.description("Run the real node logic in seeded virtual time");
  command.footer(
      "Examples:\n"
      "  hulmesh simulate --torus 4x4x4 --steps 6 --fault step=2,kind=kill,machine=9\n"
      "  hulmesh simulate --campaign 0-999\n"
      "  hulmesh simulate --campaign 417 --events");
  const auto flags = std::make_shared<SimulateFlags>(command);
  command
      .add_option("--record-time", flags->record_time,
                  "The time that a node needs for each record that it sends on a link, such as 3us")
      ->capture_default_str();
  command.add_option("--commit-latency", flags->commit_latency, "The time of a write to etcd")
      ->capture_default_str();
  command.add_option("--sync-latency", flags->sync_latency, "The time of a disk's sync")
      ->capture_default_str();
  CLI::Option* campaign = command.add_option(
      "--campaign", flags->seed_range,
      "Checks the promises on random clusters with random faults, for a seed or a range of seeds");
  command.add_option("--threads", flags->thread_count, "Seeds that run at the same time")
      ->check(CLI::Range(1, 1024))
      ->needs(campaign);
  command.add_flag("--events", flags->prints_events,
                   "Prints faults, epochs, submissions and outcomes with their virtual times");
  return [&command, campaign, flags] {
    return campaign->count() > 0 ? RunCampaignMode(command, *flags) : RunWorkloadMode(*flags);
  };
}

const CommandRegistration kRegistration("simulate", DefineSimulateCommand);

}  // namespace
}  // namespace hulmesh
