#include "operations/etcd/etcd_gateway.h"

#include <sodium.h>

#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "control/commit/log_format.h"
#include "control/commit/read_quorum.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr int kMaxRepetitionCount = 2;

std::string EncodeBase64(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string DecodeBase64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  Require<IoError>(
      sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, sodium_base64_VARIANT_ORIGINAL) == 0,
      "etcd has returned invalid base64");
  bytes.resize(size);
  return bytes;
}

std::string EncodeKey(const std::string& key) {
  return EncodeBase64(std::string(kEtcdKeyPrefix) + key);
}

json MakeEmptyDeletion() { return {{"request_delete_range", {{"key", EncodeKey(kAbsentKey)}}}}; }

// As EncodeEtcdRead.
json MakeReadRequest(const std::string& prefix, ReadQuorum::Revision revision) {
  const auto make_range = [&](const std::string& begin, const std::string& end) {
    return json{{"request_range",
                 {{"key", begin}, {"range_end", end}, {"revision", std::to_string(revision)}}}};
  };
  std::string end = prefix;
  ++end.back();
  const KeyRange marks = MakeCorruptMemberRange();
  json operations = json::array();
  operations.push_back(MakeEmptyDeletion());
  operations.push_back(make_range(EncodeKey(prefix), EncodeKey(end)));
  operations.push_back(make_range(EncodeKey(marks.begin), EncodeKey(marks.end)));
  for (const KeyRange& range : GetInspectedRanges())
    operations.push_back(make_range(EncodeBase64(range.begin), EncodeBase64(range.end)));
  return {{"success", operations}};
}

EtcdTransactionResult ParseReadResponse(const json& response) {
  constexpr std::size_t kFirstInspectionIndex = 3;
  const json& header = response.at("header");
  EtcdTransactionResult result{.revision = std::stoull(header.at("revision").get<std::string>()),
                               .member_id = std::stoull(header.at("member_id").get<std::string>())};
  const json& operations = response.at("responses");
  for (std::size_t index = 1; index < operations.size(); ++index) {
    for (const json& entry : operations[index].at("response_range").value("kvs", json::array())) {
      const std::string key = DecodeBase64(entry.at("key"));
      const std::string value = DecodeBase64(entry.value("value", ""));
      if (index >= kFirstInspectionIndex) {
        result.inspected_entries.push_back({key, {value.begin(), value.end()}});
      } else {
        // A key that has changed on the disk of a running member need not have the prefix.
        result.response.values.push_back({key.substr(std::min(key.size(), kEtcdKeyPrefix.size())),
                                          {value.begin(), value.end()}});
      }
    }
  }
  return result;
}

bool IsRecordCorrupt(const KeyValue& entry) {
  return IsEntryCorrupt(std::string(kEtcdKeyPrefix) + entry.key, entry.value);
}

// Parses a client URL, which is "https://" and the result of TcpAddress::ToString.
TcpAddress ParseClientUrl(const std::string& url) {
  const std::size_t begin = url.find("//") + 2;
  const std::size_t colon = url.rfind(':');
  std::string ip = url.substr(begin, colon - begin);
  std::erase_if(ip, [](char letter) { return letter == '[' || letter == ']'; });
  return {ip, static_cast<std::uint16_t>(std::stoi(url.substr(colon + 1)))};
}

}  // namespace

// Runs the queries of a ReadQuorum one after another. The members get their indexes in the order of
// their answers, since a host may not know which one has an address.
class EtcdGateway::QuorumRead {
 public:
  QuorumRead(EtcdGateway& gateway, std::string prefix)
      : gateway_(gateway), prefix_(std::move(prefix)), candidates_(gateway.addresses_) {}

  // The first entry of the result has etcd's cluster id as its key.
  std::vector<KeyValue> RunQueries() {
    std::deque<ReadQuorum::Query> queries;
    while (true) {
      const std::vector<ReadQuorum::Query> new_queries = quorum_.TakeQueries();
      if (const auto& result = quorum_.GetResult()) return *result;
      queries.insert(queries.begin(), new_queries.begin(), new_queries.end());
      Require<IoError>(!queries.empty(), "no two etcd members agree on the keys with prefix={}{}{}",
                       prefix_, error_.empty() ? "" : "; ", error_);
      const auto [member, revision] = queries.front();
      queries.pop_front();
      try {
        if (revision) {
          ReadValues(member, *revision);
        } else {
          quorum_.HandleMemberCount(member, CountMembers(member));
        }
      } catch (const IoError& error) {
        if (members_.empty()) throw;
        if (error_.empty()) error_ = error.what();
        quorum_.HandleFailure(member);
      }
    }
  }

