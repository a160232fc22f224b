#include "control/decision_log.h"

#include "control/outcome_history.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
constexpr const char* kHeadKey = "head";
constexpr const char* kEpochKey = "epoch";
constexpr const char* kPlacementKey = "placement";
constexpr const char* kExpiredCallsKey = "calls";
constexpr const char* kOutcomeKeyEnd = "outcome0";  // Sorts after all outcome keys.

std::string MakeOutcomeKey(StepId step) { return fmt::format("outcome/{:020}", step); }

// Before the first epoch the head key is absent.
Bytes EncodeHead(const DecisionLog::Head& head) {
  return head.epoch == 0 ? Bytes{} : Encode(kFormatVersion, head);
}

}  // namespace

void DecisionLog::StartRead(StepId first_step, Time now) {
  StartRequest({.reads = {{kHeadKey},
                          {kEpochKey},
                          {kPlacementKey},
                          {kExpiredCallsKey},
                          {MakeOutcomeKey(first_step), kOutcomeKeyEnd}}},
               now);
}

void DecisionLog::StartEpochWrite(const EpochAnnouncement& announcement, Time now) {
  StoreRequest request{.puts = {{kEpochKey, Encode(announcement.record)}}};
  const Head head{announcement.record.epoch, head_.decided_step_count, incarnation_,
                  HashBytes(request.puts[0].value)};
  if (announcement.placement)
    request.puts.push_back({kPlacementKey, Encode(*announcement.placement)});
  StartWrite(head, std::move(request), {.is_write = true, .epoch = announcement}, now);
}

void DecisionLog::StartOutcomeWrite(const Outcome& outcome,
                                    const std::vector<CallId>& expired_calls,
                                    StoreRequest archive_writes, Time now) {
  HULMESH_CHECK(outcome.step == head_.decided_step_count && outcome.epoch == head_.epoch,
                "outcome step={} epoch={} does not follow the head with {} steps in epoch={}",
                outcome.step, outcome.epoch, head_.decided_step_count, head_.epoch);
  const Bytes encoded = Encode(outcome);
  StoreRequest request = std::move(archive_writes);
  request.puts.push_back({MakeOutcomeKey(outcome.step), encoded});
  if (outcome.step >= OutcomeHistory::kLength) {
    request.deletions.push_back({MakeOutcomeKey(outcome.step - OutcomeHistory::kLength)});
    request.puts.push_back({kExpiredCallsKey, Encode(expired_calls)});
  }
  StartWrite({head_.epoch, outcome.step + 1, incarnation_, HashBytes(encoded)}, std::move(request),
             {.is_write = true, .outcomes = {encoded}}, now);
}

void DecisionLog::StartWrite(const Head& head, StoreRequest request, Decisions decisions,
                             Time now) {
  request.condition = {kHeadKey, EncodeHead(head_)};
  request.puts.push_back({kHeadKey, EncodeHead(head)});
  request.reads.push_back({kHeadKey});
  proposed_head_ = head;
  proposed_decisions_ = std::move(decisions);
  StartRequest(std::move(request), now);
}

void DecisionLog::StartRequest(StoreRequest request, Time now) {
  request_ = std::move(request);
  first_request_id_ = next_request_id_;
  start_time_ = now;
  retry_time_ = now;
  Poll(now);
}

void DecisionLog::Poll(Time now) {
  if (!request_ || now < retry_time_) return;
  retry_time_ = now + kRetryInterval;
  request_->request_id = next_request_id_++;
  host_.SendStoreRequest(*request_);
}

std::optional<DecisionLog::Decisions> DecisionLog::HandleResponse(const StoreResponse& response) {
  if (!request_ || response.request_id < first_request_id_ ||
      response.status == StoreStatus::kUnknown) {
    return std::nullopt;
  }
  const bool is_write = request_->condition.has_value();
  request_.reset();
  if (!is_write) return ParseRead(response);
  if (response.values.empty() || response.values[0].value != EncodeHead(proposed_head_)) {
    return Decisions{.is_write = true, .is_conflict = true};
  }
  head_ = proposed_head_;
  return std::move(proposed_decisions_);
}

DecisionLog::Decisions DecisionLog::ParseRead(const StoreResponse& response) {
  Decisions decisions;
  head_ = {};
  for (const KeyValue& entry : response.values) {
    if (entry.key == kHeadKey) {
      Reader reader(entry.value);
      const auto version = reader.Take<std::uint32_t>();
      Require<Error>(version == kFormatVersion,
                     "etcd holds format version={}; this program reads {}", version,
                     kFormatVersion);
      reader.Read(head_);
    } else if (entry.key == kEpochKey) {
      decisions.epoch = {Decode<EpochRecord>(entry.value)};
    } else if (entry.key == kPlacementKey) {
      Require<Error>(decisions.epoch.has_value(), "etcd holds a placement but no epoch");
      decisions.epoch->placement = Decode<PlacementRows>(entry.value);
    } else if (entry.key == kExpiredCallsKey) {
      decisions.expired_calls = Decode<std::vector<CallId>>(entry.value);
    } else {
      decisions.outcomes.push_back(entry.value);
    }
  }
  return decisions;
}

}  // namespace hulmesh
