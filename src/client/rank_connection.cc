#include "client/rank_connection.h"

#include <sys/epoll.h>

#include <algorithm>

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
  const std::size_t row_bytes = settings.GetRowBytes(ConvertDtype(request.dtype));
  const bool are_slots_valid = std::ranges::all_of(
      request.slots, [&](const SlotAssignment& slot) { return slot.slot < settings.top_k; });
  Require<CorruptData>(
      request.row.size() == row_bytes && are_slots_valid,
      "expert request with a row of {} bytes does not fit row_bytes={} or top_k={}",
      request.row.size(), row_bytes, settings.top_k);
  return request;
}

}  // namespace

ExpertReply MakeRefusal(const ExpertRequest& request) {
  ExpertReply reply{.request_id = request.request_id};
  for (const SlotAssignment& slot : request.slots) reply.failed_slots |= SlotMask{1} << slot.slot;
  return reply;
}

bool RankConnection::Open(const std::filesystem::path& socket_path) {
  const std::lock_guard lock(mutex_);
  FileDescriptor socket = ConnectToUnixSocket(socket_path);
  if (!socket.IsOpen()) return false;
  if (group_.settings.has_client_experts) SetSendBufferSize(socket, kExpertSendBufferBytes);
  stream_.emplace(std::move(socket));
  ++generation_;
  SetEpollEvents(EPOLL_CTL_ADD, EPOLLIN);
  return true;
}

void RankConnection::Close() {
  const std::lock_guard lock(mutex_);
  ++generation_;
  if (stream_) CloseSocket();
}

void RankConnection::CloseSocket() {
  // A forked child may share the socket, so closing it would not end the registration.
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, stream_->GetDescriptor(), nullptr);
  stream_.reset();
  uploads_.clear();
  downloads_.clear();
  dispatches_.clear();
}

ConnectionEvents RankConnection::HandleEvents(std::uint32_t epoll_events, Bytes& buffer) {
  ConnectionEvents events{.time = Clock::now()};
  std::vector<RowCount> row_counts;
  {
    const std::lock_guard lock(mutex_);
    events.generation = events.expert_requests.connection_generation = generation_;
    if (!stream_) return events;
    try {
      ByteView input = (epoll_events & ~EPOLLOUT) != 0 ? stream_->Receive(buffer) : ByteView();
      while (!input.empty()) {
        const ByteView start = input;
        const ClientMessageView message = TakeClientMessage(input).value();
        HandleMessage(message, start.first(start.size() - input.size()), events, row_counts);
      }
      Write(kRowsMessageBytes, kRowsMessagesPerEvent);
    } catch (const Error& error) {
      events.close_error = dynamic_cast<const IoError*>(&error) == nullptr ? error.what() : "";
      CloseSocket();
    }
  }
  for (const auto& [step, count] : row_counts) step->progress.value().AddRows(count);
  return events;
}

void RankConnection::HandleMessage(const ClientMessageView& message, ByteView encoded,
                                   ConnectionEvents& events, std::vector<RowCount>& row_counts) {
  switch (message.type) {
    case ClientMessageType::kResultRow:
      return HandleResultRow(Decode<ResultRow>(message.body), events, row_counts);
    case ClientMessageType::kExpertRequest:
      return HandleExpertRequest(message.body, encoded, events);
    case ClientMessageType::kLoadExperts:
      Require<CorruptData>(group_.session.client.serves_experts && index_ < group_.ranks.size(),
                           "unexpected request to load experts");
      return events.load_requests.push_back(Decode<LoadExperts>(message.body));
    case ClientMessageType::kDispatchComplete:
      if (const auto found = dispatches_.find(Decode<DispatchComplete>(message.body).index);
          found != dispatches_.end()) {
        found->second.is_complete = true;
        RefuseIfComplete(found);
      }
      [[fallthrough]];
    default:
      events.messages.push_back(message);
  }
}

void RankConnection::HandleResultRow(const ResultRow& row, ConnectionEvents& events,
                                     std::vector<RowCount>& row_counts) {
  const auto found = std::ranges::find(downloads_, row.index, &AttachedStep::index);
  if (found == downloads_.end()) return;
  const StepPointer& step = found->step;
  RankStep& rank = step->rank_steps[index_];
  if (!rank.results.AddRow(row.result)) return;
  if (rank.first_result_row == TimePoint()) rank.first_result_row = events.time;
  rank.last_result_row = events.time;
  if (step->progress) {
    if (row_counts.empty() || row_counts.back().step != step) row_counts.push_back({step});
    ++row_counts.back().count;
  }
  if (rank.results.GetMissingCount() > 0) return;
  CopyUnsentRows(rank);  // Those of padding.
  events.completed_steps.push_back(step);
  downloads_.erase(found);
}

