#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/machine_set.h"
#include "base/types.h"
#include "topology/placement.h"
#include "topology/topology.h"

namespace hulmesh {

inline constexpr int kEtcdMemberCount = 3;
inline constexpr int kMaxWindow = 1024;
inline constexpr int kDefaultWindow = 128;
inline constexpr int kDefaultRetainedStepCount = 8;
inline constexpr int kMaxDataThreadCount = 32;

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
  Duration link_latency{};                  // Of the emulated wire, one way.
  bool emulates_links = true;               // Otherwise the real network limits the rate.
  Policy policy = Policy::kAdaptive;
  ExpertMode expert_mode = ExpertMode::kBuiltin;
  Duration expert_row_time{};  // That the built-in experts of a machine emulate for each row.
  bool allow_faults = false;
  std::optional<int> window;               // See GetWindow.
  int copy_count = 2;                      // Machines that store each result, the source included.
  std::optional<int> retained_step_count;  // See GetRetainedStepCount.
  // The serving time after which results that no client has received expire. Empty means never.
  std::optional<Duration> unclaimed_retention = std::chrono::hours(1);
  bool fsync = true;
  bool compresses_rows = true;   // Without loss: on disks, and see CompressesLinkRows.
  int rebalance_slot_count = 0;  // Per layer, for the rebalancer. 0 turns it off.
  int min_replica_count = 1;     // Of each expert, in distinct failure domains.
  int data_thread_count = 1;     // Shards of a machine. A single one runs on the node's thread.
  // Per machine: the index of the physical host that runs it. Empty if there is only one host.
  std::vector<std::uint16_t> host_indexes;
  // Per machine: the index of its host's rack. Empty unless the host file names several racks.
  std::vector<std::uint16_t> rack_indexes;
  // Those of the hosts that the host file marks as `deferred`. They are absent until they first
  // join.
  MachineSet deferred_machines;
  // Policy::kStaticTree: the encoded price of each LinkId. Empty means equal weights.
  Bytes static_link_prices;

  [[nodiscard]] int GetMachineCount() const { return topology.GetMachineCount(); }
  [[nodiscard]] MachineSet GetInitialMachines() const {
    return MachineSet::MakeFull(GetMachineCount()) - deferred_machines;
  }
  // Returns the number of shards with a thread, and a connection on each port, of their own.
  [[nodiscard]] int GetPlaneCount() const { return data_thread_count > 1 ? data_thread_count : 0; }
  // Returns, per machine, the largest unit that fails as a whole: its rack, or else its host. Empty
  // if there is only one host.
  [[nodiscard]] const std::vector<std::uint16_t>& GetFailureDomains() const {
    return rack_indexes.empty() ? host_indexes : rack_indexes;
  }
  // Returns the number of calls of one job that may be in flight: by default at least a pass.
  [[nodiscard]] int GetWindow() const {
    return window.value_or(std::max(kDefaultWindow, layer_count));
  }
  // Returns the number of newer steps after which received results expire. A live job counts only
  // its own steps, and by default keeps a pass; any other counts the steps of the cluster.
  [[nodiscard]] int GetRetainedStepCount(bool is_job_live) const {
    // An iteration adds two steps to its pass.
    return retained_step_count.value_or(
        std::max(kDefaultRetainedStepCount, is_job_live ? layer_count + 2 : 0));
  }
  // Returns whether tokens and terms are compressed: only if that saves more time than it takes.
  [[nodiscard]] bool CompressesLinkRows() const;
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
// The same for the number of slots in a layer that a placement search may use.
void ValidateSlotCount(std::string_view option, int slot_count, const ClusterConfig& config);

// Returns "racks", "hosts" or, on one host, "machines".
[[nodiscard]] std::string_view GetFailureDomainName(const ClusterConfig& config);

// Returns whether stored data depends on the setting with this key of ConvertConfigToJson. All
// others can change while the cluster is stopped.
[[nodiscard]] bool IsFixedSetting(std::string_view key);

[[nodiscard]] nlohmann::json ConvertConfigToJson(const ClusterConfig& config);
[[nodiscard]] ClusterConfig ParseClusterConfig(const nlohmann::json& json);

// Conversions from and to the spellings of the command line. Parsing throws InvalidArgument.
[[nodiscard]] Policy ParsePolicy(std::string_view text);
[[nodiscard]] std::string_view FormatPolicy(Policy policy);
[[nodiscard]] DispatchDtype ParseDispatchDtype(std::string_view text);
[[nodiscard]] std::string_view FormatDispatchDtype(DispatchDtype dtype);
[[nodiscard]] ExpertMode ParseExpertMode(std::string_view text);
[[nodiscard]] std::string_view FormatExpertMode(ExpertMode mode);
// Converts between a duration such as "1ms", "30s", "15m", "1h" or "7d", and its value.
[[nodiscard]] Duration ParseDuration(std::string_view option, std::string_view text);
[[nodiscard]] std::string FormatDuration(Duration duration);
// Takes a duration or "never".
[[nodiscard]] std::optional<Duration> ParseUnclaimedRetention(std::string_view text);
// Converts between "50Mbit", "1Gbit" or "unlimited" and bytes per second.
[[nodiscard]] double ParseLinkRate(std::string_view text);
[[nodiscard]] std::string FormatLinkRate(double bytes_per_second);

}  // namespace hulmesh
