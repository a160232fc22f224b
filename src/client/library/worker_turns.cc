#include "client/library/worker_turns.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

namespace hulmesh::internal {

void WorkerTurns::RecordJobChanges(std::uint64_t job_change_count) {
  if (std::exchange(job_change_count_, job_change_count) != job_change_count)
    shared_batch_count_ = kRememberedBatchCount;
}

std::vector<std::size_t> WorkerTurns::SelectBatch(std::span<const RequestSet> sets,
                                                  std::size_t max_slot_count) {
  std::size_t slot_count = 0;
  bool has_one_job = true;
  bool has_one_class = true;
  for (const RequestSet& set : sets) {
    slot_count += set.slot_count;
    has_one_job &= set.job == sets.front().job;
    has_one_class &= set.has_high_priority == sets.front().has_high_priority;
  }
  shared_batch_count_ = has_one_job ? shared_batch_count_ - 1 : kRememberedBatchCount;
  std::vector<std::size_t> batch;
  if (slot_count <= max_slot_count && has_one_class) {
    batch.resize(sets.size());
    std::iota(batch.begin(), batch.end(), 0);
    return batch;
  }
  std::map<JobId, std::vector<std::size_t>> indexes;  // Descending.
  for (std::size_t index = sets.size(); index-- > 0;) indexes[sets[index].job].push_back(index);
  for (const auto& [job, job_indexes] : indexes)
    turns_.AddJob(job, sets[job_indexes.back()].has_high_priority);
  const bool is_overtaking = turns_.IsOvertaking();
  for (slot_count = 0; !indexes.empty();) {
    const auto job = indexes.find(turns_.GetJob());
    const RequestSet& set = sets[job->second.back()];
    // The replies of a job that goes first must not wait for the rows that it has overtaken.
    if (!batch.empty() && (slot_count + set.slot_count > max_slot_count ||
                           (is_overtaking && !turns_.IsOvertaking()) ||
                           set.has_high_priority != sets[batch.front()].has_high_priority)) {
      break;
    }
    batch.push_back(job->second.back());
    job->second.pop_back();
    slot_count += set.slot_count;
    turns_.Charge(static_cast<std::int64_t>(set.slot_count));
    if (!job->second.empty()) continue;
    turns_.RemoveJob(job->first);
    indexes.erase(job);
  }
  for (const auto& [job, job_indexes] : indexes) turns_.RemoveJob(job);
  return batch;
}

std::size_t RankTurns::SelectRank(std::span<const RequestSet> sets, std::size_t max_slot_count) {
  std::map<JobId, RequestSet> first_ranks;  // With the job's slots in that rank's batch.
  for (const RequestSet& set : sets) {
    const auto [entry, is_new] = first_ranks.try_emplace(set.requests.job, set);
    if (is_new) {
      turns_.AddJob(set.requests.job, set.requests.has_high_priority);
    } else if (entry->second.rank_position == set.rank_position &&
               entry->second.requests.slot_count + set.requests.slot_count <= max_slot_count) {
      entry->second.requests.slot_count += set.requests.slot_count;
    }
  }
  const RequestSet& selected = first_ranks.at(turns_.GetJob());
  turns_.Charge(static_cast<std::int64_t>(selected.requests.slot_count));
  for (const auto& [job, set] : first_ranks) turns_.RemoveJob(job);
  return selected.rank_position;
}

}  // namespace hulmesh::internal