void RankConnection::HandleExpertRequest(ByteView body, ByteView encoded,
                                         ConnectionEvents& events) {
  const ExpertRequest& request = DecodeExpertRequest(body, group_.settings);
  if (!request.is_two_call) {
    Require<CorruptData>(group_.session.client.serves_experts && index_ < group_.ranks.size(),
                         "unexpected request for experts");
    return events.expert_requests.messages.Append(encoded, *group_.memory_pool);
  }
  const auto found = dispatches_.find(request.call.index);
  if (found == dispatches_.end())
    return stream_->Enqueue(EncodeClientMessage(MakeRefusal(request)));
  found->second.requests.Append(encoded, *group_.memory_pool);
}

void RankConnection::RefuseIfComplete(std::map<CallIndex, Dispatch>::iterator dispatch) {
  if (!dispatch->second.is_complete || !dispatch->second.is_refused) return;
  dispatch->second.requests.ForEach([&](const ClientMessageView& message) {
    stream_->Enqueue(EncodeClientMessage(MakeRefusal(Decode<ExpertRequest>(message.body))));
  });
  dispatches_.erase(dispatch);
}

void RankConnection::QueueMessage(Bytes message) {
  const std::lock_guard lock(mutex_);
  has_recent_output_ = true;
  if (stream_) stream_->Enqueue(std::move(message));
}

bool RankConnection::QueueHeartbeat() {
  const std::lock_guard lock(mutex_);
  if (!stream_ || std::exchange(has_recent_output_, false) || stream_->HasOutput()) return false;
  has_recent_output_ = true;
  stream_->Enqueue(EncodeClientMessage(Heartbeat{}));
  return true;
}

bool RankConnection::QueueSubmit(const StepPointer& step, Submit submit) {
  const std::lock_guard lock(mutex_);
  if (!stream_) return false;
  has_recent_output_ = true;
  if (!submit.rejection.empty()) {
    stream_->Enqueue(EncodeClientMessage(submit));
    return false;
  }
  RankStep& rank = step->rank_steps[index_];
  submit.token_count = rank.results.GetOutput().token_count;
  submit.expert_ids = std::move(rank.expert_ids);
  submit.weights = std::move(rank.weights);
  stream_->Enqueue(EncodeClientMessage(submit));
  rank.expert_ids = std::move(submit.expert_ids);
  if (submit.is_two_call) dispatches_[submit.index].is_refused = step->is_discarded;
  if (!rank.rows.empty()) uploads_.push_back({submit.index, step});
  if (rank.results.GetMissingCount() == 0) {
    CopyUnsentRows(rank);
    return true;
  }
  downloads_.push_back({submit.index, step});
  return false;
}

void RankConnection::StartWriting() {
  const std::lock_guard lock(mutex_);
  if (stream_) Write(kFirstRowsMessageBytes, 1);
}

void RankConnection::Write(std::size_t message_bytes, int max_message_count) {
  for (int count = 0; count < max_message_count && !uploads_.empty(); ++count) {
    // The first rows share their write with the Submit. Otherwise an upload waits for an empty
    // queue, which bounds the delay of expert replies and the memory that a paused node ties up.
    if (count > 0 || (epoll_events_ & EPOLLOUT) != 0) {
      stream_->Flush();
      if (stream_->HasOutput()) break;
    }
    QueueRows(uploads_.front(), message_bytes);
    if (uploads_.front().step->rank_steps[index_].rows.empty()) uploads_.pop_front();
  }
  stream_->Flush();
  const bool has_output = stream_->HasOutput() || !uploads_.empty();
  const std::uint32_t events = has_output ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (events != epoll_events_) SetEpollEvents(EPOLL_CTL_MOD, events);
}

