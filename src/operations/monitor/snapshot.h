#pragma once

#include <optional>
#include <string>
#include <vector>

#include "hulmesh/types.h"
#include "io/state_directory.h"
#include "operations/cluster/etcd_health.h"
#include "operations/deployment/deployment.h"
#include "protocol/cluster_status.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// What is known about a cluster at one moment.
struct Snapshot {
  ClusterConfig config;  // With the placement and the settings in use.
  Deployment deployment;
  std::uint64_t free_disk_bytes = 0;    // On the fullest file system of this host's state.
  std::uint64_t free_result_bytes = 0;  // The part of them that results may take.
  bool has_credentials = false;         // Members of --client-group do not, and cannot ask etcd.
  std::vector<EtcdMemberHealth> etcd_members;
  bool has_running_etcd_member = false;  // On this host; it may be paused.
  std::string credentials_error;         // Says why this host cannot use its credentials now.
  int running_process_count = 0;         // Node processes of this host, paused ones included.
  std::string etcd_error;  // Without credentials: says that the root gets no answer from etcd.
  std::optional<ClusterStatus> status;
  std::string error;  // Says why `status` is absent.
};

// Throws InvalidArgument if the directory holds no cluster. A stopped or silent cluster gives a
// snapshot without `status`.
[[nodiscard]] Snapshot TakeSnapshot(const StateDirectory& state_directory, Timeout timeout);

[[nodiscard]] inline std::string_view GetLinkDirection(LinkId link) {
  return FormatDirection(GetPort(link));
}

}  // namespace hulmesh
