#pragma once

#include <deque>
#include <functional>

#include "storage/replication/storage_environment.h"

namespace hulmesh {

// Reads the etcd keys of format version 1, one request at a time, and repeats it until it succeeds.
class ArchiveClient {
 public:
  using Handler = std::function<void(const std::vector<KeyValue>&)>;

  explicit ArchiveClient(StorageEnvironment& environment) : environment_(environment) {}

  void ReadRanges(std::vector<KeyRange> ranges, Handler handler);
  void HandleResponse(const EtcdResponse& response);
  void Poll(Time now);
  [[nodiscard]] Time GetNextDeadline() const;

 private:
  struct Read {
    EtcdRequest request;
    Handler handler;
  };

  StorageEnvironment& environment_;
  std::deque<Read> reads_;
  std::uint64_t request_id_ = kFirstArchiveRequestId;
  bool is_awaiting_response_ = false;
  Time retry_time_{};
};

}  // namespace hulmesh
