#include "net/link/emulated_wire.h"

namespace hulmesh {
namespace {

// Bounds the memory of a wire with a latency and no rate.
constexpr std::size_t kMaxDelayedBytes = 16 << 20;

}  // namespace

EmulatedWire::EmulatedWire(std::unique_ptr<LinkChannel> channel, LinkConnection& connection,
                           double nominal_rate, Duration latency, Time now)
    : channel_(std::move(channel)),
      connection_(connection),
      nominal_rate_(nominal_rate),
      latency_(latency),
      limiter_(nominal_rate, now) {}

bool EmulatedWire::SetFraction(double fraction, Time now) {
  is_cut_ = fraction == 0;
  if (is_cut_) return true;
  fraction_ = fraction;
  limiter_.SetRate(nominal_rate_ * fraction_, now);
  abandoned_socket_ = {};
  return !has_lost_bytes_;
}

void EmulatedWire::SetNominalRate(double nominal_rate, Time now) {
  nominal_rate_ = nominal_rate;
  limiter_.SetRate(nominal_rate_ * fraction_, now);
  channel_->SetNominalRate(nominal_rate, now);
}

void EmulatedWire::ReleaseFrames(Time now) {
  for (; GetNextReleaseTime() <= now; delayed_frames_.pop_front()) {
    const DelayedFrame& delayed = delayed_frames_.front();
    const ByteView bytes = delayed.bytes;
    delayed_bytes_ -= bytes.size();
    channel_->Send({.parts = {&bytes, 1},
                    .size = bytes.size(),
                    .has_control_message = delayed.has_control_message},
                   now);
  }
}

void EmulatedWire::HandleDisconnection() {
  channel_->HandleDisconnection();
  if (is_cut_) abandoned_socket_ = std::move(connection_.socket);
  has_lost_bytes_ = false;
  delayed_frames_.clear();
  delayed_bytes_ = 0;
}

void EmulatedWire::Update(Time now) {
  channel_->Update(now);
  ReleaseFrames(now);
}

std::size_t EmulatedWire::GetBudget(std::size_t queued_bytes, Time now) {
  const std::size_t budget = limiter_.GetBudget(queued_bytes, now);
  return IsFull() ? 0 : std::min(budget, channel_->GetBudget(queued_bytes, now));
}

bool EmulatedWire::Send(const Frame& frame, Time now) {
  limiter_.RecordTransmission(frame.size);
  if (is_cut_) {
    has_lost_bytes_ = true;
    return false;
  }
  if (latency_ == Duration{}) return channel_->Send(frame, now);
  delayed_frames_.push_back(
      {now + latency_, ConcatenateBytes(frame.parts), frame.has_control_message});
  delayed_bytes_ += frame.size;
  return false;
}

Time EmulatedWire::GetNextDeadline(std::size_t queued_bytes) const {
  const Time channel_deadline = channel_->GetNextDeadline(0);
  if (queued_bytes == 0 || connection_.socket.HasOutput()) return channel_deadline;
  if (IsFull()) return std::min(channel_deadline, GetNextReleaseTime());
  const Time transmit_time = limiter_.GetNextTransmitTime();
  // The node may have queued a frame after this link's turn in the round.
  return transmit_time == kNever ? Time::zero() : std::min(channel_deadline, transmit_time);
}

// A probe cannot measure more than the wire carries, and would only occupy a slowed one.
std::size_t EmulatedWire::TakeProbeBytes(Time now) {
  return fraction_ == 1 ? channel_->TakeProbeBytes(now) : 0;
}

void EmulatedWire::SetMemoryState(bool has_memory) {
  memory_limit_bytes_ = has_memory ? SIZE_MAX : delayed_bytes_;
}

bool EmulatedWire::IsFull() const {
  return delayed_bytes_ >= std::min(kMaxDelayedBytes, memory_limit_bytes_);
}

}  // namespace hulmesh
