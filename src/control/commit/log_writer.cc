#include "control/commit/log_writer.h"

#include <utility>

#include "control/commit/format1_upgrade.h"
#include "control/commit/outcome_archive.h"

namespace hulmesh {
namespace {

// etcd blocks other requests while it deletes a range.
constexpr LogPosition kMaxDeletedBatchCount = 1024;

std::vector<LogEntry> TakeEntries(std::deque<LogEntry>& entries, std::size_t max_bytes) {
  std::vector<LogEntry> taken;
  Bytes encoded;
  for (; !entries.empty(); entries.pop_front()) {
    Writer(encoded).Write(entries.front());
    if (!taken.empty() && encoded.size() > max_bytes) break;
    taken.push_back(std::move(entries.front()));
  }
  return taken;
}

}  // namespace

ClusterId LogWriter::GetClusterId() const {
  // An incarnation is random and nonzero, and MixBits maps only 0 to 0.
  return head_.cluster_id != 0 ? head_.cluster_id : MixBits(incarnation_);
}

EtcdRequest LogWriter::MakeTransaction(std::deque<LogEntry>& entries) {
  HULMESH_CHECK(replica_.GetCursor() == head_.cursor,
                "the replica has position={}, but the head has position={}",
                replica_.GetCursor().position, head_.cursor.position);
  LogBatch batch{head_.cursor, TakeEntries(entries, limits_.max_batch_bytes)};
  history_.AppendCommitDelay(batch);
  encoded_batch_ = Encode(batch);
  EtcdRequest request{.condition = KeyValue{kHeadKey, std::move(encoded_head_)},
                      .puts = {{MakeKey(KeySpace::kLog, batch.base.position), encoded_batch_}},
                      .reads = {{kHeadKey}}};
  if (const auto* record = std::get_if<EpochRecord>(&batch.entries.front())) {
    head_.epoch = record->epoch;
  } else if (const auto* upgrade = std::get_if<FormatUpgraded>(&batch.entries.front())) {
    head_.epoch = upgrade->epoch;
    request.deletions = ListFormat1Keys();
  }
  AppendArchiveWrites(limits_, replica_, batch, request);
  AppendSnapshotWrites(request);
  history_.AppendWrites(batch, head_, request);

  head_.cluster_id = GetClusterId();
  head_.cursor = ComputeEndCursor(batch, encoded_batch_);
  head_.writer_incarnation = incarnation_;
  encoded_head_ = EncodeHead(head_);
  request.puts.push_back({kHeadKey, encoded_head_});
  return request;
}

void LogWriter::AppendSnapshotWrites(EtcdRequest& request) {
  if (snapshot_.empty() &&
      head_.bytes_since_snapshot >=
          std::max<std::uint64_t>(limits_.snapshot_interval_bytes, 2 * head_.snapshot_bytes)) {
    snapshot_ = replica_.EncodeSnapshot();
    snapshot_position_ = head_.cursor.position;
    snapshot_offset_ = 0;
  }
  head_.bytes_since_snapshot += encoded_batch_.size();
  if (!snapshot_.empty()) {
    // The snapshot advances at least as fast as the log grows.
    const std::size_t size = std::min(snapshot_.size() - snapshot_offset_,
                                      std::max(limits_.snapshot_part_bytes, encoded_batch_.size()));
    const ByteView part = ByteView(snapshot_).subspan(snapshot_offset_, size);
    request.puts.push_back(
        {MakeSnapshotKey(snapshot_position_, snapshot_offset_), {part.begin(), part.end()}});
    snapshot_offset_ += size;
    if (snapshot_offset_ == snapshot_.size()) {
      request.deletions.push_back(MakeKeyRange(KeySpace::kSnapshot, 0, snapshot_position_));
      head_.snapshot_position = snapshot_position_;
      head_.snapshot_bytes = std::exchange(snapshot_, {}).size();
      head_.bytes_since_snapshot = encoded_batch_.size();
    }
  }
  if (head_.first_position < head_.snapshot_position) {
    const LogPosition end =
        std::min(head_.snapshot_position, head_.first_position + kMaxDeletedBatchCount);
    request.deletions.push_back(MakeKeyRange(KeySpace::kLog, head_.first_position, end));
    head_.first_position = end;
  }
}

std::optional<Bytes> LogWriter::HandleResponse(const EtcdResponse& response, Time start_time,
                                               Time now) {
  // The condition also fails if an earlier attempt has applied, so only the head's value tells.
  if (response.values.empty() || response.values[0].value != encoded_head_) return std::nullopt;
  history_.HandleCommit(encoded_batch_, now - start_time, now);
  return std::move(encoded_batch_);
}

}  // namespace hulmesh
