#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "base/adaptive_mutex.h"
#include "client/library/client_step.h"
#include "client/library/expert_requests.h"
#include "client/library/message_stream.h"
#include "client/library/reply_batch.h"
#include "client/library/step_size_estimator.h"

namespace hulmesh::internal {

// What one read has to tell others.
struct ConnectionEvents {
  std::uint64_t generation = 0;
  TimePoint time;
  std::vector<StepPointer> completed_steps;  // The rank now has all their result rows.
  Bytes messages;                            // For the session.
  std::vector<ExpertRequests> expert_requests;
  RangeSet cancelled_request_ids;
  int timeout_count = 0;  // The cancellations that need a reply.
  bool has_batch_end = false;
  RemainingSlots remaining_slots;  // After `expert_requests`.
  std::vector<LoadExperts> load_requests;
  PollingLayout polling_hint;              // As in SharedStream.
  std::optional<std::string> close_error;  // Set if the connection has closed; may be empty.
};

// The connection to one node. It uploads the rows of the attached steps in order, and stores their
// result rows and two-call requests. It never blocks. Thread-safe.
class RankConnection {
 public:
  // `group` and `epoll_descriptor` must outlive the connection.
  RankConnection(const GroupDescription& group, std::size_t index, int epoll_descriptor)
      : group_(group), index_(index), epoll_descriptor_(epoll_descriptor) {}

  // Returns false if nothing listens at `socket_path`. Throws IoError.
  bool Open(const std::filesystem::path& socket_path);
  void Close();
  // Changes with each Open and Close.
  [[nodiscard]] std::uint64_t GetGeneration() const { return generation_; }
  [[nodiscard]] std::size_t GetIndex() const { return index_; }
  // Reads and writes, after an edge-triggered event of the socket or after CheckInput. Passes
  // `is_computing` on to the node.
  [[nodiscard]] ConnectionEvents HandleEvents(ReadCause cause, bool is_computing);
  // As in MessageStream.
  [[nodiscard]] bool CheckInput(bool needs_wakeups);

  // The calls that queue output leave the writing to StartWriting.
  void QueueMessage(ByteView message);
  // Returns false, and queues nothing, if anything was queued since the previous call began.
  bool QueueHeartbeat();
  // Returns whether the rank expects no result row.
  bool QueueSubmit(const StepPointer& step, Submit submit);
  // Writes messages and rows until the shared memory is full; the node then asks for the rest.
  void StartWriting();
  [[nodiscard]] bool HasUnsentMessages();

  // Stops using the caller's memory for `step`. With `continues`, its rows are still exchanged,
  // or it throws OutOfMemory.
  void ReleaseStep(ClientStep& step, bool continues);
  // Returns the two-call requests of the call `index`. Later ones are refused.
  [[nodiscard]] RequestBuffer CollectDispatch(CallIndex index);
  // Refuses them instead, when they are complete.
  void RefuseDispatch(CallIndex index);
  // Returns whether the caller has, or will get, a token for one of `experts` (one row per layer).
  [[nodiscard]] bool HasLeasedExpert(const PlacementMap& experts);

  // Writes `messages`, unless the connection has been replaced since `generation`.
  void SendReplies(std::uint64_t generation, ByteView messages);
  // Writes `replies`, now and as space becomes free, with the same exception.
  void SendReplies(std::uint64_t generation, std::shared_ptr<ReplyBatch> replies);

 private:
  struct AttachedStep {
    CallIndex index = 0;
    StepPointer step;
  };
  struct Dispatch {
    MessageLog requests;
    std::shared_ptr<ExpertLease> lease;  // Null unless the client drops experts.
    std::exception_ptr error;            // As in RequestBuffer.
    MachineRanges lost_ranks;
    bool is_complete = false;
    bool is_refused = false;
  };
  struct RowCount {
    StepPointer step;
    std::size_t count = 0;
  };

  void HandleMessage(const ClientMessageView& message, ByteView encoded, ConnectionEvents& events,
                     std::vector<RowCount>& row_counts);
  void HandleResultRow(const ResultRow& row, ConnectionEvents& events,
                       std::vector<RowCount>& row_counts);
  void HandleExpertRequest(ByteView body, ByteView encoded);
  void AddWorkerRequest(const ExpertRequest& request);
  // Precedes the end of a read's views.
  void FinishRequests(ConnectionEvents& events);
  void RefuseIfComplete(std::map<CallIndex, Dispatch>::iterator dispatch);
  void CopyUnsentRows(ClientStep& step);
  [[nodiscard]] std::size_t GetRowBytes(const ClientStep& step) const;
  // Of a row in RankStep::rows, which lacks its scales if those are separate.
  [[nodiscard]] std::size_t GetInputRowBytes(const ClientStep& step) const;
  void CloseSocket();
  void Write();
  void QueueRows(const AttachedStep& upload);

  const GroupDescription& group_;
  const std::size_t index_;
  const int epoll_descriptor_;

  AdaptiveMutex mutex_;
  std::optional<MessageStream> stream_;
  std::atomic<std::uint64_t> generation_ = 0;
  bool has_recent_output_ = false;
  std::deque<std::shared_ptr<ReplyBatch>> reply_batches_;  // Empty unless `stream_` has output.
  std::deque<AttachedStep> uploads_;                       // Those with unsent rows.
  std::deque<AttachedStep> downloads_;                     // Those with missing result rows.
  std::map<CallIndex, Dispatch> dispatches_;
  std::vector<std::weak_ptr<const ExpertLease>> leases_;  // Also of earlier connections.
  std::vector<ExpertRequests> expert_requests_;         // Those that wait for their ExpertBatchEnd.
  bool has_open_requests_ = false;                      // The last of them are of the current read.
  std::deque<std::weak_ptr<RequestRows>> shared_rows_;  // Those that may be in the shared memory.
  StepSizeEstimator step_size_;
};

[[nodiscard]] ExpertReply MakeRefusal(const ExpertRequest& request);

}  // namespace hulmesh::internal
