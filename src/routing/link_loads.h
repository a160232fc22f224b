#pragma once

#include <array>
#include <vector>

#include "routing/link_graph.h"
#include "routing/route.h"
#include "routing/router.h"

namespace hulmesh {

// Return the mean sizes on the wire, without headers, for the values of the workloads and the
// built-in expert.
[[nodiscard]] double EstimateDispatchRowBytes(const ClusterConfig& config);
[[nodiscard]] double EstimateSumBytes(const ClusterConfig& config, int term_count);

// The mean sizes of records on the wire, in bytes.
class RecordSizes {
 public:
  // Starts with the estimates above.
  explicit RecordSizes(const ClusterConfig& config);

  // Adopts each size of which `traffic` has enough records, and resets those counters.
  void Update(StepTraffic& traffic);
  [[nodiscard]] float GetDispatchBytes() const { return dispatch_bytes_; }
  // A backup has about the size of one term.
  [[nodiscard]] float GetTermBytes() const { return term_bytes_; }
  // Returns the size of a sum of `term_count` terms over that of one.
  [[nodiscard]] float GetSumFactor(int term_count) const { return sum_factors_[term_count]; }

 private:
  float dispatch_bytes_;
  float term_bytes_;
  std::array<float, kMaxTopK + 1> sum_factors_{};
};

// What routes put on each edge, in records. Backups count as combine records.
struct EdgeLoads {
  explicit EdgeLoads(int link_id_count) : dispatch(link_id_count), combine(link_id_count) {}

  void AddRoute(const Topology& topology, const RecordSizes& sizes, MachineId source,
                const TokenRoute& route, float weight = 1);

  std::vector<float> dispatch;
  std::vector<float> combine;  // On the reverse link, in terms.
};

// Converts the loads of an edge into the two quantities that routing minimizes. Both are bytes over
// capacity.
class LoadScale {
 public:
  LoadScale(const ClusterConfig& config, const LinkGraph& graph, const RecordSizes& sizes);

  // Returns the load of the busier phase, which sets the load ratio. Dispatch is scaled as if its
  // payload were that of combine.
  [[nodiscard]] float GetPhaseLoad(const EdgeLoads& loads, LinkId edge) const {
    return std::max(
        loads.dispatch[edge] * scaled_dispatch_bytes_ / graph_.GetCapacity(edge),
        loads.combine[edge] * term_bytes_ / graph_.GetCapacity(graph_.GetReverseLink(edge)));
  }
  // Returns the load of both phases on the reverse of `edge`, which sets the step time.
  [[nodiscard]] float GetOverlappedLoad(const EdgeLoads& loads, LinkId edge) const {
    const LinkId reverse = graph_.GetReverseLink(edge);
    return (loads.combine[edge] * term_bytes_ + loads.dispatch[reverse] * dispatch_bytes_) /
           graph_.GetCapacity(reverse);
  }

 private:
  const LinkGraph& graph_;
  float dispatch_bytes_;
  float scaled_dispatch_bytes_;
  float term_bytes_;
};

}  // namespace hulmesh
