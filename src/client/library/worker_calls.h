#pragma once

#include <cxxabi.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>

#include "client/library/allocation_retries.h"
#include "client/library/deadline.h"
#include "client/library/group_description.h"
#include "client/library/model_gate.h"

namespace hulmesh::internal {

// Returns the limit on concurrent calls of the expert function.
[[nodiscard]] std::size_t SelectConcurrency(const GroupDescription& group,
                                            const ClientOptions& options);

// Runs the functions of a worker until it is closed, and keeps their first exception. Thread-safe.
class WorkerCalls {
 public:
  explicit WorkerCalls(const std::string& model_id);

  [[nodiscard]] ModelGate& GetModelGate() { return model_gate_; }
  // Returns an empty string if `function` has run and returned. Otherwise the result starts with
  // that of `describe`, and is kept if `is_reported`.
  template <typename Function, typename Describe>
  [[nodiscard]] std::string Run(const Function& function, const Describe& describe,
                                bool is_reported = true) {
    const RunningCall call(*this);
    if (is_closed_) return describe() + ": the client is closed";
    try {
      const AllocationRetries retries(/*is_enabled=*/false);
      function();
      return {};
    } catch (const std::exception& error) {
      return RecordFailure(describe() + ": " + error.what(), is_reported);
    } catch (const abi::__forced_unwind&) {
      throw;  // An interpreter that shuts down ends its threads this way.
    } catch (...) {
      return RecordFailure(describe() + ": an exception that is no std::exception", is_reported);
    }
  }
  // Returns whether the calling thread is in a function of this worker.
  [[nodiscard]] bool IsInCall() const { return current_ == this; }

  // Returns whether StopWaiting has been called by `deadline`. Throws ExpertFailed, or its
  // argument.
  bool WaitForFailure(TimePoint deadline);
  void StopWaiting(std::exception_ptr error = nullptr);
  // Returns the argument of StopWaiting, or null.
  [[nodiscard]] std::exception_ptr GetFatalError() const;
  // Returns the first failure since the last report, or an empty string.
  [[nodiscard]] std::string TakeFailure();
  // Lets no further function start, and returns whether the running ones have ended by `deadline`.
  bool Close(TimePoint deadline);

 private:
  class RunningCall {
   public:
    explicit RunningCall(WorkerCalls& calls);
    RunningCall(const RunningCall&) = delete;
    RunningCall& operator=(const RunningCall&) = delete;
    ~RunningCall();

   private:
    WorkerCalls& calls_;
  };

  std::string RecordFailure(std::string failure, bool is_reported);

  static inline thread_local const WorkerCalls* current_ = nullptr;
  ModelGate model_gate_;
  std::atomic<int> running_count_ = 0;
  std::atomic<bool> is_closed_ = false;
  mutable std::mutex mutex_;
  std::condition_variable has_changed_;
  std::string failure_;
  std::exception_ptr fatal_error_;
  bool is_waiting_stopped_ = false;
};

}  // namespace hulmesh::internal
