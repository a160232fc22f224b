#include "routing/link_loads.h"

#include "codec/row_codec.h"
#include "numeric/partial_sum.h"
#include "protocol/wire_sizes.h"

namespace hulmesh {
namespace {

// A typical subtree in a dispatch record.
constexpr std::size_t kTypicalRouteBytes = 8 * kRouteNodeBytes + 3 * kRouteSlotBytes;
constexpr std::uint64_t kMinMeasuredRecordCount = 32;

// Returns the mean size and resets `sizes`, or returns 0 if they are too few.
float TakeMeanSize(StepTraffic::Sizes& sizes) {
  if (sizes.count < kMinMeasuredRecordCount) return 0;
  const auto [bytes, count] = std::exchange(sizes, {});
  return static_cast<float>(bytes) / static_cast<float>(count);
}

}  // namespace

double EstimateDispatchRowBytes(const ClusterConfig& config) {
  return config.CompressesLinkRows()
             ? EstimateEncodedRowBytes(config.dispatch_dtype, config.hidden_size)
             : static_cast<double>(config.GetDispatchRowBytes());
}

double EstimateSumBytes(const ClusterConfig& config, int term_count) {
  return config.CompressesLinkRows() && term_count == 1
             ? EstimateEncodedRowBytes(DispatchDtype::kBf16, config.hidden_size)
             : EstimatePartialSumBytes(term_count, config.hidden_size);
}

RecordSizes::RecordSizes(const ClusterConfig& config)
    : dispatch_bytes_(static_cast<float>(kDispatchHeaderBytes + kTypicalRouteBytes +
                                         EstimateDispatchRowBytes(config))),
      term_bytes_(static_cast<float>(kCombineHeaderBytes + EstimateSumBytes(config, 1))) {
  for (int term_count = 1; term_count <= config.top_k; ++term_count) {
    sum_factors_[term_count] =
        static_cast<float>(kCombineHeaderBytes + EstimateSumBytes(config, term_count)) /
        term_bytes_;
  }
}

void RecordSizes::Update(StepTraffic& traffic) {
  if (const float bytes = TakeMeanSize(traffic.dispatch); bytes > 0) dispatch_bytes_ = bytes;
  if (const float bytes = TakeMeanSize(traffic.sums[1]); bytes > 0) term_bytes_ = bytes;
  for (int term_count = 2; term_count <= kMaxTopK; ++term_count) {
    const float bytes = TakeMeanSize(traffic.sums[term_count]);
    if (bytes > 0) sum_factors_[term_count] = bytes / term_bytes_;
  }
}

void EdgeLoads::AddRoute(const Topology& topology, const RecordSizes& sizes, MachineId source,
                         const TokenRoute& route, float weight) {
  VisitTreeLinks(topology, source, route, [&](LinkId link, const Subtree& subtree) {
    dispatch[link] += weight;
    combine[link] += weight * sizes.GetSumFactor(std::popcount(subtree.slots));
  });
  if (route.refused_slots != 0) return;  // Its backup has no row.
  VisitBackupLinks(topology, source, route,
                   [&](LinkId link) { combine[topology.GetReverseLink(link)] += weight; });
}

LoadScale::LoadScale(const ClusterConfig& config, const LinkGraph& graph, const RecordSizes& sizes)
    : graph_(graph),
      dispatch_bytes_(sizes.GetDispatchBytes()),
      scaled_dispatch_bytes_(dispatch_bytes_ * static_cast<float>(config.GetResultRowBytes()) /
                             static_cast<float>(config.GetDispatchRowBytes())),
      term_bytes_(sizes.GetTermBytes()) {}

}  // namespace hulmesh
