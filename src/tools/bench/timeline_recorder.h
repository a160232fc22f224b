#pragma once

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "operations/cluster/node_probe.h"
#include "tools/bench/link_meter.h"

namespace hulmesh {

// Writes one line of JSON for each step: when each local machine finished each phase, and periodic
// samples of some machines' threads and links. tools/time_breakdown.py makes a table of it.
class TimelineRecorder {
 public:
  TimelineRecorder(const StateDirectory& state_directory, const std::filesystem::path& path,
                   Duration sample_interval);

  // Samples until WriteStep. Each call selects other machines.
  void StartSampling();
  // The counters are those before the submission and after the acknowledgement.
  void WriteStep(std::uint64_t step, Time submission_time, Time acknowledgement_time,
                 const CounterSample& first, const CounterSample& last);

 private:
  void TakeSample(std::span<const MachineId> machines);

  StateDirectory state_directory_;
  std::vector<MachineId> local_machines_;
  Duration sample_interval_;
  std::ofstream file_;
  NodeProbe probe_;
  std::size_t step_count_ = 0;
  nlohmann::json samples_;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace hulmesh
