#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/shared_vector.h"
#include "routing/own_link_limits.h"
#include "routing/step_relay.h"

namespace hulmesh {

// The costs of one set of link penalties on one view, computed when first needed.
class CostCache {
 public:
  // `link_penalties` is null, or a result of EncodeLinkPenalties for `layer`.
  std::span<const Cost> GetCosts(const RoutingContext& context, int layer,
                                 const std::shared_ptr<const Bytes>& link_penalties);

 private:
  std::shared_ptr<const LinkGraph> graph_;
  std::shared_ptr<const Bytes> link_penalties_;
  SharedVector<Cost> costs_;
};

// A source's batch. It sends its tokens in random order, so that each part of the step has the same
// demand, and routes each block on the latest prices when it is due.
class PacedBatch final : public BatchRouter {
 public:
  // A rank's batch of at most this many tokens is limited by latency. It is sent on shallow trees.
  static constexpr std::size_t kSmallBatchTokenCount = 8;

  // Returns the depth weight of the trees of such a batch.
  [[nodiscard]] static float GetShallowDepthWeight(const ClusterConfig& config);

  // The references must outlive the batch.
  PacedBatch(RoutingContext& context, CostCache& unpriced_costs, BatchRequest request, Time now);
  PacedBatch(const PacedBatch&) = delete;
  PacedBatch& operator=(const PacedBatch&) = delete;
  ~PacedBatch() override;

  [[nodiscard]] Time GetNextSendTime() const override;
  void RouteNextToken(Time now, TokenRoute& route) override;
  [[nodiscard]] Duration GetExpectedDuration() const override { return expected_duration_; }

  // True if the rank's whole batch is, with its parts on other data threads.
  [[nodiscard]] bool IsSmall() const {
    return tokens_.size() + request_.other_token_count <= kSmallBatchTokenCount;
  }
  [[nodiscard]] std::size_t GetUnsentCount() const { return tokens_.size() - sent_count_; }
  // Returns one sample, with up to `quota` of the unsent tokens.
  [[nodiscard]] SampleGroup MakeSample(std::size_t quota, float mean_token_count) const;
  // Sets the link penalties that apply until a relay has any.
  void SetLinkPenalties(std::shared_ptr<const Bytes> link_penalties) {
    initial_penalties_ = std::move(link_penalties);
  }
  // Makes the batch follow the prices of `relay` and count its routes there.
  void SetRelay(std::shared_ptr<StepRelay> relay) { relay_ = std::move(relay); }
  // The destructor calls `callback`, unless it is empty.
  void SetDestructionCallback(std::function<void()> callback) {
    on_destruction_ = std::move(callback);
  }
  // These two apply while the batch has no prices of a round.
  void StrengthenRoundRobin();
  void LimitOwnLinks(const OwnLinkLimits& limits);
  // Selects the shape of the trees for a step whose busiest link needs `time`.
  void SetBusiestLinkTime(Duration time);
  void SetSchedule(Time now, const SendSchedule& schedule);

 private:
  // Returns the tokens that are due at `time`, with fractions.
  [[nodiscard]] double GetDueCount(Time time) const;
  [[nodiscard]] std::size_t GetNextBlockSize() const;
  [[nodiscard]] bool HasRoundPrices() const { return relay_ && relay_->GetLinkPenalties(); }
  [[nodiscard]] bool RotatesPorts() const;
  void RouteBlock();
  // Adds to `costs` a round robin over the links into each hot host of the next token that has no
  // replica. Sources start it at different ports, so those links' loads vary a third
  // less than with independent choices. Measurements: journal/routing-port-rotation.md.
  void RotateHostPorts(std::span<const Cost> link_costs, std::span<Cost> costs) const;
  // Adds to `costs` the price of the records that exceed `own_link_limits_`.
  void PriceOwnLinks(const OwnLinkLimits& limits, std::span<Cost> costs) const;

  RoutingContext& context_;
  CostCache& unpriced_costs_;
  const BatchRequest request_;
  std::vector<std::uint32_t> tokens_;          // In the order of sending.
  std::vector<std::uint32_t> padding_tokens_;  // Unsent.
  std::size_t sent_count_ = 0;

  std::shared_ptr<StepRelay> relay_;
  std::shared_ptr<const Bytes> initial_penalties_;
  std::function<void()> on_destruction_;
  CostCache costs_;
  // Records on each edge; empty without RotateHostPorts and PriceOwnLinks.
  std::vector<std::uint16_t> use_counts_;
  int turn_factor_ = 1;
  std::optional<OwnLinkLimits> own_link_limits_;
  // The routes of the tokens from `block_start_`, and the view that they are for.
  std::vector<TokenRoute> block_;
  std::size_t block_start_ = 0;
  std::shared_ptr<const LinkGraph> block_graph_;

  // The tokens that are due, with fractions, rise linearly between these points.
  struct DuePoint {
    Time time;
    double count = 0;
  };
  std::array<DuePoint, 3> due_points_;
  double phase_;  // In [0, 1): where in its interval a block is due, so that sources alternate.
  Duration expected_duration_{};
  float depth_weight_ = 0;
};

}  // namespace hulmesh
