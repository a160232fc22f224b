#include "client/rank_connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

#include "client/submission_encoding.h"
#include "io/unix_socket.h"

namespace hulmesh::internal {
namespace {

// The first message is small, so that every node can start before any gets the bulk of its rows.
constexpr std::size_t kFirstRowsMessageBytes = 16 << 10;
constexpr std::size_t kRowsMessageBytes = 64 << 10;
constexpr int kRowsMessagesPerEvent = 2;
// Holds the replies that fill all links of a node between two of its rounds.
constexpr int kExpertSendBufferBytes = 1 << 20;

// The result is valid until the thread's next call.
const ExpertRequest& DecodeExpertRequest(ByteView body, const ClusterSettings& settings) {
  thread_local ExpertRequest request;
  DecodeInto(body, request);
  const bool are_slots_valid =
      std::all_of(request.slots.begin(), request.slots.end(),
                  [&](const SlotAssignment& slot) { return slot.slot < settings.top_k; });
  Require<CorruptData>(
      request.row.size() == settings.row_bytes && are_slots_valid,
      "expert request with a row of {} bytes does not fit row_bytes={} or top_k={}",
      request.row.size(), settings.row_bytes, settings.top_k);
  return request;
}

}  // namespace

// What one read has to tell others after the lock is released.
struct RankConnection::ReceivedEvents {
  TimePoint time = Clock::now();
  std::vector<std::pair<std::shared_ptr<ClientStep>, std::size_t>> new_row_counts;
  std::vector<ByteView> notices;
  std::vector<CallId> expired_keys;
  RequestBuffer expert_requests;
  bool has_state_change = false;
};

RankConnection::RankConnection(const GroupDescription& group, std::size_t rank_index,
                               std::filesystem::path socket_path, int epoll_descriptor,
                               ConnectionListener& listener)
    : group_(group),
      rank_index_(rank_index),
      socket_path_(std::move(socket_path)),
      epoll_descriptor_(epoll_descriptor),
      listener_(listener) {}

bool RankConnection::Connect() {
  if (state_ != State::kClosed) return true;
  const std::lock_guard lock(mutex_);
  FileDescriptor socket = ConnectToUnixSocket(socket_path_);
  if (!socket.IsOpen()) return false;
  if (group_.settings.has_client_experts) {
    setsockopt(socket.Get(), SOL_SOCKET, SO_SNDBUF, &kExpertSendBufferBytes, sizeof(int));
  }
  stream_.emplace(std::move(socket));
  SetEpollEvents(EPOLL_CTL_ADD, EPOLLIN);
  state_ = State::kAwaitingWelcome;
  ++generation_;
  stream_->Enqueue(EncodeClientMessage(group_.hello));
  Write(0, 0);
  return true;
}

void RankConnection::Close() {
  // A forked child may share the socket, so closing it would not end the registration.
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, stream_->GetDescriptor(), nullptr);
  stream_->ShutDown();
  stream_.reset();
  state_ = State::kClosed;
  for (const auto& step : steps_) {
    RankStep& rank = step->ranks[rank_index_];
    rank.is_submit_sent = false;
    rank.sent_token_count = 0;
    rank.dispatch_requests = {};
    rank.is_dispatch_complete = false;
  }
}

bool RankConnection::HandleEvents(std::uint32_t events, Bytes& buffer) {
  ReceivedEvents received;
  {
    const std::lock_guard lock(mutex_);
    try {
      ByteView input = (events & ~EPOLLOUT) != 0 ? stream_->Receive(buffer) : ByteView();
      while (!input.empty()) {
        const ByteView start = input;
        const ClientMessageView message = TakeClientMessage(input).value();
        HandleMessage(message, start.first(start.size() - input.size()), received);
      }
      Write(kRowsMessageBytes, kRowsMessagesPerEvent);
    } catch (const Error& error) {
      if (dynamic_cast<const IoError*>(&error) == nullptr) fatal_error_ = error.what();
      Close();
      received.has_state_change = true;
    }
    received.expert_requests.connection_generation = generation_;
  }
  for (const auto& [step, count] : received.new_row_counts) {
    step->progress.AddRows(count, received.time);
  }
  if (received.expert_requests.messages.GetByteCount() > 0) {
    listener_.HandleExpertRequests(rank_index_, std::move(received.expert_requests));
  }
  for (const ByteView notice : received.notices) listener_.HandleOutcomeNotice(rank_index_, notice);
  for (const CallId& key : received.expired_keys) listener_.HandleOutcomeExpired(key);
  if (received.has_state_change) listener_.HandleStateChange();
  return state_ != State::kClosed;
}

