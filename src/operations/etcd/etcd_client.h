#pragma once

#include <array>
#include <future>
#include <map>
#include <memory>
#include <vector>

#include "control/commit/read_quorum.h"
#include "io/file_descriptor.h"
#include "io/state_directory.h"
#include "io/warning_limiter.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/host_fence.h"
#include "operations/etcd/leader_monitor.h"
#include "protocol/etcd_messages.h"

namespace hulmesh {

class ByteStream;
class GrpcConnection;

// Runs transactions through etcd's gRPC interface, on the caller's thread and without blocking. It
// prefers the leader, and turns to the next member when one is slow or fails, so no request waits
// behind one that is stuck on a paused member. Connections are created on demand. The process must
// ignore SIGPIPE. Measurements: journal/small-step-latency.md. If a conditional write is overdue,
// a short-lived thread may start an election; see EtcdLeaderMonitor.
//
// The values of a response are those of two members; see ReadQuorum. The exception is a write whose
// condition holds on a member that has agreed with another during the same connection: etcd builds
// its index of keys at its start, so a key cannot become absent or outdated later.
class EtcdClient {
 public:
  EtcdClient(Deployment deployment, StateDirectory state_directory);
  ~EtcdClient();

  // Takes the addresses after a member or its host has moved.
  void SetDeployment(Deployment deployment);
  // Until the next SetDeployment, conditional writes apply even if a spare has replaced this host.
  void DisableFence() { fence_ = {}; }
  // Ends in exactly one response. HostFence extends its condition. A conditional write is repeated
  // on a new leader, so its condition may fail because it has applied.
  void SendRequest(const EtcdRequest& request);
  // Readable while TakeResponses has work to do.
  [[nodiscard]] const FileDescriptor& GetEventDescriptor() const { return epoll_; }
  // Handles the sockets and the timeouts, and returns the new responses, if any.
  [[nodiscard]] std::vector<EtcdResponse> TakeResponses();

  // Returns the index of the member that gets the next request.
  [[nodiscard]] int GetPreferredMember() const { return preferred_member_; }

 private:
  // A request, or a query of the Read with `read_id`.
  struct Transaction {
    std::uint64_t request_id = 0;
    std::string message;
    std::optional<RecordCheck> record_check;
    std::vector<KeyRange> reads;  // Empty if the request has neither reads nor a condition.
    std::uint64_t read_id = 0;
    std::optional<ReadQuorum::Revision> revision = ReadQuorum::kLatestRevision;  // As in the query.
    Time start_time{};
    int unreachable_member_count = 0;
    bool is_conditional = false;
  };
  struct Read {
    std::uint64_t request_id = 0;
    std::vector<KeyRange> ranges;
    std::optional<RecordCheck> record_check;
    EtcdStatus status = EtcdStatus::kApplied;
    std::optional<int> writing_member;  // Which has returned `status` for a write.
    ReadQuorum quorum{kEtcdMemberCount};
    std::array<std::uint64_t, kEtcdMemberCount> connection_ids{};  // Of the members' answers.
    bool has_response = false;
    int failed_member = 0;  // Of the latest failed query, like `failure`.
    std::string failure;
  };
  struct Member {
    std::unique_ptr<GrpcConnection> connection;
    std::uint64_t connection_id = 0;
    std::map<std::uint64_t, Transaction> transactions;  // By call id, so the oldest is first.
    bool has_status_call = false;
    bool is_verified = false;  // It has returned the result of a Read on this connection.
    Time progress_time{};      // Of the latest input, or of the call that ended an idle period.

    [[nodiscard]] bool IsBusy() const { return has_status_call || !transactions.empty(); }
    [[nodiscard]] Time GetDeadline() const;
  };

  // Adds the checksums, the fence, and a last read of the head, which shows whether the member that
  // answers has taken the same branches as the others.
  [[nodiscard]] std::string EncodeRequest(EtcdRequest request,
                                          const std::optional<RecordCheck>& record_check) const;
  void StartTransaction(Transaction transaction);
  // `transaction` is empty for a status call.
  void StartCall(int index, std::optional<Transaction> transaction);
  [[nodiscard]] std::unique_ptr<ByteStream> Connect(int index) const;
  void RecordListedAddresses(const std::vector<std::string>& client_urls);
  void Receive(int index);
  void HandleResponses(int index);
  void HandleTransactionResult(int index, Transaction& transaction, std::string_view message);
  void HandleFailure(int index, const Transaction& transaction, std::string_view reason);
  Read& AddRead(Transaction transaction, EtcdStatus status);
  // Sends the queries of `reads_`, and queues the responses of those that have a result or failed.
  void AdvanceReads();
  void AdvanceRead(std::uint64_t read_id, Read& read);
  void FinishRead(const Read& read);
  void QueueResponse(EtcdResponse response);
  // Avoids the member, and reports it in the log and the status.
  void QuarantineMember(int index, std::string_view reason);
  void HandleMemberStatus(int index, std::string_view message);
  void CloseConnection(int index, std::string_view reason);
  void ReportFailure(int index, std::string_view reason);
  void RotatePreferredMember();
  void SearchForLeader();
  void ProbeMembers();
  [[nodiscard]] bool IsMemberRunnable(int index) const;
  void PollLeaderMonitor();
  void UpdateTimer();

  Deployment deployment_;
  StateDirectory state_directory_;
  FileDescriptor epoll_;
  FileDescriptor timer_;
  Time timer_time_ = kNever;

  std::array<Member, kEtcdMemberCount> members_;
  // Per member: the start of its first transaction since its latest result, or kNever.
  std::array<Time, kEtcdMemberCount> unanswered_times_{};
  // Per member: until then it is not preferred as the leader, because its data is corrupt.
  std::array<Time, kEtcdMemberCount> quarantine_end_times_{};
  std::array<std::uint64_t, kEtcdMemberCount> member_ids_{};  // etcd's, from the latest results.
  // Per member: its address in etcd's own list. During a move, that is the old member's, whereas
  // the deployment has its successor's. A failed connection switches between the two.
  std::array<std::optional<TcpAddress>, kEtcdMemberCount> listed_addresses_;
  std::array<bool, kEtcdMemberCount> uses_listed_address_{};
  Bytes head_without_checksum_;  // As last read from the data of an earlier release.
  HostFence fence_;
  std::map<std::uint64_t, Read> reads_;
  bool has_read_input_ = false;  // Since the latest AdvanceReads.
  std::vector<EtcdResponse> responses_;
  std::vector<Transaction> unsent_transactions_;
  std::uint64_t next_id_ = 1;  // Of a call, a connection or a Read.
  int preferred_member_ = 0;
  std::uint64_t raft_term_ = 0;    // The latest that a member has reported.
  std::uint64_t leader_term_ = 0;  // In which the preferred member is known to lead, or 0.
  Time next_search_time_{};
  WarningLimiter warning_limiter_;
  EtcdLeaderMonitor leader_monitor_{[this](int index) { return IsMemberRunnable(index); }};
  std::future<void> election_request_;
};

}  // namespace hulmesh
