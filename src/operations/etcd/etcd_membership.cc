#include "operations/etcd/etcd_membership.h"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "io/files.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// The port identifies a member, since its address can change and it has no name until it joins.
// The client port calls the id "ID" and quotes it, unlike the peer port.
std::vector<EtcdMemberEntry> ParseMembers(const json& members, const Deployment& deployment) {
  std::vector<EtcdMemberEntry> entries;
  for (const json& entry : members) {
    const std::string url = entry.at("peerURLs").at(0);
    const std::string id =
        entry.contains("ID") ? entry.at("ID").get<std::string>() : entry.at("id").dump();
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      if (!url.ends_with(fmt::format(":{}", deployment.GetEtcdPeerAddress(member).port))) continue;
      entries.push_back({member, id, url, entry.contains("clientURLs")});
    }
  }
  return entries;
}

}  // namespace

std::filesystem::path GetEtcdDataPath(const StateDirectory& state_directory, int member) {
  return state_directory.GetEtcdDirectory(member) / "data";
}

std::filesystem::path GetEtcdContentPath(const StateDirectory& state_directory, int member) {
  return GetEtcdDataPath(state_directory, member) / "member";
}

std::filesystem::path GetEtcdWalPath(const StateDirectory& state_directory, int member) {
  return GetEtcdContentPath(state_directory, member) / "wal";
}

bool HasEtcdData(const StateDirectory& state_directory, int member) {
  const std::filesystem::path directory = GetEtcdWalPath(state_directory, member);
  std::error_code error;
  const std::filesystem::directory_iterator entries(directory, error);
  if (error && error != std::errc::no_such_file_or_directory) {
    ThrowSystemError(error.value(), "list " + directory.string());
  }
  return std::ranges::any_of(entries,
                             [](const auto& entry) { return entry.path().extension() == ".wal"; });
}

std::vector<int> ListLocalMembersWithData(const StateDirectory& state_directory,
                                          const Deployment& deployment) {
  std::vector<int> members = deployment.GetLocalEtcdMembers();
  std::erase_if(members, [&](int member) { return !HasEtcdData(state_directory, member); });
  return members;
}

std::filesystem::path GetMemberIdentityPath(const StateDirectory& state_directory, int member) {
  return state_directory.GetEtcdDirectory(member) / "identity.pem";
}

std::vector<std::string> ListMemberIps(const Deployment& deployment) {
  // etcd does not bind its connections, and a peer checks their source address against the
  // certificate. A member can move to any host.
  std::vector<std::string> ips{deployment.GetLocalIp()};
  for (const std::string& host_ip : deployment.host_ips) {
    const std::string source_ip = host_ip.empty() ? "" : FindSourceIp(host_ip);
    if (!source_ip.empty() && std::ranges::count(ips, source_ip) == 0) ips.push_back(source_ip);
  }
  return ips;
}

std::vector<std::string> WriteMemberIdentity(const StateDirectory& state_directory,
                                             const Deployment& deployment, int member) {
  std::vector<std::string> ips = ListMemberIps(deployment);
  WritePrivateFile(GetMemberIdentityPath(state_directory, member),
                   IssueMemberCertificate(state_directory.GetCredentialsDirectory(), ips,
                                          deployment.GetDnsName(deployment.local_host_index)),
                   Durability::kCached);
  return ips;
}

EtcdConnection ConnectToPeer(const StateDirectory& state_directory, const Deployment& deployment,
                             int member, int peer) {
  return {deployment.GetEtcdPeerAddress(peer), state_directory.GetCredentialsDirectory(),
          EtcdConnection::kTransferTimeout, GetMemberIdentityPath(state_directory, member)};
}

std::map<int, json> QueryPeers(const StateDirectory& state_directory, const Deployment& deployment,
                               int member, const std::string& path) {
  std::map<int, std::future<json>> requests;
  for (int peer = 0; peer < kEtcdMemberCount; ++peer) {
    if (peer == member) continue;
    requests[peer] = std::async(std::launch::async, [&, peer] {
      return ConnectToPeer(state_directory, deployment, member, peer).Get(path);
    });
  }
  std::map<int, json> responses;
  for (auto& [peer, request] : requests) {
    try {
      responses[peer] = request.get();
    } catch (const IoError&) {
      // The peer is down, or does not serve `path` yet.
    }
  }
  return responses;
}

PeerMemberLists ReadPeerMemberLists(const StateDirectory& state_directory,
                                    const Deployment& deployment, int member) {
  PeerMemberLists lists;
  for (const auto& [peer, members] : QueryPeers(state_directory, deployment, member, "/members"))
    lists[peer] = ParseMembers(members, deployment);
  return lists;
}

std::string ReadPeerClusterId(const StateDirectory& state_directory, const Deployment& deployment,
                              int member, int peer) {
  const std::string hexadecimal_id = ConnectToPeer(state_directory, deployment, member, peer)
                                         .ReadResponseHeader("/members", "X-Etcd-Cluster-ID");
  return std::to_string(std::strtoull(hexadecimal_id.c_str(), nullptr, 16));
}

std::vector<EtcdMemberEntry> ListEtcdMembers(EtcdGateway& gateway, const Deployment& deployment) {
  return ParseMembers(gateway.Post("/v3/cluster/member/list", json::object()).at("members"),
                      deployment);
}

std::optional<EtcdMemberEntry> FindEtcdMember(const std::vector<EtcdMemberEntry>& entries,
                                              int member) {
  const auto found = std::ranges::find(entries, member, &EtcdMemberEntry::member);
  return found == entries.end() ? std::nullopt : std::optional(*found);
}

std::string MakePeerUrl(const StateDirectory& state_directory, const Deployment& deployment,
                        int member) {
  const TcpAddress address = deployment.GetEtcdPeerAddress(member);
  const std::string dns_name = deployment.GetDnsName(deployment.etcd_host_indexes.at(member));
  const bool uses_name =
      !dns_name.empty() && HasAuthorityKey(state_directory.GetCredentialsDirectory());
  return "https://" + (uses_name ? TcpAddress{dns_name, address.port} : address).ToString();
}

std::vector<EtcdMemberEntry> ReplaceEtcdMemberEntry(const StateDirectory& state_directory,
                                                    const Deployment& deployment, int member,
                                                    EtcdGateway& gateway) {
  const std::string peer_url = MakePeerUrl(state_directory, deployment, member);
  if (const auto entry = FindEtcdMember(ListEtcdMembers(gateway, deployment), member)) {
    gateway.Post("/v3/cluster/member/remove", {{"ID", entry->id}});
  }
  return ParseMembers(
      gateway.Post("/v3/cluster/member/add", {{"peerURLs", {peer_url}}}).at("members"), deployment);
}

void UpdatePeerUrls(const StateDirectory& state_directory, const Deployment& deployment,
                    EtcdGateway& gateway) {
  for (const int member : ListLocalMembersWithData(state_directory, deployment)) {
    const std::string peer_url = MakePeerUrl(state_directory, deployment, member);
    const auto entry = FindEtcdMember(ListEtcdMembers(gateway, deployment), member);
    if (!entry || entry->peer_url == peer_url) continue;
    // The peers accept the member at that URL only if its certificate has the name.
    WriteMemberIdentity(state_directory, deployment, member);
    gateway.Post("/v3/cluster/member/update", {{"ID", entry->id}, {"peerURLs", {peer_url}}});
  }
}

}  // namespace hulmesh
