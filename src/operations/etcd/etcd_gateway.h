#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_connection.h"

namespace hulmesh {

// Blocking requests to whichever member answers, for the operator's changes. The methods throw
// IoError if none does. The process must ignore SIGPIPE. Not thread-safe.
class EtcdGateway {
 public:
  struct Entry {
    std::string value;
    std::string revision = "0";  // Of the key's latest change, in decimal; 0 if it is absent.
    bool is_corrupt = false;     // Then `value` is empty.

    bool operator==(const Entry&) const = default;
  };
  struct Condition {
    std::string key;
    std::string revision;
  };

  // `timeout` applies to each address.
  EtcdGateway(std::vector<TcpAddress> addresses, std::filesystem::path credentials_directory,
              std::chrono::milliseconds timeout = std::chrono::seconds(1));

  // Repeats the request on the next address after a failure, so it may apply several times.
  nlohmann::json Post(const std::string& path, const nlohmann::json& body);
  // Returns the keys that start with `prefix`, which is not empty.
  [[nodiscard]] std::map<std::string, Entry> ReadKeys(const std::string& prefix);
  // The same for values of EncodeJsonRecord. Two members must return the same records, unless only
  // one with valid checksums answers: a host may know no other member's address. If all have a
  // corrupt value, it returns the last answer, with Entry::is_corrupt set.
  [[nodiscard]] std::map<std::string, Entry> ReadRecords(const std::string& prefix);
  // Returns a message about the latest corrupt record that was read, or an empty string.
  [[nodiscard]] const std::string& GetCorruptionWarning() const { return corruption_warning_; }
  // Writes `values` and deletes `deleted_keys`, or does nothing. Returns false if the condition's
  // key has another revision.
  bool WriteKeys(const std::map<std::string, std::string>& values,
                 const std::optional<Condition>& condition = {},
                 const std::vector<std::string>& deleted_keys = {});
  // Returns etcd's id, in decimal, of the cluster that answered the latest ReadKeys.
  [[nodiscard]] const std::string& GetClusterId() const { return cluster_id_; }
  [[nodiscard]] const std::filesystem::path& GetCredentialsDirectory() const {
    return credentials_directory_;
  }

 private:
  void SelectNextAddress();
  // Returns whether no value is corrupt.
  bool MarkCorruptRecords(std::map<std::string, Entry>& entries);

  std::vector<TcpAddress> addresses_;  // The first gets the next request.
  std::filesystem::path credentials_directory_;
  std::chrono::milliseconds timeout_;
  std::map<std::string, EtcdConnection> connections_;  // By address. A new one takes 2 round trips.
  std::string cluster_id_;
  std::string member_id_;  // That has answered the latest ReadKeys.
  std::string corruption_warning_;
};

// Throws CorruptData if the member's own head of the decision log is corrupt, so that it applies no
// later write of the log, or if it is marked with MakeCorruptMemberKey.
void VerifyMemberData(EtcdConnection& connection, const std::string& member_id);

// Returns the members' client addresses, and then the other members' ports on their hosts, because
// a host file says which hosts have a member, but after a move not which one.
[[nodiscard]] std::vector<TcpAddress> ListEtcdAddresses(const Deployment& deployment);

}  // namespace hulmesh
