#pragma once

#include <functional>

#include "io/state_directory.h"
#include "tools/bench/bench_experts.h"
#include "tools/workload/run_report.h"

namespace hulmesh {

struct BenchOptions {
  // Limits the inputs and results that are held at once. A batch of steps that fits is generated,
  // run back to back and then checked; it has at least as many steps as are in flight together.
  std::size_t buffer_bytes = std::size_t{3} << 30U;
  // Reads the link counters once for a batch instead of after each step, which removes the only gap
  // between its steps. Several steps in flight imply it.
  bool is_back_to_back = false;
  // Submits each layer of a pass when the previous one's outputs have arrived, and waits for the
  // acknowledgements at the end of the pass. Otherwise one step is in flight, or as many as an
  // explicit `--window` allows.
  bool is_pipelined = false;
  bool is_durable = true;        // As in ClientOptions.
  double timeout_seconds = 600;  // For each step.
  Duration expert_load_time{};   // Per expert and layer that moves to a client-hosted worker.
  // If it is set, a TimelineRecorder writes it: set it to find where a step's time goes. It is off
  // by default since its samples take about 2 us of CPU time a token on 8 machines, and exclude
  // overlapping steps. Measurements: journal/time-fast-links.md.
  std::string timeline_path;
  Duration timeline_interval = std::chrono::milliseconds(20);
  // Called after each step of a batch, between two timed steps.
  std::function<void(std::uint64_t step)> on_step_completed;
  StepObserver on_step_checked;
};

// Runs `scenario` through the client library on the running cluster of `state_directory`, and
// checks every token. On a cluster of several hosts, each host runs the same scenario for its own
// ranks, and the first host's report covers them all. `scenario` must outlive the result. Throws
// Error if the cluster cannot be used.
[[nodiscard]] RunReport RunBench(const StateDirectory& state_directory, const Scenario& scenario,
                                 BenchExperts& experts, const BenchOptions& options);

}  // namespace hulmesh
