#include "client/library/two_call.h"

#include <algorithm>
#include <tuple>

#include "base/backlog_copy.h"
#include "base/parallel.h"
#include "client/library/batch_validation.h"
#include "protocol/term_selection.h"

namespace hulmesh::internal {
namespace {

// Starting a thread takes about as long as copying this much.
constexpr std::size_t kMinBytesPerThread = 256 << 10;
// The caller waits while its received rows are sorted, and its node is idle.
constexpr std::size_t kBytesPerCopyThread = 16 << 20;

// Calls `function` for each rank index, in parallel if the calls copy enough `byte_count` in all.
void ForEachRank(std::size_t rank_count, std::size_t byte_count,
                 const std::function<void(std::size_t)>& function) {
  const auto thread_count = std::min<std::size_t>(rank_count, GetAvailableCpuCount());
  if (byte_count >= kMinBytesPerThread * thread_count) return RunInParallel(rank_count, function);
  for (std::size_t index = 0; index < rank_count; ++index) function(index);
}

// Sets the refusals and the rows of `open_requests`, for `requests` in the order of their tokens. A
// token has a second request if a slot has moved here, or if its route comes here on two branches.
void AssignRows(std::span<const ExpertRequest> requests, OpenRequests& open_requests) {
  SlotMask row_slots = 0;
  for (std::size_t index = 0, row = 0; index < requests.size(); ++index) {
    const ExpertRequest& request = requests[index];
    const SlotMask slots = open_requests.refusals.emplace_back(MakeRefusal(request)).failed_slots;
    const ExpertRequest& previous = requests[index > 0 ? index - 1 : 0];
    if (request.source != previous.source || request.token_index != previous.token_index ||
        (slots & row_slots) != 0) {
      ++row;
      row_slots = 0;
    }
    row_slots |= slots;
    open_requests.rows.push_back(row);
  }
}

// Refuses the requests of lost ranks. The others have one dtype, which replaces `dtype`.
ReceivedTokens DecodeRequests(const GroupDescription& group, DispatchDtype dtype,
                              const RequestBuffer& buffer, RankConnection& connection,
                              OpenRequests& open_requests) {
  if (buffer.error) std::rethrow_exception(buffer.error);
  const ClusterSettings& settings = group.settings;
  std::vector<ExpertRequest> requests;
  Bytes refusals;
  buffer.messages.ForEach([&](const ClientMessageView& message) {
    auto request = Decode<ExpertRequest>(message.body);
    const bool has_other_dtype = !requests.empty() && request.dtype != dtype;
    if (buffer.lost_ranks.Contains(request.source) || has_other_dtype)
      return AppendClientMessage(MakeRefusal(request), refusals);
    dtype = request.dtype;
    requests.push_back(std::move(request));
  });
  if (!refusals.empty()) connection.SendReplies(buffer.connection_generation, refusals);
  open_requests.connection_generation = buffer.connection_generation;
  open_requests.lease = buffer.lease;
  std::sort(requests.begin(), requests.end(), [](const auto& left, const auto& right) {
    return std::tie(left.source, left.token_index, left.request_id) <
           std::tie(right.source, right.token_index, right.request_id);
  });
  AssignRows(requests, open_requests);
  const std::size_t row_count = requests.empty() ? 0 : open_requests.rows.back() + 1;
  const std::size_t top_k = settings.top_k;
  ReceivedTokens tokens{.row_count = row_count, .dtype = ConvertDtype(dtype)};
  const std::size_t row_bytes = settings.GetRowBytes(tokens.dtype);
  tokens.storage = group.memory_pool->Allocate(row_count * row_bytes);
  auto* const rows = static_cast<std::byte*>(tokens.storage.get());
  tokens.rows = {rows, row_count * row_bytes};
  tokens.expert_ids.assign(row_count * top_k, kNoExpert);
  tokens.weights.resize(row_count * top_k);
  std::vector<const std::uint8_t*> source_rows;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const ExpertRequest& request = requests[index];
    const std::size_t row = open_requests.rows[index];
    if (row == tokens.source_ranks.size()) {
      source_rows.push_back(request.row.data());
      tokens.source_ranks.push_back(request.source);
      tokens.token_indexes.push_back(static_cast<std::int32_t>(request.token_index));
    }
    for (const SlotAssignment& slot : request.slots) {
      tokens.expert_ids[row * top_k + slot.slot] = slot.expert;
      tokens.weights[row * top_k + slot.slot] = slot.weight;
    }
  }
  const std::size_t part_count = 1 + row_count * row_bytes / kBytesPerCopyThread;
  const auto copy_part = [&](std::size_t part) {
    for (std::size_t row = part * row_count / part_count; row < (part + 1) * row_count / part_count;
         ++row)
      CopyToBacklog({source_rows[row], row_bytes},
                    reinterpret_cast<std::uint8_t*>(rows + row * row_bytes), row_count * row_bytes);
  };
  part_count == 1 ? copy_part(0) : RunInParallel(part_count, copy_part);
  return tokens;
}

std::size_t CountSlots(std::span<const std::int32_t> expert_ids) {
  return expert_ids.size() - std::count(expert_ids.begin(), expert_ids.end(), kNoExpert);
}

// Appends the replies to the requests that share one row, which has `terms`.
void AppendSplitReplies(std::span<const ExpertReply> refusals, ByteView terms,
                        std::size_t term_bytes, Bytes& messages) {
  SlotMask row_slots = 0;
  for (const ExpertReply& refusal : refusals) row_slots |= refusal.failed_slots;
  for (const ExpertReply& refusal : refusals) {
    const Bytes own_terms = SelectTerms(terms, term_bytes, row_slots, refusal.failed_slots);
    AppendClientMessage(ExpertReply{.request_id = refusal.request_id, .terms = own_terms},
                        messages);
  }
}

}  // namespace

