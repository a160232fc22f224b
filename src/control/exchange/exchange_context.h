#pragma once

#include <functional>
#include <vector>

#include "control/exchange/resource_counters.h"
#include "control/exchange/shard_set.h"
#include "control/registry/registry.h"
#include "storage/replication/result_writer.h"

namespace hulmesh {

// A shorter rest of a batch arrives within a round of the event loop, so its source waits for it.
inline constexpr std::size_t kMinOverlappedBytes = 1 << 20;

// The node's components that the parts of an Exchange use. The references must outlive it.
struct ExchangeContext {
  const ClusterConfig& config;
  MachineId machine;
  const Registry& registry;
  ShardSet shards;
  ResultWriter& store;
  MemoryAdmission& memory;
  // Sends encoded client messages. Ignored if the connection is 0 or closed.
  std::function<void(ConnectionId, ByteView)> send_to_client;
  const Time& now;
  std::size_t min_overlapped_bytes = kMinOverlappedBytes;
  // Returns all counters but that of the worker.
  std::function<ResourceCounters()> read_counters = [] { return ResourceCounters{}; };

  std::vector<CallId> changed_calls;  // Whose SourceState may have changed; may have duplicates.
};

}  // namespace hulmesh
