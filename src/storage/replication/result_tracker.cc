#include "storage/replication/result_tracker.h"

#include <algorithm>
#include <utility>

#include "storage/replication/copy_transfer.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr Duration kUnclaimedInterval = std::chrono::milliseconds(250);
constexpr std::size_t kMaxRepairCount = 4;

void SetMembership(std::set<ResultId>& ids, ResultId id, bool is_member) {
  if (is_member) {
    ids.insert(id);
  } else {
    ids.erase(id);
  }
}

// Starts the timer if there is work and it is not running. Returns true when it has run out.
bool AdvanceTimer(Time& deadline, bool has_work, Time now, Duration delay) {
  if (has_work && deadline == kNever) deadline = now + delay;
  const bool is_due = has_work && now >= deadline;
  if (!has_work || is_due) deadline = kNever;
  return is_due;
}

}  // namespace

ResultTracker::ResultTracker(const ClusterConfig& config, const Registry& registry,
                             StorePeers& peers, const HolderPolicy& policy, const CopyStore& store,
                             SlowDiskList& slow_disks, NonMemberLocator& locator,
                             ReceiptHandler apply_receipt)
    : config_(config),
      registry_(registry),
      peers_(peers),
      policy_(policy),
      store_(store),
      slow_disks_(slow_disks),
      locator_(locator),
      apply_receipt_(std::move(apply_receipt)),
      results_(registry.results, store,
               [this](ResultId id, const Result&) { ClassifyResult(id, nullptr); }) {}

void ResultTracker::EndEpoch() {
  is_repair_started_ = false;
  inventory_senders_.clear();
  unsent_receipts_.clear();
  repairs_in_flight_.clear();
  postponed_repairs_.clear();
  full_disks_ = {};
  is_reclaiming_ = false;
  candidates_.clear();
  search_queue_.clear();
  is_searching_ = false;
  search_time_ = kNever;
  surplus_remover_.EndEpoch();
  for (const auto& [id, entry] : results_.GetEntries()) {
    Result& result = *results_.Find(id);
    result.holders.clear();
    ResetSearch(id, result);
  }
}

void ResultTracker::BeginEpoch() {
  for (const ResultId id : std::set(lost_results_)) {
    if (peers_.GetTracker(id.rank) != peers_.GetMachine()) results_.Erase(id);
  }
  const std::vector<ResultRetention::StepRun> runs = registry_.results.ListRecentSteps();
  for (int index = 0; index < config_.GetMachineCount(); ++index) {
    const auto rank = static_cast<MachineId>(index);
    if (peers_.GetTracker(rank) != peers_.GetMachine()) continue;
    for (const auto& [steps, job, ranks] : runs) {
      if (!ranks.Contains(rank)) continue;
      for (StepId step = steps.begin; step < steps.end; ++step)
        FindOrAddResult({{step, rank}, job});
    }
  }
  interval_step_counts_.fill(registry_.decided_step_count);
}

void ResultTracker::HandleInventory(MachineId sender, const Inventory& inventory) {
  if (inventory.lacks_copies) {
    for (const CopyDescription& description : inventory.copies) FindOrAddResult(description);
    return;
  }
  inventory_senders_[inventory.receipt.rank].Insert(sender);
  for (const CopyDescription& description : inventory.copies) AddCopies(description, {&sender, 1});
}

// Only its receipt shows that a result has expired, so a rank's receipts get as many holders as a
// result.
void ResultTracker::StartRepair() {
  is_repair_started_ = true;
  for (const auto& [rank, senders] : std::exchange(inventory_senders_, {})) {
    std::vector<MachineId> holders = senders.ToVector();
    while (!policy_.IsSufficient(holders)) {
      const std::optional<MachineId> holder =
          policy_.SelectHolder(holders, {}, GetCandidates(rank), {MachineSet(), {}});
      if (!holder) break;
      holders.push_back(*holder);
    }
    for (const MachineId holder : holders) {
      peers_.SendNotice(holder, ReceiptNotice{{rank, store_.GetReceivedSteps(rank)}});
    }
  }
}

