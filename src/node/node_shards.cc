#include "node/node_shards.h"

namespace hulmesh {

NodeShards::NodeShards(const ShardContext& inline_context, BytesRetainer retain_bytes)
    : retain_bytes_(std::move(retain_bytes)),
      inline_shard_(inline_context),
      inline_channel_(inline_shard_, inline_context.now),
      planes_(inline_context.config.GetPlaneCount()) {}

std::vector<ShardChannel*> NodeShards::ListChannels() {
  std::vector<ShardChannel*> channels;
  channels.reserve(planes_.size() + 1);
  for (PlaneChannel& plane : planes_) channels.push_back(&plane);
  channels.push_back(&inline_channel_);
  return channels;
}

void NodeShards::HandleExpertReply(ConnectionId connection, ByteView body) {
  const auto reply = Decode<ExpertReply>(body);
  const std::uint64_t index = (reply.request_id & ~ShardContext::kTwoCallRequestFlag) >>
                              ShardContext::kLocalRequestIdBitCount;
  if (index >= planes_.size()) return inline_shard_.HandleExpertReply(connection, reply);
  std::shared_ptr<const void> owner = retain_bytes_(connection);
  if (owner == nullptr) {
    const auto copy = std::make_shared<Bytes>(body.begin(), body.end());
    body = *copy;
    owner = copy;
  }
  planes_[index].input.emplace_back(
      plane_input::ExpertReplyBody{connection, body, std::move(owner)});
}

void NodeShards::HandleExpertCallsEnded(ConnectionId connection) {
  inline_shard_.HandleExpertCallsEnded(connection);
  BroadcastInput(plane_input::ExpertCallsEnded{connection});
}

bool NodeShards::HasUrgentEvents() const {
  return inline_channel_.HasUrgentEvents() ||
         std::ranges::any_of(planes_, &PlaneChannel::HasUrgentEvents);
}

std::size_t NodeShards::GetPlaneTokenCount() const {
  std::size_t count = 0;
  for (const PlaneChannel& plane : planes_) count += plane.counters.open_token_count;
  return count;
}

void NodeShards::BroadcastInput(const PlaneInput& input) {
  for (PlaneChannel& plane : planes_) plane.input.push_back(input);
}

std::vector<PlaneInput> NodeShards::TakeInput(int index) {
  return std::exchange(planes_.at(index).input, {});
}

void NodeShards::AddEvent(int index, ShardEvent event) {
  planes_.at(index).events.push_back(std::move(event));
}

void NodeShards::SetCounters(int index, plane_output::Counters counters) {
  planes_.at(index).counters = std::move(counters);
}

InterfaceCounters NodeShards::AddInterfaceCounters(Port port,
                                                   InterfaceCounters own_counters) const {
  for (const PlaneChannel& plane : planes_) {
    own_counters.transmitted_bytes += plane.counters.interfaces[port].transmitted_bytes;
    own_counters.busy_time += plane.counters.interfaces[port].busy_time;
    own_counters.nominal_time += plane.counters.interfaces[port].nominal_time;
  }
  return own_counters;
}

std::vector<float> NodeShards::GetLinkWeights() const {
  return planes_.empty() ? std::vector<float>() : planes_[0].counters.link_weights;
}

void NodeShards::PlaneChannel::ReceiveEvents(std::vector<ShardEvent>& output) {
  std::ranges::move(events, std::back_inserter(output));
  events.clear();
}

}  // namespace hulmesh
