#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/etcd_messages.h"

// The messages of etcd's gRPC interface that the nodes use. The decoders throw CorruptData.
namespace hulmesh {

inline constexpr std::string_view kEtcdKeyPrefix = "hulmesh/";
inline constexpr std::string_view kEtcdTransactionMethod = "/etcdserverpb.KV/Txn";
inline constexpr std::string_view kEtcdHashMethod = "/etcdserverpb.Maintenance/HashKV";
// The requests of these two are the empty message.
inline constexpr std::string_view kEtcdStatusMethod = "/etcdserverpb.Maintenance/Status";
inline constexpr std::string_view kEtcdMemberListMethod = "/etcdserverpb.Cluster/MemberList";

inline constexpr const char* kAbsentKey = "absent";  // Never written.

// The keys of deployment_records.h. Each write of one also writes kDeploymentVersionKey.
inline constexpr const char* kDeploymentPrefix = "deployment/";
inline constexpr const char* kDeploymentVersionKey = "deployment/version";

// Extends a transaction's condition, and reads the deployment's records if that fails.
struct RecordCheck {
  std::int64_t version = 0;  // The required number of writes of kDeploymentVersionKey.
  bool always_reads_records = false;
};

struct EtcdTransactionResult {
  EtcdResponse response;  // Without `request_id`.
  std::uint64_t raft_term = 0;
  std::vector<KeyValue> records;            // Those that a RecordCheck has read.
  std::vector<KeyValue> inspected_entries;  // With their full keys; for IsEntryCorrupt only.
  std::int64_t record_version = 0;
  std::uint64_t revision = 0;  // The member's latest.
  std::uint64_t member_id = 0;
};

struct EtcdHash {
  std::uint64_t hash = 0;
  std::uint64_t latest_revision = 0;
  std::uint64_t compacted_revision = 0;
};

struct EtcdMemberStatus {
  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  // 0 if the member knows none.
  std::uint64_t raft_term = 0;
  std::uint64_t committed_index = 0;
  std::uint64_t applied_index = 0;
  std::string version;

  [[nodiscard]] bool IsLeader() const { return leader_id == member_id; }
};

// Returns the ranges of full keys outside the directories of Hulmesh, such as `log/`. They have the
// few single keys, and any key whose name has become corrupt before its number. Such a key looks
// absent or outdated under its own name, so each read inspects these ranges too.
[[nodiscard]] const std::vector<KeyRange>& GetInspectedRanges();

// The keys that a RecordCheck reads.
[[nodiscard]] KeyRange MakeRecordRange();

[[nodiscard]] std::string EncodeEtcdTransaction(const EtcdRequest& request,
                                                const std::optional<RecordCheck>& record_check);
// A transaction that reads the values at `revision`, or the latest if that is 0, and inspects
// GetInspectedRanges.
[[nodiscard]] std::string EncodeEtcdRead(const std::vector<KeyRange>& reads,
                                         std::uint64_t revision);
// A transaction that inspects up to `limit` entries of one member, from the full key `begin` on.
[[nodiscard]] std::string EncodeEtcdInspection(const std::string& begin, std::uint32_t limit);
[[nodiscard]] std::string EncodeEtcdDeletion(const std::string& full_key);
// Requests the hash of all keys and values up to `revision`, or up to the latest if that is 0.
[[nodiscard]] std::string EncodeEtcdHashRequest(std::uint64_t revision);
// Returns Raft's MsgTimeoutNow for the member that has reported `receiver`, in that term.
[[nodiscard]] std::string EncodeRaftTimeoutNow(std::uint64_t sender_id,
                                               const EtcdMemberStatus& receiver);
[[nodiscard]] EtcdHash DecodeEtcdHash(std::string_view message);
// Returns each member's client URL, which is empty until the member has joined.
[[nodiscard]] std::vector<std::string> DecodeEtcdClientUrls(std::string_view message);
[[nodiscard]] EtcdTransactionResult DecodeEtcdTransactionResult(std::string_view message);
[[nodiscard]] EtcdMemberStatus DecodeEtcdMemberStatus(std::string_view message);

}  // namespace hulmesh
