#pragma once

#include <array>
#include <optional>

#include "control/plane/control_channel.h"

namespace hulmesh {

// Merges the SubtreeReports of one topic up the spanning tree, within one epoch. A machine reports
// once it and all its children have a report on the same position, and again whenever that changes.
class SubtreeAggregator {
 public:
  // The references must outlive the aggregator.
  SubtreeAggregator(const ClusterState& state, ControlChannel& channel)
      : state_(state), channel_(channel) {}

  void HandleEpochEnd();
  void HandleReport(Port port, SubtreeReport report) { child_reports_[port] = std::move(report); }
  // Merges `report`, which covers this machine, with the children's.
  void PublishReport(SubtreeReport report);
  // Returns the subtree's latest report if that is on `position`, and otherwise nullptr.
  [[nodiscard]] const SubtreeReport* FindReport(LogPosition position) const {
    return merged_report_ && merged_report_->position == position ? &*merged_report_ : nullptr;
  }

 private:
  const ClusterState& state_;
  ControlChannel& channel_;
  std::array<std::optional<SubtreeReport>, kPortCount> child_reports_;
  std::optional<SubtreeReport> merged_report_;
};

}  // namespace hulmesh
