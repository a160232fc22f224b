#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "io/file_descriptor.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_space_reclaimer.h"
#include "operations/etcd/host_fence.h"
#include "protocol/store_messages.h"

namespace hulmesh {

class ByteStream;
class GrpcConnection;

// Runs transactions through etcd's gRPC interface, on the caller's thread and without blocking. It
// prefers the leader, and turns to the next member when one is slow or fails, so no request waits
// behind one that is stuck on a paused member. Connections are created on demand. The process must
// ignore SIGPIPE. Measurements: journal/small-step-latency.md.
class EtcdClient {
 public:
  EtcdClient(Deployment deployment, StateDirectory state_directory);
  ~EtcdClient();

  // Takes the addresses after a member or its host has moved.
  void SetDeployment(Deployment deployment);
  // Makes one attempt, which ends in exactly one response. HostFence extends its condition.
  void SendRequest(const StoreRequest& request);
  // Readable while TakeResponses has work to do.
  [[nodiscard]] const FileDescriptor& GetEventDescriptor() const { return epoll_; }
  // Handles the sockets and the timeouts, and returns the new responses, if any.
  [[nodiscard]] std::vector<StoreResponse> TakeResponses();

  // Returns the index of the member that gets the next request.
  [[nodiscard]] int GetPreferredMember() const { return preferred_member_; }

 private:
  struct Transaction {
    std::uint64_t request_id = 0;
    std::string message;
    std::optional<RecordCheck> record_check;
    Time start_time{};
    int unreachable_member_count = 0;
  };
  struct Member {
    std::unique_ptr<GrpcConnection> connection;
    std::map<std::uint64_t, Transaction> transactions;  // By call id, so the oldest is first.
    bool has_status_call = false;
    Time progress_time{};  // Of the latest input, or of the call that ended an idle period.

    [[nodiscard]] bool IsBusy() const { return has_status_call || !transactions.empty(); }
    [[nodiscard]] Time GetDeadline() const;
  };

  // Adds the checksums, the fence, and a last read of the head, which shows whether the member that
  // answers has taken the same branches as the others.
  [[nodiscard]] std::string EncodeRequest(StoreRequest request) const;
  void StartTransaction(Transaction transaction);
  // `transaction` is empty for a status call.
  void StartCall(int index, std::optional<Transaction> transaction);
  [[nodiscard]] std::unique_ptr<ByteStream> Connect(int index) const;
  void Receive(int index);
  void HandleResponses(int index);
  void HandleTransactionResult(int index, const Transaction& transaction, std::string_view message);
  void HandleMemberStatus(int index, std::string_view message);
  void CloseConnection(int index, std::string_view reason);
  void ReportFailure(int index, std::string_view reason);
  void RotatePreferredMember();
  void SearchForLeader();
  void UpdateTimer();

  Deployment deployment_;
  StateDirectory state_directory_;
  EtcdSpaceReclaimer space_reclaimer_{state_directory_.GetCredentialsDirectory()};
  FileDescriptor epoll_;
  FileDescriptor timer_;
  Time timer_time_ = kNever;

  std::array<Member, kEtcdMemberCount> members_;
  // Per member: the start of its first transaction since its latest result, or kNever.
  std::array<Time, kEtcdMemberCount> unanswered_times_{};
  // Per member: until then it is not preferred as the leader, because it returned a corrupt value.
  std::array<Time, kEtcdMemberCount> distrust_end_times_{};
  Bytes head_without_checksum_;  // As last read from the data of an earlier release.
  HostFence fence_;
  std::vector<StoreResponse> responses_;
  std::vector<Transaction> unsent_transactions_;
  std::uint64_t next_call_id_ = 1;
  int preferred_member_ = 0;
  std::uint64_t raft_term_ = 0;    // The latest of a transaction.
  std::uint64_t leader_term_ = 0;  // In which the preferred member is known to lead, or 0.
  Time next_search_time_{};
  Time next_warning_time_{};
};

}  // namespace hulmesh
