#include "operations/etcd/election_request.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "operations/deployment/credentials.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {

void RequestEtcdElection(const StateDirectory& state_directory, const Deployment& deployment,
                         const EtcdLeaderMonitor::Election& election) {
  spdlog::warn("etcd's leader does not answer; member {} starts an election", election.candidate);
  try {
    // This host may have no member, and so no file with a certificate for its source addresses.
    const std::filesystem::path credentials = state_directory.GetCredentialsDirectory();
    const std::string identity = IssueMemberCertificate(credentials, ListMemberIps(deployment), "");
    const FileDescriptor file(
        CheckSystemCall(memfd_create("identity", MFD_CLOEXEC), "create a file in memory"));
    CheckSystemCall(write(file.Get(), identity.data(), identity.size()), "write a certificate");
    EtcdConnection(deployment.GetEtcdPeerAddress(election.candidate), credentials,
                   EtcdConnection::kTransferTimeout, fmt::format("/proc/self/fd/{}", file.Get()))
        .PostRaftMessage(election.status.cluster_id, election.status.version,
                         EncodeRaftTimeoutNow(election.failed_leader_id, election.status));
  } catch (const std::exception& error) {
    spdlog::warn("cannot start an election on etcd member {}: {}", election.candidate,
                 error.what());
  }
}

}  // namespace hulmesh
