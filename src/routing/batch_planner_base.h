#pragma once

#include <memory>
#include <vector>

#include "routing/guidance.h"
#include "routing/planner.h"
#include "routing/route_table.h"
#include "routing/routing_options.h"
#include "routing/source_state.h"

namespace hulmesh {

// The part of a BatchPlanner that all policies share. By itself it plans all tokens in index order
// without waiting, and takes part in one round, which gives the root the expert counts.
class BatchPlannerBase : public BatchPlanner {
 public:
  BatchPlannerBase(SourceState& state, const BatchRequest& request);

  [[nodiscard]] std::vector<std::uint32_t> TakeReport() override { return CountExperts(); }
  void ApplyGuidance(ByteView guidance) override;
  [[nodiscard]] bool NeedsGuidance() const final { return needs_guidance_; }
  [[nodiscard]] bool CanPlanToken() const final { return next_token_ < end_token_; }
  void PlanNextToken(TokenRoute& route) final;

 protected:
  // Appends the routes to `terminals`, which is not empty and may be modified, to `route.nodes`.
  virtual void PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) = 0;
  virtual void PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) = 0;

  // Returns the step's first report.
  [[nodiscard]] std::vector<std::uint32_t> CountExperts() const;
  // Decodes and validates `bytes`, and notes whether more guidance follows.
  Guidance AcceptGuidance(ByteView bytes);
  // Lets the tokens below `end_token` be planned, on the prices of `guidance`.
  void BeginRound(std::uint32_t end_token, Guidance guidance);
  // Returns a seed that differs between sources and steps but not between runs.
  [[nodiscard]] std::uint64_t ComputeSeed() const;

  [[nodiscard]] const SourceState& GetState() const { return state_; }
  [[nodiscard]] const BatchContext& GetBatch() const { return batch_; }
  [[nodiscard]] const LinkGraph& GetGraph() const { return unpriced_costs_->GetGraph(); }
  [[nodiscard]] const Guidance& GetGuidance() const { return guidance_; }
  [[nodiscard]] std::uint32_t GetPlannedTokenCount() const { return next_token_; }
  // These two are valid during PlanRoutes and PlanBackupPath.
  [[nodiscard]] const LinkCosts& GetLinkCosts() const {
    return guidance_.link_prices.empty() ? unpriced_costs_->GetCosts() : priced_costs_;
  }
  [[nodiscard]] const RouteTable& GetTable() const { return *table_; }

 private:
  void BuildTable();
  // Appends nothing if all shared counts are 0; see guidance.h.
  void AppendSharedCounts(std::vector<std::uint32_t>& report) const;

  SourceState& state_;
  BatchContext batch_;
  std::shared_ptr<UnpricedCosts> unpriced_costs_;
  std::shared_ptr<const LinkGraph> latest_graph_;  // The last one compared with GetGraph().
  Guidance guidance_;
  bool needs_guidance_ = true;
  std::uint32_t next_token_ = 0;
  std::uint32_t end_token_;
  LinkCosts priced_costs_;
  std::unique_ptr<RouteTable> table_;  // Exists only while a round has tokens left.
  std::vector<Terminal> terminals_;
};

}  // namespace hulmesh
