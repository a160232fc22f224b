#pragma once

#include "control/jobs/attachment_coordinator.h"
#include "control/jobs/call_coordinator.h"

namespace hulmesh {

// Everything that the job layer does as the root of one epoch.
class RootRole {
 public:
  // The references must outlive the role. `registry` has reached the epoch.
  RootRole(const ClusterConfig& config, const Registry& registry, JobOutbox& outbox,
           const Time& now)
      : proposal_(registry),
        attachments_(config, registry, proposal_, outbox),
        calls_(config, proposal_, outbox, now) {}

  template <typename Message>
  void HandleMessage(MachineId sender, const Message& message) {
    if constexpr (requires { calls_.HandleMessage(sender, message); }) {
      calls_.HandleMessage(sender, message);
    } else {
      attachments_.HandleMessage(sender, message);
    }
  }

  // Requires that all earlier entries are recorded.
  [[nodiscard]] std::vector<LogEntry> ProposeEntries() {
    calls_.ProposeEntries(attachments_.ProposeEntries());
    return proposal_.TakeEntries();
  }
  [[nodiscard]] const CallCoordinator& GetCalls() const { return calls_; }

 private:
  LogProposal proposal_;
  AttachmentCoordinator attachments_;
  CallCoordinator calls_;
};

}  // namespace hulmesh
