#pragma once

#include <functional>
#include <map>
#include <variant>

#include "control/cluster_state.h"
#include "rebalancer/demand_recorder.h"
#include "transport/transport.h"

namespace hulmesh {

// Gathers the statistics of all members for any one of them. Counts are added up the spanning tree,
// and samples take the shortest path. A collection starts again in each epoch.
class DemandCollector {
 public:
  using Handler = std::function<void(DemandStatistics statistics)>;

  // The references must outlive the collector.
  DemandCollector(const ClusterState& state, Transport& transport, const DemandRecorder& recorder)
      : state_(state), transport_(transport), recorder_(recorder) {}

  // Calls `handler` once, from HandleMessage. Throws CorruptData if `layer` does not exist or too
  // many collections are open.
  void CollectDemand(int layer, bool needs_samples, Handler handler);
  // Takes a control message of type kDemand, without that byte. Throws CorruptData.
  void HandleMessage(MachineId sender, ByteView message);
  void HandleEpochBegin();

 private:
  struct QueryId {
    MachineId requester = 0;
    std::uint32_t number = 0;
    HULMESH_FIELDS(requester, number)
    auto operator<=>(const QueryId&) const = default;
  };
  // To the root, and from there down the tree.
  struct Query {
    QueryId id;
    std::uint16_t layer = 0;
    bool needs_samples = false;
    HULMESH_FIELDS(id, layer, needs_samples)
  };
  // From a child, with the sums of its subtree.
  struct Counts {
    QueryId id;
    float token_count = 0;
    std::vector<float> pick_counts;
    std::uint32_t sample_message_count = 0;
    HULMESH_FIELDS(id, token_count, pick_counts, sample_message_count)
  };
  // From the root to the requester.
  struct Totals {
    Counts counts;
    HULMESH_FIELDS(counts)
  };
  struct Samples {
    std::uint32_t number = 0;
    float token_count = 0;
    std::vector<ExpertId> expert_ids;
    HULMESH_FIELDS(number, token_count, expert_ids)
  };
  using Message = std::variant<Query, Counts, Totals, Samples>;

  struct PendingCounts {
    Counts counts;
    std::size_t missing_child_count = 0;
  };
  struct Collection {
    Query query;
    Handler handler;
    std::optional<Counts> counts;
    std::map<MachineId, Samples> samples;
  };

  void HandleContent(MachineId sender, const Query& query);
  void HandleContent(MachineId sender, const Counts& counts);
  void HandleContent(MachineId sender, const Totals& totals);
  void HandleContent(MachineId sender, const Samples& samples);
  void ForwardCountsIfComplete(const QueryId& id);
  void FinishIfComplete(std::uint32_t number);
  void SendMessage(MachineId destination, const Message& message);

  const ClusterState& state_;
  Transport& transport_;
  const DemandRecorder& recorder_;
  std::map<QueryId, PendingCounts> pending_counts_;
  std::map<std::uint32_t, Collection> collections_;
  std::uint32_t next_number_ = 0;
};

}  // namespace hulmesh
