#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "storage/replication/holder_policy.h"
#include "storage/replication/store_peers.h"

namespace hulmesh {

// The part of a tracker that has surplus copies dropped, such as a repair's copy after the original
// holder has returned. A copy is dropped only after all holders that remain have verified theirs.
// A result has one removal at a time, and one tracker in an epoch. The requests end with the epoch,
// so a holder never drops a copy that it has verified for a later tracker.
class SurplusRemover {
 public:
  using HolderGetter = std::function<std::vector<MachineId>(ResultId)>;
  using DropHandler = std::function<void(ResultId, MachineId)>;

  SurplusRemover(StorePeers& peers, const HolderPolicy& policy, HolderGetter get_holders,
                 DropHandler handle_drop)
      : peers_(peers),
        policy_(policy),
        get_holders_(std::move(get_holders)),
        handle_drop_(std::move(handle_drop)) {}

  void EndEpoch();
  // The result may have a surplus copy.
  void QueueResult(ResultId id) { queue_.insert(id); }
  void Poll(Time now);
  // A postponed removal does not count.
  [[nodiscard]] bool IsBusy() const { return !queue_.empty() || !removals_.empty(); }
  [[nodiscard]] Time GetNextDeadline() const { return retry_time_; }

 private:
  struct Removal {
    std::vector<MachineId> remaining_holders;
    std::vector<MachineId> surplus_holders;
    std::size_t awaited_reply_count = 0;
    bool has_failed = false;
  };

  void StartRemoval(ResultId id);
  void HandleVerificationReply(ResultId id, RepairRequest::Reply reply);
  void HandleDropReply(ResultId id, MachineId holder);

  StorePeers& peers_;
  const HolderPolicy& policy_;
  const HolderGetter get_holders_;
  const DropHandler handle_drop_;
  std::set<ResultId> queue_;
  std::map<ResultId, Removal> removals_;
  std::set<ResultId> postponed_results_;
  Time retry_time_ = kNever;
  std::uint8_t timeout_count_ = 0;  // The retries since `postponed_results_` last stayed empty.
};

}  // namespace hulmesh
