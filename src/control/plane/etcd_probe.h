#pragma once

#include "control/commit/etcd_call.h"

namespace hulmesh {

// Tells the status whether etcd has a quorum, also while the root has nothing to write.
class EtcdProbe {
 public:
  explicit EtcdProbe(EtcdSender send_request);

  // Starts a linearizable read, unless one is in flight or etcd has just answered one.
  void Refresh(Time now);
  // Ignores the responses to other requests.
  void HandleResponse(const EtcdResponse& response, Time now);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const { return call_.GetNextDeadline(); }
  // Returns the time since etcd's latest answer, or nothing before the first.
  [[nodiscard]] std::optional<double> GetAnswerAgeSeconds(Time now) const;

 private:
  EtcdCall call_;
  std::optional<Time> answer_time_;
};

}  // namespace hulmesh
