#pragma once

#include <functional>
#include <map>

#include "control/plane/cluster_state.h"
#include "control/rebalancer/collection_messages.h"
#include "control/rebalancer/demand_recorder.h"
#include "dataplane/transport/transport.h"

namespace hulmesh {

class DemandSource {
 public:
  using Handler = std::function<void(DemandStatistics statistics)>;

  virtual ~DemandSource() = default;
  // Calls `handler` once, later, with the statistics of all members.
  virtual void CollectDemand(int layer, bool needs_samples, Handler handler) = 0;
};

// Adds the sampled tokens of each source to `statistics`, which has the counts of all of them.
void MergeSamples(const ClusterConfig& config,
                  const std::map<MachineId, DemandSamples>& samples_by_source,
                  DemandStatistics& statistics);

// Gathers the statistics of all members for any one of them. Counts are added up the spanning tree,
// and samples take the shortest path. A collection starts again in each epoch.
class DemandCollector final : public DemandSource {
 public:
  // The references must outlive the collector.
  DemandCollector(const ClusterState& state, Transport& transport, const DemandRecorder& recorder)
      : state_(state), transport_(transport), recorder_(recorder) {}

  // Calls `handler` once, from HandleMessage. Throws CorruptData if `layer` does not exist.
  void CollectDemand(int layer, bool needs_samples, Handler handler) override;
  // Takes a control message of type kDemand, without that byte. Throws CorruptData.
  void HandleMessage(MachineId sender, ByteView message);
  void HandleEpochBegin();

 private:
  struct PendingCounts {
    DemandCounts counts;
    std::size_t missing_child_count = 0;
  };
  struct Collection {
    DemandQuery query;
    Handler handler;
    std::optional<DemandCounts> counts;
    std::map<MachineId, DemandSamples> samples;
  };

  void HandleContent(MachineId sender, const DemandQuery& query);
  void HandleContent(MachineId sender, const DemandCounts& counts);
  void HandleContent(MachineId sender, const DemandTotals& totals);
  void HandleContent(MachineId sender, const DemandSamples& samples);
  void ForwardCountsIfComplete(const DemandQueryId& id);
  void FinishIfComplete(std::uint32_t number);
  void SendMessage(MachineId destination, const DemandMessage& message);

  const ClusterState& state_;
  Transport& transport_;
  const DemandRecorder& recorder_;
  std::map<DemandQueryId, PendingCounts> pending_counts_;
  std::map<std::uint32_t, Collection> collections_;
  std::uint32_t next_number_ = 0;
};

}  // namespace hulmesh
