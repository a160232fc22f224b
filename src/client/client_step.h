#pragma once

#include <atomic>
#include <exception>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/deadline.h"
#include "client/memory_pool.h"
#include "client/result_assembler.h"
#include "hulmesh/client.h"
#include "protocol/outcome.h"

namespace hulmesh::internal {

// ExpertRequest messages of one rank. A reply is valid only on the connection that carried them.
struct RequestBuffer {
  std::uint64_t connection_generation = 0;
  MessageLog messages;
};

// The two-call requests of one rank that still need a reply, in the order of ReceivedTokens.
struct OpenRequests {
  std::uint64_t connection_generation = 0;
  std::vector<std::uint64_t> request_ids;
};

// One rank's part of a step. Guarded by the rank's connection while the step is attached to it.
struct RankStep {
  TokenBatch batch;
  ResultAssembler results;
  std::string rejection;  // If not empty, it is submitted in place of the batch.

  bool is_submit_sent = false;  // On the current connection, like the next field.
  std::size_t sent_token_count = 0;

  RequestBuffer dispatch_requests;
  bool is_dispatch_complete = false;
  bool is_dispatch_collected = false;

  // The epoch of the clock means that the event has not occurred.
  TimePoint upload_end;
  TimePoint first_result_row;
  TimePoint last_result_row;
};

// Adds up the result rows that the I/O threads receive for one step. Thread-safe.
class ProgressReporter {
 public:
  // Must precede all other calls.
  void Start(decltype(StepOptions::on_progress) callback, std::size_t total_row_count) {
    callback_ = std::move(callback);
    total_row_count_ = total_row_count;
  }
  void AddRows(std::size_t row_count, TimePoint now) {
    const std::lock_guard lock(mutex_);
    received_row_count_ += row_count;
    last_row_time_ = now;
    if (callback_) callback_(received_row_count_, total_row_count_);
  }
  [[nodiscard]] TimePoint GetLastRowTime() {
    const std::lock_guard lock(mutex_);
    return last_row_time_;
  }
  // Ends the callbacks.
  void Stop() {
    const std::lock_guard lock(mutex_);
    callback_ = nullptr;
  }

 private:
  std::mutex mutex_;
  decltype(StepOptions::on_progress) callback_;
  std::size_t received_row_count_ = 0;
  std::size_t total_row_count_ = 0;
  TimePoint last_row_time_;
};

// One call of the client group, from its submission until its outcome is known.
class ClientStep {
 public:
  // Constant after the step has been queued.
  StepTicket ticket;
  std::uint16_t layer = 0;
  bool is_two_call = false;
  bool allow_refused = false;
  TimePoint deadline;
  TimePoint cluster_deadline;  // At which the root fails the step; before `deadline`.
  std::thread::id calling_thread = std::this_thread::get_id();

  std::vector<RankStep> ranks;  // In the order of the client's ranks.
  ProgressReporter progress;
  std::vector<OpenRequests> open_requests;  // Used by the owner of the DispatchHandle only.
  std::atomic<bool> is_combined = false;
  std::atomic<bool> is_result_taken = false;

  // Guarded by the StepQueue.
  bool is_started = false;   // It has been attached to the connections.
  bool is_detached = false;  // It has been removed from them again.
  bool is_querying_outcome = false;
  bool is_fetching = false;
  std::stop_source background_task_stop;
  std::optional<Outcome> outcome;
  std::vector<bool> awaits_notice;  // Per rank; valid if `outcome` is.
  std::size_t awaited_notice_count = 0;
  bool is_complete = false;  // The caller can have `error` or `result`.
  std::exception_ptr error;
  StepResult result;
};

}  // namespace hulmesh::internal
