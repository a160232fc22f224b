#include "client/library/expert_service.h"

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "client/library/thread_start.h"

namespace hulmesh::internal {
namespace {

// Bounds a thread's memory and the delay of the first reply.
constexpr std::size_t kMaxBatchBytes = 64 << 20;
// From this mean time of a batch on, the worker counts as computing. A batch counts as at most four
// times that, since a preempted one says nothing. Measurements: journal/small-step-scheduling.md.
constexpr Duration kComputingBatchTime = std::chrono::microseconds(500);
// A thread keeps buffers up to this size, whose allocation is a noticeable part of their batch.
constexpr std::size_t kMaxKeptBufferBytes = 512 << 10;
constexpr std::size_t kMaxCancelledRangeCount = 4096;
// Each batch scans the queued sets, and interleaved jobs arrive as one set for each request. So a
// queue of this length fills each job's latest set.
constexpr std::size_t kMinMergedSetCount = 64;
constexpr int kMaxSkipCount = 2;  // Without it, jobs that stay at one layer could starve others.
constexpr int kAveragedBatchCount = 32;
constexpr auto kWatchdogInterval = std::chrono::milliseconds(50);

// Memory that a thread reuses, so that it stays in its core's cache.
struct Buffer {
  // Takes other memory if a caller or a queued reply still shares this one.
  [[nodiscard]] void* Reserve(std::size_t byte_count, MemoryPool& pool) {
    if (byte_count > capacity_bytes || memory.use_count() != 1) {
      memory = pool.Allocate(byte_count);
      capacity_bytes = byte_count;
    }
    // Unlike use_count, the release of a copy synchronizes with the former owners.
    return std::shared_ptr(memory).get();
  }

