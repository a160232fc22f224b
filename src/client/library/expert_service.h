#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/adaptive_mutex.h"
#include "client/library/batch_wait_policy.h"
#include "client/library/connection_pool.h"
#include "client/library/expert_prober.h"
#include "client/library/layer_order.h"
#include "client/library/worker_calls.h"
#include "client/library/worker_turns.h"

namespace hulmesh::internal {

// Answers ExpertRequests with the caller's function, on the threads of the connection pool. A
// thread takes all requests that wait for a rank when it may call, so batches grow when the experts
// are slow, and it waits for more if that saves time. Thread-safe.
class ExpertService {
 public:
  // The references must outlive the service. The pool starts later and stops earlier.
  ExpertService(const GroupDescription& group, const ClientOptions& options,
                ConnectionPool& connections, WorkerCalls& calls);

  void AddRequests(std::size_t rank_index, std::uint64_t connection_generation,
                   std::vector<ExpertRequests> request_sets, RemainingSlots remaining_slots);
  // Skips the batches that consist only of cancelled requests, even between two of their experts.
  void CancelRequests(std::size_t rank_index, std::uint64_t connection_generation,
                      const RangeSet& request_ids);
  // Sends an ExpertCallsEnded once the running expert calls of all ranks have returned.
  void ReportEndOfCalls(std::size_t rank_index, std::uint64_t connection_generation);
  // The result is ready when no expert call is left for the rank's requests so far.
  [[nodiscard]] std::future<void> AddBarrier(std::size_t rank_index);
  // Precedes the drop of the rank's other experts, and the barrier before that.
  void RestrictExperts(std::size_t rank_index, const PlacementRows& experts);
  // Sends `reply`, the ExpertsLoaded for `request`, once the node has the results of its probes,
  // and the rank's calls for earlier connections have returned: the node cannot know of those.
  void ConfirmExperts(std::size_t rank_index, std::uint64_t connection_generation,
                      const LoadExperts& request, Bytes reply);
  // Follows an update of the weights.
  void ClearFailures();
  // Drops the requests that wait, and later ones.
  void Stop();

 private:
  struct Workspace;
  // Its destruction breaks the promise, which makes the future of a barrier ready.
  using Lease = std::shared_ptr<std::promise<void>>;
  struct QueuedRequests {
    [[nodiscard]] bool FollowsLayerOrder(std::span<const JobId> large_jobs) const {
      return !requests.HasHighPriority() && std::ranges::count(large_jobs, requests.GetJob()) == 0;
    }

    std::uint64_t connection_generation = 0;  // A reply is valid only on that connection.
    ExpertRequests requests;
    Lease lease;
    int skip_count = 0;  // Of batches that have passed it over.
  };

  struct Rank {
    LayerOrder layers;  // Of the jobs of normal priority.
    std::deque<QueuedRequests> requests;
    std::size_t queued_slot_count = 0;
    WorkerTurns turns;
    Lease lease;
    RemainingSlots remaining_slots;  // After the latest requests.
    RangeSet cancelled_ids;
    std::uint64_t cancelled_generation = 0;  // Of the connection that has `cancelled_ids`.
    FailureTracker failures;
    std::map<DispatchDtype, ProbeRow> probe_rows;  // One that has succeeded, if any has.
    bool is_probing = false;  // It is among `probing_ranks_`, or its probe runs.
    // Of the connection of the latest ConfirmExperts, whose reply may wait for the probes.
    std::uint64_t confirmed_generation = 0;
    Bytes pending_confirmation;
    std::vector<std::uint64_t> running_generations;  // Of the connection of each running batch.
    bool is_awaited = false;                         // A thread waits for more of its requests.
  };

  struct PendingReport {
    std::size_t rank_index = 0;
    std::uint64_t connection_generation = 0;
    std::uint64_t end_batch_number = 0;  // It waits for the earlier batches.
  };

