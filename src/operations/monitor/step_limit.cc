#include "operations/monitor/step_limit.h"

#include <nlohmann/json.hpp>

#include "topology/topology.h"

namespace hulmesh {
namespace {

struct Limit {
  const char* kind = nullptr;
  std::string party;
};

Limit DescribeResource(const BusyResource& resource, const StepTiming& timing,
                       Microseconds commit_time) {
  const double step_time = std::max(1., 1. * timing.total + commit_time);
  const MachineId machine = resource.machine;
  const std::string share =
      fmt::format("busy for {:.0f}% of the step", std::min(100., 100. * resource.time / step_time));
  switch (resource.kind) {
    case ResourceKind::kLink:
      return {"link", fmt::format("link {} of machine {}, {}", FormatDirection(resource.port),
                                  machine, share)};
    case ResourceKind::kWorker:
      return {"worker", fmt::format("the experts of rank {}, {}", machine, share)};
    case ResourceKind::kCpu:
      return {"cpu", fmt::format("the CPUs of machine {}, {}", machine, share)};
    case ResourceKind::kDisk:
      return {"disk", fmt::format("the disk of machine {}, {}", machine, share)};
    default:
      // All ranks start together then, so the last one need not have been late.
      if ((timing.flags & StepTiming::kHasJobStart) != 0)
        return {"job_start", "the start of the job: the first call of each rank, and etcd"};
      return {"late_rank", fmt::format("the start of rank {}", machine)};
  }
}

// A link that limits a step is never idle for long. Only in a two-call step do the directions of a
// cable take turns.
bool IsLimit(const StepTiming& timing, Microseconds phase_time) {
  const bool is_continuous =
      timing.busiest.kind == ResourceKind::kLink && (timing.flags & StepTiming::kIsTwoCall) == 0;
  return timing.busiest.time > phase_time * (is_continuous ? 2. / 3 : 1. / 2);
}

// The longest phase decides. If that is the exchange or the backup, a resource must explain it.
Limit FindLimit(const StepTiming& timing, Microseconds commit_time) {
  const MachineId rank = timing.last_rank;
  const Microseconds longest_time = std::max(
      {timing.GetStartTime(), timing.exchange, timing.backup, timing.report, commit_time, 1U});
  if (longest_time == timing.GetStartTime())
    return DescribeResource({.machine = rank, .kind = ResourceKind::kRank}, timing, commit_time);
  if (longest_time == commit_time) return {"commit", "etcd"};
  if (longest_time == timing.report) return {"commit", "the commit of earlier steps"};
  Limit busiest = DescribeResource(timing.busiest, timing, commit_time);
  if (IsLimit(timing, longest_time)) return busiest;
  if (longest_time == timing.backup)
    return {"disk", fmt::format("the copies of rank {}'s results", rank)};
  if ((timing.flags & StepTiming::kHasBusiest) == 0)
    return {"unknown", fmt::format("the links and experts of rank {}'s tokens", rank)};
  return {"latency", fmt::format("round trips or stalls of rank {}'s tokens, more than for {}",
                                 rank, busiest.party)};
}

}  // namespace

nlohmann::json DescribeStepLimit(const StepTiming& timing, Microseconds commit_time) {
  const auto convert = [](std::int64_t microseconds) {
    return ConvertToSeconds(std::chrono::microseconds(microseconds));
  };
  const auto [kind, party] = FindLimit(timing, commit_time);
  const bool has_epoch_change = (timing.flags & StepTiming::kHasEpochChange) != 0;
  return {{"limit", kind},
          {"waited_for", has_epoch_change ? "a new epoch and " + party : party},
          {"phase_seconds",
           {{"start", convert(timing.GetStartTime())},
            {"exchange", convert(timing.exchange)},
            {"backup", convert(timing.backup)},
            {"commit", convert(std::int64_t{timing.report} + commit_time)}}}};
}

}  // namespace hulmesh