void CollectRequests(const GroupDescription& group, ConnectionPool& connections, ClientStep& step,
                     const std::vector<bool>& is_dispatched) {
  if (step.receive_error) std::rethrow_exception(step.receive_error);
  const std::size_t rank_count = group.ranks.size();
  std::vector<RequestBuffer> buffers(rank_count);
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < rank_count; ++index) {
    if (is_dispatched[index]) {
      buffers[index] = connections[index].CollectDispatch(step.id.value().index);
      byte_count += buffers[index].messages.GetByteCount();
    } else if (step.id) {
      connections[index].RefuseDispatch(step.id->index);
      connections[index].StartWriting();
    }
  }
  std::vector<ReceivedTokens> received(rank_count);
  step.open_requests.resize(rank_count);
  std::vector<std::exception_ptr> errors(rank_count);
  ForEachRank(rank_count, byte_count, [&](std::size_t index) {
    const RequestBuffer buffer = std::move(buffers[index]);
    try {
      received[index] = DecodeRequests(group, step.description.dtype, buffer, connections[index],
                                       step.open_requests[index]);
    } catch (const std::exception&) {
      errors[index] = std::current_exception();
      // The decoded requests may be incomplete. The node ignores a second reply.
      step.open_requests[index] = {};
      buffer.messages.ForEach([&](const ClientMessageView& message) {
        const ExpertReply refusal = MakeRefusal(Decode<ExpertRequest>(message.body));
        connections[index].SendReplies(buffer.connection_generation, EncodeClientMessage(refusal));
      });
    }
    received[index].rank = group.ranks[index];
  });
  for (const std::exception_ptr& error : errors) {
    if (!error) continue;
    RefuseRequests(connections, step);
    std::rethrow_exception(step.receive_error = error);
  }
  step.received = std::make_shared<std::vector<ReceivedTokens>>(std::move(received));
}

std::vector<std::optional<BorrowedTerms>> SendTerms(const GroupDescription& group,
                                                    ConnectionPool& connections, ClientStep& step,
                                                    std::span<const ExpertTerms> terms) {
  const std::vector<ReceivedTokens>& received = *step.received;
  const std::size_t term_bytes = std::size_t{2} * group.settings.hidden_size;
  const std::size_t top_k = group.settings.top_k;
  std::vector<ByteView> rank_terms(received.size());
  std::size_t total_byte_count = 0;
  for (const ExpertTerms& entry : terms) {
    ByteView& bytes = rank_terms[FindRankIndex(group.ranks, entry.rank)];
    Require(bytes.empty(), "rank {} has more than one entry in terms", entry.rank);
    bytes = {reinterpret_cast<const std::uint8_t*>(entry.terms.data()), entry.terms.size_bytes()};
    total_byte_count += bytes.size();
  }
  for (std::size_t index = 0; index < received.size(); ++index) {
    const ReceivedTokens& tokens = received[index];
    const std::size_t byte_count = rank_terms[index].size();
    const std::size_t slot_count = CountSlots(tokens.expert_ids);
    Require(
        byte_count == tokens.row_count * term_bytes || byte_count == slot_count * term_bytes,
        "rank {}: terms has {} rows of hidden_size={}; expected {} (one per received row) or {} "
        "(one per slot)",
        tokens.rank, static_cast<double>(byte_count) / static_cast<double>(term_bytes),
        group.settings.hidden_size, tokens.row_count, slot_count);
  }
  std::vector<std::optional<BorrowedTerms>> borrowed_terms(received.size());
  ForEachRank(received.size(), total_byte_count, [&](std::size_t index) {
    const std::span expert_ids = received[index].expert_ids;
    const bool has_term_per_row =
        rank_terms[index].size() == received[index].row_count * term_bytes;
    Reader reader(rank_terms[index]);
    OpenRequests& requests = step.open_requests[index];
    const auto replies = std::make_shared<ReplyBatch>(ExpertReply{}, group.settings.hidden_size);
    Bytes split_replies;
    for (std::size_t begin = 0, end = 0; begin < requests.rows.size(); begin = end) {
      const std::size_t row = requests.rows[begin];
      while (end < requests.rows.size() && requests.rows[end] == row) ++end;
      const std::size_t term_count =
          has_term_per_row ? 1 : CountSlots(expert_ids.subspan(row * top_k, top_k));
      const ByteView row_terms = reader.TakeBytes(term_count * term_bytes);
      if (end == begin + 1) {
        replies->AddReply(requests.refusals[begin].request_id);
        for (std::size_t term = 0; term < term_count; ++term)
          replies->AddTerm(&row_terms[term * term_bytes]);
      } else {
        AppendSplitReplies(std::span(requests.refusals).subspan(begin, end - begin), row_terms,
                           term_bytes, split_replies);
      }
    }
    borrowed_terms[index].emplace(replies, *group.memory_pool);  // If it throws, they stay open.
    if (!split_replies.empty())
      connections[index].SendReplies(requests.connection_generation, split_replies);
    connections[index].SendReplies(requests.connection_generation, replies);
    requests = {};
  });
  return borrowed_terms;
}

void RefuseRequests(ConnectionPool& connections, ClientStep& step) {
  for (std::size_t index = 0; index < step.open_requests.size(); ++index) {
    const OpenRequests requests = std::exchange(step.open_requests[index], {});
    Bytes messages;
    for (const ExpertReply& refusal : requests.refusals) AppendClientMessage(refusal, messages);
    if (!messages.empty()) connections[index].SendReplies(requests.connection_generation, messages);
  }
}

}  // namespace hulmesh::internal
