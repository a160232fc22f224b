#include "client/library/worker_calls.h"

#include "base/parallel.h"
#include "protocol/link_records.h"

namespace hulmesh::internal {

std::size_t SelectConcurrency(const GroupDescription& group, const ClientOptions& options) {
  if (options.expert_concurrency > 0) return options.expert_concurrency;
  return std::min<std::size_t>(group.ranks.size(), GetAvailableCpuCount());
}

WorkerCalls::WorkerCalls(const std::string& model_id) : model_gate_(HashModelId(model_id)) {}

WorkerCalls::RunningCall::RunningCall(WorkerCalls& calls) : calls_(calls) {
  ++calls_.running_count_;
  current_ = &calls;
}

WorkerCalls::RunningCall::~RunningCall() {
  current_ = nullptr;
  if (--calls_.running_count_ > 0 || !calls_.is_closed_) return;
  const std::lock_guard lock(calls_.mutex_);
  calls_.has_changed_.notify_all();
}

std::string WorkerCalls::RecordFailure(std::string failure, bool is_reported) {
  if (!is_reported) return failure;
  const std::lock_guard lock(mutex_);
  if (failure_.empty()) failure_ = failure;
  has_changed_.notify_all();
  return failure;
}

bool WorkerCalls::WaitForFailure(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  has_changed_.wait_until(lock, deadline, [&] { return is_waiting_stopped_ || !failure_.empty(); });
  if (!failure_.empty()) throw ExpertFailed(std::exchange(failure_, {}));
  if (fatal_error_) std::rethrow_exception(fatal_error_);
  return is_waiting_stopped_;
}

void WorkerCalls::StopWaiting(std::exception_ptr error) {
  const std::lock_guard lock(mutex_);
  is_waiting_stopped_ = true;
  if (error) fatal_error_ = std::move(error);
  has_changed_.notify_all();
}

std::exception_ptr WorkerCalls::GetFatalError() const {
  const std::lock_guard lock(mutex_);
  return fatal_error_;
}

std::string WorkerCalls::TakeFailure() {
  const std::lock_guard lock(mutex_);
  return std::exchange(failure_, {});
}

bool WorkerCalls::Close(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  model_gate_.ShutDown();  // The caller may be a signal handler within an update.
  return has_changed_.wait_until(lock, deadline, [&] { return running_count_ == 0; });
}

}  // namespace hulmesh::internal
