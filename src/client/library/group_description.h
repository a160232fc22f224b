#pragma once

#include "client/library/request_budget.h"
#include "client/protocol/session_host.h"
#include "hulmesh/client.h"
#include "io/state_directory.h"

namespace hulmesh::internal {

// What all parts of a client share. It does not change.
struct GroupDescription {
  ClusterSettings settings;
  std::vector<int> ranks;
  SessionOptions session;
  int data_thread_count = 1;  // Of each node.
  std::shared_ptr<MemoryPool> memory_pool = std::make_shared<MemoryPool>();
  // The host's other nodes may have workers like this one.
  std::shared_ptr<RequestBudget> request_budget = std::make_shared<RequestBudget>(
      settings, memory_pool,
      std::max<std::size_t>(
          1, session.local_machines.size() / std::max<std::size_t>(1, ranks.size())));
};

// Throws InvalidArgument if `options` contradict each other or the cluster.
[[nodiscard]] GroupDescription DescribeGroup(const StateDirectory& state_directory,
                                             const ClientOptions& options);

// Both types have the same enumerators.
static_assert(static_cast<int>(Dtype::kNvfp4) == static_cast<int>(DispatchDtype::kLast));
[[nodiscard]] inline Dtype ConvertDtype(DispatchDtype dtype) { return static_cast<Dtype>(dtype); }
// Throws InvalidArgument.
[[nodiscard]] inline DispatchDtype ConvertDtype(Dtype dtype) {
  Require(dtype <= Dtype::kNvfp4,
          "dtype={} is no enumerator of Dtype; expected kBf16, kFp8, kMxfp8, kMxfp4 or kNvfp4",
          static_cast<int>(dtype));
  return static_cast<DispatchDtype>(dtype);
}

}  // namespace hulmesh::internal
