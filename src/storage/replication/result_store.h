#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/machine_set.h"
#include "control/registry/registry.h"
#include "protocol/checkpoint.h"
#include "protocol/client_messages.h"
#include "protocol/outcome.h"
#include "storage/format/stored_row.h"
#include "storage/replication/result_writer.h"
#include "storage/replication/storage_environment.h"
#include "storage/store/disk.h"
#include "topology/cluster_config.h"

namespace hulmesh {

class DiskHealth;

// Stores this machine's results and its copies of other machines' results, and runs backup,
// retention, repair and fetch. Throws IoError if the disk fails or belongs to another cluster, and
// CorruptData for a malformed message. Not thread-safe.
class ResultStore : public ResultWriter {
 public:
  // Like AppendResult. The store becomes the only user of the block's rows.
  virtual void AppendResultBlock(const CallId& call, ResultBlock block) = 0;
  // Like HandleMessage, for a block that has reached a plane in `epoch`. The store becomes the only
  // user of its rows.
  virtual void HandleBackupBlock(Epoch epoch, MachineId sender, const BackupBlock& block) = 0;
  virtual void HandleBackupDrop(Epoch epoch, MachineId sender, const BackupDrop& drop) = 0;

  // Starts an epoch in which this machine is a member. All messages in flight are lost and all
  // confirmations are void. Nothing is sealed or answered until the registry has reached `epoch`,
  // and nothing is written before the first call.
  virtual void BeginEpoch(ClusterId cluster, Epoch epoch, MachineId root,
                          const MachineSet& members) = 0;
  // This machine is no longer a member; until the next BeginEpoch, it sends only direct responses.
  virtual void LeaveEpoch() = 0;
  // `machines` and the ascending `links` seem not to deliver. Unconfirmed backups get other holders
  // beside those machines, and beside the holders whose rows have taken those links. New backups
  // use the machines last, and new rows avoid the links.
  virtual void AvoidHolders(const MachineSet& machines, std::vector<LinkId> links) = 0;
  // Called for outcomes in ascending order, after the registry has them. Some may be skipped.
  virtual void HandleOutcome(const Outcome& outcome) = 0;
  virtual void HandleRegistryChanged() = 0;
  // Has the copies of `call` and of its job's earlier calls synced as soon as they are sealed.
  virtual void RequestSync(const CallId& call) = 0;
  virtual void HandleMessage(MachineId sender, ByteView message) = 0;
  virtual void HandleArchiveResponse(const EtcdResponse& response) = 0;
  // Both are as in Node. A request needs no epoch.
  virtual void HandleDirectRequest(std::uint64_t request_id, ByteView message) = 0;
  virtual void HandleDirectResponse(std::uint64_t request_id, ByteView message) = 0;
  // Starts and completes syncs, and performs deferred work. Call it after each batch of inputs and
  // of appended results, when the disk has completed a sync, and at GetNextDeadline.
  virtual void Poll(Time now) = 0;
  // Returns kNever if there is none, and a past time if the last Poll was followed by new work.
  [[nodiscard]] virtual Time GetNextDeadline() const = 0;
  // On the serving root: adds the entries that record releases to the next transaction.
  virtual void ProposeEntries(std::vector<LogEntry>& entries) = 0;

  // Returns a finder that asks the root if this machine cannot reach etcd.
  [[nodiscard]] virtual OutcomeFinder& GetOutcomeFinder() = 0;
  // The local client has this rank's results of `step`.
  virtual void MarkReceived(StepId step) = 0;

  virtual void HandleFetch(ConnectionId connection, const FetchRequest& request) = 0;
  virtual void HandleRelease(ConnectionId connection, const ReleaseRequest& request) = 0;
  virtual void HandleList(ConnectionId connection, const ListResultsRequest& request) = 0;
  virtual void HandleConnectionClosed(ConnectionId connection) = 0;

  // On the root: returns the counts of the current epoch, once all members have reported them.
  [[nodiscard]] virtual std::optional<ResultCounts> GetClusterCounts() const = 0;
  // On the root: returns ClusterStatus::sole_holders.
  [[nodiscard]] virtual std::optional<MachineSet> FindSoleHolders() const = 0;
  // On the root: returns the machines whose disks have recently delayed a step.
  [[nodiscard]] virtual MachineSet GetSlowDisks() const = 0;
  [[nodiscard]] virtual const DiskHealth& GetDiskHealth() const = 0;
  // On the root: returns whether a member has reported Disk::IsEtcdShortOfSpace.
  [[nodiscard]] virtual bool IsEtcdShortOfSpace() const = 0;
  // Returns a position up to which this machine no longer needs the log to identify its copies,
  // even after a power loss. It starts at 0 in each process.
  [[nodiscard]] virtual LogPosition GetDurablePosition() const = 0;
  // Returns the value of the last SaveCheckpoint, or zeros if the disk is empty or corrupt.
  [[nodiscard]] virtual Checkpoint LoadCheckpoint() const = 0;
  // Is cheap. The value is synced in the background, with the next step or by itself.
  virtual void SaveCheckpoint(const Checkpoint& checkpoint) = 0;
};

// Recovers the contents of `disk`. Throws IoError if they belong to another machine or have a newer
// format. `incarnation` is random and new with each start of the process. The references must
// outlive the store, and `outcome_finder` must call no handler after the store's destruction.
[[nodiscard]] std::unique_ptr<ResultStore> OpenResultStore(
    const ClusterConfig& config, MachineId machine, std::uint64_t incarnation, Disk& disk,
    const Registry& registry, OutcomeFinder& outcome_finder, StorageEnvironment& environment);

}  // namespace hulmesh
