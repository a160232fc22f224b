#include "runtime/etcd_json.h"

#include <sodium.h>

#include <nlohmann/json.hpp>

#include "base/check.h"

namespace hulmesh {
namespace {

using nlohmann::json;

constexpr std::string_view kKeyPrefix = "hulmesh/";
constexpr int kBase64Variant = sodium_base64_VARIANT_ORIGINAL;

std::string EncodeBase64(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), kBase64Variant);
  text.pop_back();  // The terminating null.
  return text;
}

Bytes DecodeBase64(const std::string& text) {
  Bytes bytes(text.size() + 1);
  std::size_t size = 0;
  Require<CorruptData>(sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(),
                                         nullptr, &size, nullptr, kBase64Variant) == 0,
                       "etcd returned invalid base64");
  bytes.resize(size);
  return bytes;
}

std::string EncodeKey(const std::string& key) {
  const std::string full_key = std::string(kKeyPrefix) + key;
  return EncodeBase64(Bytes(full_key.begin(), full_key.end()));
}

json EncodeRange(const KeyRange& range) {
  json result = {{"key", EncodeKey(range.begin)}};
  if (!range.end.empty()) result["range_end"] = EncodeKey(range.end);
  return result;
}

json EncodeCondition(const KeyValue& condition) {
  json result = {{"key", EncodeKey(condition.key)}, {"result", "EQUAL"}};
  if (condition.value.empty()) {
    result["target"] = "CREATE";
    result["create_revision"] = "0";
  } else {
    result["target"] = "VALUE";
    result["value"] = EncodeBase64(condition.value);
  }
  return result;
}

}  // namespace

json EncodeEtcdTransaction(const StoreRequest& request) {
  json result = {
      {"compare", json::array()}, {"success", json::array()}, {"failure", json::array()}};
  if (request.condition) result["compare"].push_back(EncodeCondition(*request.condition));
  for (const KeyValue& put : request.puts) {
    result["success"].push_back(
        {{"request_put", {{"key", EncodeKey(put.key)}, {"value", EncodeBase64(put.value)}}}});
  }
  for (const KeyRange& range : request.deletions) {
    result["success"].push_back({{"request_delete_range", EncodeRange(range)}});
  }
  for (const KeyRange& range : request.reads) {
    const json read = {{"request_range", EncodeRange(range)}};
    result["success"].push_back(read);
    result["failure"].push_back(read);
  }
  return result;
}

// The gateway omits fields that are false or empty.
StoreResponse DecodeEtcdResponse(const json& json) {
  Require<CorruptData>(json.contains("header"), "etcd returned a response without a header");
  StoreResponse response{.status = json.value("succeeded", false) ? StoreStatus::kApplied
                                                                  : StoreStatus::kConditionFailed};
  for (const auto& operation : json.value("responses", json::array())) {
    for (const auto& entry : operation.value("/response_range/kvs"_json_pointer, json::array())) {
      const Bytes key = DecodeBase64(entry.at("key"));
      response.values.push_back({std::string(key.begin(), key.end()).substr(kKeyPrefix.size()),
                                 DecodeBase64(entry.value("value", ""))});
    }
  }
  return response;
}

}  // namespace hulmesh
