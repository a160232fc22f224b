#pragma once

#include "dataplane/relay/relay.h"

// What the hosts of one-call and two-call steps share.
namespace hulmesh {

// Returns the encoded ExpertRequest for `work` without its row. It is valid until the next call.
[[nodiscard]] ByteView EncodeRequestHead(std::uint64_t request_id, const ExpertWork& work);

// Throws CorruptData unless `reply` fits a request for `slots`. With `allows_sum`, it may have one
// term for all of them.
void ValidateExpertReply(const ClusterConfig& config, const ExpertReply& reply, SlotMask slots,
                         bool allows_sum);

// Answers `slots` of a relay's entry with a valid `reply`.
void ApplyExpertReply(const ExpertReply& reply, Relay& relay, std::uint32_t handle, SlotMask slots);

}  // namespace hulmesh
