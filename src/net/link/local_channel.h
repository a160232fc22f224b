#pragma once

#include "io/splice_sender.h"
#include "net/link/link_channel.h"

namespace hulmesh {

// A Unix socket to a neighbor on the same host. It counts as running at its nominal rate.
class LocalChannel final : public LinkChannel {
 public:
  LocalChannel(LinkConnection& connection, double nominal_rate)
      : connection_(connection), nominal_rate_(nominal_rate) {}

  void SetNominalRate(double nominal_rate, Time /*now*/) override { nominal_rate_ = nominal_rate; }
  void HandleDisconnection() override { splice_sender_.AbandonChunks(); }
  void Update(Time /*now*/) override {}

  [[nodiscard]] std::size_t GetBudget(std::size_t queued_bytes, Time /*now*/) override {
    return CanSend(queued_bytes) ? kMaxFrameBudget : 0;
  }
  bool Send(const Frame& frame, Time /*now*/) override {
    connection_.has_sent_control_message |= frame.has_control_message;
    if (!frame.chunks.empty()) {
      return splice_sender_.SendParts(connection_.socket, frame.parts, frame.chunks);
    }
    connection_.socket.SendParts(frame.parts);
    return false;
  }
  [[nodiscard]] Time GetNextDeadline(std::size_t queued_bytes) const override {
    return CanSend(queued_bytes) ? Time::zero() : kNever;
  }

  [[nodiscard]] Duration GetBusyTime(std::size_t byte_count) const override {
    return ComputeTransmitTime(byte_count, nominal_rate_);
  }
  [[nodiscard]] std::uint64_t ReadSentBytes() const override {
    return connection_.socket.GetWrittenBytes();
  }

 private:
  [[nodiscard]] bool CanSend(std::size_t queued_bytes) const {
    return queued_bytes > 0 && !connection_.socket.HasOutput();
  }

  LinkConnection& connection_;
  double nominal_rate_;
  SpliceSender splice_sender_;
};

}  // namespace hulmesh
