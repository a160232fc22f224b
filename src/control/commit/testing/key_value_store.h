#pragma once

#include <map>
#include <string>

#include "protocol/etcd_messages.h"

namespace hulmesh {

// For tests and the simulator: a map that executes transactions as etcd does.
struct KeyValueStore {
  EtcdResponse ApplyRequest(const EtcdRequest& request) {
    EtcdResponse response{.request_id = request.request_id, .status = EtcdStatus::kApplied};
    if (request.condition) {
      const auto found = values.find(request.condition->key);
      if ((found == values.end() ? Bytes{} : found->second) != request.condition->value) {
        response.status = EtcdStatus::kConditionFailed;
      }
    }
    if (response.status == EtcdStatus::kApplied) {
      for (const KeyValue& put : request.puts) values[put.key] = put.value;
      for (const KeyRange& range : request.deletions) {
        const auto [begin, end] = FindRange(range);
        values.erase(begin, end);
      }
    }
    for (const KeyRange& range : request.reads) {
      auto [entry, end] = FindRange(range);
      for (std::uint32_t count = 0; entry != end && (range.limit == 0 || count < range.limit);
           ++entry, ++count) {
        response.values.push_back({entry->first, entry->second});
      }
    }
    return response;
  }

  using Values = std::map<std::string, Bytes>;

  std::pair<Values::iterator, Values::iterator> FindRange(const KeyRange& range) {
    if (range.end.empty()) return values.equal_range(range.begin);
    return {values.lower_bound(range.begin), values.lower_bound(std::max(range.begin, range.end))};
  }

  Values values;
};

}  // namespace hulmesh
