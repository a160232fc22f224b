#pragma once

#include <atomic>
#include <chrono>
#include <future>
#include <vector>

#include "dataplane/transport/link_counters.h"
#include "io/state_directory.h"
#include "tools/workload/fault_schedule.h"

namespace hulmesh {

// The counters of a link at the time when a fault changed its capacity.
struct LinkFaultSample {
  LinkId link = 0;
  float capacity = 0;  // After the change.
  Time time{};
  LinkByteCounts counts;
};

struct InjectedFault {
  ScheduledFault scheduled;
  std::chrono::steady_clock::time_point start_time;
  std::chrono::steady_clock::time_point end_time;  // The fault was in effect by then.
  std::vector<LinkFaultSample> link_samples;
};

// Injects the faults of one step, from its own thread, as the step's results arrive: a dispatch
// fault at the first result row, a combine fault at half of the rows and a commit fault at the
// last.
class FaultInjector {
 public:
  // `faults` are ordered by moment. Those whose target is on another host are left to that host.
  // `config` must outlive the injector.
  FaultInjector(const StateDirectory& state_directory, const ClusterConfig& config,
                const std::vector<ScheduledFault>& faults);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector();

  // Does not block. One call at a time.
  void ReportProgress(std::size_t received_row_count, std::size_t total_row_count);
  // Injects the faults whose moment has not come, and returns all of them once they are in effect.
  // Throws Error.
  std::vector<InjectedFault> Finish();

 private:
  void SetReachedMomentCount(int count);

  std::atomic<int> reached_moment_count_ = 0;
  std::future<std::vector<InjectedFault>> injected_faults_;
};

}  // namespace hulmesh
