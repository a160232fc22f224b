#include "operations/etcd/etcd_client.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "base/check.h"
#include "control/commit/log_format.h"
#include "io/clock.h"
#include "io/scheduling.h"
#include "io/unix_socket.h"
#include "operations/etcd/election_request.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_protobuf.h"
#include "operations/etcd/grpc_connection.h"
#include "operations/etcd/port_probe.h"
#include "operations/etcd/tls_stream.h"
#include "operations/etcd/value_checksum.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutstandingCount = 32;  // On one member.
constexpr std::string_view kMissingRevisionError = "is a future revision";
constexpr std::uint64_t kStatusCallId = 0;
constexpr std::uint64_t kReportRequestId = UINT64_MAX;  // Its response is dropped.
constexpr int kTimerIndex = kEtcdMemberCount;

// Edge-triggered: a connection reads and writes until it would block, and the timer is never read.
void WatchDescriptor(const FileDescriptor& epoll, const FileDescriptor& descriptor, int index) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.fd = index}};
  CheckSystemCall(epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, descriptor.Get(), &event),
                  "watch a descriptor of the etcd client");
}

// Throws CorruptData.
void VerifyChecksums(const EtcdTransactionResult& result) {
  for (KeyValue entry : result.response.values) RemoveChecksum(entry.key, entry.value);
  for (const auto& [key, value] : result.records) {
    Require<CorruptData>(
        VerifyJsonRecord(key, {value.begin(), value.end()}) != RecordIntegrity::kCorrupt,
        "its value of key={} is corrupt", key);
  }
}

// Returns all that two members must agree on as one list, which ends with the records' version.
std::vector<KeyValue> FlattenResult(EtcdTransactionResult result) {
  std::vector<KeyValue> entries = std::move(result.response.values);
  std::ranges::move(result.records, std::back_inserter(entries));
  entries.push_back({"", Encode(result.record_version)});
  return entries;
}

EtcdTransactionResult UnflattenResult(std::span<const KeyValue> entries) {
  EtcdTransactionResult result{.record_version = Decode<std::int64_t>(entries.back().value)};
  for (const KeyValue& entry : entries.first(entries.size() - 1)) {
    (entry.key.starts_with(kDeploymentPrefix) ? result.records : result.response.values)
        .push_back(entry);
  }
  return result;
}

bool ReadsRecords(const std::optional<RecordCheck>& check, EtcdStatus status) {
  return check && (check->always_reads_records || status == EtcdStatus::kConditionFailed);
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
  return progress_time +
         (connection->IsEstablished() ? EtcdConnection::kTransferTimeout : kConnectionTimeout);
}

void EtcdClient::SetDeployment(Deployment deployment) {
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (deployment.GetEtcdClientAddress(index) != deployment_.GetEtcdClientAddress(index)) {
      CloseConnection(index, "the member has moved");
      listed_addresses_[index].reset();
    }
  }
  deployment_ = std::move(deployment);
  fence_.SetDeployment(deployment_);
  AdvanceReads();
  UpdateTimer();
}

void EtcdClient::SendRequest(const EtcdRequest& request) {
  if (!request.member_hosts.empty()) fence_.SetMemberHosts(request.member_hosts);
  Transaction transaction{request.request_id};
  if (request.condition || !request.reads.empty()) {
    transaction.reads = request.reads;
    transaction.reads.push_back({kHeadKey});
    transaction.record_check = fence_.GetRecordCheck();
  }
  if (request.reads.empty() || request.condition || !request.puts.empty() ||
      !request.deletions.empty()) {
    transaction.message = EncodeRequest(request, transaction.record_check);
    transaction.is_conditional = request.condition.has_value();
    if (transaction.is_conditional) leader_monitor_.RecordWrite(ReadClock());
    StartTransaction(std::move(transaction));
  } else {
    AddRead(std::move(transaction), EtcdStatus::kApplied);
  }
  AdvanceReads();
  UpdateTimer();
}

