#include "net/link/tcp_channel.h"

#include <algorithm>

#include "io/clock.h"

namespace hulmesh {
namespace {

constexpr double kMinKernelQueueBytes = 16 << 10;
constexpr double kMaxKernelQueueBytes = 256 << 10;
// Both cover the longest batching delay of the event loop.
constexpr Duration kEmulatedKernelQueueTime = std::chrono::milliseconds(20);
constexpr Duration kKernelQueueTime = std::chrono::milliseconds(8);
// A receiver waits for the end of a frame, so on a real link a large one delays its first record.
constexpr Duration kFrameTime = std::chrono::milliseconds(1);
constexpr double kMinFrameBudget = 8 << 10;
// If the process loses its CPU around the read of the counters, their time is unknown.
constexpr Duration kMaxReadTime = std::chrono::milliseconds(2);

}  // namespace

TcpChannel::TcpChannel(LinkConnection& connection, double nominal_rate, bool is_emulated)
    : connection_(connection), nominal_rate_(nominal_rate), is_emulated_(is_emulated) {
  HandleDisconnection();
}

// What a connection measured before it failed, as in a partition, says nothing about the next one.
void TcpChannel::HandleDisconnection() {
  if (nominal_rate_ > 0) estimator_.emplace(nominal_rate_);
  progress_ = ProgressChecker(nominal_rate_);
  acknowledged_bytes_ = 0;
  kernel_queue_bytes_ = 0;
}

void TcpChannel::Update(Time now) {
  const BufferedSocket& socket = connection_.socket;
  if (!estimator_ || !socket.IsOpen()) return;
  if (acknowledged_bytes_ >= socket.GetWrittenBytes() && now < estimator_->GetNextDeadline())
    return;
  Time time;
  TcpCounters counters;
  do {
    time = ReadClock();
    counters = ReadTcpCounters(socket.GetDescriptor());
  } while (ReadClock() > time + kMaxReadTime);
  acknowledged_bytes_ = counters.acknowledged_bytes;
  estimator_->RecordCounters(counters, socket.GetWrittenBytes(), time);
  LimitKernelQueue();
}

bool TcpChannel::DetectStall(Time now) {
  const BufferedSocket& socket = connection_.socket;
  return socket.IsOpen() && progress_.IsDue(now) &&
         progress_.DetectStall(ReadTcpCounters(socket.GetDescriptor()), socket.GetWrittenBytes(),
                               now);
}

std::size_t TcpChannel::GetBudget(std::size_t queued_bytes, Time /*now*/) {
  if (queued_bytes == 0 || connection_.socket.HasOutput()) return 0;
  if (kernel_queue_bytes_ == 0) return kMaxFrameBudget;
  const double frame_bytes = std::max(kMinFrameBudget, GetRate() * ConvertToSeconds(kFrameTime));
  return std::min(kernel_queue_bytes_ / 2,
                  is_emulated_ ? kMaxFrameBudget : static_cast<std::size_t>(frame_bytes));
}

bool TcpChannel::Send(const Frame& frame, Time now) {
  connection_.has_sent_control_message |= frame.has_control_message;
  connection_.socket.SendParts(frame.parts);
  if (estimator_) estimator_->RecordWrite(now);
  return false;
}

Time TcpChannel::GetNextDeadline(std::size_t queued_bytes) const {
  if (queued_bytes > 0 && !connection_.socket.HasOutput()) return Time::zero();
  return estimator_ ? estimator_->GetNextDeadline() : kNever;
}

// Bytes in the kernel cannot be overtaken by control messages or detoured, and do not count in the
// link's queue depth. So the kernel gets only what keeps the link busy between two rounds.
void TcpChannel::LimitKernelQueue() {
  const auto byte_count = static_cast<std::size_t>(std::clamp(
      GetRate() * ConvertToSeconds(is_emulated_ ? kEmulatedKernelQueueTime : kKernelQueueTime),
      kMinKernelQueueBytes, kMaxKernelQueueBytes));
  if (std::exchange(kernel_queue_bytes_, byte_count) != byte_count) {
    LimitUnsentBytes(connection_.socket.GetDescriptor(), static_cast<int>(byte_count));
  }
}

}  // namespace hulmesh