void RankConnection::HandleMessage(const ClientMessageView& message, ByteView encoded,
                                   ReceivedEvents& events) {
  switch (message.type) {
    case ClientMessageType::kWelcome:
      welcome_ = Decode<Welcome>(message.body);
      state_ = State::kReady;
      events.has_state_change = true;
      break;
    case ClientMessageType::kResultRow:
      HandleResultRow(Decode<ResultRow>(message.body), events);
      break;
    case ClientMessageType::kOutcomeNotice:
      events.notices.push_back(message.body);
      break;
    case ClientMessageType::kExpertRequest:
      if (const auto& request = DecodeExpertRequest(message.body, group_.settings);
          request.is_two_call) {
        HandleTwoCallRequest(request, encoded);
        break;
      }
      [[fallthrough]];
    case ClientMessageType::kPreparePlacement:
      Require<CorruptData>(group_.hello.serves_experts, "unexpected request for experts");
      events.expert_requests.messages.Append(encoded, *group_.memory_pool);
      break;
    case ClientMessageType::kDispatchComplete:
      if (const auto* step = FindStep(Decode<DispatchComplete>(message.body).sequence)) {
        (*step)->ranks[rank_index_].is_dispatch_complete = true;
        events.has_state_change = true;
      }
      break;
    case ClientMessageType::kOutcomeExpired:
      events.expired_keys.push_back(Decode<OutcomeExpired>(message.body).key);
      break;
    case ClientMessageType::kFatalError:
      throw Error(Decode<FatalError>(message.body).reason);
    default:
      throw CorruptData(fmt::format("unexpected message type={}", static_cast<int>(message.type)));
  }
}

void RankConnection::HandleResultRow(const ResultRow& row, ReceivedEvents& events) {
  const auto* step = FindStep(row.sequence);
  if (step == nullptr) return;
  RankStep& rank = (*step)->ranks[rank_index_];
  if (!rank.rejection.empty() || !rank.results.AddRow(row.result)) return;
  if (rank.first_result_row == TimePoint()) rank.first_result_row = events.time;
  rank.last_result_row = events.time;
  auto& counts = events.new_row_counts;
  if (counts.empty() || counts.back().first != *step) counts.emplace_back(*step, 0);
  ++counts.back().second;
}

void RankConnection::HandleTwoCallRequest(const ExpertRequest& request, ByteView encoded) {
  const auto* step = FindStep(request.key.sequence);
  if (step == nullptr || (*step)->ranks[rank_index_].is_dispatch_collected) {
    stream_->Enqueue(EncodeClientMessage(ExpertReply{.request_id = request.request_id}));
  } else {
    (*step)->ranks[rank_index_].dispatch_requests.messages.Append(encoded, *group_.memory_pool);
  }
}

void RankConnection::StartWriting() {
  const std::lock_guard lock(mutex_);
  if (stream_) Write(kFirstRowsMessageBytes, 1);
}

void RankConnection::Write(std::size_t message_bytes, int max_message_count) {
  for (int count = 0; count < max_message_count; ++count) {
    ClientStep* step = FindUnsentStep();
    if (step == nullptr) break;
    RankStep& rank = step->ranks[rank_index_];
    // A Submit shares its write with queued receipts. Otherwise an upload waits for an empty queue,
    // which bounds the delay of expert replies and the memory that a paused node ties up.
    if (rank.is_submit_sent || (epoll_events_ & EPOLLOUT) != 0) {
      stream_->Flush();
      if (stream_->HasOutput()) break;
    }
    QueueUpload(*step, message_bytes);
  }
  stream_->Flush();
  const bool has_output = stream_->HasOutput() || FindUnsentStep() != nullptr;
  const std::uint32_t events = has_output ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (events != epoll_events_) SetEpollEvents(EPOLL_CTL_MOD, events);
}

void RankConnection::QueueUpload(ClientStep& step, std::size_t message_bytes) {
  RankStep& rank = step.ranks[rank_index_];
  if (!std::exchange(rank.is_submit_sent, true)) EnqueueSubmit(step, rank, group_.world, *stream_);
  const std::size_t token_count =
      std::min(std::max<std::size_t>(message_bytes / group_.settings.row_bytes, 1),
               rank.batch.token_count - rank.sent_token_count);
  if (token_count > 0) {
    EnqueueTokenRows(group_.settings, step.ticket.sequence, rank.batch, rank.sent_token_count,
                     token_count, *stream_);
    rank.sent_token_count += token_count;
  }
  if (rank.sent_token_count == rank.batch.token_count) rank.upload_end = Clock::now();
}

