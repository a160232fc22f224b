#include "operations/etcd/etcd_gateway.h"

#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "control/commit/log_format.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using nlohmann::json;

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

}  // namespace

EtcdGateway::EtcdGateway(std::vector<TcpAddress> addresses,
                         std::filesystem::path credentials_directory,
                         std::chrono::milliseconds timeout)
    : addresses_(std::move(addresses)),
      credentials_directory_(std::move(credentials_directory)),
      timeout_(timeout) {}

void EtcdGateway::SelectNextAddress() {
  std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
}

json EtcdGateway::Post(const std::string& path, const json& body) {
  std::string first_error;
  std::vector<TcpAddress> open_addresses = addresses_;
  for (std::size_t count = 0; count < addresses_.size(); ++count, SelectNextAddress()) {
    // Most of the further addresses have no member, and each attempt takes a round trip.
    if (count == kEtcdMemberCount - 1 && addresses_.size() > kEtcdMemberCount)
      open_addresses = ListOpenPorts(addresses_);
    const TcpAddress& address = addresses_.front();
    if (std::ranges::count(open_addresses, address) == 0) continue;
    try {
      return connections_.try_emplace(address.ToString(), address, credentials_directory_, timeout_)
          .first->second.Post(path, body.dump());
    } catch (const IoError& error) {
      if (count == 0) first_error = error.what();
      connections_.clear();  // The credentials may have changed.
    }
  }
  throw IoError(fmt::format("no etcd member has completed the request; {}", first_error));
}

std::map<std::string, EtcdGateway::Entry> EtcdGateway::ReadKeys(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  const json response =
      Post("/v3/kv/range", {{"key", EncodeKey(prefix)}, {"range_end", EncodeKey(end)}});
  cluster_id_ = response.at("header").at("cluster_id");
  member_id_ = response.at("header").value("member_id", "");
  std::map<std::string, Entry> entries;
  for (const json& entry : response.value("kvs", json::array())) {
    entries[DecodeBase64(entry.at("key")).substr(kEtcdKeyPrefix.size())] = {
        DecodeBase64(entry.value("value", "")), entry.at("mod_revision")};
  }
  return entries;
}

bool EtcdGateway::MarkCorruptRecords(std::map<std::string, Entry>& entries) {
  bool is_intact = true;
  for (auto& [key, entry] : entries) {
    if (VerifyJsonRecord(key, entry.value) != RecordIntegrity::kCorrupt) continue;
    entry.value.clear();
    entry.is_corrupt = true;
    is_intact = false;
    corruption_warning_ = fmt::format(
        "etcd at {}: its value of key={} is corrupt; stop the member and delete its etcd/N/data",
        addresses_[0].ToString(), key);
  }
  return is_intact;
}

std::map<std::string, EtcdGateway::Entry> EtcdGateway::ReadRecords(const std::string& prefix) {
  struct Answer {
    TcpAddress address;
    std::map<std::string, Entry> entries;
  };
  std::map<std::string, Answer> intact_answers;  // By member id.
  std::set<std::string> member_ids;
  std::map<std::string, Entry> entries;
  while (true) {
    entries = ReadKeys(prefix);
    if (MarkCorruptRecords(entries)) {
      for (const auto& [member_id, answer] : intact_answers) {
        if (member_id == member_id_ || answer.entries != entries) continue;
        // The next read asks these two first, and so waits for no absent member.
        const auto other = std::ranges::find(addresses_, answer.address);
        if (other != addresses_.begin()) std::iter_swap(addresses_.begin() + 1, other);
        return entries;
      }
      intact_answers[member_id_] = {addresses_[0], entries};
    }
    // A member that answers again is the only one left.
    if (!member_ids.insert(member_id_).second || member_ids.size() == kEtcdMemberCount) break;
    // After `hulmesh recover`, the hosts of the others may be down.
    if (member_ids.size() == 1 && connections_.size() == 1 &&
        Post("/v3/cluster/member/list", json::object()).at("members").size() == 1) {
      break;
    }
    SelectNextAddress();
  }
  Require<IoError>(intact_answers.size() <= 1,
                   "no two etcd members have the same records under prefix={}", prefix);
  return intact_answers.empty() ? entries : intact_answers.begin()->second.entries;
}

bool EtcdGateway::WriteKeys(const std::map<std::string, std::string>& values,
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
  if (condition) {
    request["compare"].push_back({{"key", EncodeKey(condition->key)},
                                  {"target", "MOD"},
                                  {"mod_revision", condition->revision}});
  }
  return Post("/v3/kv/txn", request).value("succeeded", false);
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
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace hulmesh
