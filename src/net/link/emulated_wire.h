#pragma once

#include <deque>
#include <memory>

#include "io/rate_limiter.h"
#include "net/link/link_channel.h"

namespace hulmesh {

// Gives a channel the rate, the latency and the injected faults of a cable.
class EmulatedWire final : public LinkChannel {
 public:
  // A `nominal_rate` of 0 means unlimited.
  EmulatedWire(std::unique_ptr<LinkChannel> channel, LinkConnection& connection,
               double nominal_rate, Duration latency, Time now);

  // As in RateLimiter::ShareBucket.
  void ShareRate(const EmulatedWire& other) { limiter_.ShareBucket(other.limiter_); }
  // These two are as in RateLimiter.
  void SetUrgent(bool is_urgent) { limiter_.SetUrgent(is_urgent); }
  void SetWeight(int weight) { limiter_.SetWeight(weight); }
  [[nodiscard]] std::size_t GetDelayedBytes() const { return delayed_bytes_; }
  // Without memory, the wire takes no frame before it has released one.
  void SetMemoryState(bool has_memory);
  // See link_fault.h. Returns false if the connection has lost bytes and must be replaced.
  [[nodiscard]] bool SetFraction(double fraction, Time now);
  [[nodiscard]] bool IsCut() const { return is_cut_; }

  // Passes on the frames whose latency has elapsed. It needs no round of the event loop.
  void ReleaseFrames(Time now);
  [[nodiscard]] Time GetNextReleaseTime() const {
    return delayed_frames_.empty() ? kNever : delayed_frames_.front().release_time;
  }

  void SetNominalRate(double nominal_rate, Time now) override;
  void HandleDisconnection() override;
  void Update(Time now) override;
  [[nodiscard]] std::size_t GetBudget(std::size_t queued_bytes, Time now) override;
  bool Send(const Frame& frame, Time now) override;
  [[nodiscard]] Time GetNextDeadline(std::size_t queued_bytes) const override;

  [[nodiscard]] Duration GetBusyTime(std::size_t byte_count) const override {
    return std::max(ComputeTransmitTime(byte_count, nominal_rate_ * fraction_),
                    channel_->GetBusyTime(byte_count));
  }
  [[nodiscard]] Duration TakeBacklogTime() override { return channel_->TakeBacklogTime(); }
  [[nodiscard]] std::size_t TakeProbeBytes(Time now) override;
  [[nodiscard]] bool IsProbing(Time now) const override { return channel_->IsProbing(now); }
  [[nodiscard]] std::uint64_t ReadSentBytes() const override { return channel_->ReadSentBytes(); }

 private:
  struct DelayedFrame {
    Time release_time{};
    Bytes bytes;
    bool has_control_message = false;
  };

  [[nodiscard]] bool IsFull() const;

  std::unique_ptr<LinkChannel> channel_;
  LinkConnection& connection_;
  double nominal_rate_;
  double fraction_ = 1;  // Of the latest fault other than a cut.
  Duration latency_;
  RateLimiter limiter_;
  std::deque<DelayedFrame> delayed_frames_;
  std::size_t delayed_bytes_ = 0;
  std::size_t memory_limit_bytes_ = SIZE_MAX;
  bool is_cut_ = false;
  bool has_lost_bytes_ = false;
  // A connection that was closed during a cut. It stays open, because its FIN would cross the cut.
  BufferedSocket abandoned_socket_;
};

}  // namespace hulmesh
