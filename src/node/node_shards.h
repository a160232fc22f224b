#pragma once

#include <functional>

#include "dataplane/shard/local_shard_channel.h"
#include "node/plane_messages.h"

namespace hulmesh {

// A Node's end of its shards: the queues of its ShardPlanes, if any, and a last shard that runs
// inline.
class NodeShards {
 public:
  using BytesRetainer = std::function<std::shared_ptr<const void>(ConnectionId)>;

  // `retain_bytes` is NodeEnvironment::RetainClientBytes.
  NodeShards(const ShardContext& inline_context, BytesRetainer retain_bytes);

  [[nodiscard]] std::vector<ShardChannel*> ListChannels();
  // Throws CorruptData.
  void HandleExpertReply(ConnectionId connection, ByteView body);
  void HandleExpertCallsEnded(ConnectionId connection);

  [[nodiscard]] bool HasUrgentEvents() const;

  // These concern only the inline shard.
  void Poll() { inline_channel_.Poll(); }
  [[nodiscard]] Time GetNextDeadline() const { return inline_channel_.GetNextDeadline(); }
  [[nodiscard]] const DataShard& GetInlineShard() const { return inline_shard_; }

  // These concern only the planes.
  [[nodiscard]] bool HasPlanes() const { return !planes_.empty(); }
  [[nodiscard]] std::size_t GetPlaneTokenCount() const;
  void SendInput(int index, PlaneInput input) {
    planes_.at(index).input.push_back(std::move(input));
  }
  void BroadcastInput(const PlaneInput& input);
  [[nodiscard]] std::vector<PlaneInput> TakeInput(int index);
  void AddEvent(int index, ShardEvent event);
  void SetCounters(int index, plane_output::Counters counters);
  // Returns the sum of `own_counters` and those of all planes.
  [[nodiscard]] InterfaceCounters AddInterfaceCounters(Port port,
                                                       InterfaceCounters own_counters) const;
  // Returns those of the first plane, or nothing before its first report as a root.
  [[nodiscard]] std::vector<float> GetLinkWeights() const;

 private:
  struct PlaneChannel final : ShardChannel {
    void SendCommand(ShardCommand command) override { input.emplace_back(std::move(command)); }
    [[nodiscard]] bool HasUrgentEvents() const override { return !events.empty(); }
    void ReceiveEvents(std::vector<ShardEvent>& output) override;

    std::vector<PlaneInput> input;
    std::vector<ShardEvent> events;
    plane_output::Counters counters;
  };

  const BytesRetainer retain_bytes_;
  DataShard inline_shard_;
  LocalShardChannel inline_channel_;
  std::vector<PlaneChannel> planes_;
};

}  // namespace hulmesh
