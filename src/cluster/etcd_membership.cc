#include "cluster/etcd_membership.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "deployment/credentials.h"

namespace hulmesh {
namespace {

using nlohmann::json;

// The port identifies a member, since its address can change and it has no name until it joins.
std::vector<EtcdMemberEntry> ParseMembers(const json& response, const Deployment& deployment) {
  std::vector<EtcdMemberEntry> entries;
  for (const json& entry : response.at("members")) {
    const std::string url = entry.at("peerURLs").at(0);
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      if (!url.ends_with(fmt::format(":{}", deployment.GetEtcdPeerAddress(member).port))) continue;
      entries.push_back({member, entry.at("ID"), url, entry.contains("clientURLs")});
    }
  }
  return entries;
}

}  // namespace

std::vector<EtcdMemberEntry> ListEtcdMembers(EtcdGateway& gateway, const Deployment& deployment) {
  return ParseMembers(gateway.Post("/v3/cluster/member/list", json::object()), deployment);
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
  return fmt::format("https://{}:{}", uses_name ? dns_name : address.ip, address.port);
}

std::vector<EtcdMemberEntry> ReplaceEtcdMemberEntry(const StateDirectory& state_directory,
                                                    const Deployment& deployment, int member,
                                                    EtcdGateway& gateway) {
  const std::string peer_url = MakePeerUrl(state_directory, deployment, member);
  if (const auto entry = FindEtcdMember(ListEtcdMembers(gateway, deployment), member)) {
    gateway.Post("/v3/cluster/member/remove", {{"ID", entry->id}});
  }
  return ParseMembers(gateway.Post("/v3/cluster/member/add", {{"peerURLs", {peer_url}}}),
                      deployment);
}

void UpdatePeerUrl(const StateDirectory& state_directory, const Deployment& deployment, int member,
                   EtcdGateway& gateway) {
  const std::string peer_url = MakePeerUrl(state_directory, deployment, member);
  const auto entry = FindEtcdMember(ListEtcdMembers(gateway, deployment), member);
  if (!entry || entry->peer_url == peer_url) return;
  gateway.Post("/v3/cluster/member/update", {{"ID", entry->id}, {"peerURLs", {peer_url}}});
}

}  // namespace hulmesh
