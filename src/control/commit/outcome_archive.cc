#include "control/commit/outcome_archive.h"

#include <map>

namespace hulmesh {
namespace {

// etcd blocks other requests while it deletes a range.
constexpr std::uint64_t kMaxDeletedChunkCount = 512;

std::vector<CallRange> MakeIndex(const std::vector<Outcome>& outcomes) {
  std::map<JobId, CallRange> ranges;
  for (const Outcome& outcome : outcomes) {
    const auto& [job, index] = outcome.call;
    ranges.try_emplace(job, CallRange{job, index}).first->second.end_index = index + 1;
  }
  std::vector<CallRange> index;
  index.reserve(ranges.size());
  for (const auto& [job, range] : ranges) index.push_back(range);
  return index;
}

// Deletes the chunks before `end_chunk` that no pin overlaps.
void AppendChunkDeletions(const RetentionTable& retention, std::uint64_t chunk_length,
                          std::uint64_t end_chunk, EtcdRequest& request) {
  std::uint64_t next_chunk = 0;
  const auto delete_until = [&](std::uint64_t chunk) {
    if (next_chunk >= chunk) return;
    for (const KeySpace space : {KeySpace::kArchive, KeySpace::kIndex}) {
      request.deletions.push_back(MakeKeyRange(space, next_chunk, chunk));
    }
  };
  const RangeSet pinned_steps = retention.GetPinnedSteps();
  for (const auto& [begin, end] : pinned_steps.GetRanges()) {
    delete_until(std::min(end_chunk, begin / chunk_length));
    next_chunk = std::max(next_chunk, (end + chunk_length - 1) / chunk_length);
  }
  delete_until(end_chunk);
}

}  // namespace

void AppendChunk(std::uint64_t chunk, const std::vector<Outcome>& outcomes, EtcdRequest& request) {
  request.puts.push_back({MakeKey(KeySpace::kArchive, chunk), Encode(outcomes)});
  request.puts.push_back({MakeKey(KeySpace::kIndex, chunk), Encode(MakeIndex(outcomes))});
}

void AppendArchiveWrites(const LogLimits& limits, const LogReplica& replica, const LogBatch& batch,
                         EtcdRequest& request) {
  const Registry& registry = replica.GetRegistry();
  const std::uint64_t chunk_length = limits.archive_chunk_length;
  std::vector<const Outcome*> new_outcomes;
  for (const LogEntry& entry : batch.entries) {
    if (const auto* retention = std::get_if<RetentionAdvanced>(&entry)) {
      AppendChunkDeletions(registry.retention, chunk_length,
                           retention->expired_step_count / chunk_length, request);
    } else if (const auto* decision = std::get_if<CallDecided>(&entry)) {
      new_outcomes.push_back(&decision->outcome);
    }
  }
  const StepId first_new_step = registry.decided_step_count;
  for (std::uint64_t chunk = first_new_step / chunk_length;
       chunk < (first_new_step + new_outcomes.size()) / chunk_length; ++chunk) {
    std::vector<Outcome> outcomes;
    for (StepId step = std::max(chunk * chunk_length, registry.format1_step_count);
         step < (chunk + 1) * chunk_length; ++step) {
      const Outcome* outcome = step < first_new_step ? replica.FindRecentOutcome(step)
                                                     : new_outcomes[step - first_new_step];
      HULMESH_CHECK(outcome != nullptr, "step={} is neither archived nor in memory", step);
      outcomes.push_back(*outcome);
    }
    AppendChunk(chunk, outcomes, request);
  }
}

void AppendIncompleteChunk(const LogLimits& limits, const LogReplica& replica,
                           EtcdRequest& request) {
  const std::uint64_t chunk =
      replica.GetRegistry().decided_step_count / limits.archive_chunk_length;
  std::vector<Outcome> outcomes;
  for (const Outcome& outcome : replica.GetRecentOutcomes()) {
    if (outcome.step / limits.archive_chunk_length == chunk) outcomes.push_back(outcome);
  }
  AppendChunk(chunk, outcomes, request);
}

bool IsRetentionDue(const LogLimits& limits, const Registry& registry) {
  return registry.decided_step_count - registry.retention.GetLatestMarker().decided_step_count >=
         limits.retention_interval_steps;
}

RetentionAdvanced MakeRetentionEntry(const LogLimits& limits, const Registry& registry) {
  // A marker has the time of the tick before it.
  const std::uint64_t retention_milliseconds =
      std::chrono::ceil<std::chrono::milliseconds>(limits.retention_time +
                                                   ComputeTickInterval(limits.retention_time))
          .count();
  const std::uint64_t previous_count =
      std::max(registry.retention.GetExpiredStepCount(), registry.format1_step_count);
  std::uint64_t expired_count = previous_count;
  for (const RetentionMarker& marker : registry.retention.GetMarkers()) {
    if (marker.decided_step_count + limits.retained_step_count <= registry.decided_step_count &&
        marker.serving_milliseconds + retention_milliseconds <= registry.serving_milliseconds) {
      expired_count = std::max(expired_count, marker.decided_step_count);
    }
  }
  return {std::min(expired_count,
                   previous_count + kMaxDeletedChunkCount * limits.archive_chunk_length)};
}

}  // namespace hulmesh
