#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "client/library/expert_service.h"

namespace hulmesh::internal {

// Answers LoadExperts with the caller's callbacks, on threads of its own, and for each rank in
// order. It knows which experts each rank holds. Thread-safe.
class WeightLoader {
 public:
  // The references must outlive the loader.
  WeightLoader(const GroupDescription& group, const ClientOptions& options,
               ConnectionPool& connections, ExpertService& experts, WorkerCalls& calls);
  ~WeightLoader() { Stop(); }

  void AddRequest(std::size_t rank_index, std::uint64_t generation, LoadExperts request);
  // Returns whether, by `deadline`, no request is unanswered, and either every rank has had one or
  // `quiet_time` has passed.
  bool WaitForFirstLoads(TimePoint quiet_time, TimePoint deadline);
  // Waits for the running callbacks.
  void Stop();

 private:
  struct Request {
    std::uint64_t generation = 0;
    LoadExperts message;
  };
  struct Rank {
    std::deque<Request> requests;  // The first one may be in progress.
    bool has_had_request = false;
    PlacementMap held_experts;       // One row per layer. Used by the thread of its first request.
    PlacementMap undropped_experts;  // Those whose drop has failed. They may still take slots.
  };

  void RunThread();
  // Returns the error, or an empty string.
  [[nodiscard]] std::string ProcessRequest(std::size_t rank_index, const LoadExperts& request);
  [[nodiscard]] std::string RunPlacementCallback(std::size_t rank_index,
                                                 const PlacementMap& experts,
                                                 bool is_failure_reported);
  [[nodiscard]] std::string ReplaceExperts(std::size_t rank_index, const PlacementMap& experts,
                                           bool is_failure_reported);
  // Waits until no dispatch has a token for `experts`. Returns false after Stop.
  [[nodiscard]] bool WaitForLeases(std::size_t rank_index, const PlacementMap& experts);
  void SendReply(std::size_t rank_index, const Request& request, const std::string& error);

  const GroupDescription& group_;
  const PlacementCallback placement_callback_;
  const WeightCallback load_experts_;
  const WeightCallback drop_experts_;
  const std::size_t max_thread_count_;
  ConnectionPool& connections_;
  ExpertService& experts_;
  WorkerCalls& calls_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_progress_;
  std::vector<Rank> ranks_;
  std::deque<std::size_t> waiting_ranks_;
  std::size_t busy_rank_count_ = 0;  // Those with requests.
  std::size_t asked_rank_count_ = 0;
  bool is_stopped_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace hulmesh::internal
