#pragma once

#include "base/types.h"

namespace hulmesh {

// Keeps free memory in the process from step to step, where a page fault costs microseconds, and
// returns to the kernel what has not been needed for a while. Without it, each node would keep the
// memory of the largest backlog that it ever had.
class MemoryTrimmer {
 public:
  enum class Scope : std::uint8_t {
    kThread,   // Only the chunk pools of the calling thread.
    kProcess,  // Also malloc. Such a trimmer must be constructed before any other thread exists.
  };

  explicit MemoryTrimmer(Scope scope = Scope::kProcess);

  // Records the bytes that a round of the event loop moved on links, and trims if that is due.
  void FinishRound(std::size_t link_bytes, Time now, bool has_busy_planes = false);
  [[nodiscard]] Time GetNextDeadline() const { return idle_trim_time_; }

 private:
  Scope scope_;
  Time idle_trim_time_{};
  Time busy_trim_time_ = kNever;
};

}  // namespace hulmesh
