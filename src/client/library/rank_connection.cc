#include "client/library/rank_connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <bit>

#include "io/memory_usage.h"
#include "io/unix_socket.h"
#include "protocol/message_head.h"

namespace hulmesh::internal {
namespace {

// The node copies one message while the client writes the next.
constexpr std::size_t kRowsMessageBytes = 128 << 10;
// The same for replies, each of which costs the node a round of its event loop.
constexpr std::size_t kReplyPartBytes = 1 << 20;

// Rows that do not fit a ring are copied once more, and small clusters have more rows in flight.
// The rings of all ranks take at most a quarter of the available memory.
std::size_t SelectRingBytes(const GroupDescription& group) {
  constexpr std::size_t kClusterRingBytes = 256 << 20;
  std::size_t size = kClusterRingBytes / group.settings.machine_count;
  if (size >= 2 * SharedStream::kMinRingBytes)
    size = std::min(size, MeasureMappableMemory() / 8 / group.ranks.size());
  return std::clamp(std::bit_floor(size), SharedStream::kMinRingBytes, SharedStream::kMaxRingBytes);
}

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

// Appends `submit` as if it had the expert ids and the weights of `rank`, which `step` owns. They
// are not copied, since no thread could report a failed allocation in the middle of a call.
void AppendSubmit(const Submit& submit, RankStep& rank, const StepPointer& step,
                  MessageStream& stream) {
  const auto weights = std::make_shared<const std::vector<float>>(std::move(rank.weights));
  const std::size_t byte_count = Encode(Submit::kType, submit).size() +
                                 std::span(rank.expert_ids).size_bytes() +
                                 std::span(*weights).size_bytes();
  Bytes head = Encode(static_cast<std::uint32_t>(byte_count), Submit::kType);
  const auto append_vector = [&](const auto& elements, std::shared_ptr<const void> owner) {
    Writer(head).Write(static_cast<std::uint32_t>(elements.size()));
    stream.Append(head);
    head.clear();
    stream.AppendBorrowed(ViewElements(std::span(elements)), std::move(owner));
  };
  const auto append_field = [&](const auto& field) {
    const void* const address = &field;
    if (address == &submit.expert_ids) return append_vector(std::as_const(rank.expert_ids), step);
    if (address == &submit.weights) return append_vector(*weights, weights);
    Writer(head).Write(field);
  };
  submit.VisitFields([&](const auto&... fields) { (append_field(fields), ...); });
  stream.Append(head);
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
  stream_.emplace(std::move(socket), SelectRingBytes(group_));
  ++generation_;
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  CheckSystemCall(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, stream_->GetDescriptor(), &event),
                  "watch the socket of connection={}", index_);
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
  reply_batches_.clear();
  uploads_.clear();
  downloads_.clear();
  dispatches_.clear();
  expert_requests_.clear();
  has_open_requests_ = false;
  shared_rows_.clear();
}

bool RankConnection::CheckInput(bool needs_wakeups) {
  const std::lock_guard lock(mutex_);
  return stream_ && stream_->CheckInput(needs_wakeups);
}

ConnectionEvents RankConnection::HandleEvents(ReadCause cause, bool is_computing) {
  ConnectionEvents events{.time = Clock::now()};
  std::vector<RowCount> row_counts;
  {
    const std::lock_guard lock(mutex_);
    events.generation = generation_;
    if (!stream_) return events;
    stream_->SetComputing(is_computing);
    if (!is_computing) events.polling_hint = stream_->GetPollingHint();
    try {
      stream_->Receive(
          cause,
          [&](const ClientMessageView& message, ByteView encoded) {
            HandleMessage(message, encoded, events, row_counts);
          },
          [&] { FinishRequests(events); });
      Write();
    } catch (const std::exception& error) {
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
      return HandleExpertRequest(message.body, encoded);
    case ClientMessageType::kExpertBatchEnd:
      events.has_batch_end = true;
      return;
    case ClientMessageType::kRequestsCancelled: {
      const auto cancellation = Decode<RequestsCancelled>(message.body);
      events.cancelled_request_ids.Merge(cancellation.request_ids);
      events.timeout_count += cancellation.needs_reply ? 1 : 0;
      return;
    }
    case ClientMessageType::kLoadExperts:
      events.has_batch_end = true;
      Require<CorruptData>(group_.session.client.serves_experts && index_ < group_.ranks.size(),
                           "unexpected request to load experts");
      return events.load_requests.push_back(Decode<LoadExperts>(message.body));
    case ClientMessageType::kDispatchComplete: {
      auto completion = Decode<DispatchComplete>(message.body);
      if (const auto found = dispatches_.find(completion.index); found != dispatches_.end()) {
        found->second.is_complete = true;
        found->second.lost_ranks = std::move(completion.lost_ranks);
        RefuseIfComplete(found);
      }
      [[fallthrough]];
    }
    default:
      events.messages.insert(events.messages.end(), encoded.begin(), encoded.end());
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
  CopyUnsentRows(*step);  // Only a faulty node leaves any.
  events.completed_steps.push_back(step);
  downloads_.erase(found);
}

void RankConnection::HandleExpertRequest(ByteView body, ByteView encoded) {
  const ExpertRequest& request = DecodeExpertRequest(body, group_.settings);
  if (!request.is_two_call) {
    Require<CorruptData>(group_.session.client.serves_experts && index_ < group_.ranks.size(),
                         "unexpected request for experts");
    return AddWorkerRequest(request);
  }
  const auto found = dispatches_.find(request.call.index);
  if (found == dispatches_.end() || found->second.error)
    return stream_->Append(EncodeClientMessage(MakeRefusal(request)));
  try {
    found->second.requests.Append(encoded, *group_.memory_pool);
  } catch (const Error&) {
    found->second.error = std::current_exception();
    return stream_->Append(EncodeClientMessage(MakeRefusal(request)));
  }
  if (!group_.session.client.LoadsOnRequest()) return;
  std::shared_ptr<ExpertLease>& lease = found->second.lease;
  if (!lease) {
    std::erase_if(leases_, [](const auto& other) { return other.expired(); });
    leases_.push_back(lease = std::make_shared<ExpertLease>());
  }
  for (const SlotAssignment& slot : request.slots) lease->insert({request.layer, slot.expert});
}

bool RankConnection::HasLeasedExpert(const PlacementMap& experts) {
  const std::lock_guard lock(mutex_);
  const auto is_listed = [&](const ExpertLease::value_type& entry) {
    return entry.first < experts.size() &&
           std::ranges::binary_search(experts[entry.first], entry.second);
  };
  return std::ranges::any_of(leases_, [&](const std::weak_ptr<const ExpertLease>& pointer) {
    const std::shared_ptr<const ExpertLease> lease = pointer.lock();
    return lease && std::ranges::any_of(*lease, is_listed);
  });
}

void RankConnection::AddWorkerRequest(const ExpertRequest& request) {
  step_size_.AddRequest(request.source, request.call, request.slots);
  if (!has_open_requests_ || expert_requests_.back().GetJob() != request.call.job ||
      expert_requests_.back().GetByteCount() >= kRequestSetBytes) {
    auto job_slot_count = group_.request_budget->AdmitRequests(request.call.job);
    has_open_requests_ = job_slot_count != nullptr;
    if (!has_open_requests_) {
      ExpertReply reply = MakeRefusal(request);
      reply.lacks_memory = true;
      return stream_->Append(EncodeClientMessage(reply));
    }
    const auto rows = std::make_shared<RequestRows>(stream_->RetainInput(), group_.request_budget,
                                                    std::move(job_slot_count));
    shared_rows_.push_back(rows);
    expert_requests_.emplace_back(rows);
  }
  expert_requests_.back().Add(request);
}

// Rows that wait for slow experts must not stop the node's other messages.
void RankConnection::FinishRequests(ConnectionEvents& events) {
  has_open_requests_ = false;
  for (; !shared_rows_.empty(); shared_rows_.pop_front()) {
    const std::shared_ptr<RequestRows> rows = shared_rows_.front().lock();
    if (rows == nullptr) continue;
    if (stream_->CanRetainInput()) break;
    rows->Evict(*group_.memory_pool);
  }
  if (!events.has_batch_end) return;
  events.remaining_slots = step_size_.GetRemainingSlots();
  std::ranges::move(expert_requests_, std::back_inserter(events.expert_requests));
  expert_requests_.clear();
}

void RankConnection::RefuseIfComplete(std::map<CallIndex, Dispatch>::iterator dispatch) {
  if (!dispatch->second.is_complete || !dispatch->second.is_refused) return;
  dispatch->second.requests.ForEach([&](const ClientMessageView& message) {
    stream_->Append(EncodeClientMessage(MakeRefusal(Decode<ExpertRequest>(message.body))));
  });
  dispatches_.erase(dispatch);
}

void RankConnection::QueueMessage(ByteView message) {
  const std::lock_guard lock(mutex_);
  has_recent_output_ = true;
  if (stream_) stream_->Append(message);
}

bool RankConnection::QueueHeartbeat() {
  const std::lock_guard lock(mutex_);
  if (!stream_ || std::exchange(has_recent_output_, false) || stream_->HasOutput()) return false;
  has_recent_output_ = true;
  stream_->Append(EncodeClientMessage(Heartbeat{}));
  return true;
}

bool RankConnection::QueueSubmit(const StepPointer& step, Submit submit) {
  const std::lock_guard lock(mutex_);
  if (!stream_) return false;
  has_recent_output_ = true;
  if (!submit.rejection.empty()) {
    stream_->Append(EncodeClientMessage(submit));
    return false;
  }
  RankStep& rank = step->rank_steps[index_];
  submit.token_count = rank.results.GetOutput().token_count;
  AppendSubmit(submit, rank, step, *stream_);
  if (submit.is_two_call) dispatches_[submit.index].is_refused = step->is_discarded;
  if (!rank.rows.empty()) uploads_.push_back({submit.index, step});
  if (rank.results.GetMissingCount() == 0) return true;
  downloads_.push_back({submit.index, step});
  return false;
}

void RankConnection::StartWriting() {
  const std::lock_guard lock(mutex_);
  if (stream_) Write();
}

void RankConnection::Write() {
  // Rows wait for an empty queue, which bounds the delay of expert replies and the memory that a
  // paused node ties up.
  if (uploads_.empty() || stream_->HasOutput()) stream_->Flush();
  while (!reply_batches_.empty() && !stream_->HasOutput()) {
    ReplyBatch& replies = *reply_batches_.front();
    const std::size_t size =
        replies.GetPartBytes(std::min(stream_->GetSpaceBytes(), kReplyPartBytes));
    replies.WritePart({stream_->AppendSpace(size), size}, stream_->GetBacklogBytes());
    if (replies.IsEmpty()) reply_batches_.pop_front();
    stream_->Flush();
  }
  while (!uploads_.empty() && !stream_->HasOutput()) {
    QueueRows(uploads_.front());
    const RankStep& rank = uploads_.front().step->rank_steps[index_];
    if (rank.row_copy) stream_->CopyBorrowedBytes();  // The step may be gone before them.
    if (rank.rows.empty()) uploads_.pop_front();
    stream_->Flush();
  }
}

std::size_t RankConnection::GetRowBytes(const ClientStep& step) const {
  return group_.settings.GetRowBytes(ConvertDtype(step.description.dtype));
}

std::size_t RankConnection::GetInputRowBytes(const ClientStep& step) const {
  return step.rank_steps[index_].scales.empty()
             ? GetRowBytes(step)
             : GetRowLayout(step.description.dtype).GetValueBytes(group_.settings.hidden_size);
}

void RankConnection::QueueRows(const AttachedStep& upload) {
  RankStep& rank = upload.step->rank_steps[index_];
  const std::size_t row_bytes = GetRowBytes(*upload.step);
  const std::size_t value_bytes = GetInputRowBytes(*upload.step);
  const std::size_t scale_bytes = row_bytes - value_bytes;
  const std::span unsent_tokens = std::span(rank.routed_tokens).subspan(rank.sent_count);
  const std::span tokens = unsent_tokens.first(
      std::min(std::max<std::size_t>(kRowsMessageBytes / row_bytes, 1), unsent_tokens.size()));
  stream_->Append(EncodeMessageHead(TokenRows{.index = upload.index}, tokens.size() * row_bytes));
  for (std::size_t begin = 0, end = 0; begin < tokens.size(); begin = end) {
    // Adjacent rows without separate scales take one copy.
    ++end;
    while (scale_bytes == 0 && end < tokens.size() && tokens[end] == tokens[end - 1] + 1) ++end;
    const std::size_t offset = tokens[begin] - rank.first_token;
    stream_->AppendBorrowed(rank.rows.subspan(offset * value_bytes, (end - begin) * value_bytes));
    stream_->AppendBorrowed(rank.scales.subspan(offset * scale_bytes, scale_bytes));
  }
  rank.sent_count += tokens.size();
  if (rank.sent_count < rank.routed_tokens.size()) return;
  rank.rows = rank.scales = {};
  if (!rank.row_copy) rank.upload_end = Clock::now();
}

void RankConnection::CopyUnsentRows(ClientStep& step) {
  RankStep& rank = step.rank_steps[index_];
  if (stream_) stream_->CopyBorrowedBytes();
  if (rank.rows.empty() || rank.row_copy) return;
  const std::uint32_t first_token = rank.routed_tokens[rank.sent_count];
  const std::size_t offset = first_token - rank.first_token;
  const ByteView rows = rank.rows.subspan(offset * GetInputRowBytes(step));
  const ByteView scales =
      rank.scales.subspan(offset * (GetRowBytes(step) - GetInputRowBytes(step)));
  rank.row_copy = group_.memory_pool->Allocate(rows.size() + scales.size());
  auto* const copy = static_cast<std::uint8_t*>(rank.row_copy.get());
  CopyBytes(rows, copy);
  CopyBytes(scales, copy + rows.size());
  rank.first_token = first_token;
  rank.rows = {copy, rows.size()};
  rank.scales = {copy + rows.size(), scales.size()};
}

void RankConnection::ReleaseStep(ClientStep& step, bool continues) {
  const std::lock_guard lock(mutex_);
  if (continues) {
    CopyUnsentRows(step);
    return step.rank_steps[index_].results.ReleaseOutput();
  }
  if (stream_) stream_->CopyBorrowedBytes();
  const auto is_step = [&](const AttachedStep& attached) { return attached.step.get() == &step; };
  std::erase_if(uploads_, is_step);
  std::erase_if(downloads_, is_step);
  RankStep& rank = step.rank_steps[index_];
  rank.rows = rank.scales = {};
}

RequestBuffer RankConnection::CollectDispatch(CallIndex index) {
  const std::lock_guard lock(mutex_);
  auto entry = dispatches_.extract(index);
  if (!entry) return {generation_};
  return {generation_, std::move(entry.mapped().requests), std::move(entry.mapped().lease),
          entry.mapped().error, std::move(entry.mapped().lost_ranks)};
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
  stream_->Append(messages);
  Write();
}

void RankConnection::SendReplies(std::uint64_t generation, std::shared_ptr<ReplyBatch> replies) {
  std::unique_lock lock(mutex_);
  const auto is_connected = [&] { return stream_ && generation == generation_; };
  while (!replies->IsEmpty() && is_connected()) {
    has_recent_output_ = true;
    const std::size_t space = stream_->GetSpaceBytes();
    const std::size_t size = replies->GetPartBytes(std::min(space, kReplyPartBytes));
    if (size > space) {
      reply_batches_.push_back(std::move(replies));
      return Write();
    }
    // Other threads read and write meanwhile.
    const SharedStream::Reservation reservation = stream_->Reserve(size);
    lock.unlock();
    replies->WritePart(reservation.bytes, reservation.backlog_bytes);
    lock.lock();
    if (!is_connected()) return;
    stream_->Publish(reservation);
    Write();
  }
}

bool RankConnection::HasUnsentMessages() {
  const std::lock_guard lock(mutex_);
  return stream_ && stream_->HasOutput();
}

}  // namespace hulmesh::internal
