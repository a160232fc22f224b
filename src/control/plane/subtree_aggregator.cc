#include "control/plane/subtree_aggregator.h"

namespace hulmesh {

void SubtreeAggregator::HandleEpochEnd() {
  child_reports_ = {};
  merged_report_.reset();
}

void SubtreeAggregator::PublishReport(SubtreeReport report) {
  MachineSet pending_machines = report.pending_machines.ToSet();
  MachineSet failed_machines;
  if (!report.error.empty()) failed_machines.Insert(state_.machine);
  for (const Port port : state_.child_ports) {
    const std::optional<SubtreeReport>& child = child_reports_[port];
    if (!child || child->position != report.position) return;
    pending_machines = pending_machines | child->pending_machines.ToSet();
    failed_machines = failed_machines | child->failed_machines.ToSet();
    if (report.error.empty()) report.error = child->error;
  }
  report.pending_machines = MachineRanges(pending_machines);
  report.failed_machines = MachineRanges(failed_machines);
  if (report == merged_report_) return;
  if (state_.parent_port)
    channel_.SendToNeighbor(*state_.parent_port, EncodeControlMessage(report));
  merged_report_ = std::move(report);
}

}  // namespace hulmesh