std::string EtcdClient::EncodeRequest(EtcdRequest request,
                                      const std::optional<RecordCheck>& record_check) const {
  if (std::optional<KeyValue>& condition = request.condition;
      condition && !condition->value.empty() && condition->value != head_without_checksum_) {
    condition->value = AppendChecksum(condition->key, std::move(condition->value));
  }
  for (KeyValue& put : request.puts) put.value = AppendChecksum(put.key, std::move(put.value));
  request.reads.push_back({kHeadKey});
  return EncodeEtcdTransaction(request, record_check);
}

std::vector<EtcdResponse> EtcdClient::TakeResponses() {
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
  PollLeaderMonitor();
  for (Transaction& transaction : std::exchange(unsent_transactions_, {})) {
    StartTransaction(std::move(transaction));
  }
  AdvanceReads();
  if (leader_term_ < raft_term_ && !responses_.empty()) SearchForLeader();
  AdvanceReads();  // The search may have closed a connection.
  std::vector<EtcdResponse> responses = std::exchange(responses_, {});
  std::erase_if(responses, [](const auto& entry) { return entry.request_id == kReportRequestId; });
  UpdateTimer();
  return responses;
}

void EtcdClient::StartTransaction(Transaction transaction) {
  transaction.start_time = ReadClock();
  // Requests before the member's latest answer do not count: those that a follower forwarded to a
  // lost leader stay open for seconds.
  if (transaction.start_time - EtcdLeaderMonitor::kSlowRequestTime >
      unanswered_times_[preferred_member_]) {
    RotatePreferredMember();
  }
  if (members_[preferred_member_].transactions.size() >= kMaxOutstandingCount) {
    responses_.push_back({.request_id = transaction.request_id});
  } else {
    StartCall(preferred_member_, std::move(transaction));
  }
}

void EtcdClient::StartCall(int index, std::optional<Transaction> transaction) {
  Member& member = members_[index];
  if (!member.IsBusy()) member.progress_time = ReadClock();
  const std::uint64_t call_id = transaction ? next_id_++ : kStatusCallId;
  std::string_view method = kEtcdStatusMethod;
  std::string_view message;
  if (transaction) {
    method = transaction->revision ? kEtcdTransactionMethod : kEtcdMemberListMethod;
    if (transaction->revision) {
      unanswered_times_[index] = std::min(unanswered_times_[index], transaction->start_time);
    }
    message = (member.transactions[call_id] = std::move(*transaction)).message;
  } else {
    member.has_status_call = true;
  }
  try {
    if (!member.connection) {
      member.connection = std::make_unique<GrpcConnection>(
          Connect(index), deployment_.GetEtcdClientAddress(index).ToString());
      member.connection_id = next_id_++;
      WatchDescriptor(epoll_, member.connection->GetDescriptor(), index);
    }
    member.connection->QueueCall(call_id, method, message);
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
  TcpAddress address = deployment_.GetEtcdClientAddress(index);
  if (uses_listed_address_[index]) address = listed_addresses_[index].value_or(address);
  return std::make_unique<TlsStream>(address, state_directory_.GetCredentialsDirectory());
}

void EtcdClient::RecordListedAddresses(const std::vector<std::string>& client_urls) {
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    listed_addresses_[index].reset();
    for (const std::string& ip : deployment_.host_ips) {
      const TcpAddress address{ip, deployment_.GetEtcdClientAddress(index).port};
      if (std::ranges::count(client_urls, "https://" + address.ToString()) > 0)
        listed_addresses_[index] = address;
    }
  }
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
    auto entry = member.transactions.extract(response.call_id);
    if (entry.empty() && response.call_id != kStatusCallId) continue;  // It has been repeated.
    if (entry.empty()) member.has_status_call = false;
    try {
      Require<IoError>(response.error.empty(), "{}", response.error);
      if (entry.empty()) {
        HandleMemberStatus(index, response.message);
      } else {
        HandleTransactionResult(index, entry.mapped(), response.message);
      }
    } catch (const Error& error) {
      if (entry.empty()) continue;
      HandleFailure(index, entry.mapped(), error.what());
      // The failure of an old request says nothing against a member that has answered since.
      if (index == preferred_member_ && entry.mapped().start_time >= unanswered_times_[index]) {
        RotatePreferredMember();
      }
    }
  }
}