  std::shared_ptr<void> memory;
  std::size_t capacity_bytes = 0;
};

}  // namespace

struct ExpertService::Workspace {
  RankConnection* connection = nullptr;
  const Rank* rank = nullptr;
  std::uint64_t generation = 0;
  std::uint64_t cancellation_count = 0;  // When `requests` were last found to be needed.
  TimePoint start_time;                  // Of running the experts.
  ExpertRequests requests;
  bool has_replied = false;
  bool is_model_changing = false;
  bool lacks_memory = false;
  std::size_t set_count = 0;     // That `requests` were joined from.
  std::size_t expert_count = 0;  // Of all layers of `requests`.
  std::vector<std::int32_t> experts;
  std::vector<std::int32_t> row_counts;
  std::vector<std::uint32_t> slot_indexes;  // Of each row.
  Buffer rows;
  Buffer outputs;  // BF16.
  bool is_cheap = false;
  // Selects the row that may become a ProbeRow. Has no value while the rank needs none.
  std::optional<std::uint64_t> sample_number;
  std::vector<std::byte> sampled_row;
  std::vector<const std::uint8_t*> slot_outputs;  // By slot index; null if the expert failed.
};

ExpertService::ExpertService(const GroupDescription& group, const ClientOptions& options,
                             ConnectionPool& connections, WorkerCalls& calls)
    : group_(group),
      expert_function_(options.expert_function),
      grouped_function_(options.grouped_expert_function),
      connections_(connections),
      calls_(calls),
      ranks_(group.ranks.size(), Rank{LayerOrder(group.settings.layer_count)}),
      free_call_count_(SelectConcurrency(group, options)) {
  if (!group.session.client.serves_experts) return;
  connections.SetTask(std::bind_front(&ExpertService::ServeRequests, this), free_call_count_);
  if (free_call_count_ > 1)
    watchdog_ =
        StartThread("the watchdog", [this](const std::stop_token& stop) { RunWatchdog(stop); });
}

void ExpertService::AddRequests(std::size_t rank_index, std::uint64_t connection_generation,
                                std::vector<ExpertRequests> request_sets,
                                RemainingSlots remaining_slots) {
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  if (is_stopped_) return;
  Rank& rank = ranks_[rank_index];
  rank.remaining_slots = remaining_slots;
  if (!rank.lease) rank.lease = std::make_shared<std::promise<void>>();
  if (rank.requests.empty()) waiting_ranks_.push_back(rank_index);
  for (ExpertRequests& requests : request_sets) {
    rank.queued_slot_count += requests.GetSlots().size();
    RecordJob(requests.GetJob());
    if (!requests.HasHighPriority())
      rank.layers.RecordArrival(requests.GetJob(), requests.GetLayer());
    if (rank.requests.size() >= kMinMergedSetCount) {
      const auto latest = std::find_if(rank.requests.rbegin(), rank.requests.rend(),
                                       [&](const QueuedRequests& queued) {
                                         return queued.requests.GetJob() == requests.GetJob();
                                       });
      if (latest != rank.requests.rend() &&
          latest->connection_generation == connection_generation && latest->lease == rank.lease &&
          latest->requests.CanJoinSet(requests)) {
        latest->requests.Append(std::move(requests));
        continue;
      }
    }
    rank.requests.push_back({connection_generation, std::move(requests), rank.lease});
  }
  const bool ends_wait = rank.is_awaited || (awaited_rank_count_ > 0 && free_call_count_ == 0);
  lock.unlock();
  if (ends_wait) has_requests_.notify_all();
}

void ExpertService::RecordJob(JobId job) {
  const JobId previous_job = std::exchange(latest_job_, job);
  if (previous_job != 0 && previous_job != job) ++job_change_count_;
}

void ExpertService::CancelRequests(std::size_t rank_index, std::uint64_t connection_generation,
                                   const RangeSet& request_ids) {
  const std::lock_guard lock(mutex_);
  Rank& rank = ranks_[rank_index];
  if (std::exchange(rank.cancelled_generation, connection_generation) != connection_generation) {
    rank.cancelled_ids = {};
  }
  rank.cancelled_ids.LimitRangeCount(kMaxCancelledRangeCount);
  rank.cancelled_ids.Merge(request_ids);
  ++cancellation_count_;
  // If all calls are blocked, no thread frees these rows. One that awaits the rank is about to.
  if (rank.is_awaited) return;
  DropCancelledRequests(rank);
  if (rank.requests.empty()) std::erase(waiting_ranks_, rank_index);
}

void ExpertService::DropCancelledRequests(Rank& rank) {
  std::erase_if(rank.requests, [&](const QueuedRequests& queued) {
    if (queued.connection_generation >= rank.cancelled_generation &&
        !IsCancelled(rank, queued.connection_generation, queued.requests)) {
      return false;
    }
    rank.queued_slot_count -= queued.requests.GetSlots().size();
    return true;
  });
}

void ExpertService::ReportEndOfCalls(std::size_t rank_index, std::uint64_t connection_generation) {
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  pending_reports_.push_back({rank_index, connection_generation, batch_count_});
  SendDueReports(lock);
}

void ExpertService::SendDueReports(std::unique_lock<AdaptiveMutex>& lock) {
  while (!pending_reports_.empty() &&
         (running_batch_numbers_.empty() ||
          running_batch_numbers_.front() >= pending_reports_.front().end_batch_number)) {
    const PendingReport report = pending_reports_.front();
    pending_reports_.pop_front();
    lock.unlock();
    connections_[report.rank_index].SendReplies(report.connection_generation,
                                                EncodeClientMessage(ExpertCallsEnded{}));
    lock.lock();
  }
}

void ExpertService::CopySampledRow(Workspace& workspace) const {
  const auto get_row_bytes = [&](std::size_t row) {
    const DispatchDtype dtype = workspace.requests.GetSlots()[workspace.slot_indexes[row]].dtype;
    return group_.settings.GetRowBytes(ConvertDtype(dtype));
  };
  const std::size_t sampled_row = workspace.sample_number.value() % workspace.slot_indexes.size();
  const auto* begin = static_cast<const std::byte*>(workspace.rows.memory.get());
  for (std::size_t row = 0; row < sampled_row; ++row) begin += get_row_bytes(row);
  workspace.sampled_row.assign(begin, begin + get_row_bytes(sampled_row));
}

void ExpertService::RecordFailures(std::size_t rank_index, Workspace& workspace) {
  Rank& rank = ranks_[rank_index];
  const auto slots = workspace.requests.GetSlots();
  if (workspace.sample_number) {
    const std::uint32_t index = workspace.slot_indexes[*workspace.sample_number % slots.size()];
    const bool has_succeeded = workspace.slot_outputs[index] != nullptr;
    if (ProbeRow& row = rank.probe_rows[slots[index].dtype]; has_succeeded || !row.has_succeeded)
      row = {std::move(workspace.sampled_row), has_succeeded};
  }
  if (rank.failures.IsEmpty() && std::ranges::count(workspace.slot_outputs, nullptr) == 0) return;
  std::vector<FailureTracker::ExpertCall> calls;
  for (const std::uint32_t index : workspace.slot_indexes) {
    const ExpertRequests::Slot& slot = slots[index];
    if (calls.empty() || calls.back().layer != slot.layer || calls.back().dtype != slot.dtype ||
        (!grouped_function_ && calls.back().experts.back() != slot.expert)) {
      calls.push_back({slot.layer, slot.dtype, workspace.slot_outputs[index] == nullptr});
    }
    FailureTracker::ExpertCall& call = calls.back();
    if (call.experts.empty() || call.experts.back() != slot.expert) {
      call.experts.push_back(slot.expert);
      call.row_counts.push_back(0);
    }
    ++call.row_counts.back();
  }
  rank.failures.RecordBatch(calls);
  ReportFailures(rank_index);
}

void ExpertService::ReportFailures(std::size_t rank_index) {
  Rank& rank = ranks_[rank_index];
  RankConnection& connection = connections_[rank_index];
  if (const std::optional<ExpertState> state = rank.failures.TakeReport(rank.confirmed_generation))
    connection.SendReplies(rank.confirmed_generation, EncodeClientMessage(*state));
  if (rank.failures.HasProbe() && !is_stopped_ && !std::exchange(rank.is_probing, true))
    probing_ranks_.push_back(rank_index);
  const auto is_confirmed = [&](std::uint64_t each) { return each == rank.confirmed_generation; };
  if (!rank.pending_confirmation.empty() && !rank.failures.IsLoadWaiting() &&
      std::ranges::all_of(rank.running_generations, is_confirmed)) {
    connection.SendReplies(rank.confirmed_generation, std::exchange(rank.pending_confirmation, {}));
  }
}

void ExpertService::RestrictExperts(std::size_t rank_index, const PlacementRows& experts) {
  const std::lock_guard lock(mutex_);
  ranks_[rank_index].failures.RestrictExperts(experts);
}

void ExpertService::ConfirmExperts(std::size_t rank_index, std::uint64_t connection_generation,
                                   const LoadExperts& request, Bytes reply) {
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  Rank& rank = ranks_[rank_index];
  rank.confirmed_generation = connection_generation;
  rank.pending_confirmation = std::move(reply);
  rank.failures.SetExperts(request.experts, request.probed_experts);
  ReportFailures(rank_index);
  const bool needs_thread = rank.is_probing;
  lock.unlock();
  if (needs_thread) connections_.RequestTaskCall();
}

void ExpertService::ClearFailures() {
  const std::lock_guard lock(mutex_);
  for (std::size_t rank_index = 0; rank_index < ranks_.size(); ++rank_index) {
    ranks_[rank_index].failures.ClearMarks();
    ReportFailures(rank_index);
  }
}

void ExpertService::RunNextProbe(std::unique_lock<AdaptiveMutex>& lock) {
  const std::size_t rank_index = probing_ranks_.front();
  probing_ranks_.pop_front();
  Rank& rank = ranks_[rank_index];
  const std::optional<FailureTracker::ExpertCall> probe = rank.failures.TakeProbe();
  if (!probe) {
    rank.is_probing = false;
    return ReportFailures(rank_index);
  }
  if (!rank.lease) rank.lease = std::make_shared<std::promise<void>>();
  Lease lease = rank.lease;
  const ProbeRow row = rank.probe_rows[probe->dtype];
  const std::uint64_t generation = rank.running_generations.emplace_back(rank.confirmed_generation);
  const std::uint64_t batch_number = running_batch_numbers_.emplace_back(batch_count_++);
  --free_call_count_;
  const bool needs_thread = CanStartCall();
  lock.unlock();
  if (needs_thread) connections_.RequestTaskCall();
  const TimePoint start_time = Clock::now();
  const std::optional<bool> has_failed = prober_.RunProbe(group_.ranks[rank_index], *probe, row);
  lease.reset();

  lock.lock();
  probe_time_ -= Clock::now() - start_time;
  ++free_call_count_;
  rank.running_generations.erase(std::ranges::find(rank.running_generations, generation));
  rank.failures.RecordProbe(*probe, has_failed);
  if (!is_stopped_) probing_ranks_.push_back(rank_index);
  ReportFailures(rank_index);
  std::erase(running_batch_numbers_, batch_number);
  SendDueReports(lock);
}

bool ExpertService::IsCancelled(const Rank& rank, std::uint64_t connection_generation,
                                const ExpertRequests& requests) {
  return rank.cancelled_generation == connection_generation &&
         std::ranges::all_of(requests.GetRequests(), [&](const ExpertRequests::Request& request) {
           return rank.cancelled_ids.Contains(request.request_id);
         });
}

bool ExpertService::IsCancelled(Workspace& workspace) {
  if (workspace.cancellation_count == cancellation_count_) return false;
  const std::lock_guard lock(mutex_);
  if (IsCancelled(*workspace.rank, workspace.generation, workspace.requests)) return true;
  workspace.cancellation_count = cancellation_count_;
  return false;
}

std::future<void> ExpertService::AddBarrier(std::size_t rank_index) {
  const std::lock_guard lock(mutex_);
  const Lease lease = std::exchange(ranks_[rank_index].lease, nullptr);
  return lease ? lease->get_future() : std::promise<void>().get_future();
}

void ExpertService::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  waiting_ranks_.clear();
  probing_ranks_.clear();
  for (Rank& rank : ranks_) rank.requests.clear();
}

