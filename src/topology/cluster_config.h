#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "topology/placement.h"
#include "topology/topology.h"

namespace hulmesh {

inline constexpr int kEtcdMemberCount = 3;

enum class Policy : std::uint8_t { kAdaptive, kStaticTree, kEcmp, kDimensionOrder };
enum class ExpertMode : std::uint8_t { kBuiltin, kClient };

// The settings that all machines of a cluster share.
struct ClusterConfig {
  Topology topology;
  PlacementRows placement;  // The initial placement; a running cluster may install another.
  int expert_count = 256;
  int top_k = 8;
  int hidden_size = 1024;
  int layer_count = 1;
  DispatchDtype dispatch_dtype = DispatchDtype::kBf16;
  double link_bytes_per_second = 50e6 / 8;  // Nominal, for each direction. 0 means unlimited.
  Policy policy = Policy::kAdaptive;
  ExpertMode expert_mode = ExpertMode::kBuiltin;
  bool allow_faults = false;
  int window = 1;      // Steps of one client group that may be in flight.
  int copy_count = 2;  // Machines that store each result, the source included.
  int retained_step_count = 8;
  bool fsync = false;
  // Per machine: the index of the physical host that runs it. Empty if there is only one host.
  std::vector<std::uint16_t> host_indexes;
  // Policy::kStaticTree: the encoded price of each LinkId. Empty means equal weights.
  Bytes static_link_prices;

  [[nodiscard]] int GetMachineCount() const { return topology.GetMachineCount(); }
  [[nodiscard]] std::size_t GetDispatchRowBytes() const {
    return hulmesh::GetDispatchRowBytes(dispatch_dtype, hidden_size);
  }
  [[nodiscard]] std::size_t GetResultRowBytes() const { return std::size_t{2} * hidden_size; }
  [[nodiscard]] Placement MakePlacement() const {
    return {placement, GetMachineCount(), expert_count, layer_count};
  }
};

// Throws InvalidArgument, naming the option and its value.
void ValidateClusterConfig(const ClusterConfig& config);

[[nodiscard]] nlohmann::json ConvertConfigToJson(const ClusterConfig& config);
[[nodiscard]] ClusterConfig ParseClusterConfig(const nlohmann::json& json);

// Conversions from and to the spellings of the command line. Parsing throws InvalidArgument.
[[nodiscard]] Policy ParsePolicy(std::string_view text);
[[nodiscard]] std::string_view FormatPolicy(Policy policy);
[[nodiscard]] DispatchDtype ParseDispatchDtype(std::string_view text);
[[nodiscard]] std::string_view FormatDispatchDtype(DispatchDtype dtype);
[[nodiscard]] ExpertMode ParseExpertMode(std::string_view text);
[[nodiscard]] std::string_view FormatExpertMode(ExpertMode mode);
// Converts between "50Mbit", "1Gbit" or "unlimited" and bytes per second.
[[nodiscard]] double ParseLinkRate(std::string_view text);
[[nodiscard]] std::string FormatLinkRate(double bytes_per_second);

}  // namespace hulmesh
