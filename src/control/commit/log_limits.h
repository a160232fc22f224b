#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace hulmesh {

// Returns the interval of the ServingTimeAdvanced entries that resolves the period `retention`.
[[nodiscard]] constexpr Duration ComputeTickInterval(Duration retention) {
  constexpr int kTicksPerRetention = 8;
  return std::clamp<Duration>(retention / kTicksPerRetention, std::chrono::milliseconds(250),
                              std::chrono::seconds(30));
}

// The sizes and intervals of the decision log. Tests reduce them to reach the rare paths. All
// machines of a cluster must use the same `archive_chunk_length`, for as long as it exists.
struct LogLimits {
  // With the archived outcomes and a part of a snapshot, this stays below etcd's 10 MB a request.
  std::size_t max_batch_bytes = 2 << 20;
  std::size_t fragment_bytes = 32 << 10;  // Of a control message, in one record.
  std::size_t tail_bytes = 256 << 10;     // Of the batches that a machine keeps for its children.
  // A snapshot follows this many bytes of batches, or twice its own size if that is more.
  std::size_t snapshot_interval_bytes = 128 << 10;
  std::size_t snapshot_part_bytes = 256 << 10;  // That one transaction adds to its batch.
  std::uint32_t archive_chunk_length = 256;     // Outcomes in one key, and in a snapshot.
  std::uint32_t recent_outcome_count = 1024;    // In memory; at least `archive_chunk_length`.
  // An outcome is kept for both this many steps and this much serving time.
  std::uint64_t retained_step_count = 1 << 20;
  Duration retention_time = std::chrono::minutes(10);
  // At this rate, the outcomes of `retention_time` and their revisions take less than 8 GiB.
  std::int64_t outcome_bytes_per_second = 4 << 20;
  // While etcd is short of disk space. At this rate, a member stays within kEtcdPeakBytes.
  std::int64_t reduced_outcome_bytes_per_second = 128 << 10;
  Duration outcome_burst_time = std::chrono::seconds(16);  // Whose unused rate is saved up.
  std::uint64_t retention_interval_steps = 1 << 14;        // Between two RetentionAdvanced entries.
  // Events, and steps that have failed or taken `slow_step_time`, stay for this many keys each.
  std::uint64_t history_key_count = 4096;
  Duration slow_step_time = std::chrono::milliseconds(100);
};

}  // namespace hulmesh
