#pragma once

#include <span>
#include <string>

#include "base/types.h"
#include "protocol/etcd_messages.h"
#include "storage/replication/storage_messages.h"

namespace hulmesh {

enum class StoragePriority : std::uint8_t {
  kControl,  // Small messages; ahead of all data.
  kFetch,    // Takes turns with the jobs.
  kBulk,     // Repair; gets idle capacity, and a small share of a saturated link.
};

// The etcd requests of a ResultStore have ids from this one on.
inline constexpr std::uint64_t kFirstArchiveRequestId = std::uint64_t{1} << 63U;

// What a ResultStore needs from its node. No method calls back into the store.
class StorageEnvironment {
 public:
  virtual ~StorageEnvironment() = default;

  // Sends at most 1 MiB to ResultStore::HandleMessage of a member, which may be this machine. The
  // message arrives once, in the current epoch, or a new epoch follows. Messages of one priority to
  // one destination stay in order. A full link queue drops a RowChunk.
  virtual void SendStorageMessage(MachineId destination, StoragePriority priority,
                                  ByteView message) = 0;
  // Likewise, but in any order, within the share of `job` and ahead of its dispatch and combine.
  // An empty `path` selects the shortest.
  virtual void SendBackup(JobId job, MachineId destination, std::span<const Port> path,
                          ByteView message) = 0;
  // Likewise, to ResultStore::HandleBackupBlock, on the connections of the plane `shard_index`.
  virtual void SendBackupBlock(int shard_index, MachineId destination, std::span<const Port> path,
                               const BackupBlock& block) = 0;
  // As in NodeEnvironment.
  virtual void SendDirectRequest(std::uint64_t request_id, MachineId destination,
                                 ByteView message) = 0;
  virtual void SendDirectResponse(std::uint64_t request_id, ByteView message) = 0;
  // Sends encoded client messages. Ignored if the connection is closed.
  virtual void SendToClient(ConnectionId connection, ByteView messages) = 0;
  // Returns the output that waits in this process for the client to read it.
  [[nodiscard]] virtual std::size_t GetUnreadBytes(ConnectionId connection) const = 0;
  // The same with the shared memory that this output has filled since the client last read all.
  [[nodiscard]] virtual std::size_t GetBufferedBytes(ConnectionId connection) const = 0;
  // Returns a failure unless the memory takes the index of a copy, which lasts as long as that.
  [[nodiscard]] virtual std::optional<Failure> AdmitCopy(std::uint32_t row_count) = 0;
  // True if the memory takes further rows after `byte_count` that came during the disk's backlog.
  [[nodiscard]] virtual bool HasBacklogMemory(std::size_t byte_count) = 0;
  // True if the memory takes further rows after `byte_count` that are read or downloaded.
  [[nodiscard]] virtual bool HasReadMemory(std::size_t byte_count) = 0;
  // Leads to one call of ResultStore::HandleArchiveResponse.
  virtual void SendEtcdRequest(const EtcdRequest& request) = 0;
  // As Router::SortBackupHolders.
  virtual void SortBackupHolders(int layer, std::span<MachineId> candidates) = 0;
  virtual void LogWarning(const std::string& message) = 0;
};

}  // namespace hulmesh
