#include "operations/etcd/etcd_client.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "base/check.h"
#include "control/commit/log_format.h"
#include "io/clock.h"
#include "io/unix_socket.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/grpc_connection.h"
#include "operations/etcd/tls_stream.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingCount = 32;  // On one member.
// A member that has answered no transaction for this long after a request is passed over. Older
// requests do not count: those that a follower forwarded to a lost leader stay open for seconds.
constexpr Duration kSlowRequestTime = 100ms;
constexpr Duration kConnectionTimeout = 1s;
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kLeaderSearchInterval = 1s;
constexpr Duration kWarningInterval = 60s;
constexpr Duration kDistrustTime = 60s;
constexpr std::uint64_t kStatusCallId = 0;
constexpr int kTimerIndex = kEtcdMemberCount;

// Edge-triggered: a connection reads and writes until it would block, and the timer is never read.
void WatchDescriptor(const FileDescriptor& epoll, const FileDescriptor& descriptor, int index) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.fd = index}};
  CheckSystemCall(epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, descriptor.Get(), &event),
                  "watch a descriptor of the etcd client");
}

}  // namespace

EtcdClient::EtcdClient(Deployment deployment, StateDirectory state_directory)
    : deployment_(std::move(deployment)),
      state_directory_(std::move(state_directory)),
      epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "create an epoll")),
      timer_(CheckSystemCall(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "create a timerfd")) {
  WatchDescriptor(epoll_, timer_, kTimerIndex);
  unanswered_times_.fill(kNever);
  fence_.SetDeployment(deployment_);
  for (int member = kEtcdMemberCount - 1; member >= 0; --member) {
    if (deployment_.IsLocalEtcdMember(member)) preferred_member_ = member;
  }
}

EtcdClient::~EtcdClient() = default;

Time EtcdClient::Member::GetDeadline() const {
  if (!IsBusy()) return kNever;
  return progress_time + (connection->IsEstablished() ? kSilenceTimeout : kConnectionTimeout);
}

void EtcdClient::SetDeployment(Deployment deployment) {
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (deployment.GetEtcdClientAddress(index) != deployment_.GetEtcdClientAddress(index)) {
      CloseConnection(index, "the member has moved");
    }
  }
  deployment_ = std::move(deployment);
  fence_.SetDeployment(deployment_);
  UpdateTimer();
}

void EtcdClient::SendRequest(const StoreRequest& request) {
  if (!request.member_hosts.empty()) fence_.SetMemberHosts(request.member_hosts);
  StartTransaction({request.request_id, EncodeRequest(request), fence_.GetRecordCheck()});
  UpdateTimer();
}

std::string EtcdClient::EncodeRequest(StoreRequest request) const {
  if (std::optional<KeyValue>& condition = request.condition;
      condition && !condition->value.empty() && condition->value != head_without_checksum_) {
    condition->value = AppendChecksum(condition->key, std::move(condition->value));
  }
  for (KeyValue& put : request.puts) put.value = AppendChecksum(put.key, std::move(put.value));
  request.reads.push_back({kHeadKey});
  return EncodeEtcdTransaction(request, fence_.GetRecordCheck());
}

std::vector<StoreResponse> EtcdClient::TakeResponses() {
  std::array<epoll_event, kEtcdMemberCount + 1> events{};
  const int event_count = epoll_wait(epoll_.Get(), events.data(), events.size(), 0);
  for (int event = 0; event < event_count; ++event) {
    if (const int index = events[event].data.fd; index == kTimerIndex) {
      timer_time_ = kNever;
    } else if (members_[index].connection) {
      Receive(index);
    }
  }
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (ReadClock() >= members_[index].GetDeadline()) CloseConnection(index, "timeout");
  }
  for (Transaction& transaction : std::exchange(unsent_transactions_, {})) {
    StartTransaction(std::move(transaction));
  }
  if (leader_term_ < raft_term_ && !responses_.empty()) SearchForLeader();
  std::vector<StoreResponse> responses = std::exchange(responses_, {});
  UpdateTimer();
  return responses;
}

void EtcdClient::StartTransaction(Transaction transaction) {
  transaction.start_time = ReadClock();
  if (transaction.start_time - kSlowRequestTime > unanswered_times_[preferred_member_]) {
    RotatePreferredMember();
  }
  if (members_[preferred_member_].transactions.size() == kMaxOutstandingCount) {
    responses_.push_back({.request_id = transaction.request_id});
  } else {
    StartCall(preferred_member_, std::move(transaction));
  }
}

void EtcdClient::StartCall(int index, std::optional<Transaction> transaction) {
  Member& member = members_[index];
  if (!member.IsBusy()) member.progress_time = ReadClock();
  const std::uint64_t call_id = transaction ? next_call_id_++ : kStatusCallId;
  std::string_view message;
  if (transaction) {
    unanswered_times_[index] = std::min(unanswered_times_[index], transaction->start_time);
    message = (member.transactions[call_id] = std::move(*transaction)).message;
  } else {
    member.has_status_call = true;
  }
  try {
    if (!member.connection) {
      member.connection = std::make_unique<GrpcConnection>(
          Connect(index), deployment_.GetEtcdClientAddress(index).ToString());
      WatchDescriptor(epoll_, member.connection->GetDescriptor(), index);
    }
    member.connection->QueueCall(
        call_id, call_id == kStatusCallId ? kEtcdStatusMethod : kEtcdTransactionMethod, message);
    member.connection->Flush();
  } catch (const IoError& error) {
    CloseConnection(index, error.what());
  }
}

