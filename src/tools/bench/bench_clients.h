#pragma once

#include <deque>
#include <span>
#include <vector>

#include "hulmesh/client.h"
#include "io/state_directory.h"
#include "tools/bench/bench_experts.h"
#include "tools/bench/weight_slots.h"
#include "tools/workload/scenario.h"

namespace hulmesh {

// The clients of a benchmark on this host: one for each job, and the workers of its models.
class BenchClients {
 public:
  struct Job {
    Job(const StateDirectory& state_directory, const ClientOptions& options)
        : ranks(options.ranks), client(state_directory.GetRoot(), options) {}

    const std::vector<int> ranks;  // Ascending, and below those of the next job.
    Client client;
  };

  // `ranks` is ascending. `experts` and `slots` must outlive the clients.
  BenchClients(const StateDirectory& state_directory, const Scenario& scenario,
               std::span<const MachineId> ranks, BenchExperts& experts, WeightSlots& slots,
               bool is_durable);

  [[nodiscard]] std::deque<Job>& GetJobs() { return jobs_; }

 private:
  std::deque<Client> workers_;  // Empty if the only job serves the experts.
  std::deque<Job> jobs_;
};

}  // namespace hulmesh
