#pragma once

#include "tools/simulator/log_checker.h"
#include "tools/simulator/non_durable_checker.h"
#include "tools/simulator/storage_checker.h"

namespace hulmesh {

// Passes what etcd records and what clients get to the history and to all checkers.
class PromiseChecker {
 public:
  // The references must outlive the checker.
  PromiseChecker(SimulatedCluster& cluster, SimulatedRequester& requester);
  PromiseChecker(const PromiseChecker&) = delete;
  PromiseChecker& operator=(const PromiseChecker&) = delete;

  void HandleCallChanged(const SimulatedCallPointer& call);

  RunHistory history;
  OutputChecker outputs;
  StorageChecker storage;
  NonDurableChecker non_durable_calls{history};
  // For the rules of a particular run. Called before the history has the entry.
  std::function<void(const LogEntry&)> on_entry;

 private:
  void HandleEntry(const LogEntry& entry);

  LogChecker log_checker_;
};

}  // namespace hulmesh
