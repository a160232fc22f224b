#pragma once

#include <map>

#include "storage/replication/store_peers.h"

namespace hulmesh {

// Finds outcomes with the node's own finder, and asks the root when that takes long. The root can
// reach etcd, whereas another member may have only its links.
class RelayedOutcomeFinder final : public OutcomeFinder {
 public:
  RelayedOutcomeFinder(OutcomeFinder& local_finder, StorePeers& peers)
      : local_finder_(local_finder), peers_(peers) {}

  void FindOutcome(const CallId& call, Handler handler) override {
    StartLookup(call, std::move(handler));
  }
  void FindOutcome(StepId step, Handler handler) override { StartLookup(step, std::move(handler)); }

  void EndEpoch();
  // Requires that the registry has reached the epoch, so that it has every outcome that a member
  // has.
  void HandleRequest(MachineId sender, const LookupRequest& request);
  void HandleReply(const LookupReply& reply);
  // Both require an epoch.
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  using Key = decltype(LookupRequest::key);
  struct Lookup {
    Key key;
    Handler handler;
    Time relay_time{};  // Zero until the next Poll, and kNever once the root has been asked.
  };

  void StartLookup(Key key, Handler handler);
  void FindLocally(const Key& key, const Handler& handler);
  void EndLookup(std::uint64_t lookup_id, const Outcome* outcome);

  OutcomeFinder& local_finder_;
  StorePeers& peers_;
  std::uint64_t lookup_id_ = 0;
  std::map<std::uint64_t, Lookup> lookups_;
};

}  // namespace hulmesh
