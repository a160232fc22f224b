#include "dataplane/expert/worker_monitor.h"

#include <algorithm>
#include <utility>

namespace hulmesh {
namespace {

constexpr Duration kMinTimeout = std::chrono::milliseconds(20);
constexpr Duration kMinBlockingTimeout = std::chrono::seconds(1);
// Of the usual silence, and of the usual number of requests.
constexpr int kToleratedRatio = 4;

}  // namespace

void WorkerMonitor::HandleRequest(std::size_t open_count, Time now) {
  silence_start_ = std::min(silence_start_, now);
  open_count_ = open_count;
}

void WorkerMonitor::HandleReply(std::size_t open_count, Time now) {
  const bool is_late = std::exchange(is_unresponsive_, false);
  abandoned_silence_start_ = kNever;
  is_blocked_ = has_abandoned_requests_ = false;
  if (silence_start_ != kNever) {
    // One late call is a pause, but two in a row are the worker's new speed.
    if (!is_late || was_late_) {
      const Duration previous_silence = usual_silence_.Get();
      usual_silence_.Record(now - silence_start_, now);
      if (usual_silence_.Get() < previous_silence) usual_open_count_ /= 2;
      usual_open_count_ = std::max(usual_open_count_, open_count_);
    }
    // The other replies of a batch follow its first one at once.
    if (is_late || was_idle_) was_late_ = is_late;
  }
  was_idle_ = open_count == 0;
  silence_start_ = was_idle_ ? kNever : now;
  open_count_ = open_count;
}

void WorkerMonitor::HandleProgress(std::size_t open_count, Time now) {
  abandoned_silence_start_ = kNever;
  has_abandoned_requests_ = false;
  if (is_unresponsive_) HandleReply(open_count, now);
}

bool WorkerMonitor::AbandonRequests() {
  has_abandoned_requests_ |= silence_start_ != kNever;
  if (abandoned_silence_start_ != kNever) return false;
  abandoned_silence_start_ = silence_start_;
  return silence_start_ != kNever;
}

void WorkerMonitor::HandleCancellation() {
  if (is_unresponsive_) return;
  was_idle_ = true;
  silence_start_ = kNever;
}

bool WorkerMonitor::Poll(Time now) {
  const bool is_overdue = now >= GetReplyDeadline();
  if (is_overdue) abandoned_silence_start_ = std::min(abandoned_silence_start_, silence_start_);
  is_blocked_ |= now >= GetBlockingDeadline();
  is_unresponsive_ |= is_overdue || is_blocked_;
  return is_overdue;
}

Time WorkerMonitor::GetNextDeadline() const {
  return std::min(GetReplyDeadline(), GetBlockingDeadline());
}

Time WorkerMonitor::GetBlockingDeadline() const {
  if (abandoned_silence_start_ == kNever || is_blocked_) return kNever;
  return abandoned_silence_start_ + kMinBlockingTimeout + kToleratedRatio * usual_silence_.Get();
}

Time WorkerMonitor::GetReplyDeadline() const {
  if (silence_start_ == kNever || is_unresponsive_ ||
      open_count_ > kToleratedRatio * usual_open_count_)
    return kNever;
  return silence_start_ + kMinTimeout + kToleratedRatio * usual_silence_.Get();
}

}  // namespace hulmesh
