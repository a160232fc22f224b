#include "simulator/simulated_etcd.h"

#include <utility>

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// Two of these add up to the 2.5 ms that a transaction takes on three real members.
constexpr Duration kMinOneWayLatency = 1ms;
constexpr Duration kLatencyJitter = 500us;
constexpr Duration kMaxAttemptTime = 2s;
constexpr Duration kMaxLateApplyDelay = 8s;

template <typename Value>
std::optional<Value> FindPut(const StoreRequest& request, std::string_view key_prefix) {
  for (const KeyValue& put : request.puts) {
    if (put.key.starts_with(key_prefix)) return Decode<Value>(put.value);
  }
  return std::nullopt;
}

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
    return kMinOneWayLatency + scheduler_.DrawDuration(kLatencyJitter);
  };
  if (!disconnected_machines.Contains(machine) && !scheduler_.DrawBool(unknown_probability)) {
    scheduler_.ScheduleAfter(draw_latency(), [=, this] {
      scheduler_.ScheduleAfter(draw_latency(),
                               std::bind_front(handle_response, ApplyRequest(request)));
    });
    return;
  }
  scheduler_.ScheduleAfter(
      scheduler_.DrawLogUniform(kMinOneWayLatency, kMaxAttemptTime),
      std::bind_front(std::move(handle_response), StoreResponse{.request_id = request.request_id}));
  if (scheduler_.DrawBool(disconnected_machines.Contains(machine) ? 0.1 : 0.6)) {
    scheduler_.ScheduleAfter(scheduler_.DrawLogUniform(kMinOneWayLatency, kMaxLateApplyDelay),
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
    if (const auto epoch = FindProposedEpoch(request); epoch && on_epoch) on_epoch(*epoch);
    if (const auto outcome = FindProposedOutcome(request); outcome && on_outcome) {
      on_outcome(*outcome);
    }
  }
  for (const KeyRange& range : request.reads) {
    for (auto [entry, end] = FindRange(values_, range); entry != end; ++entry) {
      response.values.push_back({entry->first, entry->second});
    }
  }
  return response;
}

std::optional<Outcome> FindProposedOutcome(const StoreRequest& request) {
  return FindPut<Outcome>(request, "outcome/");
}

std::optional<EpochAnnouncement> FindProposedEpoch(const StoreRequest& request) {
  std::optional<EpochRecord> record = FindPut<EpochRecord>(request, "epoch");
  if (!record) return std::nullopt;
  return EpochAnnouncement{std::move(*record), FindPut<PlacementRows>(request, "placement")};
}

}  // namespace hulmesh