void ExpertService::RunWatchdog(const std::stop_token& stop) {
  std::condition_variable_any never_notified;
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  while (!never_notified.wait_for(lock, stop, kWatchdogInterval,
                                  [&] { return stop.stop_requested(); })) {
    if (CanStartCall()) connections_.RequestTaskCall();
  }
}

std::optional<int> ExpertService::SelectLayer(const Rank& rank, std::span<const JobId> large_jobs) {
  if (!rank.layers.HasSeveralLayers()) return std::nullopt;
  std::optional<std::tuple<int, int, int>> first;
  for (const QueuedRequests& queued : rank.requests) {
    if (!queued.FollowsLayerOrder(large_jobs)) continue;
    const int layer = queued.requests.GetLayer();
    const std::tuple key(queued.skip_count < kMaxSkipCount ? 0 : -queued.skip_count,
                         rank.layers.GetLead(layer), layer);
    first = std::min(first.value_or(key), key);
  }
  return first ? std::optional(std::get<2>(*first)) : std::nullopt;
}

std::vector<JobId> ExpertService::ListLargeJobs(const Rank& rank) const {
  const std::size_t max_count = std::max(policy_.GetTurnRowCount(), WorkerTurns::kTurnSlotCount);
  if (rank.queued_slot_count <= max_count) return {};
  std::map<JobId, std::size_t> slot_counts;
  for (const QueuedRequests& queued : rank.requests)
    slot_counts[queued.requests.GetJob()] += queued.requests.GetSlots().size();
  std::vector<JobId> jobs;
  for (const auto& [job, slot_count] : slot_counts)
    if (slot_count > max_count) jobs.push_back(job);
  return jobs;
}

