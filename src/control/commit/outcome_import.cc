#include "control/commit/outcome_import.h"

#include <algorithm>

#include "control/commit/outcome_archive.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kPageChunkCount = 32;
constexpr int kMaxAttemptCount = 16;

// The other old member may import the same chunk at the same time, with more or fewer outcomes.
// Returns the number of added outcomes, or nothing if `requires_same_calls` and a call differs.
std::optional<std::uint64_t> MergeChunk(const HistoryReader& destination, std::uint64_t chunk,
                                        const std::vector<Outcome>& outcomes,
                                        bool requires_same_calls) {
  const std::string key = MakeKey(KeySpace::kArchive, chunk);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const EtcdResponse response = destination.RunRequest({.reads = {{key}}});
    EtcdRequest request{.condition = response.values.empty() ? KeyValue{key} : response.values[0]};
    std::vector<Outcome> merged;
    if (!response.values.empty()) merged = Decode<std::vector<Outcome>>(response.values[0].value);
    const std::size_t previous_count = merged.size();
    for (const Outcome& outcome : outcomes) {
      if (merged.empty() || outcome.step > merged.back().step) merged.push_back(outcome);
      const auto stored = std::ranges::lower_bound(merged, outcome.step, {}, &Outcome::step);
      if (requires_same_calls && stored->step == outcome.step && stored->call != outcome.call)
        return std::nullopt;
    }
    if (merged.size() == previous_count) return 0;
    AppendChunk(chunk, merged, request);
    if (destination.RunRequest(request).status == EtcdStatus::kApplied)
      return merged.size() - previous_count;
  }
  throw Error(fmt::format("etcd has refused {} writes of key={}", kMaxAttemptCount, key));
}

}  // namespace

std::uint64_t ImportSkippedOutcomes(const LogLimits& limits, const HistoryReader& source,
                                    const HistoryReader& destination, bool may_be_uncommitted) {
  if (source.GetHead().cluster_id != destination.GetHead().cluster_id) return 0;
  const std::uint64_t chunk_length = limits.archive_chunk_length;
  EtcdRequest incomplete_chunk;
  AppendIncompleteChunk(limits, source.GetReplica(), incomplete_chunk);
  const Registry& registry = destination.GetReplica().GetRegistry();
  // A source that has followed the latest recovery has skipped up to the same step.
  const auto get_first_step = [](const Registry& each) {
    const auto& ranges = each.results.skipped_steps.GetRanges();
    return ranges.empty() ? 0 : ranges.back().end;
  };
  const StepId source_step = get_first_step(source.GetReplica().GetRegistry());
  Require<Error>(source_step <= get_first_step(registry),
                 "it has continued from step {} after another recovery, and this cluster from {}; "
                 "first repeat `hulmesh recover` on the host that has recovered this cluster",
                 source_step, get_first_step(registry));
  std::uint64_t imported_count = 0;
  bool has_diverged = false;
  for (const RangeSet::Range& skipped : registry.results.skipped_steps.GetRanges()) {
    // A recovery continues at the beginning of a chunk.
    KeyRange range =
        MakeKeyRange(KeySpace::kArchive, skipped.begin / chunk_length, skipped.end / chunk_length);
    range.limit = kPageChunkCount;
    const auto merge_entry = [&](const KeyValue& entry) {
      if (has_diverged || entry.key < range.begin || entry.key >= range.end) return;
      const std::uint64_t chunk = ParseKeyNumber(entry.key);
      const std::optional<std::uint64_t> added_count = MergeChunk(
          destination, chunk, Decode<std::vector<Outcome>>(entry.value), may_be_uncommitted);
      has_diverged = !added_count;
      imported_count += added_count.value_or(0);
    };
    while (true) {
      const EtcdResponse page = source.RunRequest({.reads = {range}});
      std::ranges::for_each(page.values, merge_entry);
      if (page.values.size() < kPageChunkCount) break;
      range.begin = page.values.back().key + '\0';
    }
    std::ranges::for_each(incomplete_chunk.puts, merge_entry);
  }
  return imported_count;
}

}  // namespace hulmesh
