#include "operations/etcd/etcd_gateway.h"

#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "control/commit/log_format.h"
#include "operations/etcd/etcd_protobuf.h"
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
  connection_.reset();
  std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
}

json EtcdGateway::Post(const std::string& path, const json& body) {
  std::string first_error;
  for (std::size_t count = 0; count < addresses_.size(); ++count) {
    try {
      if (!connection_) {
        connection_ =
            std::make_unique<EtcdConnection>(addresses_[0], credentials_directory_, timeout_);
      }
      return connection_->Post(path, body.dump());
    } catch (const IoError& error) {
      if (count == 0) first_error = error.what();
    }
    SelectNextAddress();
  }
  throw IoError(fmt::format("no etcd member has completed the request; {}", first_error));
}

std::map<std::string, EtcdGateway::Entry> EtcdGateway::ReadKeys(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  const json response =
      Post("/v3/kv/range", {{"key", EncodeKey(prefix)}, {"range_end", EncodeKey(end)}});
  cluster_id_ = response.at("header").at("cluster_id");
  std::map<std::string, Entry> entries;
  for (const json& entry : response.value("kvs", json::array())) {
    entries[DecodeBase64(entry.at("key")).substr(kEtcdKeyPrefix.size())] = {
        DecodeBase64(entry.value("value", "")), entry.at("mod_revision")};
  }
  return entries;
}

std::map<std::string, EtcdGateway::Entry> EtcdGateway::ReadRecords(const std::string& prefix) {
  for (int attempt_count = 1;; ++attempt_count) {
    std::map<std::string, Entry> entries = ReadKeys(prefix);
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
    if (is_intact || attempt_count == kEtcdMemberCount) return entries;
    SelectNextAddress();
  }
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

void VerifyMemberHead(EtcdConnection& connection) {
  const json request = {{"key", EncodeKey(kHeadKey)}, {"serializable", true}};
  for (const json& entry :
       connection.Post("/v3/kv/range", request.dump()).value("kvs", json::array())) {
    const std::string text = DecodeBase64(entry.value("value", ""));
    Bytes value(text.begin(), text.end());
    RemoveChecksum(kHeadKey, value);
  }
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
