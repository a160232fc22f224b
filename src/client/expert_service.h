#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>
#include <vector>

#include "client/connection_pool.h"

namespace hulmesh::internal {

// Answers ExpertRequests and PreparePlacements with the caller's functions, on the threads of the
// connection pool. A thread takes all requests that wait for a rank when it may call, so batches
// grow when the experts are slow. Thread-safe.
class ExpertService {
 public:
  // `group` and `connections` must outlive the service. The pool starts later and stops earlier.
  ExpertService(const GroupDescription& group, const ClientOptions& options,
                ConnectionPool& connections);

  void AddRequests(std::size_t rank_index, RequestBuffer requests);
  // Implements Client::Serve.
  bool WaitForFailure(TimePoint deadline);
  void StopWaiting();
  // Returns the first failure since the last report, or an empty string.
  [[nodiscard]] std::string TakeFailure();

 private:
  struct Workspace;

  // Returns when no request waits, or the limit on concurrent calls is reached.
  void ServeRequests(const std::stop_token& stop);
  void ProcessRequests(std::size_t rank_index, const std::vector<RequestBuffer>& buffers,
                       Workspace& workspace);
  void RunExperts(int rank, Workspace& workspace);
  void SendTerms(RankConnection& connection, std::uint64_t generation, Workspace& workspace) const;
  [[nodiscard]] bool RunExpert(const ExpertBatch& batch);
  [[nodiscard]] PlacementPrepared PrepareExperts(int rank, const PreparePlacement& request) const;

  const GroupDescription& group_;
  const ExpertFunction expert_function_;
  const PlacementCallback placement_callback_;
  ConnectionPool& connections_;

  // No thread is woken while this is held: it could preempt the holder, and stall all ranks.
  std::mutex mutex_;
  std::vector<std::deque<RequestBuffer>> requests_;  // Per rank.
  std::deque<std::size_t> waiting_ranks_;            // The indexes of the nonempty queues.
  std::size_t free_call_count_ = 0;
  std::condition_variable has_failure_;
  std::string failure_;
  bool is_waiting_stopped_ = false;
};

}  // namespace hulmesh::internal
