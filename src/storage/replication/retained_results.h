#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/registry/result_retention.h"
#include "storage/store/copy_store.h"

namespace hulmesh {

// Returns whether a committed result of `job` is past its retention.
[[nodiscard]] inline bool IsResultExpired(const ResultRetention& retention, StepId step, JobId job,
                                          bool is_received) {
  return retention.GetReleasedSteps().Contains(step) ||
         (!retention.IsRecent(step, job) &&
          (is_received || step < retention.GetFirstUnexpiredStep()));
}

// A map of committed results that erases them when they expire. The cost of that depends on the
// number of jobs and of expiring results, and not on the number of retained ones.
template <typename Value>
class RetainedResults {
 public:
  struct Entry {
    JobId job = 0;
    Value value;
  };
  using EraseHandler = std::function<void(ResultId, const Value&)>;

  // Uses the receipts of `store`.
  RetainedResults(const ResultRetention& retention, const CopyStore& store,
                  EraseHandler handle_erase)
      : retention_(retention), store_(store), handle_erase_(std::move(handle_erase)) {}

  [[nodiscard]] const std::map<ResultId, Entry>& GetEntries() const { return entries_; }
  [[nodiscard]] Value* Find(ResultId id) {
    const auto found = entries_.find(id);
    return found == entries_.end() ? nullptr : &found->second.value;
  }
  [[nodiscard]] bool IsExpired(ResultId id, JobId job) const {
    return IsResultExpired(retention_, id.step, job,
                           store_.GetReceivedSteps(id.rank).Contains(id.step));
  }

  // Requires a result that is neither present nor expired.
  Value& Insert(ResultId id, JobId job, Value value) {
    if (retention_.IsRecent(id.step, job)) {
      recent_results_[job].insert(id);
    } else {
      unclaimed_steps_[id.rank].insert(id.step);
    }
    return entries_.emplace(id, Entry{job, std::move(value)}).first->second.value;
  }

  void Erase(ResultId id) {
    const auto entry = entries_.extract(id);
    if (entry.empty()) return;
    EraseFromIndex(recent_results_, entry.mapped().job, id);
    EraseFromIndex(unclaimed_steps_, id.rank, id.step);
    handle_erase_(id, entry.mapped().value);
  }

  void HandleRetentionChanged() {
    std::vector<ResultId> expired_ids;
    if (update_count_ != retention_.GetUpdateCount()) {
      update_count_ = retention_.GetUpdateCount();
      for (const RangeSet::Range& range : retention_.GetReleasedSteps().GetRanges()) {
        for (auto entry = entries_.lower_bound({range.begin});
             entry != entries_.end() && entry->first.step < range.end; ++entry) {
          expired_ids.push_back(entry->first);
        }
      }
    }
    for (const auto& [job, ids] : recent_results_) {
      for (const ResultId id : ids) {
        if (retention_.IsRecent(id.step, job)) break;
        expired_ids.push_back(id);
      }
    }
    for (const auto& [rank, steps] : unclaimed_steps_) {
      for (const StepId step : steps) {
        if (step >= retention_.GetFirstUnexpiredStep()) break;
        expired_ids.push_back({step, rank});
      }
    }
    EraseIfExpired(expired_ids);
  }

  // Call it after the store has added `receipt`.
  void HandleReceipt(const Receipt& receipt) {
    const auto found = unclaimed_steps_.find(receipt.rank);
    if (found == unclaimed_steps_.end()) return;
    std::vector<ResultId> ids;
    for (const RangeSet::Range& range : receipt.steps.GetRanges()) {
      for (auto step = found->second.lower_bound(range.begin);
           step != found->second.end() && *step < range.end; ++step) {
        ids.push_back({*step, receipt.rank});
      }
    }
    EraseIfExpired(ids);
  }

 private:
  template <typename Index, typename Element>
  static void EraseFromIndex(Index& index, const typename Index::key_type& key, Element element) {
    const auto found = index.find(key);
    if (found == index.end()) return;
    found->second.erase(element);
    if (found->second.empty()) index.erase(found);
  }

  // The others are no longer recent, and wait for a receipt.
  void EraseIfExpired(const std::vector<ResultId>& ids) {
    for (const ResultId id : ids) {
      const auto found = entries_.find(id);
      if (found == entries_.end()) continue;
      if (IsExpired(id, found->second.job)) {
        Erase(id);
      } else {
        EraseFromIndex(recent_results_, found->second.job, id);
        unclaimed_steps_[id.rank].insert(id.step);
      }
    }
  }

  const ResultRetention& retention_;
  const CopyStore& store_;
  EraseHandler handle_erase_;
  std::map<ResultId, Entry> entries_;
  std::map<JobId, std::set<ResultId>> recent_results_;
  std::map<MachineId, std::set<StepId>> unclaimed_steps_;
  std::uint64_t update_count_ = 0;
};

}  // namespace hulmesh
