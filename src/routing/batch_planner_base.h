#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "routing/guidance.h"
#include "routing/planner.h"
#include "routing/route_table.h"
#include "routing/routing_options.h"

namespace hulmesh {

// What the batches of one source share. `graph` may be replaced while a batch is open.
struct SourceState {
  const ClusterConfig& config;
  RoutingOptions options;
  MachineId source = 0;
  std::shared_ptr<const LinkGraph> graph;
  std::shared_ptr<const Placement> placement;
};

// The part of a BatchPlanner that all policies share. By itself it plans all tokens in index order
// without waiting, and takes part in one round, which gives the root the expert counts.
class BatchPlannerBase : public BatchPlanner {
 public:
  BatchPlannerBase(const SourceState& state, const BatchRequest& request);

  [[nodiscard]] std::vector<std::uint32_t> TakeReport() override { return CountExperts(); }
  void ApplyGuidance(ByteView guidance) override;
  [[nodiscard]] bool NeedsGuidance() const final { return needs_guidance_; }
  [[nodiscard]] bool CanPlanToken() const final { return next_token_ < end_token_; }
  void PlanNextToken(TokenRoute& route) final;

 protected:
  // Returns the cost of each LinkId for the tokens up to the limit.
  [[nodiscard]] virtual std::vector<Cost> ComputeLinkCosts() const;
  // Appends the routes to `terminals`, which is not empty and may be modified, to `route.nodes`.
  virtual void PlanRoutes(std::vector<Terminal>& terminals, TokenRoute& route) = 0;
  virtual void PlanBackupPath(DistanceTable::Column distances, std::vector<Port>& path) = 0;

  // Returns the step's first report.
  [[nodiscard]] std::vector<std::uint32_t> CountExperts() const;
  // Decodes and validates `bytes`, and notes whether more guidance follows.
  Guidance AcceptGuidance(ByteView bytes);
  // Lets the tokens below `end_token` be planned, with new link costs and `guidance`.
  void BeginRound(std::uint32_t end_token, Guidance guidance);
  // Returns a seed that differs between sources and steps but not between runs.
  [[nodiscard]] std::uint64_t ComputeSeed() const;

  [[nodiscard]] const SourceState& GetState() const { return state_; }
  [[nodiscard]] const BatchContext& GetBatch() const { return batch_; }
  [[nodiscard]] const LinkGraph& GetGraph() const { return *graph_; }
  [[nodiscard]] const Guidance& GetGuidance() const { return guidance_; }
  [[nodiscard]] std::uint32_t GetPlannedTokenCount() const { return next_token_; }
  // These two are valid during PlanRoutes and PlanBackupPath.
  [[nodiscard]] std::span<const Cost> GetLinkCosts() const { return link_costs_; }
  [[nodiscard]] const RouteTable& GetTable() const { return *table_; }

 private:
  const SourceState& state_;
  BatchContext batch_;
  std::shared_ptr<const LinkGraph> graph_;
  std::shared_ptr<const LinkGraph> latest_graph_;  // The last one compared with `graph_`.
  Guidance guidance_;
  bool needs_guidance_ = true;
  std::uint32_t next_token_ = 0;
  std::uint32_t end_token_;
  std::vector<Cost> link_costs_;
  std::unique_ptr<RouteTable> table_;  // Exists only while a round has tokens left.
  std::vector<Terminal> terminals_;
};

}  // namespace hulmesh
