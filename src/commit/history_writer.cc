#include "commit/history_writer.h"

#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxRecordCount = 64;  // In one key. Further ones are dropped.
// A transaction of its own could delay a step, so records wait this long for one that has entries.
constexpr Duration kFlushDelay = std::chrono::milliseconds(250);

template <typename Record>
void AppendToRing(KeySpace space, std::uint64_t ring_length, std::vector<Record>& records,
                  std::uint64_t& key_count, StoreRequest& request) {
  if (records.empty()) return;
  request.puts.push_back({MakeKey(space, key_count), Encode(records)});
  if (key_count >= ring_length)
    request.deletions.push_back({MakeKey(space, key_count - ring_length)});
  ++key_count;
  records.clear();
}

}  // namespace

void HistoryWriter::AddEvent(ClusterEvent event, Time now) {
  event.message.resize(std::min(event.message.size(), kMaxTextBytes));
  if (events_.size() == kMaxRecordCount) events_.erase(events_.begin());
  events_.push_back(std::move(event));
  flush_time_ = std::min(flush_time_, now + kFlushDelay);
}

void HistoryWriter::AddSlowSteps(const LogBatch& batch,
                                 std::optional<Microseconds> commit_microseconds) {
  for (const LogEntry& entry : batch.entries) {
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision == nullptr || decision->is_consequence) continue;
    const bool is_notable =
        commit_microseconds || decision->outcome.failure ||
        std::chrono::microseconds(decision->outcome.timing.total) >= limits_.slow_step_time;
    if (is_notable && slow_steps_.size() < kMaxRecordCount) {
      slow_steps_.push_back({decision->outcome, commit_microseconds});
    }
  }
}

void HistoryWriter::AppendCommitDelay(LogBatch& batch) {
  if (!commit_delay_ || std::holds_alternative<EpochRecord>(batch.entries.front())) return;
  batch.entries.emplace_back(*commit_delay_);
  commit_delay_.reset();
}

void HistoryWriter::AppendWrites(const LogBatch& batch, LogHead& head, StoreRequest& request) {
  AddSlowSteps(batch, std::nullopt);
  AppendToRing(KeySpace::kEvents, limits_.history_key_count, events_, head.event_key_count,
               request);
  AppendToRing(KeySpace::kSlowSteps, limits_.history_key_count, slow_steps_,
               head.slow_step_key_count, request);
  if (!commit_delay_) flush_time_ = kNever;
}

void HistoryWriter::HandleCommit(ByteView encoded_batch, Duration duration, Time now) {
  if (duration < limits_.slow_step_time) return;
  AddSlowSteps(Decode<LogBatch>(encoded_batch), ConvertToMicroseconds(duration));
  if (slow_steps_.empty()) return;
  commit_delay_ = {ConvertToMicroseconds(duration)};
  flush_time_ = std::min(flush_time_, now + kFlushDelay);
}

}  // namespace hulmesh
