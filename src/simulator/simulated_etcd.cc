#include "simulator/simulated_etcd.h"

#include <utility>

#include "simulator/event_text.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinFailureDelay = 1ms;
constexpr Duration kMaxAttemptTime = 2s;
constexpr Duration kMaxLateApplyDelay = 8s;

template <typename Map>
auto FindRange(Map& values, const KeyRange& range) {
  return range.end.empty() ? values.equal_range(range.begin)
                           : std::pair(values.lower_bound(range.begin),
                                       values.lower_bound(std::max(range.begin, range.end)));
}

}  // namespace

void SimulatedEtcd::SendRequest(MachineId machine, const StoreRequest& request,
                                ResponseHandler handle_response) {
  const auto draw_latency = [this] {
    return latency_ * 2 / 5 + scheduler_.DrawDuration(latency_ / 5);
  };
  if (!disconnected_machines.Contains(machine) && !scheduler_.DrawBool(unknown_probability)) {
    scheduler_.ScheduleAfter(draw_latency(), [=, this] {
      scheduler_.ScheduleAfter(draw_latency(),
                               std::bind_front(handle_response, ApplyRequest(request)));
    });
    return;
  }
  scheduler_.ScheduleAfter(
      scheduler_.DrawLogUniform(kMinFailureDelay, kMaxAttemptTime),
      std::bind_front(std::move(handle_response), StoreResponse{.request_id = request.request_id}));
  if (scheduler_.DrawBool(disconnected_machines.Contains(machine) ? 0.1 : 0.6)) {
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMinFailureDelay, kMaxLateApplyDelay),
                             [this, request] { ApplyRequest(request); });
  }
}

StoreResponse SimulatedEtcd::ApplyRequest(const StoreRequest& request) {
  StoreResponse response{.request_id = request.request_id, .status = StoreStatus::kApplied};
  if (request.condition) {
    const auto found = values_.find(request.condition->key);
    const bool holds = found == values_.end() ? request.condition->value.empty()
                                              : found->second == request.condition->value;
    if (!holds) response.status = StoreStatus::kConditionFailed;
  }
  if (response.status == StoreStatus::kApplied) {
    for (const KeyValue& put : request.puts) values_[put.key] = put.value;
    for (const KeyRange& range : request.deletions) {
      const auto [begin, end] = FindRange(values_, range);
      values_.erase(begin, end);
    }
    const LogBatch batch = FindProposedBatch(request).value_or(LogBatch());
    for (const LogEntry& entry : batch.entries) {
      if (scheduler_.IsTracing()) scheduler_.Trace("etcd records {}", DescribeEntry(entry));
      if (on_entry) on_entry(entry);
    }
  }
  for (const KeyRange& range : request.reads) {
    std::uint32_t remaining_count = range.limit == 0 ? UINT32_MAX : range.limit;
    for (auto [entry, end] = FindRange(values_, range); entry != end && remaining_count-- > 0;
         ++entry) {
      response.values.push_back({entry->first, entry->second});
    }
  }
  return response;
}

}  // namespace hulmesh
