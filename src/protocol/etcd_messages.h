#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "protocol/host_address.h"

// The subset of etcd's transactions that the nodes use. Keys are relative to the cluster's prefix.
namespace hulmesh {

struct KeyValue {
  std::string key;
  Bytes value;
};

struct KeyRange {
  std::string begin;
  std::string end;          // Exclusive. If empty, the range is the single key `begin`.
  std::uint32_t limit = 0;  // For a read: the most keys to return, if not 0.
};

// One linearizable transaction.
struct EtcdRequest {
  std::uint64_t request_id = 0;
  // If set, the writes apply only if this key has this value. An empty value means an absent key.
  std::optional<KeyValue> condition;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletions;
  std::vector<KeyRange> reads;  // Executed after the writes, whether or not the condition holds.
  // This and each later `condition` also fails if etcd records a later address for one of these
  // hosts, or for the writer's. If empty, those of the previous request apply.
  std::vector<HostAddress> member_hosts;
};

enum class EtcdStatus : std::uint8_t {
  kApplied,
  kConditionFailed,
  kUnknown,  // Timeout or error. The transaction may have applied, or may still apply later.
};

struct EtcdResponse {
  std::uint64_t request_id = 0;
  EtcdStatus status = EtcdStatus::kUnknown;
  std::vector<KeyValue> values;  // The results of the reads, in order and ascending by key.
  std::vector<HostAddress> replaced_hosts;  // Those that have made the condition fail.
};

}  // namespace hulmesh
