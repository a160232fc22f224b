#include "operations/etcd/etcd_integrity.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "io/clock.h"
#include "io/poll_set.h"
#include "io/unix_socket.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/grpc_connection.h"
#include "operations/etcd/tls_stream.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

constexpr Duration kHashTimeout = std::chrono::minutes(10);  // etcd reads its whole database.
constexpr std::uint32_t kPageEntryCount = 128;

// Hosts repair the values of these records, and a reader verifies all of their kind.
bool IsRecordKey(const std::string& full_key) {
  return std::ranges::any_of(std::array{kDeploymentPrefix, "rotation/", "settings"},
                             [&](const char* prefix) {
                               return full_key.starts_with(std::string(kEtcdKeyPrefix) + prefix);
                             });
}

std::string DescribeCorruptEntry(std::string full_key) {
  std::ranges::replace_if(
      full_key, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  if (full_key.starts_with(kEtcdKeyPrefix)) full_key.erase(0, kEtcdKeyPrefix.size());
  return fmt::format("its value of key={} is corrupt", full_key);
}

// Blocking gRPC calls. The JSON gateway of etcd 3.4 has one path for both Hash and HashKV.
class MemberConnection {
 public:
  MemberConnection(const StateDirectory& state_directory, const TcpAddress& address)
      : connection_(std::make_unique<TlsStream>(address, state_directory.GetCredentialsDirectory()),
                    address.ToString()) {}
  explicit MemberConnection(FileDescriptor unix_socket)
      : connection_(std::make_unique<PlainStream>(std::move(unix_socket)), "localhost") {}

  std::string CallMethod(std::string_view method, std::string_view message,
                         Duration timeout = EtcdConnection::kTransferTimeout) {
    const Time deadline = ReadClock() + timeout;
    connection_.QueueCall(0, method, message);
    while (true) {
      connection_.Receive();
      for (GrpcConnection::Response& response : connection_.TakeResponses()) {
        Require<IoError>(response.error.empty(), "{}", response.error);
        return std::move(response.message);
      }
      // The requests are too small to fill the socket, but a new one connects in the background.
      const bool is_connecting = !std::exchange(has_connected_, true);
      pollfd entry{.fd = connection_.GetDescriptor().Get(),
                   .events = static_cast<std::int16_t>(is_connecting ? POLLOUT : POLLIN)};
      Require<IoError>(PollDescriptors({&entry, 1}, deadline), "{} has timed out", method);
    }
  }

  // Passes through the Raft log, so the member has applied all earlier writes.
  EtcdTransactionResult RunRequest(const EtcdRequest& request = {}) {
    return DecodeEtcdTransactionResult(
        CallMethod(kEtcdTransactionMethod, EncodeEtcdTransaction(request, {})));
  }

  // Returns full keys.
  std::vector<std::string> ListCorruptKeys() {
    std::vector<std::string> keys;
    for (std::string begin(1, '\0');;) {
      const EtcdTransactionResult page = DecodeEtcdTransactionResult(CallMethod(
          kEtcdTransactionMethod, EncodeEtcdInspection(begin, kPageEntryCount), kHashTimeout));
      for (const auto& [key, value] : page.inspected_entries) {
        if (!IsRecordKey(key) && IsEntryCorrupt(key, value)) keys.push_back(key);
      }
      if (page.inspected_entries.size() < kPageEntryCount) return keys;
      begin = page.inspected_entries.back().key + '\0';
    }
  }

  // etcd refuses a compacted revision, even the latest, as in an idle cluster.
  EtcdHash ComputeHash(std::uint64_t revision) {
    const auto request_hash = [&](std::uint64_t requested_revision) {
      return DecodeEtcdHash(
          CallMethod(kEtcdHashMethod, EncodeEtcdHashRequest(requested_revision), kHashTimeout));
    };
    try {
      return request_hash(revision);
    } catch (const IoError&) {
      if (RunRequest().revision != revision) throw;
    }
    const EtcdHash hash = request_hash(0);
    Require<IoError>(hash.latest_revision == revision, "revision={} is compacted", revision);
    return hash;
  }

 private:
  GrpcConnection connection_;
  bool has_connected_ = false;
};

class MemberComparison {
 public:
  explicit MemberComparison(const StateDirectory& state_directory)
      : state_directory_(state_directory), deployment_(LoadDeployment(state_directory)) {}

  [[nodiscard]] MemberConnection Connect(int member) const {
    return {state_directory_, deployment_.GetEtcdClientAddress(member)};
  }

  // Returns those that answer, with the leader last, whose hash would delay the writes.
  [[nodiscard]] std::vector<int> ListPeers(int member) const {
    std::vector<int> peers;
    for (int peer = 0; peer < kEtcdMemberCount; ++peer) {
      if (peer == member) continue;
      try {
        const bool is_leader =
            DecodeEtcdMemberStatus(Connect(peer).CallMethod(kEtcdStatusMethod, "")).IsLeader();
        peers.insert(is_leader ? peers.end() : peers.begin(), peer);
      } catch (const IoError&) {
        // The caller needs both peers only after a mismatch.
      }
    }
    return peers;
  }

  [[nodiscard]] bool AreEqual(int first_member, int second_member) const {
    MemberConnection first = Connect(first_member);
    MemberConnection second = Connect(second_member);
    // A member whose comparisons have had other results counts other revisions.
    const std::array revisions{first.RunRequest().revision, second.RunRequest().revision,
                               first.RunRequest().revision};
    if (!std::ranges::is_sorted(revisions)) return false;
    const EtcdHash first_hash = first.ComputeHash(revisions[1]);
    const EtcdHash second_hash = second.ComputeHash(revisions[1]);
    Require<IoError>(first_hash.compacted_revision == second_hash.compacted_revision,
                     "a compaction came between the hashes");
    return first_hash.hash == second_hash.hash;
  }

  void ReportCorruptMember(int member, std::string_view reason = kEtcdDivergenceReason) const {
    MemberConnection connection = Connect(member);
    connection.RunRequest(MakeCorruptMemberReport(connection.RunRequest().member_id));
    spdlog::error("etcd member {}: {}; {}", member, reason,
                  DescribeEtcdRepair(deployment_, member));
  }

  // Returns whether the member has a wrong checksum.
  [[nodiscard]] bool ReportCorruptKeys(int member) const {
    const std::vector<std::string> keys = Connect(member).ListCorruptKeys();
    if (!keys.empty()) ReportCorruptMember(member, DescribeCorruptEntry(keys.front()));
    return !keys.empty();
  }

 private:
  const StateDirectory& state_directory_;
  const Deployment deployment_;
};

}  // namespace

