#include "control/commit/history_reader.h"

#include <map>

namespace hulmesh {
namespace {

constexpr std::uint64_t kPageKeyCount = 32;

}  // namespace

HistoryReader::HistoryReader(const ClusterConfig& config, const LogLimits& limits,
                             RequestRunner run_request)
    : limits_(limits), run_request_(std::move(run_request)), replica_(config, limits_, registry_) {
  LogReader reader(config, limits_, replica_, *this, {});
  while (!reader.HandleResponse(run_request_(reader.MakeRequest()))) continue;
  head_ = reader.GetHead();
}

void HistoryReader::AdoptBatch(ByteView /*encoded_batch*/) {
  HULMESH_CHECK(false, "an empty replica has got a batch instead of a snapshot");
}

void HistoryReader::AdoptSnapshot(ByteView encoded_snapshot) {
  replica_.InstallSnapshot(DecodeSnapshot(encoded_snapshot));
}

template <typename Record, typename Visitor>
void HistoryReader::VisitRecords(KeySpace space, std::uint64_t begin, std::uint64_t end,
                                 Visitor visit) const {
  while (end > begin) {
    const std::uint64_t page_begin = end - std::min(end - begin, kPageKeyCount);
    const EtcdResponse page = run_request_({.reads = {MakeKeyRange(space, page_begin, end)}});
    for (auto entry = page.values.rbegin(); entry != page.values.rend(); ++entry) {
      const auto records = Decode<std::vector<Record>>(entry->value);
      if (!std::all_of(records.rbegin(), records.rend(), visit)) return;
    }
    end = page_begin;
  }
}

std::vector<StepHistoryRecord> HistoryReader::ListSteps(const HistoryFilter& filter) const {
  std::map<StepId, StepHistoryRecord> steps;
  // A step's later record has its commit time, and the first one that is added stays.
  const auto add_record = [&](const StepHistoryRecord& record) {
    const Outcome& outcome = record.outcome;
    // An earlier step can have a later time, from the clock of another root.
    if (outcome.timing.decision_time < filter.begin_time) return true;
    if (record.GetDuration() >= filter.minimum_step_time) steps.try_emplace(outcome.step, record);
    if (steps.size() <= filter.max_count) return true;
    const bool is_too_old = steps.begin()->first == outcome.step;
    steps.erase(steps.begin());
    return !is_too_old;
  };
  const auto add_outcome = [&](const Outcome& outcome) { return add_record({outcome}); };

  // The slow steps of one key are not strictly ordered, so none of them ends the scan.
  VisitRecords<StepHistoryRecord>(KeySpace::kSlowSteps, GetRingBegin(head_.slow_step_key_count),
                                  head_.slow_step_key_count, [&](const StepHistoryRecord& record) {
                                    add_record(record);
                                    return true;
                                  });
  const std::deque<Outcome>& recent = replica_.GetRecentOutcomes();
  if (std::all_of(recent.rbegin(), recent.rend(), add_outcome)) {
    const StepId first_step =
        std::max(registry_.retention.GetExpiredStepCount(), registry_.format1_step_count);
    VisitRecords<Outcome>(KeySpace::kArchive, first_step / limits_.archive_chunk_length,
                          registry_.decided_step_count / limits_.archive_chunk_length, add_outcome);
  }
  std::vector<StepHistoryRecord> records;
  records.reserve(steps.size());
  for (auto& [step, record] : steps) records.push_back(std::move(record));
  return records;
}

std::vector<ClusterEvent> HistoryReader::ListEvents(const HistoryFilter& filter) const {
  std::vector<ClusterEvent> events;
  VisitRecords<ClusterEvent>(KeySpace::kEvents, GetRingBegin(head_.event_key_count),
                             head_.event_key_count, [&](const ClusterEvent& event) {
                               if (event.time < filter.begin_time) return true;
                               events.push_back(event);
                               return events.size() < filter.max_count;
                             });
  std::ranges::reverse(events);
  return events;
}

}  // namespace hulmesh
