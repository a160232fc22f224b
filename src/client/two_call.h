#pragma once

#include "client/client_core.h"

// The client's side of a step in which the caller runs the experts between Dispatch and Combine.
namespace hulmesh::internal {

// Waits until every live rank has all of its requests or the step is decided, and returns the
// requests. Stores what is needed to answer them in `step`.
[[nodiscard]] std::vector<ReceivedTokens> ReceiveDispatch(ClientCore& core, ClientStep& step);

// Answers the requests of `step`. Throws InvalidArgument before it sends anything. The
// connections borrow `terms` until ConnectionPool::CopyBorrowedBytes.
void SendTerms(ClientCore& core, ClientStep& step, const std::vector<ReceivedTokens>& received,
               std::span<const ExpertTerms> terms);

// Refuses the requests of `step` that have no answer.
void RefuseRequests(ClientCore& core, ClientStep& step);

}  // namespace hulmesh::internal
