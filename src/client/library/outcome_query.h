#pragma once

#include "client/library/client_core.h"

namespace hulmesh::internal {

// Implements Client::GetOutcome.
[[nodiscard]] StepOutcome ResolveTicket(ClientCore& core, const StepTicket& ticket,
                                        std::optional<Timeout> timeout);

}  // namespace hulmesh::internal
