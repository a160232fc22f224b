#pragma once

#include <map>
#include <vector>

#include "control/registry/registry.h"
#include "dataplane/exchange/compute_meter.h"
#include "dataplane/exchange/memory_admission.h"
#include "dataplane/exchange/replica_balancer.h"
#include "dataplane/transport/transport.h"
#include "routing/router.h"
#include "storage/replication/result_writer.h"

namespace hulmesh {

class TwoCallHost;

// The node's components, and the state that all steps of one machine share.
struct ExchangeContext {
  const ClusterConfig& config;
  MachineId machine;
  const Registry& registry;
  Router& router;
  Transport& transport;
  ResultWriter& store;
  ExchangeHost& host;
  const Time& now;

  MemoryAdmission memory{host, machine};
  ComputeMeter compute_meter;
  ReplicaBalancer balancer{machine};
  bool is_serving = false;  // The log had reached the current epoch at the latest Poll.
  MachineSet avoided_hosts;
  MachineSet busy_hosts;                                 // Avoided, but they may still serve.
  std::size_t open_token_count = 0;                      // Of all relays.
  std::vector<CallId> changed_calls;                     // May have duplicates.
  std::map<std::uint32_t, TwoCallHost*> two_call_hosts;  // By the number in their request ids.
  std::uint32_t two_call_host_count = 0;                 // Since the start.
};

}  // namespace hulmesh
