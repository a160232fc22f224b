#pragma once

#include <vector>

#include "protocol/client_messages.h"

namespace hulmesh {

// The recent tokens of one layer. Each later step of the layer reduces their weight.
struct DemandStatistics {
  float token_count = 0;
  std::vector<float>
      pick_counts;  // Per expert: the tokens that picked it. Empty if there are none.
  // A uniform sample of those tokens.
  std::vector<MachineId> sources;
  std::vector<ExpertId> expert_ids;  // [sampled token, top_k], without repeats in a token.
  HULMESH_FIELDS(token_count, pick_counts, sources, expert_ids)
};

struct DemandRequest {
  static constexpr auto kType = ClientMessageType::kDemandRequest;
  std::uint64_t request_id = 0;
  std::uint16_t layer = 0;
  HULMESH_FIELDS(request_id, layer)
};

struct DemandReply {
  static constexpr auto kType = ClientMessageType::kDemandReply;
  std::uint64_t request_id = 0;
  DemandStatistics statistics;
  HULMESH_FIELDS(request_id, statistics)
};

}  // namespace hulmesh
