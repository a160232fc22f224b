#pragma once

#include <climits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_connection.h"

namespace hulmesh {

// Blocking requests to etcd, for the operator's changes. The methods throw IoError if too few
// members answer. The process must ignore SIGPIPE. Not thread-safe.
class EtcdGateway {
 public:
  struct Entry {
    std::string value;         // Without the suffix of AppendChecksum.
    std::string stored_value;  // For a Condition. Both are empty if the key is absent.
    bool is_corrupt = false;   // In all members. Then `value` is empty.
  };
  struct Condition {
    std::string key;
    std::string stored_value;  // If empty, the key must be absent.
  };

  // `timeout` applies to each address.
  EtcdGateway(std::vector<TcpAddress> addresses, std::filesystem::path credentials_directory,
              std::chrono::milliseconds timeout = std::chrono::seconds(1));

  // Sends the request to one member. Repeats it on the next address after a failure, so it may
  // apply several times.
  nlohmann::json Post(const std::string& path, const nlohmann::json& body);
  // Returns the keys that start with `prefix`, which is not empty. As for the decision log,
  // ReadQuorum decides on the members' answers. etcd's list of members supplies further addresses.
  [[nodiscard]] std::map<std::string, Entry> ReadKeys(const std::string& prefix);
  // Returns the revision of the key's latest change, in decimal, from one member with a quorum. It
  // only tells when to call ReadKeys.
  [[nodiscard]] std::string ReadRevision(const std::string& key);
  // Returns a message about the latest corrupt member that was read, or an empty string.
  [[nodiscard]] const std::string& GetCorruptionWarning() const { return corruption_warning_; }
  // Writes `values` and deletes `deleted_keys` if the condition holds. The answer is that of one
  // member, perhaps to a repetition, so only ReadKeys tells the effect.
  void WriteKeys(const std::map<std::string, std::string>& values,
                 const std::optional<Condition>& condition = {},
                 const std::vector<std::string>& deleted_keys = {});
  // Returns etcd's id, in decimal, of the cluster that answered the latest read.
  [[nodiscard]] const std::string& GetClusterId() const { return cluster_id_; }
  [[nodiscard]] const std::filesystem::path& GetCredentialsDirectory() const {
    return credentials_directory_;
  }

 private:
  class QuorumRead;

  nlohmann::json PostToAddress(const TcpAddress& address, const std::string& path,
                               const nlohmann::json& body);
  // Tries and removes the `candidates` from the front, until one answers. That address becomes the
  // first of `addresses_`.
  nlohmann::json PostToAny(std::vector<TcpAddress>& candidates, const std::string& path,
                           const nlohmann::json& body);

  std::vector<TcpAddress> addresses_;  // In the order in which they are tried.
  std::filesystem::path credentials_directory_;
  std::chrono::milliseconds timeout_;
  std::map<std::string, EtcdConnection> connections_;  // By address. A new one takes 2 round trips.
  bool has_listed_all_members_ = false;                // Since the latest failure.
  std::string cluster_id_;
  std::string corruption_warning_;
};

// Changes no key, but passes through the Raft log. Returns the response.
nlohmann::json PostEmptyWrite(EtcdConnection& connection);

// Throws CorruptData if the member's own head of the decision log is corrupt, so that it applies no
// later write of the log, or if it is marked with MakeCorruptMemberKey.
void VerifyMemberData(EtcdConnection& connection, const std::string& member_id);

// Returns the members' client addresses, and then the other members' ports on their hosts, because
// a host file says which hosts have a member, but after a move not which one.
[[nodiscard]] std::vector<TcpAddress> ListEtcdAddresses(const Deployment& deployment);
// Returns the open client ports of etcd on the hosts to which `deployment` assigns no member:
// neither a host file nor a stopped host follows the members' moves. It probes the hosts from
// `first_host` on.
[[nodiscard]] std::vector<TcpAddress> FindMovedEtcdMembers(const Deployment& deployment,
                                                           int first_host = 0,
                                                           int max_host_count = INT_MAX);

}  // namespace hulmesh
