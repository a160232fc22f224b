#include "tools/simulator/simulated_etcd.h"

#include <utility>

#include "tools/simulator/event_text.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinFailureDelay = 1ms;
constexpr Duration kMaxAttemptTime = 2s;
constexpr Duration kMaxLateApplyDelay = 8s;

}  // namespace

void SimulatedEtcd::SendRequest(MachineId machine, const EtcdRequest& request,
                                ResponseHandler handle_response) {
  const auto draw_latency = [this] {
    return latency_ * 2 / 5 + scheduler_.DrawDuration(latency_ / 5);
  };
  if (!disconnected_machines.Contains(machine) && !scheduler_.DrawBool(unknown_probability)) {
    scheduler_.ScheduleAfter(request_delay + draw_latency(), [=, this] {
      scheduler_.ScheduleAfter(draw_latency(),
                               std::bind_front(handle_response, ApplyRequest(request)));
    });
    return;
  }
  scheduler_.ScheduleAfter(
      scheduler_.DrawLogUniform(kMinFailureDelay, kMaxAttemptTime),
      std::bind_front(std::move(handle_response), EtcdResponse{.request_id = request.request_id}));
  if (scheduler_.DrawBool(disconnected_machines.Contains(machine) ? 0.1 : 0.6)) {
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMinFailureDelay, kMaxLateApplyDelay),
                             [this, request] { ApplyRequest(request); });
  }
}

EtcdResponse SimulatedEtcd::ApplyRequest(const EtcdRequest& request) {
  EtcdResponse response = store_.ApplyRequest(request);
  if (response.status == EtcdStatus::kApplied) {
    const LogBatch batch = FindProposedBatch(request).value_or(LogBatch());
    for (const LogEntry& entry : batch.entries) {
      if (scheduler_.IsTracing()) scheduler_.Trace("etcd records {}", DescribeEntry(entry));
      if (on_entry) on_entry(entry);
    }
  }
  return response;
}

}  // namespace hulmesh
