#include "client/protocol/spare_connection.h"

#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kWelcomeTimeout{250};
constexpr milliseconds kUsePeriod{1500};
constexpr std::size_t kMaxAttemptCount = 32;  // Per kConnectInterval.

}  // namespace

SpareConnection::SpareConnection(const SessionOptions& options, SessionHost& host)
    : options_(options),
      host_(host),
      machine_index_(std::ranges::upper_bound(options.local_machines, options.ranks.back()) -
                     options.local_machines.begin()) {}

Time SpareConnection::Poll(bool is_needed, ClusterId cluster, Time now) {
  if (is_open_ && (!is_needed || now >= change_time_)) {
    host_.CloseConnection(GetIndex());
    if (is_needed) ++machine_index_;
    is_open_ = is_welcomed_ = false;
    change_time_ = now;
  }
  if (!is_needed) {
    serving_time_ = kNever;
    return kNever;
  }
  if (now < change_time_) return change_time_;
  const std::vector<MachineId>& machines = options_.local_machines;
  for (std::size_t count = 0; count < std::min(machines.size(), kMaxAttemptCount); ++count) {
    is_open_ = host_.OpenConnection(GetIndex(), machines[machine_index_ % machines.size()]);
    if (is_open_) break;
    ++machine_index_;
  }
  if (is_open_) {
    generation_ += 2;
    host_.SendMessage(GetIndex(), EncodeClientMessage(Hello{kProtocolVersion, cluster, kNoGroup}));
  } else {
    serving_time_ = kNever;
  }
  change_time_ = now + (is_open_ ? kWelcomeTimeout : kConnectInterval);
  return change_time_;
}

void SpareConnection::HandleWelcome(Time now) {
  is_welcomed_ = true;
  serving_time_ = std::min(serving_time_, now);
  change_time_ = now + kUsePeriod;
}

void SpareConnection::HandleConnectionClosed(Time now) {
  is_open_ = is_welcomed_ = false;
  ++machine_index_;
  change_time_ = now + kConnectInterval;
}

}  // namespace hulmesh
