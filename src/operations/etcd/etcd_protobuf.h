#pragma once

#include <set>
#include <string>
#include <string_view>

#include "protocol/store_messages.h"

// The messages of etcd's gRPC interface that the nodes use. The decoders throw CorruptData.
namespace hulmesh {

inline constexpr std::string_view kEtcdKeyPrefix = "hulmesh/";
inline constexpr std::string_view kEtcdTransactionMethod = "/etcdserverpb.KV/Txn";
// Its request is the empty message.
inline constexpr std::string_view kEtcdStatusMethod = "/etcdserverpb.Maintenance/Status";

struct EtcdTransactionResult {
  StoreResponse response;  // Without `request_id`.
  std::uint64_t raft_term = 0;
};

struct EtcdMemberStatus {
  bool is_leader = false;
  std::uint64_t raft_term = 0;
};

// A request with a condition also fails while one of `fence_keys` exists.
[[nodiscard]] std::string EncodeEtcdTransaction(const StoreRequest& request,
                                                const std::set<std::string>& fence_keys);
[[nodiscard]] EtcdTransactionResult DecodeEtcdTransactionResult(std::string_view message);
[[nodiscard]] EtcdMemberStatus DecodeEtcdMemberStatus(std::string_view message);

}  // namespace hulmesh