void RankConnection::QueueRows(const AttachedStep& upload, std::size_t message_bytes) {
  RankStep& rank = upload.step->rank_steps[index_];
  const ClusterSettings& settings = group_.settings;
  const std::size_t row_bytes = settings.GetRowBytes(ConvertDtype(upload.step->description.dtype));
  const std::size_t value_bytes = rank.scales.empty() ? row_bytes : settings.hidden_size;
  const std::size_t token_count =
      std::min(std::max<std::size_t>(message_bytes / row_bytes, 1), rank.rows.size() / value_bytes);
  Bytes message;
  AppendMessageHeader(TokenRows{.index = upload.index}, token_count * row_bytes, message);
  const auto take_bytes = [](ByteView& bytes, std::size_t count) {
    return std::exchange(bytes, bytes.subspan(count)).first(count);
  };
  if (rank.scales.empty()) {
    stream_->Enqueue(std::move(message), take_bytes(rank.rows, token_count * row_bytes));
  } else {
    message.reserve(message.size() + token_count * row_bytes);
    for (std::size_t token = 0; token < token_count; ++token) {
      for (const ByteView part :
           {take_bytes(rank.rows, value_bytes), take_bytes(rank.scales, row_bytes - value_bytes)}) {
        message.insert(message.end(), part.begin(), part.end());
      }
    }
    stream_->Enqueue(std::move(message));
  }
  // The step, and its copy, may be gone before the socket has accepted the rows.
  if (!rank.row_copy.empty()) return stream_->CopyBorrowedBytes();
  if (rank.rows.empty()) rank.upload_end = Clock::now();
}

void RankConnection::CopyUnsentRows(RankStep& rank) {
  if (stream_) stream_->CopyBorrowedBytes();
  if (rank.rows.empty() || !rank.row_copy.empty()) return;
  rank.row_copy = ConcatenateBytes(std::array{rank.rows, rank.scales});
  rank.scales = ByteView(rank.row_copy).subspan(rank.rows.size());
  rank.rows = ByteView(rank.row_copy).first(rank.rows.size());
}

void RankConnection::SetEpollEvents(int operation, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  CheckSystemCall(epoll_ctl(epoll_descriptor_, operation, stream_->GetDescriptor(), &event),
                  "watch the socket of connection={}", index_);
  epoll_events_ = events;
}

void RankConnection::ReleaseStep(ClientStep& step, bool continues) {
  const std::lock_guard lock(mutex_);
  if (continues) {
    CopyUnsentRows(step.rank_steps[index_]);
    return step.rank_steps[index_].results.ReleaseOutput();
  }
  if (stream_) stream_->CopyBorrowedBytes();
  const auto is_step = [&](const AttachedStep& attached) { return attached.step.get() == &step; };
  std::erase_if(uploads_, is_step);
  std::erase_if(downloads_, is_step);
}

RequestBuffer RankConnection::CollectDispatch(CallIndex index) {
  const std::lock_guard lock(mutex_);
  auto entry = dispatches_.extract(index);
  return {generation_, entry ? std::move(entry.mapped().requests) : MessageLog()};
}

void RankConnection::RefuseDispatch(CallIndex index) {
  const std::lock_guard lock(mutex_);
  const auto found = dispatches_.find(index);
  if (found == dispatches_.end()) return;
  found->second.is_refused = true;
  RefuseIfComplete(found);
}

void RankConnection::SendReplies(std::uint64_t generation, ByteView messages) {
  const std::lock_guard lock(mutex_);
  if (!stream_ || generation != generation_) return;
  has_recent_output_ = true;
  stream_->Send(messages);
  Write(0, 0);
}

void RankConnection::SendBorrowedReplies(std::uint64_t generation,
                                         std::span<const ExpertReply> replies) {
  const std::lock_guard lock(mutex_);
  if (!stream_ || generation != generation_ || replies.empty()) return;
  for (const ExpertReply& reply : replies) {
    Bytes header;
    AppendMessageHeader(ExpertReply{reply.request_id, reply.failed_slots}, reply.terms.size(),
                        header);
    stream_->Enqueue(std::move(header), reply.terms);
  }
  Write(0, 0);
}

void RankConnection::CopyBorrowedBytes() {
  const std::lock_guard lock(mutex_);
  if (stream_) stream_->CopyBorrowedBytes();
}

bool RankConnection::HasUnsentMessages() {
  const std::lock_guard lock(mutex_);
  return stream_ && stream_->HasOutput();
}

}  // namespace hulmesh::internal
