#pragma once

#include "client/client_step.h"
#include "client/message_stream.h"

namespace hulmesh::internal {

void EnqueueSubmit(const ClientStep& step, const RankStep& rank, const MachineSet& world,
                   MessageStream& stream);

// Queues one TokenRows message. It borrows the rows unless their scales have to be interleaved.
void EnqueueTokenRows(const ClusterSettings& settings, std::uint32_t sequence,
                      const TokenBatch& batch, std::size_t first_token, std::size_t token_count,
                      MessageStream& stream);

}  // namespace hulmesh::internal
