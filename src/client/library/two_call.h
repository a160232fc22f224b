#pragma once

#include "client/library/connection_pool.h"

// The rows of a step in which the caller runs the experts between Dispatch and Combine. The caller
// of each function holds `step.dispatch_mutex`.
namespace hulmesh::internal {

// Stores the requests of the ranks in `is_dispatched` in `step.received`, and what is needed to
// answer them in `step.open_requests`. Refuses those of the other ranks.
void CollectRequests(const GroupDescription& group, ConnectionPool& connections, ClientStep& step,
                     const std::vector<bool>& is_dispatched);

// Answers the requests of `step`. Throws InvalidArgument before it sends anything. `terms` must
// outlive the result.
[[nodiscard]] std::vector<std::optional<BorrowedTerms>> SendTerms(
    const GroupDescription& group, ConnectionPool& connections, ClientStep& step,
    std::span<const ExpertTerms> terms);

// Refuses the collected requests of `step` that have no answer.
void RefuseRequests(ConnectionPool& connections, ClientStep& step);

}  // namespace hulmesh::internal
