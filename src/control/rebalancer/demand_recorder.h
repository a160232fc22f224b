#pragma once

#include <map>
#include <vector>

#include "base/split_mix.h"
#include "control/registry/job_table.h"
#include "protocol/demand_messages.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Returns the number of a layer's tokens after which earlier ones have half of their weight. In
// that many, the count of an average expert has a sampling error of 3%.
[[nodiscard]] double GetDemandHalfLife(const ClusterConfig& config);
// Returns the number of tokens in the sample of all machines.
[[nodiscard]] std::size_t GetDemandSampleSize(const ClusterConfig& config);

// Keeps the statistics of this rank's tokens. They stay on the machine until they are collected, so
// they cost no link bytes and do not depend on the root.
class DemandRecorder {
 public:
  // `config` must outlive the recorder.
  DemandRecorder(const ClusterConfig& config, MachineId machine)
      : config_(config), machine_(machine), random_(machine), layers_(config.layer_count) {}

  // The tokens count from the call's commit on, so that all machines weigh them equally.
  void AddCall(const CallId& call, std::span<const ExpertId> expert_ids);
  void DropCall(const CallId& call) { open_calls_.erase(call); }
  // Counts the tokens of a non-durable call at once.
  void AddTokens(std::size_t layer, std::vector<ExpertId> expert_ids);
  void HandleOutcome(const Outcome& outcome);
  void DropDecidedCalls(const JobTable& jobs);

  [[nodiscard]] const DemandStatistics& GetStatistics(int layer) const { return layers_.at(layer); }

 private:
  // Removes padding, and replaces repeated and invalid ids with kNoExpert.
  void NormalizeTokens(std::vector<ExpertId>& expert_ids) const;
  void SampleTokens(std::span<const ExpertId> expert_ids, DemandStatistics& statistics);

  const ClusterConfig& config_;
  const MachineId machine_;
  SplitMix random_;
  std::map<CallId, std::vector<ExpertId>> open_calls_;
  std::vector<DemandStatistics> layers_;
};

}  // namespace hulmesh