ClientStep* RankConnection::FindUnsentStep() const {
  if (!IsReady()) return nullptr;
  for (const auto& step : steps_) {
    const RankStep& rank = step->ranks[rank_index_];
    if (!rank.is_submit_sent || rank.sent_token_count < rank.batch.token_count) return step.get();
  }
  return nullptr;
}

const std::shared_ptr<ClientStep>* RankConnection::FindStep(std::uint32_t sequence) const {
  for (const auto& step : steps_) {
    if (step->ticket.sequence == sequence) return &step;
  }
  return nullptr;
}

void RankConnection::SetEpollEvents(int operation, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  CheckSystemCall(epoll_ctl(epoll_descriptor_, operation, stream_->GetDescriptor(), &event),
                  "watch the socket of rank {}", group_.ranks[rank_index_]);
  epoll_events_ = events;
}

void RankConnection::Attach(std::shared_ptr<ClientStep> step) {
  const std::lock_guard lock(mutex_);
  steps_.push_back(std::move(step));
}

void RankConnection::Abandon(ClientStep& step, const std::string& reason) {
  const std::lock_guard lock(mutex_);
  RankStep& rank = step.ranks[rank_index_];
  if (stream_) stream_->CopyBorrowedBytes();
  // A partial upload cannot be withdrawn. The rejection follows on a new connection.
  if (rank.is_submit_sent && rank.sent_token_count < rank.batch.token_count) stream_->ShutDown();
  rank.batch = {};
  rank.sent_token_count = 0;
  rank.results = {};
  rank.rejection = reason;
}

void RankConnection::Detach(const ClientStep& step) {
  const std::lock_guard lock(mutex_);
  if (stream_) stream_->CopyBorrowedBytes();
  std::erase_if(steps_, [&](const auto& attached) { return attached.get() == &step; });
}

void RankConnection::QueueReceipt(StepId step) {
  const std::lock_guard lock(mutex_);
  if (IsReady()) stream_->Enqueue(EncodeClientMessage(ResultsReceived{.step = step}));
}

void RankConnection::SendReplies(std::uint64_t connection_generation, ByteView messages) {
  const std::lock_guard lock(mutex_);
  if (!stream_ || connection_generation != generation_) return;
  stream_->Send(messages);
  Write(0, 0);
}

void RankConnection::SendBorrowedReplies(std::uint64_t connection_generation,
                                         std::span<const ExpertReply> replies) {
  const std::lock_guard lock(mutex_);
  if (!stream_ || connection_generation != generation_ || replies.empty()) return;
  for (const ExpertReply& reply : replies) {
    Bytes header;
    AppendMessageHeader(ExpertReply{.request_id = reply.request_id}, reply.terms.size(), header);
    stream_->Enqueue(std::move(header), reply.terms);
  }
  Write(0, 0);
}

void RankConnection::CopyBorrowedBytes() {
  const std::lock_guard lock(mutex_);
  if (stream_) stream_->CopyBorrowedBytes();
}

RankConnection::Status RankConnection::GetStatus() {
  const std::lock_guard lock(mutex_);
  return {.state = state_, .welcome = welcome_, .fatal_error = fatal_error_};
}

bool RankConnection::HasUnsentMessages() {
  const std::lock_guard lock(mutex_);
  return IsReady() && (stream_->HasOutput() || FindUnsentStep() != nullptr);
}

bool RankConnection::HasResults(const ClientStep& step, const RankResult& expected) {
  const std::lock_guard lock(mutex_);
  return step.ranks[rank_index_].results.Matches(expected.token_count, expected.digest);
}

bool RankConnection::IsDispatchComplete(const ClientStep& step) {
  const std::lock_guard lock(mutex_);
  return step.ranks[rank_index_].is_dispatch_complete;
}

RequestBuffer RankConnection::CollectDispatch(ClientStep& step) {
  const std::lock_guard lock(mutex_);
  RankStep& rank = step.ranks[rank_index_];
  rank.is_dispatch_collected = true;
  rank.dispatch_requests.connection_generation = generation_;
  return std::move(rank.dispatch_requests);
}

}  // namespace hulmesh::internal