std::size_t ExpertService::TakeWaitingRank() {
  auto selected = waiting_ranks_.begin();
  // Fast batches end sooner than this choice would.
  if (job_change_count_ > 0 && waiting_ranks_.size() > 1 &&
      policy_.IsSlow(ranks_[*selected].queued_slot_count)) {
    std::vector<RankTurns::RequestSet> sets;
    for (std::size_t position = 0; position < waiting_ranks_.size(); ++position) {
      for (const QueuedRequests& queued : ranks_[waiting_ranks_[position]].requests) {
        const ExpertRequests& requests = queued.requests;
        sets.push_back(
            {position,
             {requests.GetJob(), requests.HasHighPriority(), requests.GetSlots().size()}});
      }
    }
    if (!sets.empty())
      selected +=
          static_cast<std::ptrdiff_t>(rank_turns_.SelectRank(sets, policy_.GetTurnRowCount()));
  }
  const std::size_t rank_index = *selected;
  waiting_ranks_.erase(selected);
  return rank_index;
}

std::size_t ExpertService::SelectTurn(Rank& rank) {
  std::deque<QueuedRequests>& queue = rank.requests;
  RecordJob(queue.front().requests.GetJob());
  rank.turns.RecordJobChanges(job_change_count_);
  if (!rank.turns.IsShared()) return queue.size();
  const std::vector<JobId> large_jobs = ListLargeJobs(rank);
  const std::optional<int> layer = SelectLayer(rank, large_jobs);
  std::vector<WorkerTurns::RequestSet> sets;
  std::vector<std::size_t> queue_indexes;  // Of `sets`.
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const ExpertRequests& requests = queue[index].requests;
    if (layer && queue[index].FollowsLayerOrder(large_jobs)) {
      ++queue[index].skip_count;
      if (requests.GetLayer() != layer) continue;
    }
    sets.push_back({requests.GetJob(), requests.HasHighPriority(), requests.GetSlots().size()});
    queue_indexes.push_back(index);
  }
  std::vector<std::size_t> batch = rank.turns.SelectBatch(sets, policy_.GetTurnRowCount());
  std::ranges::sort(batch);
  for (std::size_t position = 0; position < batch.size(); ++position) {
    const auto selected =
        queue.begin() + static_cast<std::ptrdiff_t>(queue_indexes[batch[position]]);
    std::rotate(queue.begin() + static_cast<std::ptrdiff_t>(position), selected, selected + 1);
  }
  return batch.size();
}

