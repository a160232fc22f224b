#pragma once

#include "control/registry/registry.h"
#include "protocol/checkpoint.h"

// Compares what a machine has seen with what etcd has recorded. Each check throws Error, with the
// cause, if the machine must stop.
namespace hulmesh {

[[nodiscard]] Checkpoint MakeCheckpoint(const Registry& registry);

// Passes if either id is unknown.
void CheckClusterId(const Checkpoint& seen, ClusterId cluster_id);
// `epoch` and `cursor` are a state of etcd that is not older than the decisions in `seen`.
void CheckNotBehind(const Checkpoint& seen, Epoch epoch, const LogCursor& cursor);
// Both cursors have the same position.
void CheckSameHistory(const LogCursor& seen, const LogCursor& recorded);
// `registry` is a state of etcd that is not older than the decisions in `seen`.
void CheckRegistry(const Checkpoint& seen, const Registry& registry);

}  // namespace hulmesh
