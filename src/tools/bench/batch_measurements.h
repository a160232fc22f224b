#pragma once

#include <string>
#include <vector>

#include "tools/bench/link_meter.h"
#include "tools/bench/usage_summary.h"
#include "tools/workload/step_record.h"

namespace hulmesh {

// What one host, or several, have measured in one batch of steps.
struct BatchMeasurements {
  std::vector<StepRecord> records;                        // Without metrics.
  std::vector<std::vector<LinkFaultSample>> link_faults;  // Parallel to `records`.
  std::vector<CounterSample> samples;
  std::vector<double> pass_seconds;
  double timed_seconds = 0;
  std::vector<std::string> errors;
  std::vector<HostUsage> hosts;
  std::vector<Fault> existing_faults;  // They were in effect before the run.
};

[[nodiscard]] Bytes EncodeMeasurements(const BatchMeasurements& batch);

// Adds the encoded measurements of another host to `batch`. Counts add up, and a time is that of
// the slowest host, since the hosts' clocks need not agree. Throws CorruptData.
void MergeMeasurements(ByteView encoded_batch, const std::string& host_name,
                       BatchMeasurements& batch);

}  // namespace hulmesh
