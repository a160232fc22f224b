#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "control/commit/log_limits.h"
#include "control/registry/registry.h"
#include "protocol/client_messages.h"
#include "protocol/control_messages.h"

namespace hulmesh {

// Part of the error of a change that would take an expert's last serving host.
inline constexpr const char* kLostHostErrorText = "which do not serve";

// Returns a client that assumes a fixed placement, and is attached or about to be by `entries`.
[[nodiscard]] const ClientDescription* FindFixedPlacementClient(
    const Registry& registry, const std::vector<LogEntry>& entries);

// The root's decisions on the placement: it takes one request at a time through its phases, and
// continues a change that an earlier root has begun. Every answer is a recorded one.
class PlacementCoordinator {
 public:
  struct Reply {
    Requester requester;
    RequestReply message;
  };

  // Appends the entries of a request to those of the next batch, or throws InvalidArgument.
  using EntryProposer = std::function<void(std::vector<LogEntry>&)>;

  // The references must outlive the coordinator.
  PlacementCoordinator(const ClusterConfig& config, const LogLimits& limits,
                       const Registry& registry)
      : config_(config), limits_(limits), registry_(registry) {}

  void AddRequest(const Requester& requester, ApplyPlacementRequest request, Time now);
  // Takes a request of another kind, and answers it like one for the current placement:
  // once the log has `request_id`. An evicted root, whose state is outdated, cannot record that.
  void AddConfirmation(const Requester& requester, std::uint64_t request_id,
                       EntryProposer propose_entries = {});
  [[nodiscard]] bool HasUnproposedConfirmations() const {
    return !unproposed_confirmations_.empty();
  }
  // The requesters repeat their requests in the next epoch.
  void HandleEpochEnd() {
    requests_.clear();
    unproposed_confirmations_.clear();
    lost_host_time_ = kNever;
  }

  // In both methods, `progress` is the report of all members on the placement's latest change, or
  // nullptr if it has not reached all of them.
  //
  // Appends the entries that are due. The registry has applied all entries before `entries`.
  void AppendEntries(const SubtreeReport* progress, Time now, std::vector<LogEntry>& entries);
  // Removes the requests that have ended, and returns their replies.
  [[nodiscard]] std::vector<Reply> TakeReplies(const SubtreeReport* progress);
  // Returns the time at which AppendEntries has an entry without further input.
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Request {
    Requester requester;
    ApplyPlacementRequest message;
    MachineSet failed_hosts;
  };

  // Returns the next request that awaits its beginning, a repair first, or nullptr.
  [[nodiscard]] Request* FindNextRequest();
  void ContinueRetirement(const SubtreeReport* progress, const ClientDescription* fixed_client,
                          std::vector<LogEntry>& entries);
  void AbandonOutdatedRequests(std::vector<LogEntry>& entries);
  void RecordFailedHosts(const MachineRanges& hosts);
  void ContinuePreparation(const SubtreeReport* progress, const ClientDescription* fixed_client,
                           Time now, std::vector<LogEntry>& entries);
  // Switches to a placement that all workers have prepared, unless an expert would lose its last
  // host with a worker of some model.
  void FinishPreparation(Time deadline, Time now, std::vector<LogEntry>& entries);
  // Abandons a computed placement instead if RejectMissingWeights returns an error.
  void ProposeSwitch(std::vector<LogEntry>& entries);
  // Returns an error if an attached worker without a callback lacks one of its prepared experts.
  [[nodiscard]] std::string RejectMissingWeights();
  // Returns DescribeLostHost of the first model for which that is not empty.
  [[nodiscard]] std::string DescribeLostService(bool is_computed) const;
  // Returns an empty string if no served expert has only unserving hosts in the prepared placement,
  // one of which is among `failed_hosts`.
  [[nodiscard]] std::string DescribeLostHost(const MachineSet& serving_hosts,
                                             const MachineSet& failed_hosts) const;
  void BeginChange(const ApplyPlacementRequest& request, const ClientDescription* fixed_client,
                   std::vector<LogEntry>& entries) const;
  // Throws InvalidArgument if a worker cannot hold the used and the new experts together.
  void CheckSpareSlots(const Placement& placement) const;

  const ClusterConfig& config_;
  const LogLimits& limits_;
  const Registry& registry_;
  std::list<Request> requests_;
  Time lost_host_time_ = kNever;  // Since when FinishPreparation has waited.
  // With their request ids. A later change of the settings must follow an earlier one.
  std::vector<std::pair<std::uint64_t, EntryProposer>> unproposed_confirmations_;
  std::map<std::uint64_t, Time> deadlines_;  // By request id. A repeated request keeps its own.
};

}  // namespace hulmesh
