#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/machine_set.h"
#include "protocol/checkpoint.h"
#include "protocol/client_messages.h"
#include "protocol/outcome.h"
#include "protocol/store_messages.h"
#include "storage/disk.h"
#include "topology/cluster_config.h"

namespace hulmesh {

enum class StoragePriority : std::uint8_t {
  kControl,  // Small messages; ahead of all data.
  kBackup,   // Ahead of dispatch and combine.
  kBulk,     // Repair and fetch; gets idle capacity, and a small share of a saturated link.
};

// The etcd requests of a ResultStore have ids from this one on.
inline constexpr std::uint64_t kFirstArchiveRequestId = std::uint64_t{1} << 63U;

// What a ResultStore needs from its node. No method calls back into the store.
class StorageHost {
 public:
  virtual ~StorageHost() = default;

  // Sends at most 1 MiB to ResultStore::HandleMessage of a member, which may be this machine. The
  // message arrives once, in the current epoch, or a new epoch follows. Messages with the same
  // destination and priority and an empty `path` (the shortest path) stay in order.
  virtual void SendStorageMessage(MachineId destination, StoragePriority priority,
                                  std::span<const Port> path, ByteView message) = 0;
  // Sends encoded client messages. Ignored if the connection is closed.
  virtual void SendToClient(ConnectionId client, ByteView messages) = 0;
  // Leads to one call of ResultStore::HandleArchiveResponse.
  virtual void SendStoreRequest(const StoreRequest& request) = 0;
  // Returns nullptr if `step` is undecided or older than the outcome history.
  [[nodiscard]] virtual const Outcome* FindOutcome(StepId step) const = 0;
  [[nodiscard]] virtual const Outcome* FindOutcome(const CallId& key) const = 0;
  [[nodiscard]] virtual std::uint64_t GetDecidedStepCount() const = 0;
  // False if the call is certain to have no outcome before the history.
  [[nodiscard]] virtual bool MayHaveLeftHistory(const CallId& key) const = 0;
  // True on the root while etcd may hold an outcome that no member has.
  [[nodiscard]] virtual bool IsDecisionInDoubt() const = 0;
};

// Stores this machine's results and its copies of other machines' results, and runs backup,
// retention, repair and fetch. Throws IoError if the disk fails, and CorruptData for a malformed
// message. Not thread-safe.
class ResultStore {
 public:
  virtual ~ResultStore() = default;

  // Starts an epoch in which this machine is a member. All messages in flight are lost and all
  // confirmations are void. Outcomes before `base_step_count` may still be on their way; the
  // store offers, answers and discards nothing that depends on them until they have arrived.
  virtual void BeginEpoch(Epoch epoch, const MachineSet& members,
                          std::uint64_t base_step_count) = 0;
  // This machine is no longer a member; nothing is sent until the next BeginEpoch.
  virtual void LeaveEpoch() = 0;
  // Called once per outcome, ascending, after the host has recorded it. Steps older than the
  // outcome history may be skipped; after a restart, known outcomes are passed again. With the
  // last step of an archive chunk, the commit records of all steps so far are stored.
  virtual void HandleOutcome(const Outcome& outcome) = 0;
  virtual void HandleMessage(MachineId sender, ByteView message) = 0;
  virtual void HandleArchiveResponse(const StoreResponse& response) = 0;
  // Performs deferred work. Called after each batch of inputs, and at least 4 times a second.
  virtual void Poll(Time now) = 0;

  // Opens this rank's results of a step, discarding an earlier attempt with the same key.
  virtual void BeginResults(const CallId& key, std::uint32_t token_count) = 0;
  // Adds each token once. `paths` lead to SelectCopyHolders(...)[1...] of the current epoch.
  virtual void AppendResult(const CallId& key, const TokenResult& result,
                            const BackupPaths& paths) = 0;
  // Returns a value once all tokens are in a file here and confirmed by all holders in this epoch.
  [[nodiscard]] virtual std::optional<RankResult> GetConfirmedResult(const CallId& key) const = 0;
  // Ends an attempt whose outcome may never be passed, such as one that the root never saw.
  virtual void AbandonResults(const CallId& key) = 0;
  // The local client has this rank's results of `step`.
  virtual void MarkReceived(StepId step) = 0;

  virtual void HandleFetch(ConnectionId client, const FetchRequest& request) = 0;
  virtual void HandleRelease(ConnectionId client, const ReleaseRequest& request) = 0;

  // Returns the number of stored results that a holder of this epoch has not yet confirmed.
  [[nodiscard]] virtual std::uint32_t GetUnderReplicatedCount() const = 0;
  // Returns the value of the last SaveCheckpoint, or zeros if the disk is empty or corrupt.
  [[nodiscard]] virtual Checkpoint LoadCheckpoint() = 0;
  virtual void SaveCheckpoint(const Checkpoint& checkpoint) = 0;
};

// Recovers the contents of `disk`. `incarnation` is random and new with each start of the process.
// The references must outlive the store.
[[nodiscard]] std::unique_ptr<ResultStore> OpenResultStore(const ClusterConfig& config,
                                                           MachineId machine,
                                                           std::uint64_t incarnation, Disk& disk,
                                                           StorageHost& host);

}  // namespace hulmesh
