#include "tools/workload/offline_optimizer.h"

#include <cmath>
#include <deque>

#include "base/parallel.h"
#include "routing/link_loads.h"
#include "routing/link_prices.h"
#include "routing/route_builder.h"
#include "tools/workload/random.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

// The link penalty of an edge is kPeakLinkPenalty * exp(sharpness * (load / largest load - 1)).
// Each pass is sharper than the last.
constexpr int kPassCount = 5;
constexpr float kPeakLinkPenalty = 30;
constexpr float kFirstSharpness = 8;
constexpr float kLastSharpness = 44;
// Prices are updated after each batch. Its tokens are divided among the builders.
constexpr std::size_t kBatchCount = 300;
constexpr std::size_t kBuilderCount = 8;
constexpr RoutingOptions kOptions{.link_noise = 0.05F, .candidate_count = 2};

class OfflineOptimizer {
 public:
  OfflineOptimizer(const ClusterConfig& config, const RoutingProblem& problem)
      : config_(config),
        graph_(config.topology, problem.view),
        sizes_(config),
        loads_(graph_.GetLinkIdCount()),
        holders_(config.GetMachineCount()),
        requests_(config.GetMachineCount()) {
    const auto placement = std::make_shared<const Placement>(
        PlacementRows{problem.placement_row}, config.GetMachineCount(), config.expert_count, 1);
    for (const MachineId source : problem.view.members.ToVector()) {
      holders_[source] = SelectCopyHolders(config, problem.view.members, source);
      std::erase(holders_[source], source);
      requests_[source] = {.placement = placement,
                           .expert_ids = problem.tokens.expert_ids[source],
                           .backup_holders = holders_[source]};
      for (std::uint32_t token = 0; token < problem.tokens.GetTokenCount(source); ++token) {
        if (!IsPaddingToken(problem.tokens.GetToken(source, token)))
          queries_.push_back({&requests_[source], source, token});
      }
    }
    Random(0, RandomStream::kOptimizer).Shuffle(queries_);
    routes_.resize(queries_.size());
    for (std::size_t index = 0; index < kBuilderCount; ++index)
      builders_.emplace_back(config, kOptions, index);
  }

  // Returns the least load of the busiest edge after any pass.
  float MinimizeLoad() {
    const std::size_t batch_size = (queries_.size() + kBatchCount - 1) / kBatchCount;
    float least_load = INFINITY;
    for (int pass = 0; pass < kPassCount; ++pass) {
      const float sharpness =
          std::lerp(kFirstSharpness, kLastSharpness, static_cast<float>(pass) / (kPassCount - 1));
      for (std::size_t first = 0; first < queries_.size(); first += batch_size) {
        RerouteBatch(first, std::min(queries_.size(), first + batch_size), ComputeCosts(sharpness));
      }
      least_load = std::min(least_load, std::ranges::max(ComputePhaseLoads()));
    }
    return least_load;
  }

 private:
  [[nodiscard]] std::vector<float> ComputePhaseLoads() const {
    const LoadScale scale(config_, graph_, sizes_);
    std::vector<float> loads(graph_.GetLinkIdCount());
    for (LinkId edge = 0; edge < loads.size(); ++edge)
      loads[edge] = scale.GetPhaseLoad(loads_, edge);
    return loads;
  }

  [[nodiscard]] std::vector<Cost> ComputeCosts(float sharpness) const {
    std::vector<float> values = ComputePhaseLoads();
    const float peak = std::max(1.0F, std::ranges::max(values));
    for (float& value : values) value = kPeakLinkPenalty * std::exp(sharpness * (value / peak - 1));
    return ComputeLinkCosts(config_, graph_, values);
  }

  void RerouteBatch(std::size_t first, std::size_t end, const std::vector<Cost>& costs) {
    const auto add_loads = [&](float weight) {
      for (std::size_t index = first; index < end; ++index) {
        loads_.AddRoute(config_.topology, sizes_, queries_[index].source, routes_[index], weight);
      }
    };
    add_loads(-1);
    // A thread is worth starting for this many tokens.
    constexpr std::size_t kMinTaskTokenCount = 48;
    const std::size_t task_count =
        std::clamp<std::size_t>((end - first) / kMinTaskTokenCount, 1, kBuilderCount);
    RunInParallel(task_count, [&](std::size_t task) {
      const std::size_t block_size = builders_[task].GetBlockSize();
      for (std::size_t index = first + task * block_size; index < end;
           index += task_count * block_size) {
        const std::size_t count = std::min(block_size, end - index);
        builders_[task].RouteBlock(graph_, costs, 0, std::span(queries_).subspan(index, count),
                                   std::span(routes_).subspan(index, count));
      }
    });
    add_loads(1);
  }

  const ClusterConfig& config_;
  LinkGraph graph_;
  RecordSizes sizes_;
  EdgeLoads loads_;
  std::vector<std::vector<MachineId>> holders_;  // Per machine, as is the next.
  std::vector<BatchRequest> requests_;
  std::vector<RouteQuery> queries_;
  std::vector<TokenRoute> routes_;
  std::deque<RouteBuilder> builders_;
};

}  // namespace

double ComputeAchievableRatio(ClusterConfig config, const RoutingProblem& problem) {
  config.policy = Policy::kAdaptive;
  return OfflineOptimizer(config, problem).MinimizeLoad() / problem.switch_loads.combine;
}

}  // namespace hulmesh
