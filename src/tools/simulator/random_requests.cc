#include "tools/simulator/random_requests.h"

#include <algorithm>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxAuditCount = 100;

}  // namespace

RandomRequests::RandomRequests(SimulatedCluster& cluster, SimulatedRequester& requester,
                               PromiseChecker& checker)
    : scheduler_(cluster.GetScheduler()),
      config_(cluster.GetConfig()),
      requester_(requester),
      checker_(checker) {}

void RandomRequests::ScheduleRequests(Duration duration, int placement_count) {
  for (std::size_t count = scheduler_.DrawIndex(10); count > 0; --count) {
    scheduler_.ScheduleAfter(scheduler_.DrawDuration(duration), [this] { SendRequest(); });
  }
  for (int count = placement_count; count > 0; --count) {
    scheduler_.ScheduleAfter(scheduler_.DrawDuration(duration), [this] { ApplyPlacement(); });
  }
}

void RandomRequests::AuditResults() {
  std::vector<std::pair<StepId, MachineId>> results;
  for (const RecordedStep& step : checker_.history.GetSteps()) {
    const StepId number = step.outcome.step;
    for (const auto& [rank, call] : step.calls) {
      if (scheduler_.DrawBool(0.02) || checker_.storage.MustBeRetained(number, rank)) {
        results.emplace_back(number, rank);
      }
    }
    // Any rank, so that failed steps and lost ranks are fetched too.
    if (scheduler_.DrawBool(step.outcome.IsCommitted() ? 0.05 : 0.3)) {
      results.emplace_back(number, scheduler_.DrawIndex(config_.GetMachineCount()));
    }
  }
  const double probability = kMaxAuditCount / static_cast<double>(results.size() + 1);
  for (const auto& [step, rank] : results) {
    if (scheduler_.DrawBool(probability)) requester_.Fetch(step, rank, nullptr);
  }
}

void RandomRequests::SendRequest() {
  const std::uint64_t announced_step_count = checker_.outputs.GetAnnouncedStepCount();
  const StepId step =
      announced_step_count - scheduler_.DrawIndex(std::min<StepId>(announced_step_count, 4) + 1);
  const std::size_t choice = scheduler_.DrawIndex(9);
  if (choice < 4) {
    requester_.Fetch(step, scheduler_.DrawIndex(config_.GetMachineCount()), nullptr);
  } else if (choice == 4) {
    checker_.storage.RecordRelease(step);
    requester_.SendCommand(
        EncodeClientMessage(ReleaseRequest{.step = step}), [=](const RequestReply& reply) {
          Require<Error>(reply.error.empty() || step >= announced_step_count,
                         "the release of a decided step failed: {}", reply.error);
        });
  } else if (choice == 5) {
    requester_.QueryStatus();
  } else if (choice == 6) {
    DrainMachine();
  } else if (announced_step_count > 0) {
    QueryOutcome(scheduler_.DrawIndex(announced_step_count));
  }
}

void RandomRequests::QueryOutcome(StepId step) {
  const Outcome expected = checker_.history.GetSteps()[step].outcome;
  requester_.QueryOutcome({expected.call}, [=, this](const std::optional<Outcome>& outcome) {
    Require<Error>(outcome ? *outcome == expected : checker_.history.IsOutcomeExpired(step),
                   "P2: a query gets another outcome than that of step={}", step);
  });
}

void RandomRequests::DrainMachine() {
  DrainRequest request{.request_id = MixBits(++drain_request_count_), .is_drained = true};
  request.machines.Insert(scheduler_.DrawIndex(config_.GetMachineCount()));
  scheduler_.Trace("an operator drains machines {}", request.machines.ToString());
  requester_.SendCommand(EncodeClientMessage(request), [=, this](const RequestReply&) {
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(1ms, 1s), [=, this] {
      const DrainRequest undrain{MixBits(++drain_request_count_), request.machines};
      requester_.SendCommand(EncodeClientMessage(undrain), [](const RequestReply&) {});
    });
  });
}

void RandomRequests::ApplyPlacement() {
  scheduler_.Trace("a client applies a placement");
  const ApplyPlacementRequest request{
      .request_id = scheduler_.GetRandom()(),
      .timeout_milliseconds = scheduler_.DrawChoice<std::uint32_t>({20, 500, 10000}),
      .rows = DrawPlacement(scheduler_, config_)};
  const std::size_t first_index = checker_.history.GetPlacements().size() - 1;
  requester_.SendCommand(EncodeClientMessage(request), [=, this](const RequestReply& reply) {
    const auto periods = std::span(checker_.history.GetPlacements()).subspan(first_index);
    const bool is_installed = std::ranges::any_of(periods, [&](const PlacementPeriod& period) {
      return period.placement->GetRows() == request.rows;
    });
    Require<Error>(is_installed || !reply.error.empty(),
                   "placement: a request succeeds, but its placement was never in use");
    if (!reply.error.empty()) checker_.history.AddRefusedPlacement(request.request_id);
  });
}

}  // namespace hulmesh
