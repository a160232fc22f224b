#include "control/registry/iteration_table.h"

#include <algorithm>
#include <utility>

#include "protocol/limits.h"

namespace hulmesh {

void IterationTable::Record::AdvanceToJob(JobId id) {
  if (id <= job) return;
  job = id;
  // A job that has committed a lower index has restarted from a checkpoint.
  if (next_index > 0) earlier_next_index = std::exchange(next_index, 0);
}

std::uint64_t IterationTable::GetNextIndex(const Job& job) const {
  const auto record = std::ranges::find(records_, job.group, &Record::group);
  if (record == records_.end() || job.id > record->job) return 0;
  return job.id == record->job ? record->next_index : record->earlier_next_index;
}

std::uint64_t IterationTable::GetNextIndexWithLostRanks(const Job& job) const {
  const auto record = std::ranges::find(records_, job.group, &Record::group);
  if (record == records_.end() || job.id <= record->job) return GetNextIndex(job);
  return record->next_index > 0 ? record->next_index : record->earlier_next_index;
}

void IterationTable::AddCommit(const Job& job, std::uint64_t index, const std::vector<Job>& jobs) {
  auto record = std::ranges::find(records_, job.group, &Record::group);
  if (record == records_.end()) {
    if (records_.size() >= kMaxJobCount) {
      const auto oldest = std::ranges::find_if(records_, [&](const Record& each) {
        return std::ranges::find(jobs, each.group, &Job::group) == jobs.end();
      });
      if (oldest != records_.end()) records_.erase(oldest);
    }
    record = records_.insert(records_.end(), {job.group, job.id});
  }
  record->AdvanceToJob(job.id);
  std::uint64_t& next_index =
      job.id == record->job ? record->next_index : record->earlier_next_index;
  next_index = std::max(next_index, index + 1);
}

void IterationTable::AddReturningClient(const Job& job) {
  const auto record = std::ranges::find(records_, job.group, &Record::group);
  if (record == records_.end()) return;
  record->AdvanceToJob(job.id);
  record->next_index = std::max(record->next_index, record->earlier_next_index);
}

void IterationTable::AddJobEnd(const Job& job) {
  // The record stays while a client may return.
  if (job.is_superseded || !std::ranges::all_of(job.clients, &JobClient::has_left)) return;
  std::erase_if(records_, [&](const Record& record) {
    return record.job == job.id && record.earlier_next_index == 0;
  });
}

}  // namespace hulmesh
