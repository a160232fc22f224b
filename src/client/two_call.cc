#include "client/two_call.h"

#include <algorithm>
#include <tuple>

#include "base/parallel.h"
#include "client/batch_validation.h"

namespace hulmesh::internal {
namespace {

constexpr Timeout kMembershipCheckInterval{0.2};
constexpr Timeout kMembershipCheckTimeout{1.5};
// Starting a thread takes about as long as copying this much.
constexpr std::size_t kMinBytesPerThread = 256 << 10;

// Calls `function` for each rank index, in parallel if the calls copy enough `byte_count` in all.
void ForEachRank(std::size_t rank_count, std::size_t byte_count,
                 const std::function<void(std::size_t)>& function) {
  const auto thread_count = std::min<std::size_t>(rank_count, GetAvailableCpuCount());
  if (byte_count >= kMinBytesPerThread * thread_count) return RunInParallel(rank_count, function);
  for (std::size_t index = 0; index < rank_count; ++index) function(index);
}

void WaitForBarrier(ClientCore& core, const ClientStep& step) {
  ConnectionPool& connections = core.GetConnections();
  MachineSet members = core.GetGroup().world;
  bool has_complete_rank = false;
  const auto is_finished = [&] {
    bool has_waiting_rank = false;
    for (std::size_t index = 0; index < connections.GetSize(); ++index) {
      const auto rank = static_cast<MachineId>(core.GetGroup().ranks[index]);
      if (connections[index].IsDispatchComplete(step)) {
        has_complete_rank = true;
      } else if (connections[index].IsReady() && members.Contains(rank)) {
        has_waiting_rank = true;
      }
      if (has_complete_rank && has_waiting_rank) return false;
    }
    return has_complete_rank && !has_waiting_rank;
  };
  while (!core.GetStepQueue().WaitForDecision(step, MakeDeadline(kMembershipCheckInterval),
                                              is_finished) &&
         !is_finished()) {
    const RequestLimits limits = core.MakeLimits(kMembershipCheckTimeout);
    if (limits.check_interrupt) limits.check_interrupt();
    // The barrier has passed without some connected ranks. They are late, or paused and evicted.
    if (!has_complete_rank) continue;
    try {
      members = core.GetRequests().GetStatus(limits).members;
    } catch (const Unavailable&) {
      // The step's timeout ends the wait if this persists.
    }
  }
}

ReceivedTokens DecodeRequests(const GroupDescription& group, const MessageLog& messages,
                              std::vector<std::uint64_t>& request_ids) {
  const ClusterSettings& settings = group.settings;
  std::vector<ExpertRequest> requests;
  messages.ForEach([&](const ClientMessageView& message) {
    requests.push_back(Decode<ExpertRequest>(message.body));
  });
  std::sort(requests.begin(), requests.end(), [](const auto& left, const auto& right) {
    return std::tie(left.source, left.token_index, left.request_id) <
           std::tie(right.source, right.token_index, right.request_id);
  });
  const std::size_t top_k = settings.top_k;
  ReceivedTokens tokens{.row_count = requests.size()};
  tokens.storage = group.memory_pool->Allocate(requests.size() * settings.row_bytes);
  auto* const rows = static_cast<std::byte*>(tokens.storage.get());
  tokens.rows = {rows, requests.size() * settings.row_bytes};
  tokens.expert_ids.assign(requests.size() * top_k, kNoExpert);
  tokens.weights.resize(requests.size() * top_k);
  for (std::size_t row = 0; row < requests.size(); ++row) {
    const ExpertRequest& request = requests[row];
    request_ids.push_back(request.request_id);
    std::memcpy(rows + row * settings.row_bytes, request.row.data(), settings.row_bytes);
    tokens.source_ranks.push_back(request.source);
    tokens.token_indexes.push_back(static_cast<std::int32_t>(request.token_index));
    for (const SlotAssignment& slot : request.slots) {
      tokens.expert_ids[row * top_k + slot.slot] = slot.expert;
      tokens.weights[row * top_k + slot.slot] = slot.weight;
    }
  }
  return tokens;
}

std::size_t CountSlots(std::span<const std::int32_t> expert_ids) {
  return expert_ids.size() - std::count(expert_ids.begin(), expert_ids.end(), kNoExpert);
}

// Sends one reply per open request, with the terms that `get_terms` returns for its row.
template <typename GetTerms>
void SendReplies(RankConnection& connection, OpenRequests requests, GetTerms get_terms) {
  std::vector<ExpertReply> replies;
  replies.reserve(requests.request_ids.size());
  for (std::size_t row = 0; row < requests.request_ids.size(); ++row) {
    replies.push_back({requests.request_ids[row], get_terms(row)});
  }
  connection.SendBorrowedReplies(requests.connection_generation, replies);
}

}  // namespace

std::vector<ReceivedTokens> ReceiveDispatch(ClientCore& core, ClientStep& step) {
  WaitForBarrier(core, step);
  const GroupDescription& group = core.GetGroup();
  const std::size_t rank_count = group.ranks.size();
  std::vector<RequestBuffer> buffers;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < rank_count; ++index) {
    buffers.push_back(core.GetConnections()[index].CollectDispatch(step));
    byte_count += buffers.back().messages.GetByteCount();
  }
  std::vector<ReceivedTokens> received(rank_count);
  step.open_requests.resize(rank_count);
  ForEachRank(rank_count, byte_count, [&](std::size_t index) {
    const RequestBuffer buffer = std::move(buffers[index]);
    OpenRequests& requests = step.open_requests[index];
    requests.connection_generation = buffer.connection_generation;
    received[index] = DecodeRequests(group, buffer.messages, requests.request_ids);
    received[index].rank = group.ranks[index];
  });
  return received;
}

void SendTerms(ClientCore& core, ClientStep& step, const std::vector<ReceivedTokens>& received,
               std::span<const ExpertTerms> terms) {
  const GroupDescription& group = core.GetGroup();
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
  step.is_combined = true;
  ForEachRank(received.size(), total_byte_count, [&](std::size_t index) {
    const std::span expert_ids = received[index].expert_ids;
    const bool has_term_per_row =
        rank_terms[index].size() == received[index].row_count * term_bytes;
    Reader reader(rank_terms[index]);
    SendReplies(core.GetConnections()[index], std::exchange(step.open_requests[index], {}),
                [&](std::size_t row) {
                  const std::size_t term_count =
                      has_term_per_row ? 1 : CountSlots(expert_ids.subspan(row * top_k, top_k));
                  return reader.TakeBytes(term_count * term_bytes);
                });
  });
}

void RefuseRequests(ClientCore& core, ClientStep& step) {
  step.is_combined = true;
  for (std::size_t index = 0; index < step.open_requests.size(); ++index) {
    SendReplies(core.GetConnections()[index], std::exchange(step.open_requests[index], {}),
                [](std::size_t /*row*/) { return ByteView(); });
  }
}

}  // namespace hulmesh::internal
