#pragma once

#include <optional>
#include <vector>

#include "control/root_host.h"

namespace hulmesh {

// Reads and extends the sequence of epochs and outcomes in etcd. Each write is a compare-and-swap
// on one head key, whose values never repeat. A timeout decides nothing: the same transaction is
// repeated until etcd answers, and a head that already has the new value means that it applied.
// One operation runs at a time.
class DecisionLog {
 public:
  struct Head {
    Epoch epoch = 0;
    std::uint64_t decided_step_count = 0;
    std::uint64_t root_incarnation = 0;
    std::uint64_t entry_hash = 0;  // Of the epoch or outcome that was written with this head.
    HULMESH_FIELDS(epoch, decided_step_count, root_incarnation, entry_hash)
  };
  // The decisions that an operation has read or written.
  struct Decisions {
    bool is_write = false;
    bool is_conflict = false;  // Another root has moved the head. The other fields are empty.
    std::vector<Bytes> outcomes;
    std::vector<CallId> expired_calls;  // Of a read: those before the oldest outcome in etcd.
    std::optional<EpochAnnouncement> epoch;
  };

  // `host` must outlive the log.
  DecisionLog(RootHost& host, std::uint64_t incarnation) : host_(host), incarnation_(incarnation) {}

  // Reads the head, the epoch and the outcomes from `first_step`.
  void StartRead(StepId first_step, Time now);
  // The writes need the head of a completed operation.
  void StartEpochWrite(const EpochAnnouncement& announcement, Time now);
  void StartOutcomeWrite(const Outcome& outcome, const std::vector<CallId>& expired_calls,
                         StoreRequest archive_writes, Time now);
  // Forgets the operation, which may still apply. A read must come next.
  void Abandon() { request_.reset(); }

  // Returns a value when the operation completes. Throws Error if etcd holds an unknown format.
  [[nodiscard]] std::optional<Decisions> HandleResponse(const StoreResponse& response);
  void Poll(Time now);

  [[nodiscard]] const Head& GetHead() const { return head_; }
  [[nodiscard]] bool IsBusy() const { return request_.has_value(); }
  [[nodiscard]] Time GetStartTime() const { return start_time_; }
  [[nodiscard]] Time GetNextDeadline() const { return request_ ? retry_time_ : kNever; }

 private:
  void StartWrite(const Head& head, StoreRequest request, Decisions decisions, Time now);
  void StartRequest(StoreRequest request, Time now);
  Decisions ParseRead(const StoreResponse& response);

  RootHost& host_;
  const std::uint64_t incarnation_;
  Head head_;
  std::optional<StoreRequest> request_;
  Head proposed_head_;
  Decisions proposed_decisions_;
  std::uint64_t next_request_id_ = 1;
  std::uint64_t first_request_id_ = 0;  // Of the current operation.
  Time start_time_{};
  Time retry_time_{};
};

}  // namespace hulmesh