// Behind TLS, etcd 3.4 serves gRPC through its general HTTP server, which adds thread hand-offs.
std::unique_ptr<ByteStream> EtcdClient::Connect(int index) const {
  if (deployment_.IsLocalEtcdMember(index)) {
    FileDescriptor socket = ConnectToUnixSocket(state_directory_.GetEtcdSocketPath(index));
    if (socket.IsOpen()) return std::make_unique<PlainStream>(std::move(socket));
  }
  return std::make_unique<TlsStream>(deployment_.GetEtcdClientAddress(index),
                                     state_directory_.GetCredentialsDirectory());
}

void EtcdClient::Receive(int index) {
  Member& member = members_[index];
  try {
    if (member.connection->Receive()) member.progress_time = ReadClock();
  } catch (const IoError& error) {
    HandleResponses(index);
    CloseConnection(index, error.what());
    return;
  }
  HandleResponses(index);
}

void EtcdClient::HandleResponses(int index) {
  Member& member = members_[index];
  for (const GrpcConnection::Response& response : member.connection->TakeResponses()) {
    const auto transaction = member.transactions.extract(response.call_id);
    if (transaction.empty()) member.has_status_call = false;
    try {
      Require<IoError>(response.error.empty(), "{}", response.error);
      if (transaction.empty()) {
        HandleMemberStatus(index, response.message);
      } else {
        HandleTransactionResult(index, transaction.mapped(), response.message);
        unanswered_times_[index] = kNever;
        if (leader_term_ == 0) preferred_member_ = index;
      }
    } catch (const Error& error) {
      if (transaction.empty()) continue;
      responses_.push_back({.request_id = transaction.mapped().request_id});
      ReportFailure(index, error.what());
      // The failure of an old request says nothing against a member that has answered since.
      if (index == preferred_member_ &&
          transaction.mapped().start_time >= unanswered_times_[index]) {
        RotatePreferredMember();
      }
    }
  }
}

void EtcdClient::HandleTransactionResult(int index, const Transaction& transaction,
                                         std::string_view message) {
  EtcdTransactionResult result = DecodeEtcdTransactionResult(message);
  raft_term_ = std::max(raft_term_, result.raft_term);
  std::vector<KeyValue>& values = result.response.values;
  try {
    for (KeyValue& entry : values) {
      if (!RemoveChecksum(entry.key, entry.value) && entry.key == kHeadKey) {
        head_without_checksum_ = entry.value;
      }
    }
    if (transaction.record_check) fence_.HandleResult(*transaction.record_check, result);
  } catch (const CorruptData&) {
    if (ReadClock() >= distrust_end_times_[index]) next_warning_time_ = {};
    distrust_end_times_[index] = ReadClock() + kDistrustTime;
    throw;
  }
  if (!values.empty() && values.back().key == kHeadKey) values.pop_back();
  result.response.request_id = transaction.request_id;
  responses_.push_back(std::move(result.response));
}

void EtcdClient::HandleMemberStatus(int index, std::string_view message) {
  const EtcdMemberStatus status = DecodeEtcdMemberStatus(message);
  // A leader that is cut off from the others claims an older term.
  if (!status.is_leader || status.raft_term < raft_term_) return;
  if (ReadClock() < distrust_end_times_[index]) return;
  preferred_member_ = index;
  unanswered_times_[index] = kNever;
  leader_term_ = status.raft_term;
}

void EtcdClient::CloseConnection(int index, std::string_view reason) {
  Member member = std::exchange(members_[index], {});
  const bool may_have_sent = member.connection && member.connection->IsEstablished();
  if (index == preferred_member_ && unanswered_times_[index] != kNever) RotatePreferredMember();
  for (auto& [call_id, transaction] : member.transactions) {
    if (!may_have_sent && ++transaction.unreachable_member_count < kEtcdMemberCount) {
      unsent_transactions_.push_back(std::move(transaction));
    } else {
      responses_.push_back({.request_id = transaction.request_id});
      ReportFailure(index, reason);
    }
  }
}

void EtcdClient::ReportFailure(int index, std::string_view reason) {
  space_reclaimer_.HandleEtcdError(reason, deployment_);
  if (ReadClock() < next_warning_time_) return;
  next_warning_time_ = ReadClock() + kWarningInterval;
  spdlog::warn("etcd at {}: {}", deployment_.GetEtcdClientAddress(index).ToString(), reason);
}

void EtcdClient::RotatePreferredMember() {
  preferred_member_ = (preferred_member_ + 1) % kEtcdMemberCount;
  unanswered_times_[preferred_member_] = kNever;
  leader_term_ = 0;
}

void EtcdClient::SearchForLeader() {
  if (ReadClock() < next_search_time_) return;
  next_search_time_ = ReadClock() + kLeaderSearchInterval;
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (!members_[index].has_status_call) StartCall(index, std::nullopt);
  }
}

// The timer is only ever moved to an earlier time, so most transactions need no system call here.
void EtcdClient::UpdateTimer() {
  const Time now = ReadClock();
  Time time = responses_.empty() && unsent_transactions_.empty() ? kNever : now;
  for (const Member& member : members_) time = std::min(time, member.GetDeadline());
  if (time >= timer_time_) return;
  timer_time_ = time;
  const std::int64_t nanoseconds = std::max<std::int64_t>((time - now).count(), 1);
  const itimerspec setting{
      .it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  CheckSystemCall(timerfd_settime(timer_.Get(), 0, &setting, nullptr), "set a timerfd");
}

}  // namespace hulmesh