void EtcdClient::HandleTransactionResult(int index, Transaction& transaction,
                                         std::string_view message) {
  Read* read = transaction.read_id == 0 ? nullptr : &reads_.at(transaction.read_id);
  has_read_input_ |= read != nullptr;
  if (read != nullptr && !transaction.revision) {
    const std::vector<std::string> client_urls = DecodeEtcdClientUrls(message);
    RecordListedAddresses(client_urls);
    return read->quorum.HandleMemberCount(index, static_cast<int>(client_urls.size()));
  }
  EtcdTransactionResult result = DecodeEtcdTransactionResult(message);
  raft_term_ = std::max(raft_term_, result.raft_term);
  member_ids_[index] = result.member_id;
  if (transaction.is_conditional)
    leader_monitor_.RecordWriteResult(result.raft_term, ReadClock() - transaction.start_time);
  try {
    VerifyChecksums(result);
  } catch (const CorruptData& error) {
    QuarantineMember(index, error.what());
    if (read != nullptr) read->quorum.HandleChecksumError(index);
    throw;
  }
  unanswered_times_[index] = kNever;
  if (leader_term_ == 0 && ReadClock() >= quarantine_end_times_[index] &&
      (read == nullptr || read->quorum.CountAnsweringMembers() == 0)) {
    preferred_member_ = index;
  }
  ReadQuorum::Revision revision = transaction.revision.value_or(ReadQuorum::kLatestRevision);
  if (revision == ReadQuorum::kLatestRevision) revision = result.revision;
  if (read == nullptr) {
    const EtcdStatus status = result.response.status;
    if (transaction.reads.empty() ||
        (status == EtcdStatus::kApplied && members_[index].is_verified &&
         !ReadsRecords(transaction.record_check, status))) {
      result.response.request_id = transaction.request_id;
      return QueueResponse(std::move(result.response));
    }
    read = &AddRead(std::move(transaction), status);
    read->writing_member = index;
  }
  if (const auto evidence = TakeCorruptionEvidence(result)) {
    if (!evidence->is_reported) QuarantineMember(index, evidence->reason);
    read->quorum.HandleCorruptionMark(index);
  }
  read->connection_ids[index] = members_[index].connection_id;
  read->quorum.HandleValues(index, revision, FlattenResult(std::move(result)));
}

void EtcdClient::HandleFailure(int index, const Transaction& transaction, std::string_view reason) {
  if (transaction.read_id == 0) {
    responses_.push_back({.request_id = transaction.request_id});
    return ReportFailure(index, reason);
  }
  Read& read = reads_.at(transaction.read_id);
  has_read_input_ = true;
  if (transaction.revision && reason.find(kMissingRevisionError) != std::string_view::npos) {
    return read.quorum.HandleMissingRevision(index, *transaction.revision);
  }
  read.quorum.HandleFailure(index);
  read.failed_member = index;
  read.failure = reason;
}

EtcdClient::Read& EtcdClient::AddRead(Transaction transaction, EtcdStatus status) {
  if (ReadsRecords(transaction.record_check, status))
    transaction.reads.push_back(MakeRecordRange());
  transaction.reads.push_back(MakeCorruptMemberRange());
  has_read_input_ = true;
  return reads_[next_id_++] = {transaction.request_id, std::move(transaction.reads),
                               transaction.record_check, status};
}

