#include "client/library/client_step.h"

#include <algorithm>
#include <bit>

#include "client/library/batch_validation.h"
#include "protocol/padding.h"

namespace hulmesh::internal {
namespace {

// The window bounds a node's memory, and that of this many nodes bounds the client's.
constexpr std::size_t kWindowRankCount = 16;
// A step that ends early has the rest of its zeros written under the session's lock.
constexpr std::size_t kMaxDeferredPaddingBytes = 64 << 20;

}  // namespace

std::uint64_t GetThreadSerial() {
  static std::atomic<std::uint64_t> thread_count = 0;
  thread_local const std::uint64_t serial = ++thread_count;
  return serial;
}

void ClientStep::AssignBatches(const GroupDescription& group, std::span<const TokenBatch> batches,
                               const StepOptions& options) {
  const ClusterSettings& settings = group.settings;
  const Dtype dtype = ConvertDtype(description.dtype);
  const std::vector<TokenBatch> ordered = ValidateBatches(settings, dtype, group.ranks, batches);
  const std::size_t hidden_size = settings.hidden_size;
  std::size_t element_count = 0;
  for (const TokenBatch& batch : ordered) {
    if (batch.output.empty()) element_count += batch.token_count * hidden_size;
  }
  const std::shared_ptr<void> output_storage = group.memory_pool->AllocateOutput(2 * element_count);
  std::span unassigned(static_cast<std::uint16_t*>(output_storage.get()), element_count);
  const std::size_t token_bytes = settings.GetRowBytes(dtype) + 2 * hidden_size;
  const std::size_t padding_bytes = GetPaddingTokenBytes(settings.top_k, group.data_thread_count);
  std::size_t max_rank_bytes = 0;
  std::vector<std::span<std::uint16_t>> padding_regions;
  std::size_t row_count = 0;
  rank_steps.resize(ordered.size());
  for (std::size_t index = 0; index < ordered.size(); ++index) {
    const TokenBatch& batch = ordered[index];
    RankStep& rank = rank_steps[index];
    rank.rows = ViewElements(batch.rows);
    rank.scales = batch.scales.empty() ? batch.scale_codes : ViewElements(batch.scales);
    std::visit([&](auto ids) { rank.expert_ids.assign(ids.begin(), ids.end()); }, batch.expert_ids);
    rank.weights.assign(batch.weights.begin(), batch.weights.end());
    if (batch.output.empty()) {
      const auto output = unassigned.first(batch.token_count * hidden_size);
      unassigned = unassigned.subspan(output.size());
      rank.results = {group.ranks[index], settings.hidden_size, output, output_storage};
    } else {
      rank.results = {group.ranks[index], settings.hidden_size, batch.output, options.storage};
    }
    rank.routed_tokens = ListRoutedTokens<ExpertId>(rank.expert_ids, settings.top_k);
    if (rank.routed_tokens.empty()) rank.rows = rank.scales = {};
    std::ranges::copy(rank.results.MarkPadding(rank.routed_tokens),
                      std::back_inserter(padding_regions));
    max_rank_bytes = std::max(max_rank_bytes,
                              rank.routed_tokens.size() * token_bytes +
                                  (batch.token_count - rank.routed_tokens.size()) * padding_bytes);
    row_count += rank.routed_tokens.size();
  }
  if (!padding_regions.empty()) padding = std::make_shared<PaddingWriter>(padding_regions);
  if (padding && padding->GetByteCount() > kMaxDeferredPaddingBytes) padding->Finish();
  description.byte_count = std::max(max_rank_bytes, row_count / kWindowRankCount * token_bytes);
  allow_refused = options.allow_refused;
  storage = options.storage;
  has_storage = storage != nullptr;
  on_event = options.on_event;
  if (options.on_progress) progress.emplace(options.on_progress, row_count);
}

StepResult ClientStep::MakeResult(const GroupDescription& group) const {
  StepResult result{.step = is_complete ? outcome.value().step : kNoStep};
  StepTimes& times = result.times;
  times.submitted = times.upload_end = TimePoint(admission_time);
  times.first_result_row = TimePoint::max();
  result.outputs.reserve(rank_steps.size());
  for (std::size_t index = 0; index < rank_steps.size(); ++index) {
    const RankStep& rank = rank_steps[index];
    if (!HasRows(index)) {
      if (!is_complete) result.lost_ranks.push_back(group.ranks[index]);
      continue;
    }
    result.outputs.push_back(rank.results.GetOutput());
    times.upload_end = std::max(times.upload_end, rank.upload_end);
    times.last_result_row = std::max(times.last_result_row, rank.last_result_row);
    if (rank.first_result_row != TimePoint()) {
      times.first_result_row = std::min(times.first_result_row, rank.first_result_row);
    }
  }
  if (times.last_result_row == TimePoint()) {
    times.first_result_row = times.last_result_row = times.upload_end;
  }
  times.first_notice = times.last_notice = times.acknowledged = times.last_result_row;
  if (!is_complete) return result;
  times.first_notice = TimePoint(first_notice_time);
  times.last_notice = std::min(TimePoint(last_notice_time), acknowledgement_time);
  times.acknowledged = acknowledgement_time;
  const auto lost_ranks = (group.session.world - outcome.value().ranks.ToSet()).ToVector();
  result.lost_ranks.assign(lost_ranks.begin(), lost_ranks.end());
  return result;
}

bool ClientStep::HasRefusals() const {
  for (std::size_t index = 0; index < rank_steps.size(); ++index) {
    if (HasRows(index) && rank_steps[index].results.GetOutput().refused_count > 0) return true;
  }
  return false;
}

std::string ClientStep::DescribeRefusals(const GroupDescription& group) const {
  std::size_t refused_count = 0;
  std::string first_refusal;
  for (std::size_t index = 0; index < rank_steps.size(); ++index) {
    const RankOutput& output = rank_steps[index].results.GetOutput();
    if (!HasRows(index) || output.refused_count == 0) continue;
    refused_count += output.refused_count;
    if (!first_refusal.empty()) continue;
    const auto mask =
        std::ranges::find_if(output.refused_slots, [](auto bits) { return bits != 0; });
    const std::size_t token = mask - output.refused_slots.begin();
    const std::size_t slot = token * group.settings.top_k + std::countr_zero(*mask);
    first_refusal = fmt::format("token {} of rank {}, whose expert {} is unavailable", token,
                                output.rank, rank_steps[index].expert_ids.at(slot));
  }
  if (description.is_two_call && group.session.world.GetCount() < group.settings.machine_count) {
    first_refusal += fmt::format("; in a dispatch, only the ranks of world={} compute experts",
                                 group.session.world.ToString());
  }
  const bool has_step = is_complete && group.session.is_durable;
  return fmt::format("{} {} refused {} tokens; the first is {}", has_step ? "step" : "call",
                     has_step ? outcome.value().step : id.value().index, refused_count,
                     first_refusal);
}

}  // namespace hulmesh::internal
