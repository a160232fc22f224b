#include "net/link/tcp_channel.h"

#include <algorithm>

#include "io/clock.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

constexpr double kMinKernelQueueBytes = 16 << 10;
constexpr double kMaxKernelQueueBytes = 256 << 10;
// Covers the longest batching delay of the event loop on real links.
constexpr Duration kKernelQueueTime = std::chrono::milliseconds(8);
// A receiver waits for the end of a frame, so on a real link a large one delays its first record.
constexpr Duration kFrameTime = std::chrono::milliseconds(1);
constexpr double kMinFrameBudget = 8 << 10;
// If the process loses its CPU around the read of the counters, their time is unknown.
constexpr Duration kMaxReadTime = std::chrono::milliseconds(2);
// Bounds the system calls of a node that polls.
constexpr Duration kMinReadInterval = std::chrono::milliseconds(1);

}  // namespace

TcpChannel::TcpChannel(LinkConnection& connection, double nominal_rate, bool is_emulated,
                       bool is_cable, int shard_count)
    : connection_(connection),
      nominal_rate_(nominal_rate),
      is_emulated_(is_emulated),
      is_cable_(is_cable),
      shard_count_(shard_count) {
  ResetMeasurements();
}

void TcpChannel::JoinGroup(const TcpChannel& node_channel) {
  estimator_.reset();
  group_ = node_channel.group_;
  member_ = &group_->AddMember();
}

void TcpChannel::HandleDisconnection() {
  member_->SetSocket(nullptr);
  if (estimator_) estimator_->HandleDisconnection();
  ResetMeasurements();
  uses_bbr_ = false;
}

void TcpChannel::SetNominalRate(double nominal_rate, Time /*now*/) {
  nominal_rate_ = nominal_rate;
  if (kernel_queue_bytes_ != 0)
    LimitUnsentBytes(connection_.socket.GetDescriptor(), kDefaultUnsentBytes);
  if (estimator_) estimator_.emplace(nominal_rate_);
  ResetMeasurements();
}

void TcpChannel::ResetMeasurements() {
  progress_ = ProgressChecker(nominal_rate_);
  kernel_queue_bytes_ = 0;
  backlog_sample_ = {};
  if (!estimator_) return;
  observation_ = {};
  group_->rate = estimator_->GetRate();
  group_->is_congested = false;
}

void TcpChannel::Update(Time now) {
  const BufferedSocket& socket = connection_.socket;
  if (!socket.IsOpen()) return;
  if (nominal_rate_ == 0) MeasureBacklog();
  member_->SetSocket(&socket.GetDescriptor());
  member_->SetWrittenBytes(socket.GetWrittenBytes());
  if (estimator_) {
    if (now >= observation_.time + kMinReadInterval) MeasureRate(now);
    group_->rate = estimator_->GetRate();
    group_->is_congested = estimator_->IsCongested(now);
  }
  LimitKernelQueue();
  SelectCongestionControl();
}

// On a shared network, Reno takes each lost packet for congestion, and every step waits for the
// slowest link. BBR does not, but on a saturated network, which unlimited links also cause, some of
// its connections starve the others. A cable has one connection and no loss, and BBR's probing only
// idles it. Measurements: journal/packet-loss.md.
void TcpChannel::SelectCongestionControl() {
  const bool prefers_bbr = nominal_rate_ > 0 && !is_cable_ && !group_->is_congested;
  if (std::exchange(uses_bbr_, prefers_bbr) != prefers_bbr)
    RequestCongestionControl(connection_.socket.GetDescriptor(), prefers_bbr ? "bbr" : "reno");
}

void TcpChannel::MeasureRate(Time now) {
  const bool is_first = std::exchange(observation_.time, now) == Time{};
  if (is_first || observation_.GetUnacknowledgedBytes() > 0 || group_->HasUnacknowledgedBytes()) {
    do {
      const Time time = ReadClock();
      const TcpConnectionGroup::Totals totals = group_->ReadTotals();
      observation_ = {time, totals.counters, totals.written_bytes};
    } while (ReadClock() > observation_.time + kMaxReadTime);
  }
  estimator_->RecordObservation(observation_);
}

// The kernel's busy time also has the round trips of an idle link, so it counts only from a sample
// with unsent bytes to the next. The link's connections wait at the same time.
void TcpChannel::MeasureBacklog() {
  const TcpCounters previous = backlog_sample_;
  const auto min_written_bytes =
      previous.sent_bytes + static_cast<std::uint64_t>(kMinKernelQueueBytes);
  if (previous.unsent_bytes == 0 && connection_.socket.GetWrittenBytes() < min_written_bytes)
    return;
  backlog_sample_ = ReadTcpCounters(connection_.socket.GetDescriptor());
  if (previous.unsent_bytes == 0) return;
  backlog_time_ += (backlog_sample_.busy_time - backlog_sample_.receiver_limited_time -
                    (previous.busy_time - previous.receiver_limited_time)) /
                   shard_count_;
}

bool TcpChannel::DetectFailure(Time now) {
  const BufferedSocket& socket = connection_.socket;
  if (!socket.IsOpen() || !progress_.IsDue(now)) return false;
  const Progress progress =
      progress_.CheckProgress(ReadTcpCounters(socket.GetDescriptor()), socket.GetWrittenBytes(),
                              now, group_->has_congested_uplink);
  if (progress == Progress::kStalled) group_->has_stalled = true;
  if (progress_.HasSlowBacklog()) group_->has_slow_backlog = true;
  return progress == Progress::kStopped;
}

void TcpChannel::ReportProgress(LinkMonitor& monitor, Port port, Time now) {
  if (group_->has_stalled.exchange(false)) monitor.RecordStall(port);
  if (group_->has_slow_backlog.exchange(false)) monitor.RecordSlowBacklog(port, now);
  group_->has_congested_uplink = monitor.IsCongested(port);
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
  member_->SetWrittenBytes(connection_.socket.GetWrittenBytes());
  if (estimator_) estimator_->RecordWrite(frame.size, now);
  return false;
}

std::size_t TcpChannel::TakeProbeBytes(Time now) {
  return estimator_ && connection_.socket.IsOpen() ? estimator_->TakeProbeBytes(now) : 0;
}

Time TcpChannel::GetNextDeadline(std::size_t queued_bytes) const {
  if (queued_bytes > 0 && !connection_.socket.HasOutput()) return Time::zero();
  if (!estimator_ || !connection_.socket.IsOpen()) return kNever;
  return std::max(estimator_->GetNextDeadline(), observation_.time + kMinReadInterval);
}

// Bytes in the kernel cannot be overtaken by control messages or detoured, and do not count in the
// link's queue depth. So the kernel gets only what keeps the link busy between two rounds.
void TcpChannel::LimitKernelQueue() {
  const double rate = GetRate();
  const double round_bytes =
      rate / shard_count_ * ConvertToSeconds(is_emulated_ ? kMaxBatchingDelay : kKernelQueueTime);
  const auto byte_count = static_cast<std::size_t>(
      rate == 0 ? 0 : std::clamp(round_bytes, kMinKernelQueueBytes, kMaxKernelQueueBytes));
  if (std::exchange(kernel_queue_bytes_, byte_count) != byte_count) {
    LimitUnsentBytes(connection_.socket.GetDescriptor(),
                     byte_count == 0 ? kDefaultUnsentBytes : static_cast<int>(byte_count));
  }
}

}  // namespace hulmesh