void ExpertService::ServeRequests(const std::stop_token& stop, bool may_block) {
  thread_local Workspace workspace;
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  const auto unlock_and_request_thread = [&](bool needs_thread) {
    lock.unlock();
    if (needs_thread) connections_.RequestTaskCall();
  };
  if (!may_block) return unlock_and_request_thread(CanStartCall() && fast_batch_count_ == 0);
  while (CanStartCall() && !stop.stop_requested()) {
    if (IsProbeTurn()) {
      RunNextProbe(lock);
      continue;
    }
    --free_call_count_;
    const std::size_t rank_index = TakeWaitingRank();
    Rank& rank = ranks_[rank_index];
    WaitForMoreRequests(rank, lock);
    if (is_stopped_) return;
    std::deque<QueuedRequests>& queue = rank.requests;
    DropCancelledRequests(rank);
    if (queue.empty()) {
      ++free_call_count_;
      continue;
    }
    const std::size_t turn_set_count = SelectTurn(rank);
    rank.layers.RecordBatch();
    workspace.rank = &rank;
    workspace.cancellation_count = cancellation_count_;
    workspace.connection = &connections_[rank_index];
    workspace.generation = queue.front().connection_generation;
    std::vector<Lease> leases;
    workspace.is_cheap = policy_.AreCallsCheap();
    const ExpertRequests& taken = workspace.requests;
    const auto get_byte_count = [&] {
      return taken.GetByteCount() + taken.GetSlots().size() * 2 * group_.settings.hidden_size;
    };
    const auto takes_requests = [&](const QueuedRequests& next) {
      return next.connection_generation == workspace.generation &&
             (workspace.is_cheap ? get_byte_count() < BatchWaitPolicy::kCachedBytes
                                 : taken.GetByteCount() < kMaxBatchBytes);
    };
    do {
      workspace.requests.Append(std::move(queue.front().requests));
      leases.push_back(std::move(queue.front().lease));
      queue.pop_front();
    } while (leases.size() < turn_set_count && takes_requests(queue.front()));
    const std::size_t slot_count = workspace.requests.GetSlots().size();
    workspace.set_count = leases.size();
    rank.queued_slot_count -= slot_count;
    if (!queue.empty()) waiting_ranks_.push_back(rank_index);
    const bool is_slow = policy_.IsSlow(slot_count * (1 + waiting_ranks_.size()));
    fast_batch_count_ += is_slow ? 0 : 1;
    const std::uint64_t batch_number = running_batch_numbers_.emplace_back(batch_count_++);
    rank.running_generations.push_back(workspace.generation);
    workspace.sample_number.reset();
    if (!rank.failures.IsEmpty()) workspace.sample_number = MixBits(batch_number);
    unlock_and_request_thread(is_slow && CanStartCall());
    const Duration duration = RunExperts(group_.ranks[rank_index], workspace);
    leases.clear();

    lock.lock();
    if (workspace.expert_count > 0) {
      policy_.RecordBatch(workspace.expert_count, slot_count, duration);
      policy_.RecordBytes(get_byte_count(), duration);
      RecordFailures(rank_index, workspace);
    }
    rank.running_generations.erase(
        std::ranges::find(rank.running_generations, workspace.generation));
    if (!rank.pending_confirmation.empty()) ReportFailures(rank_index);
    probe_time_ = duration;
    mean_batch_time_ +=
        (std::min(duration, 4 * kComputingBatchTime) - mean_batch_time_) / kAveragedBatchCount;
    connections_.SetComputing(mean_batch_time_ >= kComputingBatchTime);
    // The next call overlaps with the weighting and sending of this one's outputs.
    unlock_and_request_thread(free_call_count_++ == 0 && is_slow && !waiting_ranks_.empty());
    SendTerms(workspace, /*owns_outputs=*/true);
    workspace.requests = {};
    if (!workspace.is_cheap && workspace.outputs.capacity_bytes > kMaxKeptBufferBytes)
      workspace.rows = workspace.outputs = {};
    lock.lock();
    fast_batch_count_ -= is_slow ? 0 : 1;
    std::erase(running_batch_numbers_, batch_number);
    SendDueReports(lock);
  }
}

