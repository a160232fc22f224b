#include "tools/simulator/promise_checker.h"

namespace hulmesh {
namespace {

// Reading the disks costs more than simulating a step.
constexpr StepId kCopyCheckInterval = 5;

}  // namespace

PromiseChecker::PromiseChecker(SimulatedCluster& cluster, SimulatedRequester& requester)
    : history(cluster), outputs(history), storage(history, outputs), log_checker_(history) {
  cluster.GetEtcd().on_entry = std::bind_front(&PromiseChecker::HandleEntry, this);
  requester.on_fetch_start = [this, &cluster](FetchRecord& fetch) {
    const MachineSet machines = MachineSet::MakeFull(cluster.GetConfig().GetMachineCount());
    fetch.announced_step_count = outputs.GetAnnouncedStepCount();
    fetch.first_epoch = history.GetOldestEpoch(machines.ToVector());
  };
  requester.on_fetch_end = std::bind_front(&StorageChecker::CheckFetch, &storage);
}

void PromiseChecker::HandleCallChanged(const SimulatedCallPointer& call) {
  history.AddCall(call);
  outputs.CheckCall(*call);
  if (!call->client->GetOptions().is_durable) return non_durable_calls.CheckCall(call);
  if (call->IsAcknowledged() && call->outcome) storage.RecordAcknowledgement(*call);
}

void PromiseChecker::HandleEntry(const LogEntry& entry) {
  log_checker_.CheckEntry(entry);
  if (on_entry) on_entry(entry);
  history.AddEntry(entry);
  const auto* decision = std::get_if<CallDecided>(&entry);
  if (decision == nullptr) return;
  outputs.CheckOutcome(decision->outcome);
  if (decision->outcome.step % kCopyCheckInterval == 0) {
    storage.CheckStoredCopies(history.GetSteps().back());
  }
}

}  // namespace hulmesh
