#pragma once

#include <memory>
#include <optional>

#include "control/commit/log_replica.h"
#include "protocol/checkpoint.h"

namespace hulmesh {

// Takes recorded parts of the log into a machine's replica.
class LogConsumer {
 public:
  virtual ~LogConsumer() = default;

  // Both ignore what the replica already has.
  virtual void AdoptBatch(ByteView encoded_batch) = 0;
  virtual void AdoptSnapshot(ByteView encoded_snapshot) = 0;
};

// One read of the log in etcd, from a replica's position up to the head, in requests of bounded
// size. If the replica is empty or too far behind, it gets the result as one snapshot.
class LogReader {
 public:
  // The references must outlive the reader. `seen` has the decisions that etcd must have.
  LogReader(const ClusterConfig& config, const LogLimits& limits, const LogReplica& replica,
            LogConsumer& consumer, const Checkpoint& seen)
      : config_(config), limits_(limits), replica_(replica), consumer_(consumer), seen_(seen) {}

  [[nodiscard]] EtcdRequest MakeRequest() const;
  // Returns about the largest answer to that request, or 0 before the first answer.
  [[nodiscard]] std::size_t GetMaxResponseBytes() const;
  // Takes the answer to the latest request, and returns true if the read is complete. Throws Error
  // if etcd contradicts `seen` or holds an unknown format.
  [[nodiscard]] bool HandleResponse(const EtcdResponse& response);

  // These three describe a complete read.
  [[nodiscard]] const LogHead& GetHead() const { return head_; }
  [[nodiscard]] const Bytes& GetEncodedHead() const { return encoded_head_; }
  // Set if etcd holds format version 1.
  [[nodiscard]] const std::optional<FormatUpgraded>& GetUpgrade() const { return upgrade_; }

 private:
  // A replica that no other component sees until it is complete and has passed the checks.
  struct ScratchReplica {
    ScratchReplica(const ClusterConfig& config, const LogLimits& limits);

    Registry registry;
    LogReplica replica;
  };

  [[nodiscard]] LogPosition GetPosition() const;
  void ReadHead(const EtcdResponse& response);
  void AppendSnapshotParts(std::span<const KeyValue> parts);
  void ApplyBatches(std::span<const KeyValue> batches);

  const ClusterConfig& config_;
  const LogLimits& limits_;
  const LogReplica& replica_;
  LogConsumer& consumer_;
  const Checkpoint seen_;
  LogHead head_;
  Bytes encoded_head_;
  std::optional<FormatUpgraded> upgrade_;
  std::unique_ptr<ScratchReplica> scratch_;
  LogPosition snapshot_position_ = 0;  // Of the snapshot that is being read, or 0.
  Bytes snapshot_;
  std::uint32_t page_batch_count_ = 2;
};

}  // namespace hulmesh
