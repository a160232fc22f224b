#pragma once

#include <cstddef>
#include <functional>

namespace hulmesh {

// Returns the number of CPUs on which this process may run.
[[nodiscard]] int GetAvailableCpuCount();

// Calls `function` once for each index in [0, count), on up to GetAvailableCpuCount() threads.
// Rethrows the first exception after all threads have stopped.
void RunInParallel(std::size_t count, const std::function<void(std::size_t index)>& function);

}  // namespace hulmesh