void ExpertService::WaitForMoreRequests(Rank& rank, std::unique_lock<AdaptiveMutex>& lock) {
  // A job waits for those behind it, so the one that is furthest behind does not wait.
  const auto select_layer = [&]() -> std::optional<int> {
    const std::optional<int> layer = SelectLayer(rank, /*large_jobs=*/{});
    const auto has_priority = [](const auto& queued) { return queued.requests.HasHighPriority(); };
    return layer && std::ranges::none_of(rank.requests, has_priority) ? layer : std::nullopt;
  };
  const auto get_wait = [&] {
    if (const std::optional<int> layer = select_layer()) {
      const double count =
          rank.layers.ComputeTrailingRatio(*layer) * static_cast<double>(rank.queued_slot_count);
      return policy_.GetWait(rank.queued_slot_count, static_cast<std::size_t>(count));
    }
    return policy_.GetWait(rank.queued_slot_count, rank.remaining_slots.count);
  };
  // Another rank can use the call meanwhile.
  const auto has_other_work = [&] { return !waiting_ranks_.empty() && free_call_count_ == 0; };
  Duration wait = get_wait();
  if (wait == Duration()) return;
  rank.is_awaited = true;
  ++awaited_rank_count_;
  if (CanStartCall()) connections_.RequestTaskCall();
  for (const TimePoint start = Clock::now(); Clock::now() < start + wait; wait = get_wait()) {
    const std::size_t slot_count = rank.queued_slot_count;
    const Duration quiet_period =
        select_layer() ? wait
                       : policy_.GetQuietPeriod(slot_count, rank.remaining_slots.count,
                                                rank.remaining_slots.awaits_source);
    const auto has_requests = [&] {
      return rank.queued_slot_count != slot_count || has_other_work();
    };
    if (!has_requests_.wait_for(lock, quiet_period, has_requests) || has_other_work()) break;
  }
  rank.is_awaited = false;
  --awaited_rank_count_;
}

