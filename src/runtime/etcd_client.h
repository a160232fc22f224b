#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "io/file_descriptor.h"
#include "protocol/store_messages.h"
#include "runtime/deployment.h"
#include "runtime/etcd_connection.h"

namespace hulmesh {

// Runs transactions in the background. Each outstanding request has its own thread and connection,
// so none waits behind one that is stuck on a paused member. Both are created on demand, so a node
// that never calls etcd has neither.
class EtcdClient {
 public:
  EtcdClient(Deployment deployment, std::filesystem::path credentials_directory);

  // Makes one attempt, which ends in exactly one response.
  void SendRequest(StoreRequest request);
  // Readable while TakeResponses has something to return.
  [[nodiscard]] const FileDescriptor& GetEventDescriptor() const { return event_; }
  [[nodiscard]] std::vector<StoreResponse> TakeResponses();

 private:
  struct Member {
    std::vector<std::unique_ptr<EtcdConnection>> idle_connections;
    std::multiset<Time> request_start_times;
  };

  void RunWorker(const std::stop_token& stop_token);
  StoreResponse Execute(const StoreRequest& request);
  // Uses the preferred member. Throws like EtcdConnection::Post.
  nlohmann::json PostTransaction(const std::string& body);
  // These require `mutex_`.
  void RotatePreferredMember();
  void PublishResponse(StoreResponse response);

  Deployment deployment_;
  std::filesystem::path credentials_directory_;
  FileDescriptor event_;

  std::mutex mutex_;
  std::condition_variable_any has_request_;
  std::deque<StoreRequest> requests_;
  std::vector<StoreResponse> responses_;
  std::size_t outstanding_count_ = 0;
  std::array<Member, kEtcdMemberCount> members_;
  int preferred_member_ = 0;
  Time next_warning_time_{};
  std::vector<std::jthread> workers_;  // Last, so that they end before the other members do.
};

}  // namespace hulmesh