std::string DescribeEtcdRepair(const Deployment& deployment, int member) {
  return fmt::format(
      "while both other members are healthy, run `rm -r etcd/{}/data/member && hulmesh up "
      "--state-dir .` in the state directory of host {}",
      member, deployment.GetHostName(deployment.etcd_host_indexes.at(member)));
}

std::string MakeCorruptMemberKey(std::string_view member_id) {
  return fmt::format("corrupt/{}", member_id);
}

EtcdRequest MakeCorruptMemberReport(std::uint64_t member_id) {
  return {.puts = {{MakeCorruptMemberKey(std::to_string(member_id)), {}}}};
}

KeyRange MakeCorruptMemberRange() {
  return {MakeCorruptMemberKey("0"), MakeCorruptMemberKey(":")};  // ':' follows '9'.
}

std::optional<CorruptionEvidence> TakeCorruptionEvidence(EtcdTransactionResult& result) {
  std::vector<KeyValue>& values = result.response.values;
  const bool is_marked =
      std::ranges::count(values, MakeCorruptMemberKey(std::to_string(result.member_id)),
                         &KeyValue::key) > 0;
  std::erase_if(values, [](const KeyValue& entry) {
    return entry.key.starts_with(MakeCorruptMemberKey(""));
  });
  for (const auto& [key, value] : result.inspected_entries) {
    if (!IsRecordKey(key) && IsEntryCorrupt(key, value))
      return CorruptionEvidence{DescribeCorruptEntry(key), is_marked};
  }
  if (!is_marked) return std::nullopt;
  return CorruptionEvidence{std::string(kEtcdDivergenceReason), true};
}

void DeleteCorruptEntries(const StateDirectory& state_directory, int member) {
  MemberConnection connection(ConnectToUnixSocket(state_directory.GetEtcdSocketPath(member)));
  for (const std::string& key : connection.ListCorruptKeys())
    connection.CallMethod(kEtcdTransactionMethod, EncodeEtcdDeletion(key));
  connection.RunRequest({.deletions = {MakeCorruptMemberRange()}});
}

void VerifyEtcdDatabase(const StateDirectory& state_directory, int member) {
  const MemberComparison comparison(state_directory);
  if (comparison.ReportCorruptKeys(member)) return;
  MemberConnection connection = comparison.Connect(member);
  const std::string key = MakeCorruptMemberKey(std::to_string(connection.RunRequest().member_id));
  const std::vector<int> peers = comparison.ListPeers(member);
  Require<IoError>(!peers.empty(), "no other etcd member answers");
  if (comparison.AreEqual(member, peers[0])) {
    // A compaction may have removed the corrupt revision, or `recover` has made this the original.
    connection.RunRequest({.deletions = {{key}}});
    return;
  }
  // Two members agree on corrupt data if one has sent the other a snapshot.
  if (std::ranges::count_if(peers, [&](int peer) { return comparison.ReportCorruptKeys(peer); }) >
      0)
    return;
  Require<CorruptData>(peers.size() > 1,
                       "etcd members {} and {} differ; start the third to find the corrupt one",
                       member, peers[0]);
  if (comparison.AreEqual(peers[0], peers[1])) return comparison.ReportCorruptMember(member);
  Require<CorruptData>(comparison.AreEqual(member, peers[1]), "all etcd members differ");
  comparison.ReportCorruptMember(peers[0]);
}

}  // namespace hulmesh
