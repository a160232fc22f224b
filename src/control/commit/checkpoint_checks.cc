#include "control/commit/checkpoint_checks.h"

namespace hulmesh {
namespace {

constexpr const char* kRestoreCause =
    "etcd was restored from an old disk, or recovered from a member that had missed an earlier "
    "`hulmesh recover`, which you must then repeat";

}  // namespace

Checkpoint MakeCheckpoint(const Registry& registry) {
  return {registry.cluster_id, registry.epoch, registry.decided_step_count, registry.position,
          registry.epochs.GetLatestHash()};
}

void CheckClusterId(const Checkpoint& seen, ClusterId cluster_id) {
  Require<Error>(seen.cluster == 0 || cluster_id == 0 || seen.cluster == cluster_id,
                 "this machine's data directory belongs to cluster id={:016x}, but etcd holds "
                 "another cluster, with id={:016x}",
                 seen.cluster, cluster_id);
}

void CheckNotBehind(const Checkpoint& seen, Epoch epoch, const LogCursor& cursor) {
  Require<Error>(epoch >= seen.epoch && cursor.position >= seen.position &&
                     cursor.decided_step_count >= seen.decided_step_count,
                 "etcd has epoch={} with {} decided steps at position={}, but this machine has "
                 "seen epoch={} with {} at position={}: {}{}",
                 epoch, cursor.decided_step_count, cursor.position, seen.epoch,
                 seen.decided_step_count, seen.position, kRestoreCause,
                 seen.cluster == 0 || epoch == 0
                     ? ", or the machine's data directory belongs to another cluster"
                     : "");
}

void CheckSameHistory(const LogCursor& seen, const LogCursor& recorded) {
  Require<Error>(seen == recorded,
                 "the log up to position={} differs from the one that this machine has seen: {}",
                 seen.position, kRestoreCause);
}

void CheckRegistry(const Checkpoint& seen, const Registry& registry) {
  CheckClusterId(seen, registry.cluster_id);
  CheckNotBehind(seen, registry.epoch, {registry.position, registry.decided_step_count});
  Require<Error>(!registry.epochs.Contradicts(seen),
                 "the log does not contain epoch={} up to position={} as this machine has seen "
                 "it: {}",
                 seen.epoch, seen.position, kRestoreCause);
}

}  // namespace hulmesh
