#pragma once

#include <map>
#include <optional>
#include <span>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Counts the consecutive failures of one rank's expert calls: of whole batches, and of each expert.
class FailureTracker {
 public:
  struct ExpertCall {
    LayerExpert expert;
    bool has_failed = false;
  };

  // True if a batch without a failure would change nothing.
  [[nodiscard]] bool IsEmpty() const { return failed_call_counts_.empty() && !is_report_due_; }
  // Returns the message for the node, if one is due. `calls` is not empty.
  [[nodiscard]] std::optional<ExpertState> RecordBatch(std::span<const ExpertCall> calls);

 private:
  int failed_batch_count_ = 0;
  std::map<LayerExpert, int> failed_call_counts_;  // Has no zeros.
  bool is_report_due_ = false;                     // The previous report had a failure.
};

}  // namespace hulmesh::internal