 private:
  json PostToNewMember(int member, const json& request) {
    while (true) {
      json response;
      try {
        response = gateway_.PostToAny(candidates_, kTransactionPath, request);
      } catch (const IoError&) {
        // One answer proves that a second member works, so packets may have been lost.
        if (members_.size() != 1 || ++repetition_count_ > kMaxRepetitionCount) throw;
        candidates_ = gateway_.addresses_;
        std::erase(candidates_, members_.begin()->second);
        candidates_ = ListOpenPorts(candidates_);
        if (candidates_.empty()) throw;
        continue;
      }
      if (!member_ids_.insert(response.at("header").at("member_id")).second) continue;
      members_[member] = gateway_.addresses_.front();
      return response;
    }
  }

  void ReadValues(int member, ReadQuorum::Revision revision) {
    const json request = MakeReadRequest(prefix_, revision);
    const json response = members_.contains(member)
                              ? gateway_.PostToAddress(members_[member], kTransactionPath, request)
                              : PostToNewMember(member, request);
    EtcdTransactionResult result = ParseReadResponse(response);
    std::optional<CorruptionEvidence> evidence = TakeCorruptionEvidence(result);
    std::vector<KeyValue>& values = result.response.values;
    if (const auto entry = std::ranges::find_if(values, IsRecordCorrupt); entry != values.end())
      evidence = {fmt::format("its value of key={} is corrupt", entry->key)};
    if (evidence) {
      gateway_.corruption_warning_ =
          fmt::format("etcd at {}: {}; stop the member and delete its etcd/N/data",
                      members_[member].ToString(), evidence->reason);
      quorum_.HandleCorruptionMark(member);
    }
    values.insert(values.begin(), {response.at("header").at("cluster_id")});
    quorum_.HandleValues(member,
                         revision == ReadQuorum::kLatestRevision ? result.revision : revision,
                         std::move(values));
  }

  int CountMembers(int member) {
    if (gateway_.has_listed_all_members_) return kEtcdMemberCount;
    const json entries =
        gateway_.PostToAddress(members_[member], "/v3/cluster/member/list", json::object())
            .at("members");
    std::vector<TcpAddress> listed_addresses;
    for (const json& entry : entries) {
      for (const json& url : entry.value("clientURLs", json::array())) {
        // A recovered member may still list the Unix socket of its isolated run.
        if (url.get<std::string>().starts_with("https://"))
          listed_addresses.push_back(ParseClientUrl(url));
      }
    }
    for (const TcpAddress& address : listed_addresses) {
      if (std::ranges::count(gateway_.addresses_, address) > 0) continue;
      gateway_.addresses_.push_back(address);
      candidates_.push_back(address);
    }
    std::stable_partition(candidates_.begin(), candidates_.end(), [&](const TcpAddress& address) {
      return std::ranges::count(listed_addresses, address) > 0;
    });
    gateway_.has_listed_all_members_ = listed_addresses.size() == kEtcdMemberCount;
    return static_cast<int>(entries.size());
  }

  EtcdGateway& gateway_;
  const std::string prefix_;
  ReadQuorum quorum_{kEtcdMemberCount};
  std::vector<TcpAddress> candidates_;  // Not asked yet.
  std::map<int, TcpAddress> members_;   // By their indexes in `quorum_`.
  std::set<std::string> member_ids_;
  int repetition_count_ = 0;
  std::string error_;  // The first.
};

EtcdGateway::EtcdGateway(std::vector<TcpAddress> addresses,
                         std::filesystem::path credentials_directory,
                         std::chrono::milliseconds timeout)
    : addresses_(std::move(addresses)),
      credentials_directory_(std::move(credentials_directory)),
      timeout_(timeout) {}

json EtcdGateway::PostToAddress(const TcpAddress& address, const std::string& path,
                                const json& body) {
  try {
    return connections_.try_emplace(address.ToString(), address, credentials_directory_, timeout_)
        .first->second.Post(path, body.dump());
  } catch (const IoError&) {
    connections_.clear();  // The credentials may have changed.
    has_listed_all_members_ = false;
    throw;
  }
}

json EtcdGateway::PostToAny(std::vector<TcpAddress>& candidates, const std::string& path,
                            const json& body) {
  std::string first_error = "no further one is known";
  for (int count = 0; !candidates.empty(); ++count) {
    // Most of the further addresses have no member, and each attempt takes a round trip.
    if (count == kEtcdMemberCount - 1 && candidates.size() > 1) {
      candidates = ListOpenPorts(candidates);
      if (candidates.empty()) break;
    }
    const TcpAddress address = candidates.front();
    candidates.erase(candidates.begin());
    std::erase(addresses_, address);
    addresses_.push_back(address);
    try {
      json response = PostToAddress(address, path, body);
      std::rotate(addresses_.begin(), addresses_.end() - 1, addresses_.end());
      return response;
    } catch (const IoError& error) {
      if (count == 0) first_error = error.what();
    }
  }
  throw IoError(fmt::format("no etcd member has completed the request; {}", first_error));
}