void ResultTracker::AddCopies(const CopyDescription& description,
                              std::span<const MachineId> holders) {
  QueueReceipt(description.id, holders);
  Result* result = FindOrAddResult(description);
  if (result == nullptr) return;
  result->token_count = description.token_count;
  result->timeout_count = 0;
  for (const MachineId holder : holders) {
    if (std::ranges::count(result->holders, holder) == 0) result->holders.push_back(holder);
  }
  ClassifyResult(description.id, result);
}

void ResultTracker::RemoveCopy(ResultId id, MachineId holder) {
  Result* result = results_.Find(id);
  if (result != nullptr && std::erase(result->holders, holder) > 0) ResetSearch(id, *result);
}

void ResultTracker::HandleReceipt(const Receipt& receipt) {
  if (const auto found = unreceived_steps_.find(receipt.rank); found != unreceived_steps_.end()) {
    std::set<StepId>& steps = found->second;
    for (const RangeSet::Range& range : receipt.steps.GetRanges()) {
      for (auto step = steps.lower_bound(range.begin); step != steps.end() && *step < range.end;
           step = steps.erase(step)) {
        QueueReceipt({*step, receipt.rank}, GetHolders({*step, receipt.rank}));
      }
    }
  }
  results_.HandleReceipt(receipt);
}

RangeSet ResultTracker::TakeUnsentReceipt(MachineId holder) {
  auto entry = unsent_receipts_.extract({holder, peers_.GetMachine()});
  return entry.empty() ? RangeSet() : std::move(entry.mapped());
}

void ResultTracker::Poll(Time now) {
  if (AdvanceTimer(receipt_time_, !unsent_receipts_.empty(), now, kNoticeInterval)) {
    for (const auto& [key, steps] : std::exchange(unsent_receipts_, {})) {
      peers_.SendNotice(key.first, ReceiptNotice{{key.second, steps}});
    }
  }
  const auto has_young_results = [&] {
    return std::ranges::any_of(unreceived_steps_, [&](const auto& entry) {
      return !entry.second.empty() && *entry.second.rbegin() >= interval_step_counts_[0];
    });
  };
  if (AdvanceTimer(interval_end_time_, has_young_results(), now, kUnclaimedInterval)) {
    interval_step_counts_ = {interval_step_counts_[1], registry_.decided_step_count};
    if (has_young_results()) interval_end_time_ = now + kUnclaimedInterval;
  }
  SearchNonMembers(now);
  RepairResults(now);
  if (is_repair_started_) surplus_remover_.Poll(now);
}

Time ResultTracker::GetNextDeadline() const {
  if ((receipt_time_ == kNever && !unsent_receipts_.empty()) || CanStartSearch()) return {};
  return std::min({receipt_time_, interval_end_time_, retry_time_, search_time_,
                   surplus_remover_.GetNextDeadline()});
}

std::optional<ResultCounts> ResultTracker::GetCounts() const {
  if (!is_repair_started_ || !unsearched_results_.empty()) return std::nullopt;
  ResultCounts counts{under_replicated_results_.size(), lost_results_.size()};
  counts.repair_count =
      repair_queue_.size() + repairs_in_flight_.size() + postponed_repairs_.size();
  for (const auto& [rank, steps] : unreceived_steps_) {
    counts.unclaimed_count +=
        steps.size() - std::distance(steps.lower_bound(interval_step_counts_[0]), steps.end());
  }
  return counts;
}

std::vector<MachineId> ResultTracker::GetHolders(ResultId id) {
  const Result* result = results_.Find(id);
  return result != nullptr ? result->holders : std::vector<MachineId>();
}

