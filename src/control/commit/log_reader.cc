#include "control/commit/log_reader.h"

#include <utility>

#include "control/commit/checkpoint_checks.h"
#include "control/commit/format1_upgrade.h"

namespace hulmesh {
namespace {

// Keys in one response.
constexpr std::uint32_t kMaxBatchCount = 1024;
constexpr std::uint32_t kMaxSnapshotPartCount = 4;
// etcd limits a response by keys, so the limit follows the size of the batches so far.
constexpr std::size_t kMaxPageBytes = 4 << 20;
constexpr std::uint32_t kPageGrowthFactor = 8;

}  // namespace

LogReader::ScratchReplica::ScratchReplica(const ClusterConfig& config, const LogLimits& limits)
    : replica(config, limits, registry) {
  registry.placements.BindConfig(config);
}

LogPosition LogReader::GetPosition() const {
  return (scratch_ ? scratch_->replica : replica_).GetCursor().position;
}

EtcdRequest LogReader::MakeRequest() const {
  EtcdRequest request{.reads = {{kHeadKey}}};
  if (snapshot_position_ != 0) {
    request.reads.push_back({MakeSnapshotKey(snapshot_position_, snapshot_.size()),
                             MakeKey(KeySpace::kSnapshot, snapshot_position_ + 1),
                             kMaxSnapshotPartCount});
    return request;
  }
  request.reads.push_back(MakeKeyRange(KeySpace::kLog, GetPosition(), UINT64_MAX));
  request.reads.back().limit = page_batch_count_;
  if (GetPosition() == 0) std::ranges::copy(ListFormat1Keys(), std::back_inserter(request.reads));
  return request;
}

std::size_t LogReader::GetMaxResponseBytes() const {
  const std::size_t key_count = snapshot_position_ != 0 ? kMaxSnapshotPartCount : page_batch_count_;
  // The batches that accompanied the snapshot's parts are no larger than those.
  return std::min<std::size_t>(key_count * limits_.max_batch_bytes,
                               head_.bytes_since_snapshot + head_.snapshot_bytes);
}

bool LogReader::HandleResponse(const EtcdResponse& response) {
  ReadHead(response);
  if (head_.cursor.position == 0) return true;
  const auto values = std::span(response.values).subspan(1);
  if (snapshot_position_ == head_.snapshot_position && snapshot_position_ != 0) {
    AppendSnapshotParts(values);
  } else if (snapshot_position_ != 0 || GetPosition() < head_.first_position) {
    snapshot_position_ = head_.snapshot_position;
    snapshot_.clear();
  } else {
    ApplyBatches(values);
  }
  if (snapshot_position_ != 0 || GetPosition() < head_.cursor.position) return false;
  if (scratch_) consumer_.AdoptSnapshot(scratch_->replica.EncodeSnapshot());
  const LogCursor cursor = replica_.GetCursor();
  if (cursor.position == head_.cursor.position) CheckSameHistory(cursor, head_.cursor);
  return true;
}

void LogReader::ReadHead(const EtcdResponse& response) {
  const bool has_head = !response.values.empty() && response.values[0].key == kHeadKey;
  encoded_head_ = has_head ? response.values[0].value : Bytes{};
  head_ = {};
  if (has_head && ReadFormatVersion(encoded_head_) == 1) {
    upgrade_ = ParseFormat1State(response.values);
    CheckNotBehind(seen_, upgrade_->epoch, {0, upgrade_->decided_step_count});
    return;
  }
  if (has_head) head_ = DecodeHead(encoded_head_);
  CheckClusterId(seen_, head_.cluster_id);
  CheckNotBehind(seen_, head_.epoch, head_.cursor);
}

void LogReader::AppendSnapshotParts(std::span<const KeyValue> parts) {
  Require<Error>(!parts.empty(), "etcd lacks offset={} of the snapshot at position={}",
                 snapshot_.size(), snapshot_position_);
  for (const KeyValue& part : parts) {
    snapshot_.insert(snapshot_.end(), part.value.begin(), part.value.end());
  }
  if (snapshot_.size() < head_.snapshot_bytes) return;
  scratch_ = std::make_unique<ScratchReplica>(config_, limits_);
  scratch_->replica.InstallSnapshot(DecodeSnapshot(std::exchange(snapshot_, {})));
  snapshot_position_ = 0;
}

void LogReader::ApplyBatches(std::span<const KeyValue> batches) {
  Require<Error>(!batches.empty() || GetPosition() >= head_.cursor.position,
                 "etcd has a head at position={}, but no batch at position={}",
                 head_.cursor.position, GetPosition());
  if (GetPosition() == 0) scratch_ = std::make_unique<ScratchReplica>(config_, limits_);
  std::size_t max_batch_bytes = 1;
  for (const KeyValue& entry : batches) {
    max_batch_bytes = std::max(max_batch_bytes, entry.value.size());
    if (!scratch_) {
      consumer_.AdoptBatch(entry.value);
    } else if (const auto batch = Decode<LogBatch>(entry.value);
               scratch_->replica.IsNextBatch(batch)) {
      scratch_->replica.ApplyBatch(batch, entry.value, [](const Outcome& /*outcome*/) {});
    }
  }
  page_batch_count_ =
      std::clamp<std::size_t>(kMaxPageBytes / max_batch_bytes, 1,
                              std::min(kPageGrowthFactor * page_batch_count_, kMaxBatchCount));
}

}  // namespace hulmesh