// After a drop the sources send fewer requests, so only the smallest batch fails its tokens.
bool ExpertService::PrepareBatch(int rank, Workspace& workspace) {
  const std::size_t slot_count = workspace.requests.GetSlots().size();
  workspace.slot_outputs.assign(slot_count, nullptr);
  try {
    const AllocationRetries retries(/*is_enabled=*/false);
    void* const buffer =
        workspace.rows.Reserve(workspace.requests.GetByteCount(), *group_.memory_pool);
    std::ignore = workspace.outputs.Reserve(slot_count * 2 * group_.settings.hidden_size,
                                            *group_.memory_pool);
    workspace.slot_indexes =
        workspace.requests.GroupRows(group_.settings, static_cast<std::uint8_t*>(buffer));
    return true;
  } catch (const std::exception&) {
    workspace.lacks_memory = workspace.set_count > 1;
    if (workspace.lacks_memory) return false;
    std::ignore = calls_.Run(
        [] { throw; },
        [&] { return fmt::format("a batch of {} rows failed on rank {}", slot_count, rank); });
    return false;
  }
}

Duration ExpertService::RunExperts(int rank, Workspace& workspace) {
  workspace.expert_count = 0;
  // Nobody waits for the replies on an earlier connection.
  workspace.has_replied = workspace.generation != workspace.connection->GetGeneration();
  if (workspace.has_replied) return {};
  const ClusterSettings& settings = group_.settings;
  const auto slots = workspace.requests.GetSlots();
  workspace.is_model_changing = workspace.lacks_memory = false;
  const bool is_prepared = PrepareBatch(rank, workspace);
  workspace.start_time = Clock::now();
  if (!is_prepared) return {};
  if (workspace.sample_number) CopySampledRow(workspace);
  const std::span indexes = workspace.slot_indexes;
  const ModelGate::ExpertScope scope(calls_.GetModelGate(), workspace.requests.GetModelHash());
  workspace.is_model_changing = scope.GetAdmission() == ModelGate::Admission::kOtherModel;
  if (scope.GetAdmission() != ModelGate::Admission::kAdmitted) return {};
  const auto* row = static_cast<const std::byte*>(workspace.rows.memory.get());
  for (std::size_t begin = 0, end = 0; begin < indexes.size(); begin = end) {
    const ExpertRequests::Slot& first = slots[indexes[begin]];
    while (end < indexes.size() && slots[indexes[end]].layer == first.layer &&
           slots[indexes[end]].dtype == first.dtype) {
      ++end;
    }
    const std::span rows(row, (end - begin) * settings.GetRowBytes(ConvertDtype(first.dtype)));
    RunLayer(rank, begin, end, rows, workspace);
    row += rows.size();
  }
  return Clock::now() - workspace.start_time;
}

