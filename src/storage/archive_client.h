#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "storage/result_store.h"

namespace hulmesh {

// Runs a result store's requests to the outcome archive in etcd, one at a time so that they never
// delay the root's decisions. Each is repeated until etcd answers.
class ArchiveClient {
 public:
  using Callback = std::function<void(const std::vector<KeyValue>&)>;

  explicit ArchiveClient(StorageHost& host) : host_(host) {}

  void ReadRange(KeyRange range, Callback callback);
  void DeleteKeys(std::vector<KeyRange> keys);
  // Forgets all requests without calling their callbacks.
  void CancelRequests();

  void HandleResponse(const StoreResponse& response);
  void Poll(Time now);

 private:
  struct Operation {
    StoreRequest request;
    Callback callback;
  };

  StorageHost& host_;
  std::deque<Operation> operations_;
  std::uint64_t request_id_ = kFirstArchiveRequestId;
  bool is_awaiting_response_ = false;
  Time retry_time_{};
};

}  // namespace hulmesh
