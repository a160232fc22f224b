#pragma once

#include <optional>

#include "client/cluster_requests.h"
#include "client/connection_pool.h"

namespace hulmesh::internal {

// Gets the outcome of `step` through any node, as soon as none of the client's own nodes is serving
// or the step is overdue. Blocks. Returns std::nullopt after the step's `background_task_stop`, and
// throws ResultExpired.
[[nodiscard]] std::optional<Outcome> SearchForOutcome(const GroupDescription& group,
                                                      const ConnectionPool& connections,
                                                      ClusterRequests& requests,
                                                      const ClientStep& step);

}  // namespace hulmesh::internal
