#pragma once

#include <vector>

#include "routing/routing_context.h"

namespace hulmesh {

// What a sample of a step's tokens says about its loads before any of them is routed.
class DemandEstimate {
 public:
  // Per machine: the records on each of its links, over those on the busiest link.
  struct Shares {
    std::vector<float> means;
    std::vector<float> variances;
    std::vector<float> sources;  // Its share of the sources' tokens instead.
  };

  // `context` must outlive the estimate.
  explicit DemandEstimate(const RoutingContext& context);

  // Adds the first `token_count` tokens of `request`. Each stands for `weight` tokens of the step,
  // of which `source_weight` are those of `source`.
  void AddTokens(const BatchRequest& request, MachineId source, std::size_t token_count,
                 float weight, float source_weight);

  // Returns the records on the mean link in each phase.
  [[nodiscard]] float GetMeanLoad() const;
  // Returns the records on each link of the busiest machine, without transit traffic.
  [[nodiscard]] float GetPeakPortLoad() const;
  // Returns the rows that the mean token puts on its source's port of a switch.
  [[nodiscard]] float GetCopiesPerToken() const {
    return copy_count_ / std::max(token_count_, 1.0F);
  }
  // Return the bytes of the mean link, and the least bytes of the busiest one. Those of a two-call
  // step are only its dispatch.
  [[nodiscard]] double GetMeanBytes(bool is_two_call) const;
  [[nodiscard]] double GetPeakBytes(bool is_two_call) const;
  // Returns the mean link's bytes in the combine phase, with each sum counted as one term.
  [[nodiscard]] double GetMeanCombineBytes() const;
  // Returns a link penalty for each edge that keeps transit traffic off the links of busy hosts.
  [[nodiscard]] std::vector<float> ComputeLinkPenalties() const;
  [[nodiscard]] MachineId FindBusiestMachine() const;
  // Returns the machines whose own records exceed the mean load on their links.
  [[nodiscard]] std::vector<MachineId> ListBusyMachines() const;
  // Returns true if the busiest machine is hot beyond sampling error, and `link_penalties` give its
  // edges under half of the relative price that ComputeLinkPenalties does.
  [[nodiscard]] bool HasUnpricedHost(std::span<const float> link_penalties) const;
  [[nodiscard]] Shares GetShares() const;
  // Returns false if some machine's share differs by more than sampling explains, or if many
  // tokens are at other sources.
  [[nodiscard]] bool IsSimilarTo(const Shares& other) const;
  // Returns true if the busiest machine's share has grown by more than sampling explains.
  [[nodiscard]] bool HasNewBusiestMachine(const Shares& earlier) const;

 private:
  // Returns the records on each link of `machine`, less `deviation_count` sampling errors.
  [[nodiscard]] float GetPortLoad(MachineId machine, float deviation_count = 1) const;
  // Returns 1 plus the link penalty of each edge into `machine`.
  [[nodiscard]] float ComputePortPrice(MachineId machine, float mean_load) const;

  const RoutingContext& context_;
  // Per machine: the tokens that it receives or sends, and the variance of that count.
  std::vector<float> counts_;
  std::vector<float> variances_;
  std::vector<float> source_counts_;  // Per machine: the tokens that it sends.
  float token_count_ = 0;
  float backup_count_ = 0;
  float copy_count_ = 0;
  float distance_sum_ = 0;  // Over the copies, in mean distances.
};

}  // namespace hulmesh
