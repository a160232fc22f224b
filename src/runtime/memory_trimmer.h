#pragma once

#include "base/types.h"

namespace hulmesh {

// Keeps free memory in the process from step to step, where a page fault costs microseconds, and
// returns to the kernel what has not been needed for a while. Without it, each node would keep the
// memory of the largest backlog that it ever had.
class MemoryTrimmer {
 public:
  // Configures malloc, so it must be constructed before any other thread exists.
  MemoryTrimmer();

  // Records the bytes that a round of the event loop moved on links, and trims if that is due.
  void FinishRound(std::size_t link_bytes, Time now);
  [[nodiscard]] Time GetNextDeadline() const { return trim_time_; }

 private:
  Time trim_time_{};
  int pending_trim_count_ = 1;
};

}  // namespace hulmesh
