#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "client/library/deadline.h"
#include "client/library/group_description.h"
#include "client/library/padding_writer.h"
#include "client/protocol/result_assembler.h"

namespace hulmesh::internal {

template <typename Element>
ByteView ViewElements(std::span<const Element> elements) {
  return {reinterpret_cast<const std::uint8_t*>(elements.data()), elements.size_bytes()};
}

// The layers and experts of one rank's two-call requests. None is dropped while the lease exists.
using ExpertLease = std::set<std::pair<std::size_t, ExpertId>>;

// Two-call requests of one rank. A reply is valid only on the connection that carried them.
struct RequestBuffer {
  std::uint64_t connection_generation = 0;
  MessageLog messages;
  std::shared_ptr<const ExpertLease> lease;
  std::exception_ptr error;  // Further requests did not fit the memory, and were refused.
  MachineRanges lost_ranks;  // As in DispatchComplete.
};

// The two-call requests of one rank that still need a reply, in the order of ReceivedTokens.
struct OpenRequests {
  std::uint64_t connection_generation = 0;
  std::vector<ExpertReply> refusals;
  std::vector<std::size_t> rows;  // Of each. Several requests can share a row.
  std::shared_ptr<const ExpertLease> lease;
};

// One rank's rows in a step. Guarded by the rank's connection while the step is attached to it.
struct RankStep {
  // Those of all tokens from `first_token` on; with `scales`, without theirs. Empty once all are
  // sent.
  ByteView rows;
  ByteView scales;
  std::uint32_t first_token = 0;
  std::shared_ptr<void> row_copy;            // Holds them once the caller's memory is released.
  std::vector<std::uint32_t> routed_tokens;  // The indexes of those that are not padding.
  std::size_t sent_count = 0;                // Of `routed_tokens`.
  std::vector<ExpertId> expert_ids;
  std::vector<float> weights;
  ResultAssembler results;

  // The epoch of the clock means that the event has not occurred.
  TimePoint upload_end;
  TimePoint first_result_row;
  TimePoint last_result_row;
};

// Adds up the result rows that the I/O threads receive for one step. Thread-safe.
class ProgressReporter {
 public:
  ProgressReporter(decltype(StepOptions::on_progress) callback, std::size_t total_row_count)
      : callback_(std::move(callback)), total_row_count_(total_row_count) {}
  void AddRows(std::size_t row_count) {
    const std::lock_guard lock(mutex_);
    received_row_count_ += row_count;
    if (callback_) callback_(received_row_count_, total_row_count_);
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
  const std::size_t total_row_count_;
};

// Identifies the calling thread. Unlike a std::thread::id, it is never given to a later thread.
[[nodiscard]] std::uint64_t GetThreadSerial();

// A call with its rows and the caller's options.
class ClientStep final : public ClientCall {
 public:
  ClientStep() = default;
  // Validates `batches`, and allocates the outputs that they lack. Throws InvalidArgument.
  void AssignBatches(const GroupDescription& group, std::span<const TokenBatch> batches,
                     const StepOptions& options);
  // Must precede the release of the outputs' memory.
  void FinishPadding() const {
    if (padding) padding->Finish();
  }
  // Requires `has_outputs` and no `error`. The result is the early one unless `is_complete`.
  [[nodiscard]] StepResult MakeResult(const GroupDescription& group) const;
  [[nodiscard]] bool HasRefusals() const;
  // Requires HasRefusals.
  [[nodiscard]] std::string DescribeRefusals(const GroupDescription& group) const;
  [[nodiscard]] bool IsOpenDispatch() const {
    return description.is_two_call && !is_combined && !is_discarded;
  }

  // Constant after the step has been queued.
  bool allow_refused = false;
  bool has_storage = false;
  std::uint64_t calling_thread = GetThreadSerial();
  std::optional<ProgressReporter> progress;
  std::shared_ptr<PaddingWriter> padding;  // Null if the step has none.
  std::vector<RankStep> rank_steps;        // In the order of the client's ranks.

  // Guarded like the session.
  std::shared_ptr<void> storage;
  std::function<void(StepEvent)> on_event;
  int reported_event_count = 0;
  TimePoint acknowledgement_time;
  bool is_result_taken = false;
  bool are_refusals_reported = false;

  // Taken before the session's lock.
  std::mutex dispatch_mutex;
  std::shared_ptr<const std::vector<ReceivedTokens>> received;
  std::vector<OpenRequests> open_requests;
  std::exception_ptr receive_error;  // The requests did not fit the memory, and were refused.
};

using StepPointer = std::shared_ptr<ClientStep>;

}  // namespace hulmesh::internal
