#pragma once

#include <vector>

#include "protocol/etcd_messages.h"
#include "protocol/log_entries.h"

// The keys of format version 1 that the log replaces. Those of its outcomes stay.
namespace hulmesh {

// Returns the keys, other than the head, that an upgrade reads and then deletes.
[[nodiscard]] std::vector<KeyRange> ListFormat1Keys();

// `values` are those of the head and of ListFormat1Keys. The entry has no cluster id yet. Throws
// CorruptData.
[[nodiscard]] FormatUpgraded ParseFormat1State(const std::vector<KeyValue>& values);

}  // namespace hulmesh
