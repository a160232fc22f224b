#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/registry/worker_table.h"
#include "protocol/log_entries.h"
#include "topology/cluster_config.h"

namespace hulmesh {

struct VersionedPlacement {
  PlacementVersion version = 0;
  std::shared_ptr<const Placement> placement;
};

// How a request to apply a placement has ended.
struct PlacementResult {
  std::uint64_t request_id = 0;
  std::string error;  // Empty on success.
  HULMESH_FIELDS(request_id, error)
};

// The placement in use and the change in progress, as a function of the log. At most one of the
// prepared and the retiring placement exists. A repair can be prepared while a placement retires,
// whose experts are then *pinned* until the next retirement.
class PlacementTable {
 public:
  // Must precede any other call, also after decoding. `config` must outlive the table. Throws
  // InvalidArgument if a stored placement does not fit it.
  void BindConfig(const ClusterConfig& config);
  [[nodiscard]] int GetMachineCount() const { return config_->GetMachineCount(); }

  // New calls and retries use this one.
  [[nodiscard]] const VersionedPlacement& GetCurrent() const { return current_; }
  // Both return nullptr if there is none.
  [[nodiscard]] const VersionedPlacement* FindPrepared() const;
  [[nodiscard]] const VersionedPlacement* FindRetiring() const;
  // Returns the experts of `machine` that a call may use: the current, retiring and pinned ones. It
  // has one row, or one per layer; each ascending.
  [[nodiscard]] PlacementRows GetUsedExperts(MachineId machine) const;
  // The same, with the prepared ones.
  [[nodiscard]] PlacementRows GetRequiredExperts(MachineId machine) const;
  // Returns the machines that have a required expert.
  [[nodiscard]] MachineSet GetRequiredHosts() const;
  // True if no other placement than the initial one was ever prepared.
  [[nodiscard]] bool IsInitial() const { return last_version_ == 0; }
  // Returns the position of the latest entry that changed any of the values above.
  [[nodiscard]] LogPosition GetChangePosition() const { return change_position_; }

  // Returns the latest placement under which no machine was drained. If a further drain has
  // followed an unrelated change, it is the placement of that time, with the experts of the earlier
  // drains.
  [[nodiscard]] const PlacementRows& GetRowsBeforeDrain() const;
  [[nodiscard]] std::shared_ptr<const Placement> BuildPlacementBeforeDrain() const;
  // Both require a prepared placement.
  [[nodiscard]] bool IsPreparationComputed() const;
  [[nodiscard]] const PlacementPrepared& GetPreparation() const { return preparation_; }
  // Returns nullptr unless the request is among the latest that have ended.
  [[nodiscard]] const PlacementResult* FindResult(std::uint64_t request_id) const;
  // The latest requests that have ended, oldest first.
  [[nodiscard]] const std::vector<PlacementResult>& GetResults() const { return results_; }

  void SetDraining(const MachineSet& drained, const WorkerTable& workers);
  void ApplyEntry(const PlacementStaged& entry, LogPosition position);
  void ApplyEntry(const PlacementComputed& entry, LogPosition position);
  void ApplyEntry(const PlacementPrepared& entry, LogPosition position);
  void ApplyEntry(const PlacementSwitched& entry, LogPosition position);
  void ApplyEntry(const PlacementAbandoned& entry, LogPosition position);
  void ApplyEntry(const PlacementRetired& entry, LogPosition position);
  void ApplyEntry(const StoppableChanged& entry, LogPosition position);
  void ApplyEntry(const FormatUpgraded& entry, LogPosition position);

  // Trailing fields of the snapshot, which are not part of this class's encoding. A snapshot of
  // version 0.3.0 leaves them at their defaults.
  MachineSet drained_machines;
  std::optional<PlacementComputed> last_computed_request;
  // True if `drain` or `undrain` has requested each switch since GetRowsBeforeDrain was saved.
  bool has_only_drain_changes = false;
  // The drained machines without experts that a `drain` may have reported as safe to stop. No
  // computed placement gives them an expert, and each epoch keeps them drained.
  MachineSet stoppable_machines;
  // Empty, or for each machine its rows as from ListHostedExperts, and no row if it has none.
  std::vector<PlacementRows> pinned_experts;

 private:
  enum class Phase : std::uint8_t { kStable, kPrepared, kRetiring };
  struct StoredPlacement {
    PlacementVersion version = 0;
    PlacementRows rows;  // Empty for version 0.
    HULMESH_FIELDS(version, rows)
  };

  [[nodiscard]] VersionedPlacement BuildPlacement(const StoredPlacement& stored) const;
  // Returns whether the current placement differs from `original` by more than the drains explain.
  [[nodiscard]] bool HasUnrelatedChange(const Placement& original,
                                        const WorkerTable& workers) const;
  void UpdateRowsBeforeDrain(const Placement& original);
  void PinRetiringExperts();
  void EndChange(LogPosition position);
  void AppendResult(PlacementResult result);

  const ClusterConfig* config_ = nullptr;
  VersionedPlacement current_;
  VersionedPlacement other_;  // The prepared or the retiring one.

  Phase phase_ = Phase::kStable;
  StoredPlacement stored_current_;
  StoredPlacement stored_other_;
  std::optional<StoredPlacement> before_drain_;
  PlacementRows staged_rows_;
  PlacementPrepared preparation_;
  PlacementVersion last_version_ = 0;
  LogPosition change_position_ = 0;
  std::vector<PlacementResult> results_;

 public:
  HULMESH_FIELDS(phase_, stored_current_, stored_other_, before_drain_, staged_rows_, preparation_,
                 last_version_, change_position_, results_)
};

// Returns the experts that `machine` hosts in any of `placements`: one row if each of them has one,
// and otherwise one per layer. Each row is ascending.
[[nodiscard]] PlacementRows ListHostedExperts(std::span<const Placement* const> placements,
                                              MachineId machine, int machine_count);

}  // namespace hulmesh
