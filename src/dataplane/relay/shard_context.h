#pragma once

#include <memory>
#include <vector>

#include "dataplane/api/memory_admission.h"
#include "dataplane/api/shard_environment.h"
#include "dataplane/api/shard_events.h"
#include "dataplane/relay/hedge_budget.h"
#include "dataplane/relay/relay.h"
#include "routing/replica_balancer.h"
#include "routing/router.h"

namespace hulmesh {

// What the sources, relays and expert hosts of one shard share.
struct ShardContext {
  const ClusterConfig& config;
  MachineId machine;
  int shard_index;
  Router& router;
  Transport& transport;
  MemoryAdmission& memory;
  ShardEnvironment& environment;
  const Time& now;
  int sharing_count = 1;  // The shards that divide each of its batches, and so the experts' time.

  std::shared_ptr<const ForwardingSnapshot> snapshot;
  ReplicaBalancer balancer{machine};
  RelayBuffers relay_buffers{memory, now, sharing_count};
  std::vector<CallId> woken_calls;   // Whose sources have ended or got tokens to send.
  std::size_t open_token_count = 0;  // Of the relays of the current epoch.
  // Of the other relays. Some of these tokens are never answered.
  std::size_t earlier_open_token_count = 0;
  HedgeBudget hedge_budget;
  // As in the worker's latest reply. The workers of other machines run the same model.
  bool are_calls_cheap = false;
  // For the control plane.
  std::vector<ShardEvent> events;
  std::vector<CallId> changed_calls;  // Whose SourceProgress is due; may have duplicates.
  shard_event::RowsComputed computed_rows;

  // A request id has this flag, 7 bits of the shard's index, and 56 bits of the shard's own.
  static constexpr std::uint64_t kTwoCallRequestFlag = std::uint64_t{1} << 63U;
  static constexpr unsigned kLocalRequestIdBitCount = 56;
  [[nodiscard]] std::uint64_t GetRequestIdBase() const {
    return static_cast<std::uint64_t>(shard_index) << kLocalRequestIdBitCount;
  }

  void RecordComputedRows(int row_count, Duration compute_time) {
    computed_rows.row_count += row_count;
    computed_rows.compute_time += compute_time;
  }
};

}  // namespace hulmesh
