#include "control/commit/outcome_import.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"
#include "control/commit/outcome_archive.h"

namespace hulmesh {
namespace {

constexpr std::uint32_t kPageChunkCount = 32;
constexpr int kMaxAttemptCount = 16;
constexpr std::string_view kTailKeyPrefix = "outcome_tail/";

struct TailRecord {
  std::int32_t member = 0;
  std::vector<std::uint64_t> outcome_hashes;
  HULMESH_FIELDS(member, outcome_hashes)
};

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
      const auto stored = std::ranges::lower_bound(merged, outcome.step, {}, &Outcome::step);
      if (stored == merged.end() || stored->step != outcome.step) {
        merged.insert(stored, outcome);
      } else if (requires_same_calls && stored->call != outcome.call) {
        return std::nullopt;
      }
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
                                    const HistoryReader& destination) {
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
  for (const RangeSet::Range& skipped : registry.results.skipped_steps.GetRanges()) {
    // A recovery continues at the beginning of a chunk.
    KeyRange range =
        MakeKeyRange(KeySpace::kArchive, skipped.begin / chunk_length, skipped.end / chunk_length);
    range.limit = kPageChunkCount;
    const auto merge_entry = [&](const KeyValue& entry) {
      if (entry.key < range.begin || entry.key >= range.end) return;
      imported_count +=
          MergeChunk(destination, ParseKeyNumber(entry.key),
                     Decode<std::vector<Outcome>>(entry.value), /*requires_same_calls=*/false)
              .value_or(0);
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

std::uint64_t ImportOutcomeTail(const LogLimits& limits, const OutcomeTail& tail,
                                std::string_view member_id, const HistoryReader& destination) {
  if (tail.outcomes.empty()) return 0;
  TailRecord own_record{tail.member};
  for (const Outcome& outcome : tail.outcomes)
    own_record.outcome_hashes.push_back(HashBytes(Encode(outcome)));
  // The write precedes the read, so one of two concurrent imports sees the other.
  std::ignore = destination.RunRequest(
      {.puts = {{fmt::format("{}{}", kTailKeyPrefix, member_id), Encode(own_record)}}});
  const EtcdResponse response = destination.RunRequest(
      {.reads = {{fmt::format("{}0", kTailKeyPrefix), fmt::format("{}:", kTailKeyPrefix)}}});
  std::set<std::uint64_t> other_hashes;
  for (const KeyValue& entry : response.values) {
    const auto record = Decode<TailRecord>(entry.value);
    if (record.member != tail.member)
      other_hashes.insert(record.outcome_hashes.begin(), record.outcome_hashes.end());
  }
  const RangeSet& skipped_steps = destination.GetReplica().GetRegistry().results.skipped_steps;
  std::map<std::uint64_t, std::vector<Outcome>> chunks;
  for (const Outcome& outcome : tail.outcomes) {
    if (skipped_steps.Contains(outcome.step) &&
        (tail.is_uncontradicted || other_hashes.contains(HashBytes(Encode(outcome))))) {
      chunks[outcome.step / limits.archive_chunk_length].push_back(outcome);
    }
  }
  std::uint64_t imported_count = 0;
  for (const auto& [chunk, outcomes] : chunks) {
    const auto added_count = MergeChunk(destination, chunk, outcomes, /*requires_same_calls=*/true);
    if (!added_count) break;
    imported_count += *added_count;
  }
  return imported_count;
}

}  // namespace hulmesh
