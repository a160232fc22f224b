#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "operations/etcd/etcd_gateway.h"

// etcd's own list of its members, and the files that make them members. The functions with a
// gateway throw IoError.
namespace hulmesh {

struct EtcdMemberEntry {
  int member = 0;
  std::string id;  // In decimal.
  std::string peer_url;
  bool has_joined = false;
};

using PeerMemberLists = std::map<int, std::vector<EtcdMemberEntry>>;  // By the member that has it.

[[nodiscard]] std::filesystem::path GetEtcdDataPath(const StateDirectory& state_directory,
                                                    int member);
// The subdirectory that has all of etcd's files. Unlike its parent, it is no mount point.
[[nodiscard]] std::filesystem::path GetEtcdContentPath(const StateDirectory& state_directory,
                                                       int member);
// The directory of the member's write-ahead log.
[[nodiscard]] std::filesystem::path GetEtcdWalPath(const StateDirectory& state_directory,
                                                   int member);
// Throws IoError if that is unknown.
[[nodiscard]] bool HasEtcdData(const StateDirectory& state_directory, int member);
[[nodiscard]] std::vector<int> ListLocalMembersWithData(const StateDirectory& state_directory,
                                                        const Deployment& deployment);

// The certificate and key that a member of this host presents.
[[nodiscard]] std::filesystem::path GetMemberIdentityPath(const StateDirectory& state_directory,
                                                          int member);
// Returns the addresses that the certificate needs with the current routes.
[[nodiscard]] std::vector<std::string> ListMemberIps(const Deployment& deployment);
// Issues it for those addresses, which it returns, and for this host's DNS name. etcd loads the
// file at each handshake.
std::vector<std::string> WriteMemberIdentity(const StateDirectory& state_directory,
                                             const Deployment& deployment, int member);
// Connects this host's `member`, whose identity must exist, to the peer port of another one.
[[nodiscard]] EtcdConnection ConnectToPeer(const StateDirectory& state_directory,
                                           const Deployment& deployment, int member, int peer);
// Sends a GET request to the peer ports of both others at once, and returns the responses by
// member.
[[nodiscard]] std::map<int, nlohmann::json> QueryPeers(const StateDirectory& state_directory,
                                                       const Deployment& deployment, int member,
                                                       const std::string& path);
// Returns the list of each other member that answers `member` on its peer port.
// That needs no quorum, so a list may be outdated. A starting etcd gets its ids in the same way.
[[nodiscard]] PeerMemberLists ReadPeerMemberLists(const StateDirectory& state_directory,
                                                  const Deployment& deployment, int member);
// Returns the id, in decimal, of the cluster to which `peer` belongs. That needs no quorum either.
[[nodiscard]] std::string ReadPeerClusterId(const StateDirectory& state_directory,
                                            const Deployment& deployment, int member, int peer);

[[nodiscard]] std::vector<EtcdMemberEntry> ListEtcdMembers(EtcdGateway& gateway,
                                                           const Deployment& deployment);
[[nodiscard]] std::optional<EtcdMemberEntry> FindEtcdMember(
    const std::vector<EtcdMemberEntry>& entries, int member);

// Returns the URL under which the others should reach the member. It has the host's DNS name if the
// member's certificate can, so that the members find each other after all addresses have changed.
[[nodiscard]] std::string MakePeerUrl(const StateDirectory& state_directory,
                                      const Deployment& deployment, int member);

// Makes one attempt to replace the entry of `member` with a new one, which a process without data
// can take. Returns the new list.
std::vector<EtcdMemberEntry> ReplaceEtcdMemberEntry(const StateDirectory& state_directory,
                                                    const Deployment& deployment, int member,
                                                    EtcdGateway& gateway);
// Gives the entries of this host's members with data the URLs of MakePeerUrl. Call it within
// UpdateDeployment, whose lock also guards the identities.
void UpdatePeerUrls(const StateDirectory& state_directory, const Deployment& deployment,
                    EtcdGateway& gateway);

}  // namespace hulmesh
