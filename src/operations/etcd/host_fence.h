#pragma once

#include <optional>
#include <vector>

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_protobuf.h"

namespace hulmesh {

// Makes a conditional write fail if etcd's current records have replaced the address of the
// writer's host or of a member's host. It compares those with its copy of the records, and the
// transaction requires that no record has changed since that copy.
class HostFence {
 public:
  // The hosts of the latest proposed epoch, to which all later writes belong.
  void SetMemberHosts(const std::vector<HostAddress>& hosts);
  // Does nothing in a cluster of one host.
  void SetDeployment(const Deployment& deployment);

  // Returns std::nullopt in a cluster of one host.
  [[nodiscard]] std::optional<RecordCheck> GetRecordCheck() const;
  // Moves the records from `result`, which answers a transaction with `check`, into the copy. A
  // condition that has failed with an outdated copy becomes kUnknown, so the caller repeats it.
  // Throws CorruptData for a corrupt record.
  void HandleResult(const RecordCheck& check, EtcdTransactionResult& result);

 private:
  void UpdateReplacedHosts();

  std::optional<HostAddress> local_host_;
  std::vector<std::string> host_names_;
  std::vector<HostAddress> member_hosts_;
  std::optional<std::int64_t> record_version_;  // Of the copy.
  std::vector<HostAddress> recorded_hosts_;     // The copy, by host index.
  std::vector<HostAddress> replaced_hosts_;
};

}  // namespace hulmesh
