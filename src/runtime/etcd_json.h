#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/store_messages.h"

// Conversions for the endpoint /v3/kv/txn of etcd's JSON gateway.
namespace hulmesh {

[[nodiscard]] nlohmann::json EncodeEtcdTransaction(const StoreRequest& request);
// Throws if `json` is not the response to a transaction.
[[nodiscard]] StoreResponse DecodeEtcdResponse(const nlohmann::json& json);

}  // namespace hulmesh
