#pragma once

#include <functional>
#include <map>

#include "tools/simulator/run_history.h"

namespace hulmesh {

// Judges how the calls of non-durable jobs end, which no log entry shows. The OutputChecker judges
// their rows. Throws Error, naming the promise, at the first violation.
class NonDurableChecker {
 public:
  explicit NonDurableChecker(const RunHistory& history) : history_(history) {}

  // Called whenever such a call changes.
  void CheckCall(const SimulatedCallPointer& call);

  // Gets each failure that is no consequence of an earlier one.
  std::function<void(const Failure&)> on_failure;

 private:
  struct ClientHistory {
    SimulatedCallPointer latest_success;
    SimulatedCallPointer latest_failure;              // By serial.
    std::map<MachineId, SimulatedCallPointer> calls;  // By rank: the latest with its rows.
  };

  void CheckSuccess(const SimulatedCallPointer& call, ClientHistory& client) const;
  [[nodiscard]] bool IsFailureExplained(const SimulatedCall& call, FailureCode code,
                                        const ClientHistory& client) const;
  // Returns whether the rank's connection or machine has failed since its latest rows.
  [[nodiscard]] bool MayBeLost(const SimulatedCall& call, std::size_t rank_index,
                               const ClientHistory& client) const;

  const RunHistory& history_;
  std::map<const SimulatedClient*, ClientHistory> clients_;
};

}  // namespace hulmesh
