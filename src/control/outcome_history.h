#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "protocol/outcome_archive.h"

namespace hulmesh {

// The latest outcomes, without gaps. For older outcomes it keeps the last call of each group, so
// that a client that lags behind the history cannot get a second outcome for a call.
class OutcomeHistory {
 public:
  // Machines and etcd keep this many outcomes.
  static constexpr std::size_t kLength = 128;
  static_assert(kLength % kArchiveChunkLength == 0);
  static constexpr std::size_t kMaxExpiredGroupCount = 256;

  [[nodiscard]] std::uint64_t GetDecidedStepCount() const { return first_step_ + outcomes_.size(); }
  [[nodiscard]] StepId GetFirstStep() const { return first_step_; }

  // Requires `outcome.step >= GetDecidedStepCount()`. A gap discards all earlier outcomes, and
  // `expired_calls` then stands for them.
  const Outcome& Append(Outcome outcome, std::span<const CallId> expired_calls) {
    if (outcome.step > GetDecidedStepCount()) {
      outcomes_.clear();
      first_step_ = outcome.step;
      expired_calls_.assign(expired_calls.begin(), expired_calls.end());
    } else if (outcomes_.size() == kLength) {
      AddExpiredCall(outcomes_.front().key, expired_calls_);
      outcomes_.pop_front();
      ++first_step_;
    }
    if (outcome.key == absent_key_) absent_key_.reset();
    return outcomes_.emplace_back(std::move(outcome));
  }

  // Returns each group's last call before the history, for the groups that were last active.
  [[nodiscard]] const std::vector<CallId>& GetExpiredCalls() const { return expired_calls_; }
  // Returns what GetExpiredCalls will return after the next outcome.
  [[nodiscard]] std::vector<CallId> GetNextExpiredCalls() const {
    std::vector<CallId> calls = expired_calls_;
    if (outcomes_.size() == kLength) AddExpiredCall(outcomes_.front().key, calls);
    return calls;
  }
  // For a call that is not in the history: true if it must not get an outcome any more.
  [[nodiscard]] bool IsExpired(const CallId& key) const {
    return key.sequence < GetNextExpiredSequence(key.group);
  }
  // True if calls of `group` may have left the history without a record.
  [[nodiscard]] bool MayHaveForgotten(std::uint64_t group) const {
    return expired_calls_.size() == kMaxExpiredGroupCount && GetNextExpiredSequence(group) == 0;
  }
  // False if the call is certain to have no outcome before the history.
  [[nodiscard]] bool MayHaveExpired(const CallId& key) const {
    return (IsExpired(key) || MayHaveForgotten(key.group)) && Find(key) == nullptr;
  }

  // Returns the writes that must accompany the outcome of `step`. Before a chunk of outcomes starts
  // to leave the history, they archive it. `members` must have confirmed that chunk.
  [[nodiscard]] StoreRequest MakeArchiveWrites(StepId step, const MachineSet& members) const {
    StoreRequest request;
    if (step < kLength || step % kArchiveChunkLength != 0) return request;
    const auto get_outcome = [this](StepId archived_step) -> const Outcome& {
      const Outcome* outcome = Find(archived_step);
      HULMESH_CHECK(outcome != nullptr, "step={} is outside the history", archived_step);
      return *outcome;
    };
    AppendArchiveWrites(step - kLength, get_outcome, members, request);
    return request;
  }

  // The lookups return nullptr if nothing matches.
  [[nodiscard]] const Outcome* Find(StepId step) const {
    return step >= first_step_ && step < GetDecidedStepCount() ? &outcomes_[step - first_step_]
                                                               : nullptr;
  }
  [[nodiscard]] const Outcome* Find(const CallId& key) const {
    if (key == absent_key_) return nullptr;
    const Outcome* found = FindLatest([&](const Outcome& outcome) { return outcome.key == key; });
    if (found == nullptr) absent_key_ = key;
    return found;
  }
  template <typename Predicate>
  [[nodiscard]] const Outcome* FindLatest(Predicate predicate) const {
    const auto found = std::find_if(outcomes_.rbegin(), outcomes_.rend(), predicate);
    return found == outcomes_.rend() ? nullptr : &*found;
  }
  // Returns the sequence number after all the decided ones of `group`.
  [[nodiscard]] std::uint32_t GetNextSequence(std::uint64_t group) const {
    std::uint32_t sequence = GetNextExpiredSequence(group);
    for (const Outcome& outcome : outcomes_) {
      if (outcome.key.group == group) sequence = std::max(sequence, outcome.key.sequence + 1);
    }
    return sequence;
  }

 private:
  static void AddExpiredCall(CallId key, std::vector<CallId>& calls) {
    const auto previous = std::ranges::find(calls, key.group, &CallId::group);
    if (previous != calls.end()) {
      key = std::max(key, *previous);
      calls.erase(previous);
    } else if (calls.size() == kMaxExpiredGroupCount) {
      calls.erase(calls.begin());
    }
    calls.push_back(key);
  }
  [[nodiscard]] std::uint32_t GetNextExpiredSequence(std::uint64_t group) const {
    const auto found = std::ranges::find(expired_calls_, group, &CallId::group);
    return found == expired_calls_.end() ? 0 : found->sequence + 1;
  }

  std::vector<CallId> expired_calls_;  // The most recent group is last.
  StepId first_step_ = 0;
  std::deque<Outcome> outcomes_;
  // The latest miss of Find. Each message of a step in flight would otherwise scan all outcomes.
  mutable std::optional<CallId> absent_key_;
};

}  // namespace hulmesh
