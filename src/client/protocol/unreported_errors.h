#pragma once

#include <array>
#include <map>

#include "client/protocol/client_call.h"

namespace hulmesh {

// Keeps the errors of a client's calls until they have reached the caller. Each suspension of the
// job reaches it at least once, and never again after it has restarted: it would then repeat a pass
// that its peers have finished.
class UnreportedErrors {
 public:
  // Requires `serial`.
  void BeginCall(ClientCall& call);
  void AddError(const CallPointer& call);
  void RecordCommit(const ClientCall& call);

  // The exception of `call` has reached the caller.
  void RecordDelivery(const ClientCall& call);
  // The caller has cancelled or interrupted `call`, which tells it nothing about the other calls.
  void RecordCancellation(const ClientCall& call);
  // The caller has learned from GetOutcome that one of its calls has failed. That stands for the
  // calls from `first_call` on, once the job has resumed.
  void RecordFailedOutcome(const CallId& first_call);
  // A StepFailed of Synchronize stands for all errors so far.
  void RecordAllDelivered(FailureCode code);

  // Returns whether the caller knows of the suspension in which `call` has failed.
  [[nodiscard]] bool IsFailureReported(const ClientCall& call) const;
  // Returns the serial of the latest call that precedes a failure which the caller knows, and from
  // which the job has resumed; or 0.
  [[nodiscard]] std::uint64_t GetResumedSerial() const { return resumed_serial_; }
  // Returns the call whose error Synchronize or, with `is_closing`, Close must throw, or null. A
  // failed step comes before any other error. Close ignores dispatches that were never combined.
  [[nodiscard]] CallPointer FindCall(bool is_closing) const;

 private:
  // Only a StepFailed of at least its severity reports a failure.
  enum Severity : std::uint8_t { kOrdinary, kOwnerChange, kJoin, kSeverityCount };

  [[nodiscard]] static Severity GetSeverity(FailureCode code);
  // Returns whether the job has resumed after `call`, which is one of those up to `serial`.
  [[nodiscard]] bool HasResumed(const ClientCall& call, std::uint64_t serial) const {
    return call.serial <= serial && call.serial < committed_serial_;
  }
  [[nodiscard]] bool IsReported(const ClientCall& call) const;
  void RecordFailureDelivery(std::uint64_t delivery_count, FailureCode code);

  std::map<std::uint64_t, CallPointer> calls_;  // By serial.
  // Calls with the same ClientCall::delivery_count_ cannot fail in different suspensions.
  std::uint64_t delivery_count_ = 0;
  // The failures of calls with a lower ClientCall::delivery_count_ are reported.
  std::array<std::uint64_t, kSeverityCount> reported_end_counts_{};
  std::uint64_t last_serial_ = 0;
  std::uint64_t committed_serial_ = 0;
  std::uint64_t informed_serial_ = 0;  // `last_serial_` when the caller last learned of a failure.
  CallId first_informed_call_;         // It has learned nothing about earlier calls.
  std::uint64_t resumed_serial_ = 0;   // `informed_serial_` when a later call last committed.
  std::uint64_t rejected_serial_ = 0;  // Of the caller's latest invalid call or RejectStep.
};

}  // namespace hulmesh