std::vector<StoredStep> ResultTracker::ListSteps(StepId first_step) const {
  std::vector<StoredStep> steps;
  const auto& entries = results_.GetEntries();
  for (auto found = entries.lower_bound({first_step}); found != entries.end(); ++found) {
    const auto& [id, entry] = *found;
    if (steps.empty() || steps.back().step != id.step) {
      if (steps.size() == ListRequest::kMaxStepCount) break;
      steps.push_back({id.step, entry.job});
    }
    StoredStep& step = steps.back();
    step.ranks.Insert(id.rank);
    step.token_count += entry.value.token_count;
    if (lost_results_.contains(id)) {
      step.lost_ranks.Insert(id.rank);
    } else if (!store_.GetReceivedSteps(id.rank).Contains(id.step)) {
      step.unclaimed_ranks.Insert(id.rank);
    }
  }
  return steps;
}

ResultTracker::Result* ResultTracker::FindOrAddResult(const CopyDescription& description) {
  if (Result* result = results_.Find(description.id)) return result;
  if (results_.IsExpired(description.id, description.job)) return nullptr;
  Result* result = &results_.Insert(description.id, description.job, {});
  ClassifyResult(description.id, result);
  return result;
}

void ResultTracker::ClassifyResult(ResultId id, const Result* result) {
  const bool is_memberless = result != nullptr && result->holders.empty();
  const bool has_copy = result != nullptr && (!is_memberless || result->direct_source);
  SetMembership(memberless_results_, id, is_memberless);
  SetMembership(unsearched_results_, id, is_memberless && !result->is_searched);
  SetMembership(lost_results_, id, result != nullptr && !has_copy);
  SetMembership(under_replicated_results_, id,
                has_copy && !policy_.IsFullyReplicated(result->holders));
  SetMembership(
      repair_queue_, id,
      has_copy && !policy_.IsSufficient(result->holders) && !repairs_in_flight_.contains(id));
  postponed_repairs_.erase(id);
  if (has_copy && std::ssize(result->holders) > config_.copy_count)
    surplus_remover_.QueueResult(id);
  if (has_copy && !store_.GetReceivedSteps(id.rank).Contains(id.step)) {
    unreceived_steps_[id.rank].insert(id.step);
  } else if (const auto found = unreceived_steps_.find(id.rank); found != unreceived_steps_.end()) {
    found->second.erase(id.step);
  }
}

// The whole range is sent, so that the holder's set has no gaps for steps that other machines held.
void ResultTracker::QueueReceipt(ResultId id, std::span<const MachineId> holders) {
  const auto range = store_.GetReceivedSteps(id.rank).FindRange(id.step);
  if (!range) return;
  for (const MachineId holder : holders) {
    if (holder != peers_.GetMachine()) unsent_receipts_[{holder, id.rank}].InsertRange(*range);
  }
}

void ResultTracker::ResetSearch(ResultId id, Result& result) {
  result.is_searched = false;
  result.direct_source.reset();
  ClassifyResult(id, &result);
}

bool ResultTracker::CanStartSearch() const {
  return is_repair_started_ && !is_searching_ &&
         !(unsearched_results_.empty() && search_queue_.empty());
}

void ResultTracker::SearchNonMembers(Time now) {
  const std::size_t absent_count = config_.GetMachineCount() - peers_.GetMembers().size();
  const bool needs_repetition = is_repair_started_ && absent_count > 0 && !is_searching_ &&
                                search_queue_.empty() && !memberless_results_.empty();
  if (AdvanceTimer(search_time_, needs_repetition, now, ComputeSearchInterval(absent_count))) {
    search_queue_ = memberless_results_;
  }
  if (!CanStartSearch()) return;
  const std::set<ResultId>& queue =
      unsearched_results_.empty() ? search_queue_ : unsearched_results_;
  std::vector<ResultId> ids;
  std::copy_n(queue.rbegin(), std::min(queue.size(), DirectLocateQuery::kMaxKeyCount),
              std::back_inserter(ids));
  for (const ResultId id : ids) search_queue_.erase(id);
  is_searching_ = true;
  locator_.StartSearch(ids, locator_.ListPossibleHolders(ids.back().step),
                       std::bind_front(&ResultTracker::HandleSearchResult, this));
}

