#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "operations/etcd/etcd_membership.h"

namespace httplib {
class SSLServer;
}

// etcd derives the ids of a new cluster and of its members from their URLs and a token. The token
// is random, so no two clusters share an id, and a member that has lost its disk cannot get its old
// one. Two members agree on a token only while all three have never run and may create a cluster,
// so none is created while any member has data. The third takes its id from their quorum.
namespace hulmesh {

// The content of the file that marks a member which has never run.
struct NewMemberRecord {
  std::string token;           // Empty until the member has drawn or received one.
  std::optional<int> partner;  // If set, the member has drawn `token` for that one.

  [[nodiscard]] static NewMemberRecord Load(const std::filesystem::path& path);
  void Save(const std::filesystem::path& path) const;
};

[[nodiscard]] std::string DrawClusterToken();

// Listens, with etcd's mutual TLS, on the peer port of a new member that may create a cluster. It
// gives a token to the first higher member that asks, and asks the lower ones once both others
// listen in this way. A member pairs only once.
//
// The receiver of a token starts etcd first. Until the giver has seen that, it answers a repeated
// request, and can still join another pair's cluster, so a crash or a lost answer strands no
// member.
class EtcdPairing {
 public:
  // The member's identity must exist. Throws IoError if the port is in use.
  EtcdPairing(const StateDirectory& state_directory, const Deployment& deployment, int member,
              std::filesystem::path record_path);
  ~EtcdPairing();

  // The library closes the port for good if `accept` fails, so the caller then makes a new object.
  [[nodiscard]] bool IsListening() const { return !has_ended_; }
  [[nodiscard]] bool HasPartner();
  // Returns a member that is down, has data, or has not been allowed to create a cluster.
  [[nodiscard]] std::optional<int> FindUnreadyPeer(const Deployment& deployment) const;
  // Returns the token once the member may start with it. `lists` is from ReadPeerMemberLists.
  [[nodiscard]] std::optional<std::string> TryPair(const Deployment& deployment,
                                                   const PeerMemberLists& lists);

 private:
  // Returns an empty string if the member has paired with another one.
  std::string GiveToken(int peer);

  const StateDirectory& state_directory_;
  const int member_;
  const std::filesystem::path record_path_;
  std::mutex mutex_;
  NewMemberRecord record_;
  std::unique_ptr<httplib::SSLServer> server_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace hulmesh
