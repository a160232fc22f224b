#include "operations/cluster/etcd_pairing.h"

#include <httplib.h>
#include <openssl/sha.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/check.h"
#include "io/files.h"
#include "operations/deployment/credentials.h"

namespace hulmesh {
namespace {

constexpr int kServerThreadCount = 4;
constexpr const char* kReadinessPath = "/hulmesh/may_create";

std::string MakeTokenPath(int member) { return fmt::format("/hulmesh/token/{}", member); }

// Returns the id, in decimal, that etcd gives a member of a new cluster.
std::string ComputeMemberId(const std::string& peer_url, const std::string& token) {
  const std::string text = peer_url + token;
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::uint64_t id = 0;
  for (std::size_t index = 0; index < sizeof(id); ++index) id = (id << 8U) | digest[index];
  return std::to_string(id);
}

}  // namespace

NewMemberRecord NewMemberRecord::Load(const std::filesystem::path& path) {
  std::istringstream words(ReadWholeFile(path));
  NewMemberRecord record;
  if (int partner = 0; words >> record.token >> partner) record.partner = partner;
  return record;
}

void NewMemberRecord::Save(const std::filesystem::path& path) const {
  WritePrivateFile(path, partner ? fmt::format("{} {}", token, *partner) : token);
}

std::string DrawClusterToken() {
  return fmt::format("{:016x}{:016x}", DrawRandomBits(), DrawRandomBits());
}

EtcdPairing::EtcdPairing(const StateDirectory& state_directory, const Deployment& deployment,
                         int member, std::filesystem::path record_path)
    : state_directory_(state_directory),
      member_(member),
      record_path_(std::move(record_path)),
      record_(NewMemberRecord::Load(record_path_)) {
  const std::filesystem::path identity_path = GetMemberIdentityPath(state_directory, member);
  server_ = std::make_unique<httplib::SSLServer>(
      identity_path.c_str(), identity_path.c_str(),
      (state_directory.GetCredentialsDirectory() / kAuthorityFileName).c_str());
  Require<IoError>(server_->is_valid(), "cannot load {}", identity_path.native());
  server_->new_task_queue = [] { return new httplib::ThreadPool(kServerThreadCount); };
  server_->set_keep_alive_max_count(1);
  server_->set_tcp_nodelay(true);
  // The library's default is SO_REUSEPORT, with which a second process could share the port.
  server_->set_socket_options([](socket_t descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server_->Get(kReadinessPath,
               [](const auto&, auto& response) { response.set_content("{}", "application/json"); });
  for (int peer = member + 1; peer < kEtcdMemberCount; ++peer) {
    server_->Post(MakeTokenPath(peer), [this, peer](const auto&, auto& response) {
      response.set_content(nlohmann::json(GiveToken(peer)).dump(), "application/json");
    });
  }
  const TcpAddress address = deployment.GetEtcdPeerAddress(member);
  Require<IoError>(server_->bind_to_port(address.ip, address.port), "cannot listen on {}",
                   address.ToString());
  thread_ = std::jthread([this] {
    server_->listen_after_bind();
    has_ended_ = true;
  });
  // Until then, `stop` has no effect.
  while (!server_->is_running() && !has_ended_) std::this_thread::yield();
}

EtcdPairing::~EtcdPairing() { server_->stop(); }

bool EtcdPairing::HasPartner() {
  const std::lock_guard lock(mutex_);
  return record_.partner.has_value();
}

std::optional<int> EtcdPairing::FindUnreadyPeer(const Deployment& deployment) const {
  const auto responses = QueryPeers(state_directory_, deployment, member_, kReadinessPath);
  for (int peer = 0; peer < kEtcdMemberCount; ++peer) {
    if (peer != member_ && !responses.contains(peer)) return peer;
  }
  return std::nullopt;
}

std::string EtcdPairing::GiveToken(int peer) {
  const std::lock_guard lock(mutex_);
  if (record_.token.empty()) {
    const NewMemberRecord record{DrawClusterToken(), peer};
    record.Save(record_path_);
    record_ = record;
  }
  return record_.partner == peer ? record_.token : "";
}

std::optional<std::string> EtcdPairing::TryPair(const Deployment& deployment,
                                                const PeerMemberLists& lists) {
  const std::lock_guard lock(mutex_);
  if (record_.partner) {
    const auto list = lists.find(*record_.partner);
    const auto entry = list == lists.end() ? std::nullopt : FindEtcdMember(list->second, member_);
    if (entry && entry->id == ComputeMemberId(entry->peer_url, record_.token)) return record_.token;
    return std::nullopt;
  }
  if (member_ == 0 || FindUnreadyPeer(deployment)) return std::nullopt;
  for (int peer = 0; peer < member_; ++peer) {
    std::string token;
    try {
      token = ConnectToPeer(state_directory_, deployment, member_, peer)
                  .Post(MakeTokenPath(member_), "{}");
    } catch (const IoError&) {
      // The peer is down, or runs etcd.
    }
    if (token.empty()) continue;
    record_.token = token;
    record_.Save(record_path_);
    return token;
  }
  return std::nullopt;
}

}  // namespace hulmesh
