#include "operations/etcd/etcd_protobuf.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/check.h"

namespace hulmesh {
namespace {

using protozero::pbf_reader;
using protozero::pbf_tag_type;
using protozero::pbf_wire_type;
using protozero::pbf_writer;

// The lowest key, and as the end of a range, no limit.
constexpr std::string_view kUnboundedKey("\0", 1);

// Field numbers and enum values from rpc.proto and kv.proto of etcd's API version 3.
enum TxnRequestField : std::uint8_t { kTxnCompare = 1, kTxnSuccess = 2, kTxnFailure = 3 };
enum CompareField : std::uint8_t {
  kCompareTarget = 2,
  kCompareKey = 3,
  kCompareVersion = 4,
  kCompareCreateRevision = 5,
  kCompareValue = 7,
};
enum CompareTarget : std::uint8_t {
  kTargetVersion = 0,
  kTargetCreateRevision = 1,
  kTargetValue = 3
};
// Of RequestOp and ResponseOp.
enum OperationField : std::uint8_t {
  kOperationRange = 1,
  kOperationPut = 2,
  kOperationDelete = 3,
  kOperationTransaction = 4
};
enum PutField : std::uint8_t { kPutKey = 1, kPutValue = 2 };
// Of RangeRequest and, up to the end, of DeleteRangeRequest.
enum RangeField : std::uint8_t {
  kRangeKey = 1,
  kRangeEnd = 2,
  kRangeLimit = 3,
  kRangeRevision = 4
};
enum HashRequestField : std::uint8_t { kHashRevision = 1 };
enum ResponseField : std::uint8_t {
  kResponseHeader = 1,
  kTxnSucceeded = 2,
  kTxnResponses = 3,
  kRangeEntries = 2,
  kStatusVersion = 2,
  kStatusLeader = 4,
  kStatusCommittedIndex = 5,
  kStatusAppliedIndex = 7,
  kHashValue = 2,
  kHashCompactedRevision = 3,
  kListMembers = 2,
};
enum MemberField : std::uint8_t { kMemberClientUrls = 4 };
enum HeaderField : std::uint8_t {
  kHeaderClusterId = 1,
  kHeaderMemberId = 2,
  kHeaderRevision = 3,
  kHeaderRaftTerm = 4
};
enum KeyValueField : std::uint8_t { kEntryKey = 1, kEntryVersion = 4, kEntryValue = 5 };
// From raft.proto.
enum RaftMessageField : std::uint8_t { kRaftType = 1, kRaftTo = 2, kRaftFrom = 3, kRaftTerm = 4 };
constexpr int kRaftTimeoutNow = 14;

void WriteKey(pbf_writer& message, pbf_tag_type field, const std::string& key) {
  message.add_bytes(field, std::string(kEtcdKeyPrefix) + key);
}

void WriteValue(pbf_writer& message, pbf_tag_type field, const Bytes& value) {
  message.add_bytes(field, reinterpret_cast<const char*>(value.data()), value.size());
}

void WriteRange(pbf_writer& transaction, TxnRequestField branch, OperationField kind,
                const KeyRange& range, std::uint64_t revision = 0) {
  pbf_writer operation(transaction, branch);
  pbf_writer request(operation, kind);
  WriteKey(request, kRangeKey, range.begin);
  if (!range.end.empty()) WriteKey(request, kRangeEnd, range.end);
  if (kind == kOperationRange && range.limit != 0) request.add_int64(kRangeLimit, range.limit);
  if (revision != 0) request.add_uint64(kRangeRevision, revision);
}

// Before 3.4.42, etcd can answer a read-only transaction with stale values after a pause or a
// change of the leader. A deletion sends it through the Raft log, and is allowed during an alarm
// NOSPACE.
void WriteEmptyDeletion(pbf_writer& transaction) {
  WriteRange(transaction, kTxnSuccess, kOperationDelete, {kAbsentKey});
}

// The ranges have full keys. The nested transaction keeps their entries apart from those of reads.
void WriteInspection(pbf_writer& transaction, const std::vector<KeyRange>& ranges,
                     std::uint64_t revision) {
  pbf_writer outer_operation(transaction, kTxnSuccess);
  pbf_writer nested(outer_operation, kOperationTransaction);
  for (const KeyRange& range : ranges) {
    pbf_writer operation(nested, kTxnSuccess);
    pbf_writer request(operation, kOperationRange);
    request.add_bytes(kRangeKey, range.begin);
    request.add_bytes(kRangeEnd, range.end);
    if (range.limit != 0) request.add_int64(kRangeLimit, range.limit);
    if (revision != 0) request.add_uint64(kRangeRevision, revision);
  }
}

// The comparison is for equality by default.
void WriteCondition(pbf_writer& transaction, const KeyValue& condition) {
  pbf_writer compare(transaction, kTxnCompare);
  WriteKey(compare, kCompareKey, condition.key);
  if (condition.value.empty()) {
    compare.add_enum(kCompareTarget, kTargetCreateRevision);
    compare.add_int64(kCompareCreateRevision, 0);
  } else {
    compare.add_enum(kCompareTarget, kTargetValue);
    WriteValue(compare, kCompareValue, condition.value);
  }
}

void WriteRecordCheck(pbf_writer& transaction, const RecordCheck& check, bool has_condition) {
  if (has_condition) {
    pbf_writer compare(transaction, kTxnCompare);
    WriteKey(compare, kCompareKey, kDeploymentVersionKey);
    compare.add_enum(kCompareTarget, kTargetVersion);
    compare.add_int64(kCompareVersion, check.version);
  }
  const KeyRange records = MakeRecordRange();
  WriteRange(transaction, kTxnFailure, kOperationRange, records);
  if (check.always_reads_records) WriteRange(transaction, kTxnSuccess, kOperationRange, records);
}

// Returns `read` of each occurrence of `field` in `message`.
template <typename Read>
auto ReadField(std::string_view message, pbf_tag_type field, pbf_wire_type type, Read read) {
  std::vector<std::invoke_result_t<Read, pbf_reader&>> values;
  try {
    for (pbf_reader reader(message.data(), message.size()); reader.next(field, type);) {
      values.push_back(read(reader));
    }
  } catch (const protozero::exception& error) {
    throw CorruptData(fmt::format("the response is not valid protobuf: {}", error.what()));
  }
  return values;
}

std::vector<std::string_view> ReadStrings(std::string_view message, pbf_tag_type field) {
  return ReadField(message, field, pbf_wire_type::length_delimited, [](pbf_reader& reader) {
    const protozero::data_view view = reader.get_view();
    return std::string_view(view.data(), view.size());
  });
}

// An absent field is empty or 0.
std::string_view ReadString(std::string_view message, pbf_tag_type field) {
  const auto values = ReadStrings(message, field);
  return values.empty() ? std::string_view() : values.back();
}

std::uint64_t ReadInteger(std::string_view message, pbf_tag_type field) {
  const auto values = ReadField(message, field, pbf_wire_type::varint,
                                [](pbf_reader& reader) { return reader.get_uint64(); });
  return values.empty() ? 0 : values.back();
}

std::string_view ReadHeader(std::string_view response) {
  const std::string_view header = ReadString(response, kResponseHeader);
  Require<CorruptData>(!header.empty(), "the response has no header");
  return header;
}

}  // namespace

const std::vector<KeyRange>& GetInspectedRanges() {
  static const std::vector<KeyRange> ranges = [] {
    std::vector<KeyRange> result{{std::string(kUnboundedKey)}};
    for (const char* name : {"archive", "corrupt", "deployment", "events", "index", "log", "missed",
                             "outcome", "rotation", "slow", "snapshot", "summary"}) {
      result.back().end = fmt::format("{}{}/", kEtcdKeyPrefix, name);
      result.push_back({fmt::format("{}{}0", kEtcdKeyPrefix, name)});  // '0' follows '/'.
    }
    result.back().end = std::string(kUnboundedKey);
    return result;
  }();
  return ranges;
}

KeyRange MakeRecordRange() {
  KeyRange range{kDeploymentPrefix, kDeploymentPrefix};
  ++range.end.back();
  return range;
}

std::string EncodeEtcdTransaction(const EtcdRequest& request,
                                  const std::optional<RecordCheck>& record_check) {
  std::string message;
  pbf_writer transaction(message);
  if (request.condition) WriteCondition(transaction, *request.condition);
  if (record_check) WriteRecordCheck(transaction, *record_check, request.condition.has_value());
  for (const KeyValue& entry : request.puts) {
    pbf_writer operation(transaction, kTxnSuccess);
    pbf_writer put(operation, kOperationPut);
    WriteKey(put, kPutKey, entry.key);
    WriteValue(put, kPutValue, entry.value);
  }
  for (const KeyRange& range : request.deletions) {
    WriteRange(transaction, kTxnSuccess, kOperationDelete, range);
  }
  if (request.puts.empty() && request.deletions.empty()) WriteEmptyDeletion(transaction);
  for (const KeyRange& range : request.reads) {
    WriteRange(transaction, kTxnSuccess, kOperationRange, range);
    WriteRange(transaction, kTxnFailure, kOperationRange, range);
  }
  return message;
}

std::string EncodeEtcdRead(const std::vector<KeyRange>& reads, std::uint64_t revision) {
  std::string message;
  pbf_writer transaction(message);
  WriteEmptyDeletion(transaction);
  for (const KeyRange& range : reads) {
    WriteRange(transaction, kTxnSuccess, kOperationRange, range, revision);
  }
  WriteInspection(transaction, GetInspectedRanges(), revision);
  return message;
}

std::string EncodeEtcdInspection(const std::string& begin, std::uint32_t limit) {
  std::string message;
  pbf_writer transaction(message);
  WriteInspection(transaction, {{begin, std::string(kUnboundedKey), limit}}, /*revision=*/0);
  return message;
}

std::string EncodeEtcdDeletion(const std::string& full_key) {
  std::string message;
  pbf_writer transaction(message);
  {
    pbf_writer operation(transaction, kTxnSuccess);
    pbf_writer(operation, kOperationDelete).add_bytes(kRangeKey, full_key);
  }
  return message;
}

std::string EncodeEtcdHashRequest(std::uint64_t revision) {
  std::string message;
  pbf_writer(message).add_uint64(kHashRevision, revision);
  return message;
}

EtcdHash DecodeEtcdHash(std::string_view message) {
  return {.hash = ReadInteger(message, kHashValue),
          .latest_revision = ReadInteger(ReadHeader(message), kHeaderRevision),
          .compacted_revision = ReadInteger(message, kHashCompactedRevision)};
}

std::vector<std::string> DecodeEtcdClientUrls(std::string_view message) {
  std::vector<std::string> urls;
  for (const std::string_view member : ReadStrings(message, kListMembers))
    urls.emplace_back(ReadString(member, kMemberClientUrls));
  return urls;
}

EtcdTransactionResult DecodeEtcdTransactionResult(std::string_view message) {
  const std::string_view header = ReadHeader(message);
  EtcdTransactionResult result{.raft_term = ReadInteger(header, kHeaderRaftTerm),
                               .revision = ReadInteger(header, kHeaderRevision),
                               .member_id = ReadInteger(header, kHeaderMemberId)};
  result.response.status = ReadInteger(message, kTxnSucceeded) != 0 ? EtcdStatus::kApplied
                                                                    : EtcdStatus::kConditionFailed;
  for (const std::string_view operation : ReadStrings(message, kTxnResponses)) {
    for (const auto nested :
         ReadStrings(ReadString(operation, kOperationTransaction), kTxnResponses)) {
      for (const auto entry : ReadStrings(ReadString(nested, kOperationRange), kRangeEntries)) {
        const std::string_view value = ReadString(entry, kEntryValue);
        result.inspected_entries.push_back(
            {std::string(ReadString(entry, kEntryKey)), Bytes(value.begin(), value.end())});
      }
    }
    for (const auto entry : ReadStrings(ReadString(operation, kOperationRange), kRangeEntries)) {
      const std::string_view key = ReadString(entry, kEntryKey);
      const std::string_view value = ReadString(entry, kEntryValue);
      Require<CorruptData>(key.starts_with(kEtcdKeyPrefix),
                           "the response has a key without prefix={}", kEtcdKeyPrefix);
      const std::string name(key.substr(kEtcdKeyPrefix.size()));
      if (name == kDeploymentVersionKey)
        result.record_version = static_cast<std::int64_t>(ReadInteger(entry, kEntryVersion));
      (name.starts_with(kDeploymentPrefix) ? result.records : result.response.values)
          .push_back({name, Bytes(value.begin(), value.end())});
    }
  }
  return result;
}

EtcdMemberStatus DecodeEtcdMemberStatus(std::string_view message) {
  const std::string_view header = ReadHeader(message);
  return {.cluster_id = ReadInteger(header, kHeaderClusterId),
          .member_id = ReadInteger(header, kHeaderMemberId),
          .leader_id = ReadInteger(message, kStatusLeader),
          .raft_term = ReadInteger(header, kHeaderRaftTerm),
          .committed_index = ReadInteger(message, kStatusCommittedIndex),
          .applied_index = ReadInteger(message, kStatusAppliedIndex),
          .version = std::string(ReadString(message, kStatusVersion))};
}

std::string EncodeRaftTimeoutNow(std::uint64_t sender_id, const EtcdMemberStatus& receiver) {
  std::string bytes;
  pbf_writer message(bytes);
  message.add_enum(kRaftType, kRaftTimeoutNow);
  message.add_uint64(kRaftTo, receiver.member_id);
  message.add_uint64(kRaftFrom, sender_id);
  message.add_uint64(kRaftTerm, receiver.raft_term);
  return bytes;
}

}  // namespace hulmesh