  // Follows each arrival and precedes each batch, on any rank.
  void RecordJob(JobId job);
  // With `may_block`, returns when no request waits, or the limit on concurrent calls is reached.
  void ServeRequests(const std::stop_token& stop, bool may_block);
  void WaitForMoreRequests(Rank& rank, std::unique_lock<AdaptiveMutex>& lock);
  // Removes the rank whose batch is next from `waiting_ranks_`, and returns its index.
  [[nodiscard]] std::size_t TakeWaitingRank();
  // Moves the requests that have the turn to the front of the rank's, and returns their count.
  [[nodiscard]] std::size_t SelectTurn(Rank& rank);
  // Returns the queued layer that is next, or nothing if the layers are no reason to divide the
  // rank's requests.
  [[nodiscard]] static std::optional<int> SelectLayer(const Rank& rank,
                                                      std::span<const JobId> large_jobs);
  // Returns the jobs whose queued rows need several turns. They take no part in the layer order,
  // since a job that is ahead of them would wait for all their rows.
  [[nodiscard]] std::vector<JobId> ListLargeJobs(const Rank& rank) const;
  [[nodiscard]] bool CanStartCall() const {
    return (!waiting_ranks_.empty() || !probing_ranks_.empty()) && free_call_count_ > 0;
  }
  [[nodiscard]] static bool IsCancelled(const Rank& rank, std::uint64_t connection_generation,
                                        const ExpertRequests& requests);
  // Locks the mutex only if a cancellation has arrived since the previous call for `workspace`.
  [[nodiscard]] bool IsCancelled(Workspace& workspace);
  static void DropCancelledRequests(Rank& rank);
  void RecordFailures(std::size_t rank_index, Workspace& workspace);
  // Sets the `sampled_row` of a prepared batch.
  void CopySampledRow(Workspace& workspace) const;
  // Queues the rank's probes, and sends its due messages. The mutex keeps those in order.
  void ReportFailures(std::size_t rank_index);
  [[nodiscard]] bool IsProbeTurn() const {
    return !probing_ranks_.empty() && (probe_time_ >= Duration() || waiting_ranks_.empty());
  }
  // Releases `lock` during the call.
  void RunNextProbe(std::unique_lock<AdaptiveMutex>& lock);
  // Releases `lock` while it sends.
  void SendDueReports(std::unique_lock<AdaptiveMutex>& lock);
  // Starts the calls that wait behind one that was expected to be fast.
  void RunWatchdog(const std::stop_token& stop);
  // Takes the buffers of `workspace`, and moves its rows there. Returns false if that fails.
  [[nodiscard]] bool PrepareBatch(int rank, Workspace& workspace);
  // Returns how long the calls took.
  Duration RunExperts(int rank, Workspace& workspace);
  // Answers the requests of `workspace` that have no reply yet. Without `owns_outputs`, their
  // output rows are valid only during this call.
  void SendTerms(Workspace& workspace, bool owns_outputs) const;
  // Runs the rows [begin, end) of `workspace`, which have one layer and dtype, and are `rows`.
  void RunLayer(int rank, std::size_t begin, std::size_t end, std::span<const std::byte> rows,
                Workspace& workspace);

  const GroupDescription& group_;
  const ExpertFunction expert_function_;
  const GroupedExpertFunction grouped_function_;
  ConnectionPool& connections_;
  WorkerCalls& calls_;
  const ExpertProber prober_{group_, expert_function_, grouped_function_, calls_};

  // No thread is woken while this is held: it could preempt the holder, and stall all ranks.
  AdaptiveMutex mutex_;
  std::vector<Rank> ranks_;
  std::deque<std::size_t> waiting_ranks_;  // Those with requests that no thread has taken.
  std::deque<std::size_t> probing_ranks_;
  Duration
      probe_time_{};  // What is left of the probes' turn, which is as long as the latest batch.
  RankTurns rank_turns_;
  JobId latest_job_ = 0;
  std::uint64_t job_change_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::vector<std::uint64_t> running_batch_numbers_;  // Ascending.
  std::deque<PendingReport> pending_reports_;
  BatchWaitPolicy policy_;
  Duration mean_batch_time_{};        // Decaying.
  std::size_t fast_batch_count_ = 0;  // Running ones, whose threads then take the next batch.
  std::size_t awaited_rank_count_ = 0;
  std::condition_variable_any has_requests_;
  std::size_t free_call_count_ = 0;
  std::atomic<std::uint64_t> cancellation_count_ = 0;
  bool is_stopped_ = false;
  std::jthread watchdog_;
};

}  // namespace hulmesh::internal
