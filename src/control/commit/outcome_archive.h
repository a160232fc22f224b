#pragma once

#include <optional>

#include "control/commit/log_replica.h"

// etcd keeps outcomes after their batches are deleted: in aligned chunks of consecutive steps, each
// with an index of its calls.
namespace hulmesh {

// Adds the chunks that `batch` completes, and the deletions of those that it expires, to `request`.
// `batch` is the next one for `replica`.
void AppendArchiveWrites(const LogLimits& limits, const LogReplica& replica, const LogBatch& batch,
                         EtcdRequest& request);

// Adds the outcomes of `replica` that are in no chunk yet, for a log that skips the chunk's rest.
void AppendIncompleteChunk(const LogLimits& limits, const LogReplica& replica,
                           EtcdRequest& request);

// True if enough steps have followed the latest RetentionAdvanced entry for another one.
// Writes the outcomes of one chunk, in the order of their steps, and their index.
void AppendChunk(std::uint64_t chunk, const std::vector<Outcome>& outcomes, EtcdRequest& request);

[[nodiscard]] bool IsRetentionDue(const LogLimits& limits, const Registry& registry);
// Requires that all members have made the position of the latest marker durable.
[[nodiscard]] RetentionAdvanced MakeRetentionEntry(const LogLimits& limits,
                                                   const Registry& registry);

}  // namespace hulmesh
