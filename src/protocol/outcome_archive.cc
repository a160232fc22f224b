#include "protocol/outcome_archive.h"

#include <map>

namespace hulmesh {
namespace {

// Most steps of a chunk have the same summary, which is stored once.
struct SummaryChunk {
  std::vector<StepSummary> summaries;
  std::array<std::uint8_t, kArchiveChunkLength> summary_indexes{};
  HULMESH_FIELDS(summaries, summary_indexes)
};

}  // namespace

StepSummary SummarizeOutcome(const Outcome& outcome) {
  StepSummary summary{outcome.is_committed};
  for (const RankResult& result : outcome.results) {
    summary.ranks.Insert(result.rank);
    if (result.token_count == 0) summary.empty_ranks.Insert(result.rank);
  }
  return summary;
}

void AppendArchiveWrites(StepId first_step,
                         const std::function<const Outcome&(StepId)>& get_outcome,
                         const MachineSet& informed_machines, StoreRequest& request) {
  SummaryChunk chunk;
  std::map<MachineId, std::vector<CommitRecord>> missed_commits;
  for (std::size_t index = 0; index < kArchiveChunkLength; ++index) {
    const Outcome& outcome = get_outcome(first_step + index);
    StepSummary summary = SummarizeOutcome(outcome);
    const auto found = std::ranges::find(chunk.summaries, summary);
    chunk.summary_indexes[index] = found - chunk.summaries.begin();
    if (found == chunk.summaries.end()) chunk.summaries.push_back(std::move(summary));

    for (const RankResult& result : outcome.results) {
      if (result.token_count == 0) continue;
      const auto add_holder = [&](MachineId holder) {
        if (holder == kNoMachine || informed_machines.Contains(holder)) return;
        missed_commits[holder].push_back({outcome.step, outcome.key, result});
      };
      add_holder(result.rank);
      std::ranges::for_each(result.backup_holders, add_holder);
    }
  }
  request.puts.push_back({MakeSummaryKey(first_step), Encode(chunk)});
  if (first_step >= kSummarizedStepCount) {
    request.deletions.push_back({MakeSummaryKey(first_step - kSummarizedStepCount)});
  }
  for (const auto& [holder, commits] : missed_commits) {
    request.puts.push_back(
        {fmt::format("{}{:020}", MakeMissedCommitRange(holder).begin, first_step),
         Encode(commits)});
  }
}

std::string MakeSummaryKey(StepId step) {
  return fmt::format("summary/{:020}", step - step % kArchiveChunkLength);
}

StepSummary DecodeSummary(ByteView value, StepId step) {
  auto chunk = Decode<SummaryChunk>(value);
  const std::size_t index = chunk.summary_indexes[step % kArchiveChunkLength];
  Require<CorruptData>(index < chunk.summaries.size(),
                       "the summary of step={} has index={}, outside [0, {})", step, index,
                       chunk.summaries.size());
  return std::move(chunk.summaries[index]);
}

KeyRange MakeMissedCommitRange(MachineId holder) {
  // '0' follows '/' in ASCII.
  return {fmt::format("missed/{}/", holder), fmt::format("missed/{}0", holder)};
}

}  // namespace hulmesh