json EtcdGateway::Post(const std::string& path, const json& body) {
  std::vector<TcpAddress> candidates = addresses_;
  return PostToAny(candidates, path, body);
}

std::map<std::string, EtcdGateway::Entry> EtcdGateway::ReadKeys(const std::string& prefix) {
  std::vector<KeyValue> values = QuorumRead(*this, prefix).RunQueries();
  cluster_id_ = values.front().key;
  std::map<std::string, Entry> entries;
  for (KeyValue& stored : std::span(values).subspan(1)) {
    Entry& entry = entries[stored.key];
    entry.stored_value.assign(stored.value.begin(), stored.value.end());
    entry.is_corrupt = IsRecordCorrupt(stored);
    if (entry.is_corrupt) continue;
    RemoveChecksum(stored.key, stored.value);
    entry.value.assign(stored.value.begin(), stored.value.end());
  }
  return entries;
}

std::string EtcdGateway::ReadRevision(const std::string& key) {
  const json response = Post("/v3/kv/range", {{"key", EncodeKey(key)}});
  cluster_id_ = response.at("header").at("cluster_id");
  return response.contains("kvs") ? response["kvs"].at(0).at("mod_revision").get<std::string>()
                                  : "0";
}

void EtcdGateway::WriteKeys(const std::map<std::string, std::string>& values,
                            const std::optional<Condition>& condition,
                            const std::vector<std::string>& deleted_keys) {
  json request;
  for (const auto& [key, value] : values) {
    request["success"].push_back(
        {{"request_put", {{"key", EncodeKey(key)}, {"value", EncodeBase64(value)}}}});
  }
  for (const std::string& key : deleted_keys) {
    request["success"].push_back({{"request_delete_range", {{"key", EncodeKey(key)}}}});
  }
  // The revisions of a corrupt member differ from those of the others.
  if (condition && condition->stored_value.empty()) {
    request["compare"].push_back(
        {{"key", EncodeKey(condition->key)}, {"target", "CREATE"}, {"create_revision", "0"}});
  } else if (condition) {
    request["compare"].push_back({{"key", EncodeKey(condition->key)},
                                  {"target", "VALUE"},
                                  {"value", EncodeBase64(condition->stored_value)}});
  }
  Post(kTransactionPath, request);
}

json PostEmptyWrite(EtcdConnection& connection) {
  return connection.Post(kTransactionPath,
                         json{{"success", json::array({MakeEmptyDeletion()})}}.dump());
}

void VerifyMemberData(EtcdConnection& connection, const std::string& member_id) {
  const auto read_key = [&](const std::string& key) {
    const json request = {{"key", EncodeKey(key)}, {"serializable", true}};
    return connection.Post("/v3/kv/range", request.dump()).value("kvs", json::array());
  };
  for (const json& entry : read_key(kHeadKey)) {
    const std::string text = DecodeBase64(entry.value("value", ""));
    Bytes value(text.begin(), text.end());
    RemoveChecksum(kHeadKey, value);
  }
  Require<CorruptData>(read_key(MakeCorruptMemberKey(member_id)).empty(), "{}",
                       kEtcdDivergenceReason);
}

std::vector<TcpAddress> ListEtcdAddresses(const Deployment& deployment) {
  std::vector<TcpAddress> addresses;
  for (int offset = 0; offset < kEtcdMemberCount; ++offset) {
    for (int member = 0; member < kEtcdMemberCount; ++member) {
      const TcpAddress address{
          deployment.GetEtcdClientAddress(member).ip,
          deployment.GetEtcdClientAddress((member + offset) % kEtcdMemberCount).port};
      if (!address.ip.empty() && std::ranges::count(addresses, address) == 0)
        addresses.push_back(address);
    }
  }
  return addresses;
}

std::vector<TcpAddress> FindMovedEtcdMembers(const Deployment& deployment, int first_host,
                                             int max_host_count) {
  const auto host_count = static_cast<int>(deployment.host_ips.size());
  const std::vector<std::string> etcd_ips = deployment.ListEtcdIps();
  std::vector<TcpAddress> addresses;
  for (int offset = 0; offset < std::min(host_count, max_host_count); ++offset) {
    const int host = (first_host + offset) % host_count;
    const std::string& ip = deployment.host_ips[host];
    if (ip.empty() || std::ranges::count(etcd_ips, ip) > 0) continue;  // Hosts may share one.
    for (int member = 0; member < kEtcdMemberCount; ++member)
      addresses.push_back({ip, deployment.GetEtcdClientAddress(member).port});
  }
  return ListOpenPorts(addresses);
}

}  // namespace hulmesh