void ExpertService::RunLayer(int rank, std::size_t begin, std::size_t end,
                             std::span<const std::byte> rows, Workspace& workspace) {
  const auto slots = workspace.requests.GetSlots();
  const auto indexes = std::span(workspace.slot_indexes).subspan(begin, end - begin);
  const ExpertRequests::Slot& first = slots[indexes.front()];
  const int layer = first.layer;
  const Dtype dtype = ConvertDtype(first.dtype);
  const int hidden_size = group_.settings.hidden_size;
  const std::size_t row_bytes = group_.settings.GetRowBytes(dtype);
  const std::shared_ptr<void>& storage = workspace.rows.memory;
  const std::span output(
      static_cast<std::uint16_t*>(workspace.outputs.memory.get()) + begin * hidden_size,
      indexes.size() * hidden_size);
  workspace.experts.clear();
  workspace.row_counts.clear();
  for (const std::uint32_t index : indexes) {
    if (workspace.experts.empty() || slots[index].expert != workspace.experts.back()) {
      workspace.experts.push_back(slots[index].expert);
      workspace.row_counts.push_back(0);
    }
    ++workspace.row_counts.back();
  }
  workspace.expert_count += workspace.experts.size();
  const auto accept_rows = [&](std::span<const std::uint16_t> source, std::size_t first_row,
                               std::size_t row_count) {
    for (std::size_t row = first_row; row < first_row + row_count; ++row) {
      workspace.slot_outputs[indexes[row]] =
          reinterpret_cast<const std::uint8_t*>(&source[row * hidden_size]);
    }
  };
  if (grouped_function_) {
    const auto send_output = [&](std::span<const std::uint16_t> own_output) {
      Require(own_output.size() == output.size(), "the output has {} elements; expected {}",
              own_output.size(), output.size());
      if (indexes.size() < slots.size()) {
        std::memcpy(output.data(), own_output.data(), output.size_bytes());  // Other layers follow.
      } else {
        accept_rows(own_output, 0, indexes.size());
        try {
          SendTerms(workspace, /*owns_outputs=*/false);
        } catch (const std::exception&) {
          std::memcpy(output.data(), own_output.data(), output.size_bytes());
          accept_rows(output, 0, indexes.size());
        }
      }
    };
    const GroupedExpertBatch batch{
        rank,    layer, workspace.experts, workspace.row_counts,  indexes.size(), rows, output,
        storage, dtype, hidden_size,       std::cref(send_output)};
    const auto describe = [&] {
      return fmt::format("the experts of layer {} failed on rank {}", layer, rank);
    };
    if (calls_.Run([&] { grouped_function_(batch); }, describe).empty())
      accept_rows(output, 0, indexes.size());
    return;
  }
  std::size_t first_row = 0;
  for (std::size_t index = 0; index < workspace.experts.size(); ++index) {
    if (IsCancelled(workspace)) {
      workspace.expert_count = 0;  // The batch's duration says nothing.
      return;
    }
    const std::size_t row_count = workspace.row_counts[index];
    const ExpertBatch batch{rank,
                            layer,
                            workspace.experts[index],
                            row_count,
                            rows.subspan(first_row * row_bytes, row_count * row_bytes),
                            output.subspan(first_row * hidden_size, row_count * hidden_size),
                            storage,
                            dtype,
                            hidden_size};
    const auto describe = [&] {
      return fmt::format("expert {} of layer {} failed on rank {}", batch.expert, layer, rank);
    };
    if (calls_.Run([&] { expert_function_(batch); }, describe).empty())
      accept_rows(output, first_row, row_count);
    first_row += row_count;
  }
}

void ExpertService::SendTerms(Workspace& workspace, bool owns_outputs) const {
  if (workspace.has_replied) return;
  const Duration row_time = (Clock::now() - workspace.start_time) /
                            std::max<std::ptrdiff_t>(1, std::ssize(workspace.slot_outputs));
  const std::uint32_t row_nanoseconds = std::min<std::int64_t>(row_time.count(), UINT32_MAX);
  auto replies =
      std::make_shared<ReplyBatch>(ExpertReply{.row_nanoseconds = row_nanoseconds,
                                               .is_model_changing = workspace.is_model_changing,
                                               .are_calls_cheap = workspace.is_cheap,
                                               .lacks_memory = workspace.lacks_memory},
                                   group_.settings.hidden_size);
  const auto slots = workspace.requests.GetSlots();
  std::size_t end = 0;
  for (const auto [request_id, slot_count] : workspace.requests.GetRequests()) {
    const std::size_t begin = std::exchange(end, end + slot_count);
    SlotMask failed_slots = 0;
    for (std::size_t index = begin; index < end; ++index)
      failed_slots |= workspace.slot_outputs[index] == nullptr ? 1U << slots[index].slot : 0;
    replies->AddReply(request_id, failed_slots);
    for (std::size_t index = begin; index < end && failed_slots == 0; ++index)
      replies->AddTerm(workspace.slot_outputs[index], slots[index].weight);
  }
  // Waiting for space would let a paused node block the experts of other ranks.
  std::optional<BorrowedTerms> borrowed_terms;
  if (owns_outputs) {
    replies->ShareRows(workspace.outputs.memory);
  } else {
    borrowed_terms.emplace(replies, *group_.memory_pool);
  }
  workspace.has_replied = true;
  workspace.connection->SendReplies(workspace.generation, std::move(replies));
}

}  // namespace hulmesh::internal
