#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "topology/cluster_config.h"

namespace hulmesh {

// Parses the values of --machines, such as "7" or "12-15". Throws InvalidArgument.
[[nodiscard]] MachineSet ParseMachineRanges(const std::vector<std::string>& texts,
                                            const ClusterConfig& config);

// The options that describe a cluster. The object must outlive the parsing of the command line.
class ClusterFlags {
 public:
  ClusterFlags(CLI::App& command, DispatchDtype default_dtype);
  ClusterFlags(const ClusterFlags&) = delete;
  ClusterFlags& operator=(const ClusterFlags&) = delete;

  // `name` is an option such as "--torus".
  [[nodiscard]] bool WasGiven(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> ListGivenFlags() const;
  // Returns the keys of cluster.json that the given flags set, except those of fixed settings.
  [[nodiscard]] std::vector<std::string> ListGivenSettingKeys() const;

  // Returns the validated configuration of the flags and their defaults.
  [[nodiscard]] ClusterConfig MakeConfig() const;
  // Returns `base` with the flags that were given, validated. It gets the default placement if
  // `base` has none, or the flags set --replicas or change the topology or the expert count.
  [[nodiscard]] ClusterConfig OverrideConfig(ClusterConfig base) const;
  // Spreads a default placement over the failure domains of `config`. Throws InvalidArgument if the
  // placement then violates --min-replicas.
  void FitPlacementToDomains(ClusterConfig& config) const;
  // Gives a new cluster with known hosts the default of --data-threads, unless that was given.
  void FitDataThreadsToCpus(ClusterConfig& config) const;
  // Throws InvalidArgument, naming the flag, if a given flag contradicts a fixed setting.
  void RequireAgreement(const ClusterConfig& existing) const;

 private:
  struct Flag {
    const CLI::Option* option = nullptr;
    std::function<void(ClusterConfig&)> apply;
  };

  // Adds an option whose value `apply` stores in a configuration.
  template <typename Value, typename Apply>
  CLI::Option* AddFlag(CLI::App& command, const std::string& name, Value default_value,
                       const std::string& description, Apply apply);

  void SetDefaultPlacement(ClusterConfig& config) const;

  std::vector<Flag> flags_;
  DispatchDtype default_dtype_;
  int replica_count_ = 1;
};

}  // namespace hulmesh
