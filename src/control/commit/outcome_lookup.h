#pragma once

#include <list>
#include <optional>

#include "control/commit/etcd_call.h"
#include "control/commit/log_replica.h"

namespace hulmesh {

// Finds outcomes among a replica's recent ones, and otherwise in etcd's archive. A call is located
// through the chunks' indexes, from the newest one. One response serves all lookups that it can.
// A missing key that the log still retains is corrupt, and proves no expiry, so it is read again.
class OutcomeLookup : public OutcomeFinder {
 public:
  // The references must outlive the lookup. `now` is the node's clock.
  OutcomeLookup(const LogLimits& limits, const LogReplica& replica, EtcdCall etcd_call,
                const Time& now)
      : limits_(limits), replica_(replica), etcd_call_(std::move(etcd_call)), now_(now) {}

  void FindOutcome(const CallId& call, Handler handler) override;
  void FindOutcome(StepId step, Handler handler) override;

  // Ignores the responses to other requests. Throws CorruptData.
  void HandleEtcdResponse(const EtcdResponse& response);
  void Poll();
  [[nodiscard]] Time GetNextDeadline() const {
    return std::min(etcd_call_.GetNextDeadline(), retry_time_);
  }

 private:
  struct Lookup {
    Handler handler;
    std::optional<CallId> call;
    StepId step = 0;                     // If there is no `call`.
    std::optional<std::uint64_t> chunk;  // That has the outcome, if any has.
    // While there is no `chunk`: the indexes to read next.
    std::uint64_t begin_chunk = 0;
    std::uint64_t end_chunk = 0;
  };

  void SelectIndexPage(Lookup& lookup, std::uint64_t end_chunk, std::uint64_t chunk_count) const;
  // Returns the chunks that etcd must have, each with its index.
  [[nodiscard]] RangeSet ListRetainedChunks() const;
  // Lets the other lookups go first, after a delay.
  void DeferFirstLookup();
  void StartNextRequest();
  void HandleIndexPage(const std::vector<KeyValue>& indexes);
  void HandleChunk(std::uint64_t chunk, const std::vector<Outcome>& outcomes);

  const LogLimits& limits_;
  const LogReplica& replica_;
  EtcdCall etcd_call_;
  const Time& now_;
  std::list<Lookup> lookups_;  // The request in flight is that of the first.
  Time retry_time_ = kNever;
};

}  // namespace hulmesh
