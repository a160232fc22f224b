#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace hulmesh {

int GetAvailableCpuCount() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::max(1, CPU_COUNT(&cpus));
}

void RunInParallel(std::size_t count, const std::function<void(std::size_t index)>& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) function(index);
  };
  const std::size_t thread_count = std::min<std::size_t>(count, GetAvailableCpuCount());
  std::vector<std::future<void>> workers;
  // With this policy, a worker for which no thread can be created runs in its `get`.
  for (std::size_t index = 1; index < thread_count; ++index) {
    workers.push_back(std::async(std::launch::async | std::launch::deferred, run_worker));
  }
  run_worker();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace hulmesh
