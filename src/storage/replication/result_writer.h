#pragma once

#include <optional>
#include <vector>

#include "base/machine_set.h"
#include "protocol/outcome.h"

namespace hulmesh {

// The results of this machine's rank in one call.
struct ResultDescription {
  CallId call;
  ClientId client = 0;
  std::uint16_t layer = 0;
  std::uint32_t token_count = 0;  // With padding.
  std::uint32_t row_count = 0;    // The tokens that are not padding.
};

struct BackupState {
  std::optional<ResultSummary> summary;  // Set once all rows are appended.
  bool is_confirmed = false;             // All holders have synced a seal of the current epoch.
  std::optional<Failure> failure;        // Final; such as kNoCapacity.
  MachineSet awaited_holders;            // Those that have not confirmed; this machine may be one.
};

// The part of a ResultStore that the source of a call uses.
class ResultWriter {
 public:
  virtual ~ResultWriter() = default;

  // Selects the holders of a call that starts to run. The results end with the call's outcome, or
  // with AbandonResults.
  virtual void BeginResults(const ResultDescription& description) = 0;
  // Returns at most copy_count - 1 other machines, for which AppendResult expects paths. They may
  // change in a new epoch, or if a disk is full or slow.
  [[nodiscard]] virtual std::vector<MachineId> GetBackupHolders(const CallId& call) const = 0;
  // Adds each token that is not padding once; the last one seals the results. The store keeps a
  // copy in memory, and resends it by itself. `paths` consist of live links of the current epoch; a
  // holder to which none leads gets the shortest path.
  virtual void AppendResult(const CallId& call, const TokenResult& result,
                            const BackupPaths& paths) = 0;
  // Returns an empty state for a call that has ended.
  [[nodiscard]] virtual BackupState GetBackupState(const CallId& call) const = 0;
  // Returns and clears the calls that have been confirmed or have failed.
  [[nodiscard]] virtual std::vector<CallId> TakeChangedCalls() = 0;
  // Frees the call's results, except for sealed copies, which wait for the outcome. Does nothing
  // for a call that is decided or has not begun. The call may be begun again.
  virtual void AbandonResults(const CallId& call) = 0;
};

}  // namespace hulmesh
