#include "control/plane/etcd_probe.h"

#include "protocol/limits.h"

namespace hulmesh {
namespace {

// Between the ranges of the control plane's other calls.
constexpr std::uint64_t kFirstRequestId = std::uint64_t{1} << 61U;

}  // namespace

EtcdProbe::EtcdProbe(EtcdSender send_request) : call_(std::move(send_request), kFirstRequestId) {}

void EtcdProbe::Refresh(Time now) {
  if (call_.IsBusy() || (answer_time_ && now < *answer_time_ + kMaxStatusAge / 2)) return;
  call_.Start({}, now);
}

void EtcdProbe::HandleResponse(const EtcdResponse& response, Time now) {
  if (call_.AcceptResponse(response)) answer_time_ = now;
}

void EtcdProbe::Poll(Time now) {
  if (now >= call_.GetStartTime() + EtcdCall::kTimeout) call_.Abandon();
  call_.Poll(now);
}

std::optional<double> EtcdProbe::GetAnswerAgeSeconds(Time now) const {
  if (!answer_time_) return std::nullopt;
  return ConvertToSeconds(now - *answer_time_);
}

}  // namespace hulmesh
