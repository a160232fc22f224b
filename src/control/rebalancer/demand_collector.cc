#include "control/rebalancer/demand_collector.h"

#include <cmath>

#include "protocol/control_messages.h"

namespace hulmesh {
namespace {

bool IsValidCount(float count) { return std::isfinite(count) && count >= 0; }

}  // namespace

void MergeSamples(const ClusterConfig& config,
                  const std::map<MachineId, DemandSamples>& samples_by_source,
                  DemandStatistics& statistics) {
  // A source's share of the sample is its share of the tokens; its latest entries repeat if needed.
  const std::size_t top_k = config.top_k;
  const auto sample_size = static_cast<double>(GetDemandSampleSize(config));
  double credit = 0;
  for (const auto& [source, samples] : samples_by_source) {
    const std::size_t available_count = samples.expert_ids.size() / top_k;
    credit += sample_size * samples.token_count /
              std::max({statistics.token_count, samples.token_count, 1e-6F});
    for (std::size_t index = 0; credit >= 1; ++index, --credit) {
      const auto token =
          std::span(samples.expert_ids)
              .subspan((available_count - 1 - index % available_count) * top_k, top_k);
      statistics.sources.push_back(source);
      statistics.expert_ids.insert(statistics.expert_ids.end(), token.begin(), token.end());
    }
  }
}

void DemandCollector::CollectDemand(int layer, bool needs_samples, Handler handler) {
  Require<CorruptData>(layer < state_.config.layer_count, "layer={} is outside [0, {})", layer,
                       state_.config.layer_count);
  const DemandQuery query{
      {state_.machine, next_number_++}, static_cast<std::uint16_t>(layer), needs_samples};
  collections_[query.id.number] = {query, std::move(handler)};
  if (state_.is_member) SendMessage(state_.record.root, query);
}

void DemandCollector::HandleEpochBegin() {
  pending_counts_.clear();
  for (auto& [number, collection] : collections_) {
    collection.counts.reset();
    collection.samples.clear();
    if (state_.is_member) SendMessage(state_.record.root, collection.query);
  }
}

void DemandCollector::SendMessage(MachineId destination, const DemandMessage& message) {
  transport_.SendUnicast(Channel::kControl, destination,
                         Encode(ControlMessageType::kDemand, message));
}

void DemandCollector::HandleMessage(MachineId sender, ByteView message) {
  std::visit([&](const auto& content) { HandleContent(sender, content); },
             Decode<DemandMessage>(message));
}

void DemandCollector::HandleContent(MachineId /*sender*/, const DemandQuery& query) {
  Require<CorruptData>(
      query.layer < state_.config.layer_count && state_.view.members.Contains(query.id.requester),
      "machine={} asks for the statistics of layer={}", query.id.requester, query.layer);
  const Bytes encoded = Encode(ControlMessageType::kDemand, DemandMessage(query));
  for (const Port port : state_.child_ports) transport_.SendToNeighbor(port, encoded, false);
  const DemandStatistics& own = recorder_.GetStatistics(query.layer);
  const bool sends_samples = query.needs_samples && !own.expert_ids.empty();
  if (sends_samples)
    SendMessage(query.id.requester,
                DemandSamples{query.id.number, own.token_count, own.expert_ids});
  pending_counts_[query.id] = {
      {query.id, own.token_count, own.pick_counts, sends_samples ? 1U : 0U},
      state_.child_ports.size()};
  ForwardCountsIfComplete(query.id);
}

void DemandCollector::HandleContent(MachineId /*sender*/, const DemandCounts& counts) {
  const auto pending = pending_counts_.find(counts.id);
  if (pending == pending_counts_.end()) return;
  DemandCounts& sums = pending->second.counts;
  sums.token_count += counts.token_count;
  sums.sample_message_count += counts.sample_message_count;
  sums.pick_counts.resize(std::max(sums.pick_counts.size(), counts.pick_counts.size()));
  std::transform(counts.pick_counts.begin(), counts.pick_counts.end(), sums.pick_counts.begin(),
                 sums.pick_counts.begin(), std::plus());
  --pending->second.missing_child_count;
  ForwardCountsIfComplete(counts.id);
}

void DemandCollector::ForwardCountsIfComplete(const DemandQueryId& id) {
  if (pending_counts_.at(id).missing_child_count > 0) return;
  const DemandCounts counts = std::move(pending_counts_.extract(id).mapped().counts);
  if (state_.parent_port) {
    transport_.SendToNeighbor(*state_.parent_port,
                              Encode(ControlMessageType::kDemand, DemandMessage(counts)), false);
  } else {
    SendMessage(counts.id.requester, DemandTotals{counts});
  }
}

void DemandCollector::HandleContent(MachineId /*sender*/, const DemandTotals& totals) {
  const DemandCounts& counts = totals.counts;
  Require<CorruptData>(IsValidCount(counts.token_count) &&
                           std::ranges::all_of(counts.pick_counts, IsValidCount) &&
                           std::ssize(counts.pick_counts) ==
                               (counts.token_count > 0 ? state_.config.expert_count : 0),
                       "statistics have token_count={} and {} experts", counts.token_count,
                       counts.pick_counts.size());
  const auto collection = collections_.find(counts.id.number);
  if (collection == collections_.end()) return;
  collection->second.counts = counts;
  FinishIfComplete(counts.id.number);
}

void DemandCollector::HandleContent(MachineId sender, const DemandSamples& samples) {
  const ClusterConfig& config = state_.config;
  bool is_valid = sender < config.GetMachineCount() && IsValidCount(samples.token_count) &&
                  !samples.expert_ids.empty() && samples.expert_ids.size() % config.top_k == 0;
  for (std::size_t index = 0; is_valid && index < samples.expert_ids.size(); ++index) {
    const ExpertId expert = samples.expert_ids[index];
    is_valid =
        expert >= (index % config.top_k == 0 ? 0 : kNoExpert) && expert < config.expert_count;
  }
  Require<CorruptData>(is_valid, "the sampled tokens of machine={} are malformed", sender);
  const auto collection = collections_.find(samples.number);
  if (collection == collections_.end()) return;
  collection->second.samples[sender] = samples;
  FinishIfComplete(samples.number);
}

void DemandCollector::FinishIfComplete(std::uint32_t number) {
  const Collection& pending = collections_.at(number);
  if (!pending.counts || pending.samples.size() < pending.counts->sample_message_count) return;
  DemandStatistics statistics{pending.counts->token_count, pending.counts->pick_counts};
  MergeSamples(state_.config, pending.samples, statistics);
  collections_.extract(number).mapped().handler(std::move(statistics));
}

}  // namespace hulmesh
