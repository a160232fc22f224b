#include "control/commit/history_writer.h"

#include "base/text.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr std::size_t kRecordsPerKey = 64;
constexpr int kMaxKeyCount = 16;  // Of one kind, in one transaction. The other records wait.

template <typename Record>
void AppendToRing(KeySpace space, std::uint64_t ring_length, std::deque<Record>& records,
                  std::uint64_t& key_count, EtcdRequest& request) {
  // The ring would not keep more, and etcd refuses to write and delete a key in one transaction.
  while (records.size() > ring_length * kRecordsPerKey) records.pop_front();
  for (int count = 0; count < kMaxKeyCount && !records.empty(); ++count, ++key_count) {
    const auto end =
        records.begin() + std::min(std::ssize(records), std::ptrdiff_t{kRecordsPerKey});
    request.puts.push_back({MakeKey(space, key_count), Encode(std::vector(records.begin(), end))});
    if (key_count >= ring_length)
      request.deletions.push_back({MakeKey(space, key_count - ring_length)});
    records.erase(records.begin(), end);
  }
}

}  // namespace

void HistoryWriter::AddEvent(ClusterEvent event, Time now) {
  event.message = TruncateText(event.message, kMaxTextBytes);
  events_.push_back(std::move(event));
  flush_time_ = std::min(flush_time_, now + kMaxCommitDelay);
}

void HistoryWriter::AddSlowSteps(const LogBatch& batch,
                                 std::optional<Microseconds> commit_microseconds) {
  for (const LogEntry& entry : batch.entries) {
    const auto* decision = std::get_if<CallDecided>(&entry);
    if (decision == nullptr || decision->is_consequence) continue;
    const bool is_notable =
        commit_microseconds || decision->outcome.failure ||
        std::chrono::microseconds(decision->outcome.timing.total) >= limits_.slow_step_time;
    if (is_notable) slow_steps_.push_back({decision->outcome, commit_microseconds});
  }
}

void HistoryWriter::AppendCommitDelay(LogBatch& batch) {
  if (!commit_delay_ || std::holds_alternative<EpochRecord>(batch.entries.front())) return;
  batch.entries.emplace_back(*commit_delay_);
  commit_delay_.reset();
}

void HistoryWriter::AppendWrites(const LogBatch& batch, LogHead& head, EtcdRequest& request) {
  AddSlowSteps(batch, std::nullopt);
  AppendToRing(KeySpace::kEvents, limits_.history_key_count, events_, head.event_key_count,
               request);
  AppendToRing(KeySpace::kSlowSteps, limits_.history_key_count, slow_steps_,
               head.slow_step_key_count, request);
  if (!commit_delay_) flush_time_ = kNever;
  if (!events_.empty() || !slow_steps_.empty()) flush_time_ = {};
}

void HistoryWriter::HandleCommit(ByteView encoded_batch, Duration duration, Time now) {
  if (duration < limits_.slow_step_time) return;
  AddSlowSteps(Decode<LogBatch>(encoded_batch), ConvertToMicroseconds(duration));
  if (slow_steps_.empty()) return;
  commit_delay_ = {ConvertToMicroseconds(duration)};
  flush_time_ = std::min(flush_time_, now + kMaxCommitDelay);
}

}  // namespace hulmesh