// A query that closes its connection fails those of other reads too.
void EtcdClient::AdvanceReads() {
  while (std::exchange(has_read_input_, false)) {
    for (auto& [read_id, read] : reads_) AdvanceRead(read_id, read);
  }
  std::erase_if(reads_, [](const auto& entry) { return !entry.second.quorum.IsBusy(); });
}

void EtcdClient::AdvanceRead(std::uint64_t read_id, Read& read) {
  ReadQuorum& quorum = read.quorum;
  for (const auto& [index, revision] : quorum.TakeQueries()) {
    Transaction query{.message = revision ? EncodeEtcdRead(read.ranges, *revision) : "",
                      .read_id = read_id,
                      .revision = revision,
                      .start_time = ReadClock()};
    if (members_[index].transactions.size() >= kMaxOutstandingCount) {
      HandleFailure(index, query, "too many requests are open");
    } else {
      StartCall(index, std::move(query));
    }
  }
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (quorum.IsOutvoted(index)) QuarantineMember(index, kEtcdDivergenceReason);
    if (quorum.HasReturnedResult(index) &&
        read.connection_ids[index] == members_[index].connection_id) {
      members_[index].is_verified = ReadClock() >= quarantine_end_times_[index];
    }
  }
  const bool has_ended = quorum.GetResult() || !(quorum.IsBusy() || has_read_input_);
  if (has_ended && !std::exchange(read.has_response, true)) FinishRead(read);
}

void EtcdClient::FinishRead(const Read& read) {
  const auto& entries = read.quorum.GetResult();
  if (!entries) {
    responses_.push_back({.request_id = read.request_id});
    return ReportFailure(read.failed_member,
                         read.quorum.CountAnsweringMembers() > 1
                             ? "a read needs this member, because the other two differ"
                             : read.failure);
  }
  EtcdTransactionResult result = UnflattenResult(*entries);
  result.response.request_id = read.request_id;
  result.response.status = read.status;
  try {
    if (read.record_check) fence_.HandleResult(*read.record_check, result);
  } catch (const CorruptData& error) {
    result.response.status = EtcdStatus::kUnknown;
    ReportFailure(preferred_member_, error.what());
  }
  // The write may have applied on that member alone.
  if (read.writing_member && read.status == EtcdStatus::kApplied &&
      !read.quorum.HasReturnedResult(*read.writing_member)) {
    result.response.status = EtcdStatus::kUnknown;
  }
  QueueResponse(std::move(result.response));
}

void EtcdClient::QueueResponse(EtcdResponse response) {
  std::vector<KeyValue>& values = response.values;
  for (KeyValue& entry : values) {
    if (!RemoveChecksum(entry.key, entry.value) && entry.key == kHeadKey) {
      head_without_checksum_ = entry.value;
    }
  }
  if (!values.empty() && values.back().key == kHeadKey) values.pop_back();
  responses_.push_back(std::move(response));
}

void EtcdClient::QuarantineMember(int index, std::string_view reason) {
  if (ReadClock() >= quarantine_end_times_[index]) {
    spdlog::warn("etcd member {}: {}; {}", index, reason, DescribeEtcdRepair(deployment_, index));
    quarantine_end_times_[index] = ReadClock() + kEtcdQuarantineDuration;
    unsent_transactions_.push_back(
        {kReportRequestId, EncodeRequest(MakeCorruptMemberReport(member_ids_[index]), {})});
  }
  members_[index].is_verified = false;
  if (index == preferred_member_) RotatePreferredMember();
}

void EtcdClient::HandleMemberStatus(int index, std::string_view message) {
  const EtcdMemberStatus status = DecodeEtcdMemberStatus(message);
  leader_monitor_.RecordStatus(index, status, ReadClock());
  raft_term_ = std::max(raft_term_, status.raft_term);
  // A leader that is cut off from the others claims an older term.
  if (!status.IsLeader() || status.raft_term < raft_term_) return;
  if (ReadClock() < quarantine_end_times_[index]) return;
  preferred_member_ = index;
  unanswered_times_[index] = kNever;
  leader_term_ = status.raft_term;
}

