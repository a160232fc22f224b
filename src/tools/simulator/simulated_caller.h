#pragma once

#include <deque>

#include "tools/simulator/simulated_client.h"

namespace hulmesh {

// The three ways in which the manual lets callers go on after a failed step.
enum class CallerKind : std::uint8_t {
  kContinue,     // Keeps its sequence of calls, but synchronizes and restarts after a join.
  kRestart,      // Restarts its pass at once. It must wait at least for each call's outputs.
  kSynchronize,  // Synchronizes, and restarts its pass.
};

// What a caller waits for before its next call.
enum class CallerWait : std::uint8_t { kAcknowledgement, kOutputs, kNothing };

struct CallerOptions {
  CallerKind kind = CallerKind::kContinue;
  CallerWait wait = CallerWait::kAcknowledgement;
  std::size_t max_open_call_count = 1;
  std::uint64_t pass_length = 1;
  Duration max_think_time{};  // Before each pass.
  bool is_two_call = false;
  bool overlaps_dispatches = false;  // It dispatches `overlap_count` calls, then combines them.
  std::uint64_t overlap_count = 2;   // Divides `pass_length`, and fits the window.
  bool combines_in_reverse = false;
};

// The application of a client process. It makes calls until its process ends.
class SimulatedCaller {
 public:
  // Returns a call with its description and its inputs.
  using CallFactory = std::function<SimulatedCallPointer(std::uint64_t position)>;

  // The references must outlive the caller. `fault_probability` is that of a discarded handle,
  // and scales those of a cancelled and of a late call.
  SimulatedCaller(Scheduler& scheduler, SimulatedClient& client, const CallerOptions& options,
                  const double& fault_probability, CallFactory make_call);

  // Must be called after each poll of the session.
  void Advance();
  // Ends its think time after `delay`.
  void Wake(Duration delay);
  // Returns whether the outcome of a call that has timed out has expired. The caller then stops,
  // and its process must connect again.
  [[nodiscard]] bool HasExpiredOutcome() const { return has_expired_outcome_; }

 private:
  // Each returns false if the caller is blocked.
  bool TakeStep();
  bool ResolveOutcome();
  bool Synchronize();
  bool AdvanceHandles();
  bool WaitForOpenCalls();
  bool AwaitAcknowledgements();
  // Returns the time before the next call, if there is any.
  std::optional<Duration> DrawThinkTime();
  void MakeCall();
  // A wait for `call` raises OutcomeUnknown, and the caller goes on without the outcome.
  void HandleWaitTimeout(const SimulatedCallPointer& call);
  // A lone Synchronize between the peers' overlapping dispatches waits for their timeout.
  [[nodiscard]] bool CanSynchronizeAlone() const;
  void HandleError(const SimulatedCallPointer& call);
  void RestartPass(bool synchronizes);

  Scheduler& scheduler_;
  SimulatedClient& client_;
  const CallerOptions options_;
  const double& fault_probability_;
  CallFactory make_call_;
  std::uint64_t position_ = 0;
  std::uint64_t error_count_ = 0;
  std::uint64_t failed_serial_ = 0;  // Of the latest call whose exception it has got.
  Duration max_timeout_{};           // Of its calls.
  std::deque<SimulatedCallPointer> open_calls_;
  std::deque<SimulatedCallPointer> handles_;  // Dispatches that are not combined.
  SimulatedCallPointer unresolved_call_;
  bool has_expired_outcome_ = false;
  // `error_count_` when it last went on without an outcome, until a later call has failed.
  std::optional<std::uint64_t> unresolved_error_count_;
  bool awaits_acknowledgements_ = false;  // Of all calls so far.
  bool is_synchronizing_ = false;
  std::optional<std::uint64_t> synchronized_serial_;  // The last one for which it then waits.
  bool has_failed_ = false;                           // Its latest pass.
  std::uint64_t sleep_count_ = 0;
  bool is_sleeping_ = false;
  bool has_slept_ = false;  // Before the next call.
};

}  // namespace hulmesh