void ResultTracker::HandleSearchResult(const NonMemberLocator::SearchResult& search) {
  is_searching_ = false;
  for (const NonMemberLocator::Location& location : search.locations) {
    const ResultId id = location.key.id;
    if (location.is_received) {
      Receipt receipt{id.rank};
      receipt.steps.Insert(id.step);
      apply_receipt_(receipt);
    }
    Result* result = results_.Find(id);
    if (result == nullptr || !result->holders.empty()) continue;
    result->is_searched = true;
    result->direct_source.reset();
    if (location.holder != kNoMachine) {
      result->direct_source = {location.holder, location.key};
      result->token_count = location.token_count;
    }
    ClassifyResult(id, result);
  }
}

void ResultTracker::RepairResults(Time now) {
  if (!is_repair_started_) return;
  if (now >= retry_time_) {
    retry_time_ = kNever;
    full_disks_ = {};
    repair_queue_.merge(postponed_repairs_);
  }
  while (!repair_queue_.empty() && repairs_in_flight_.size() < kMaxRepairCount) {
    // Older results may expire before their turn.
    const ResultId id = repair_queue_.extract(std::prev(repair_queue_.end())).value();
    (RequestRepair(id) ? repairs_in_flight_ : postponed_repairs_).insert(id);
  }
  if (retry_time_ == kNever && !postponed_repairs_.empty()) retry_time_ = now + kTransferTimeout;
}

const std::vector<MachineId>& ResultTracker::GetCandidates(MachineId rank) {
  std::vector<MachineId>& candidates = candidates_[rank];
  if (candidates.empty()) candidates = ListHolderCandidates(config_, rank);
  return candidates;
}

bool ResultTracker::RequestRepair(ResultId id) {
  const auto& [job, result] = results_.GetEntries().at(id);
  const std::optional<MachineId> target = policy_.SelectHolder(
      result.holders, {}, GetCandidates(id.rank), {full_disks_, slow_disks_.GetAvoidedDisks()});
  if (!target) {
    if (!full_disks_.IsEmpty() && !std::exchange(is_reclaiming_, true)) {
      peers_.SendRequest(peers_.GetRoot(),
                         ReclaimRequest{store_.GetRequiredBytes(result.token_count)},
                         [this](const ReclaimRequest::Reply&) { is_reclaiming_ = false; });
    }
    return false;
  }
  const bool accepts_slow_disk = slow_disks_.IsAvoided(*target);
  RepairRequest request{id, result.holders, accepts_slow_disk, result.timeout_count};
  if (result.holders.empty()) request.direct_source = result.direct_source;
  peers_.SendRequest(
      *target, request,
      std::bind_front(&ResultTracker::HandleRepairReply, this,
                      CopyDescription{id, job, result.token_count}, *target, accepts_slow_disk));
  return true;
}

void ResultTracker::HandleRepairReply(const CopyDescription& description, MachineId target,
                                      bool accepts_slow_disk, RepairRequest::Reply reply) {
  using Reply = RepairRequest::Reply;
  const ResultId id = description.id;
  repairs_in_flight_.erase(id);
  if (reply == Reply::kSynced) return AddCopies(description, {&target, 1});
  Result* result = results_.Find(id);
  ClassifyResult(id, result);
  if (reply == Reply::kDiskFull) {
    full_disks_.Insert(target);
    return;
  }
  if (result != nullptr && reply != Reply::kUnavailable) {
    result->timeout_count = IncrementTimeoutCount(result->timeout_count);
  }
  if (reply == Reply::kDiskSlow) slow_disks_.AvoidDisk(target);
  const bool has_other_target = reply == Reply::kDiskSlow && !accepts_slow_disk;
  if (!has_other_target && repair_queue_.erase(id) > 0) postponed_repairs_.insert(id);
}

}  // namespace hulmesh
