#pragma once

#include <array>
#include <vector>

#include "control/jobs/job_messages.h"
#include "control/registry/job_table.h"

namespace hulmesh {

// Keeps the root's broadcasts of one epoch until their calls are decided, so that a machine that
// changes its parent misses none, and takes none twice.
class BroadcastLog {
 public:
  // `jobs` must outlive the log.
  explicit BroadcastLog(const JobTable& jobs) : jobs_(jobs) {}

  [[nodiscard]] std::uint64_t GetLastNumber() const { return last_number_; }
  // Returns false if it is a duplicate or its call is decided.
  [[nodiscard]] bool AddBroadcast(const Broadcast& broadcast);
  // Returns those that have not been taken for `port` yet, in order.
  [[nodiscard]] std::vector<JobMessage> TakeUnsentMessages(Port port);
  // True if a caller waits for the sync of an undecided call.
  [[nodiscard]] bool HasSyncRequest() const;
  void DropDecidedCalls();
  void HandleEpochEnd();

 private:
  const JobTable& jobs_;
  std::vector<Broadcast> broadcasts_;  // Ascending. The latest of each call and type.
  std::uint64_t last_number_ = 0;
  std::array<std::uint64_t, kPortCount> sent_numbers_{};
};

}  // namespace hulmesh
