#include "tools/simulator/campaign.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>
#include <vector>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

thread_local std::array<char, 64> crash_message;
thread_local std::size_t crash_message_size = 0;

void ReportCrash(int signal_number) {
  [[maybe_unused]] const auto size = write(STDERR_FILENO, crash_message.data(), crash_message_size);
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

void AddRun(const RandomRunResult& run, CampaignResult& result) {
  ++result.seed_count;
  if (!run.violation.empty()) ++result.violation_count;
  RandomRunResult& totals = result.totals;
  totals.event_count += run.event_count;
  totals.fault_count += run.fault_count;
  totals.epoch_count += run.epoch_count;
  totals.process_count += run.process_count;
  totals.placement_count += run.placement_count;
  totals.early_output_count += run.early_output_count;
  totals.committed_step_count += run.committed_step_count;
  totals.failed_step_count += run.failed_step_count;
  totals.tokens += run.tokens;
  totals.virtual_seconds += run.virtual_seconds;
}

}  // namespace

std::string CampaignResult::FormatSummary() const {
  return fmt::format(
      "{} seeds, {} violations\n"
      "{} faults, {} epochs, {} client processes, {} placement changes\n"
      "{} steps committed, {} failed, {} early outputs, {} tokens verified, {} refused\n"
      "{} events in {:.0f} virtual seconds",
      seed_count, violation_count, totals.fault_count, totals.epoch_count, totals.process_count,
      totals.placement_count, totals.committed_step_count, totals.failed_step_count,
      totals.early_output_count, totals.tokens.verified_count, totals.tokens.refused_count,
      totals.event_count, totals.virtual_seconds);
}

void ParseSeedRange(std::string_view text, CampaignOptions& options) {
  const auto range = ParseRange<std::uint64_t>(text);
  Require(range && range->second - range->first < UINT64_MAX,
          "--campaign={} is neither a seed such as 7 nor an ascending range such as 0-999", text);
  options.first_seed = range->first;
  options.seed_count = range->second - range->first + 1;
}

CampaignResult RunCampaign(
    const CampaignOptions& options,
    const std::function<void(std::uint64_t seed, const RandomRunResult&)>& on_violation) {
  Require(options.trace == nullptr || options.seed_count == 1,
          "--events needs a single seed, but --campaign has {}", options.seed_count);
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE})
    std::signal(signal_number, ReportCrash);
  CampaignResult result;
  std::mutex mutex;
  std::atomic<std::uint64_t> next_index = 0;
  const auto run_seeds = [&] {
    for (std::uint64_t index = next_index++; index < options.seed_count; index = next_index++) {
      const std::uint64_t seed = options.first_seed + index;
      crash_message_size =
          fmt::format_to_n(crash_message.data(), crash_message.size(), "seed {}: crash\n", seed)
              .size;
      const RandomRunResult run = RunRandomSeed(seed, options.shape, options.trace);
      const std::lock_guard lock(mutex);
      AddRun(run, result);
      if (!run.violation.empty()) on_violation(seed, run);
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  return result;
}

}  // namespace hulmesh
