#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "dataplane/transport/link_monitor.h"
#include "net/link/link_channel.h"
#include "net/link/progress_checker.h"
#include "net/link/rate_estimator.h"
#include "net/link/tcp_connection_group.h"

namespace hulmesh {

// A TCP connection over a real network, whose rate and backlog come from the kernel.
class TcpChannel final : public LinkChannel {
 public:
  // A `nominal_rate` of 0 means unlimited. `is_emulated` says that an
  // EmulatedWire limits the rate, so that the network is normally faster. The link has
  // `shard_count` connections for tokens.
  TcpChannel(LinkConnection& connection, double nominal_rate, bool is_emulated, bool is_cable,
             int shard_count);
  TcpChannel(const TcpChannel&) = delete;
  TcpChannel& operator=(const TcpChannel&) = delete;
  ~TcpChannel() override { member_->SetSocket(nullptr); }

  // Makes this unused channel one of a plane. `node_channel`, on any thread, measures their rate.
  void JoinGroup(const TcpChannel& node_channel);

  void SetNominalRate(double nominal_rate, Time now) override;
  // Checks the connection's progress, and returns true if it has stopped.
  [[nodiscard]] bool DetectFailure(Time now);
  // Passes the progress of all of the link's connections to `monitor`, and its verdict to them.
  void ReportProgress(LinkMonitor& monitor, Port port, Time now);
  // Returns nullptr for a plane's channel.
  [[nodiscard]] RateEstimator* GetRateEstimator() { return estimator_ ? &*estimator_ : nullptr; }

  void HandleDisconnection() override;
  void Update(Time now) override;

  [[nodiscard]] std::size_t GetBudget(std::size_t queued_bytes, Time now) override;
  bool Send(const Frame& frame, Time now) override;
  [[nodiscard]] Time GetNextDeadline(std::size_t queued_bytes) const override;

  [[nodiscard]] Duration GetBusyTime(std::size_t byte_count) const override {
    // The floor keeps the fraction that the LinkMonitor computes at that of the estimator.
    return ComputeTransmitTime(
        byte_count,
        nominal_rate_ == 0 ? 0 : std::max(GetRate(), RateEstimator::kMinFraction * nominal_rate_));
  }
  [[nodiscard]] Duration TakeBacklogTime() override { return std::exchange(backlog_time_, {}); }
  [[nodiscard]] std::size_t TakeProbeBytes(Time now) override;
  [[nodiscard]] bool IsProbing(Time now) const override {
    return estimator_ && estimator_->IsProbing(now);
  }
  [[nodiscard]] std::uint64_t ReadSentBytes() const override {
    return ReadTcpCounters(connection_.socket.GetDescriptor()).sent_bytes;
  }

 private:
  [[nodiscard]] double GetRate() const { return group_->rate; }
  void ResetMeasurements();
  void MeasureRate(Time now);
  void MeasureBacklog();
  void LimitKernelQueue();
  void SelectCongestionControl();

  LinkConnection& connection_;
  double nominal_rate_;
  bool is_emulated_;
  bool is_cable_;
  int shard_count_;
  std::shared_ptr<TcpConnectionGroup> group_ = std::make_shared<TcpConnectionGroup>();
  TcpConnectionGroup::Member* member_ = &group_->AddMember();
  ProgressChecker progress_{nominal_rate_};
  std::optional<RateEstimator> estimator_{std::in_place,
                                          nominal_rate_};  // Only in the node's channel.
  TcpObservation observation_;                             // The estimator's latest one.
  std::size_t kernel_queue_bytes_ = 0;  // The limit that the present socket has, or 0.
  bool uses_bbr_ = false;               // A new socket uses Reno.
  TcpCounters backlog_sample_;
  Duration backlog_time_{};
};

}  // namespace hulmesh
