#include "client/submission_encoding.h"

namespace hulmesh::internal {

void EnqueueSubmit(const ClientStep& step, const RankStep& rank, const MachineSet& world,
                   MessageStream& stream) {
  const auto timeout = std::max<std::int64_t>(GetRemainingTime(step.cluster_deadline).count(), 1);
  Submit submit{.sequence = step.ticket.sequence,
                .layer = step.layer,
                .is_two_call = step.is_two_call,
                .world = world,
                .timeout_milliseconds = static_cast<std::uint32_t>(timeout),
                .rejection = rank.rejection,
                .token_count = static_cast<std::uint32_t>(rank.batch.token_count),
                .weights{rank.batch.weights.begin(), rank.batch.weights.end()}};
  std::visit([&](auto ids) { submit.expert_ids.assign(ids.begin(), ids.end()); },
             rank.batch.expert_ids);
  stream.Enqueue(EncodeClientMessage(submit));
}

void EnqueueTokenRows(const ClusterSettings& settings, std::uint32_t sequence,
                      const TokenBatch& batch, std::size_t first_token, std::size_t token_count,
                      MessageStream& stream) {
  const std::size_t payload_bytes = token_count * settings.row_bytes;
  Bytes message;
  AppendMessageHeader(TokenRows{.sequence = sequence}, payload_bytes, message);

  const auto* rows = reinterpret_cast<const std::uint8_t*>(batch.rows.data());
  if (batch.scales.empty()) {
    stream.Enqueue(std::move(message), {rows + first_token * settings.row_bytes, payload_bytes});
    return;
  }
  const auto* scales = reinterpret_cast<const std::uint8_t*>(batch.scales.data());
  const std::size_t value_bytes = settings.hidden_size;
  const std::size_t scale_bytes = settings.row_bytes - value_bytes;
  message.reserve(message.size() + payload_bytes);
  for (std::size_t token = first_token; token < first_token + token_count; ++token) {
    message.insert(message.end(), rows + token * value_bytes, rows + (token + 1) * value_bytes);
    message.insert(message.end(), scales + token * scale_bytes, scales + (token + 1) * scale_bytes);
  }
  stream.Enqueue(std::move(message));
}

}  // namespace hulmesh::internal