void EtcdClient::CloseConnection(int index, std::string_view reason) {
  Member member = std::exchange(members_[index], {});
  leader_monitor_.RecordConnectionFailure(index, member.has_status_call, ReadClock());
  const bool may_have_sent = member.connection && member.connection->IsEstablished();
  uses_listed_address_[index] = !may_have_sent && !uses_listed_address_[index];
  if (index == preferred_member_ && unanswered_times_[index] != kNever) RotatePreferredMember();
  for (auto& [call_id, transaction] : member.transactions) {
    if (transaction.read_id == 0 && !may_have_sent &&
        ++transaction.unreachable_member_count < kEtcdMemberCount) {
      unsent_transactions_.push_back(std::move(transaction));
    } else {
      HandleFailure(index, transaction, reason);
    }
  }
}

void EtcdClient::ReportFailure(int index, std::string_view reason) {
  if (!warning_limiter_.TryAcquire(ReadClock())) return;
  spdlog::warn("etcd at {}: {}", deployment_.GetEtcdClientAddress(index).ToString(), reason);
}

void EtcdClient::RotatePreferredMember() {
  preferred_member_ = (preferred_member_ + 1) % kEtcdMemberCount;
  unanswered_times_[preferred_member_] = kNever;
  leader_term_ = 0;
}

// A search is repeated only after the timeout of its probes.
void EtcdClient::SearchForLeader() {
  if (ReadClock() < next_search_time_) return;
  next_search_time_ = ReadClock() + kConnectionTimeout;
  ProbeMembers();
}

void EtcdClient::ProbeMembers() {
  for (int index = 0; index < kEtcdMemberCount; ++index) {
    if (!members_[index].has_status_call) StartCall(index, std::nullopt);
  }
}

// Only a Unix socket names the member's process.
bool EtcdClient::IsMemberRunnable(int index) const {
  const std::unique_ptr<GrpcConnection>& connection = members_[index].connection;
  return connection && HasRunnableThread(GetPeerCredentials(connection->GetDescriptor()).pid);
}

void EtcdClient::PollLeaderMonitor() {
  const EtcdLeaderMonitor::Actions actions = leader_monitor_.Poll(ReadClock());
  if (actions.must_probe) ProbeMembers();
  // Replacing an unfinished future would block. Without a thread, the request is deferred and so
  // never runs, and etcd's own timeout starts the election.
  if (actions.election && (!election_request_.valid() ||
                           election_request_.wait_for(0s) != std::future_status::timeout)) {
    election_request_ = std::async(std::launch::async | std::launch::deferred, RequestEtcdElection,
                                   state_directory_, deployment_, *actions.election);
  }
  if (!actions.has_new_leader) return;
  // A follower does not forward a write again, even if it has become the leader.
  for (Member& member : members_) {
    for (auto entry = member.transactions.begin(); entry != member.transactions.end();) {
      const auto current = entry++;
      if (!current->second.is_conditional) continue;
      unsent_transactions_.push_back(std::move(member.transactions.extract(current).mapped()));
    }
  }
}

// The timer is only ever moved to an earlier time, so most transactions need no system call here.
void EtcdClient::UpdateTimer() {
  const Time now = ReadClock();
  Time time =
      responses_.empty() && unsent_transactions_.empty() ? leader_monitor_.GetNextDeadline() : now;
  for (const Member& member : members_) time = std::min(time, member.GetDeadline());
  if (time >= timer_time_) return;
  timer_time_ = time;
  const std::int64_t nanoseconds = std::max<std::int64_t>((time - now).count(), 1);
  const itimerspec setting{
      .it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  CheckSystemCall(timerfd_settime(timer_.Get(), 0, &setting, nullptr), "set a timerfd");
}

}  // namespace hulmesh
