#pragma once

#include <vector>

#include "protocol/epoch_record.h"

namespace hulmesh {

// An entry of the decision log: no result that has a copy on a member needs a further one.
struct RepairCompleted {
  // The absent machines that may have the last copy of some result, and the members with copies
  // that no repair can move, since a recovery has missed their outcomes.
  MachineSet sole_holders;
  HULMESH_FIELDS(sole_holders)
};

// An entry of the decision log: a result may have fewer copies than the departures explain.
struct RepairResumed {
  HULMESH_FIELDS()
};

// The faults since the latest complete repair of the results, as a function of the log.
class RepairHistory {
 public:
  // A membership for which results have got their copies.
  struct Period {
    MachineSet members;
    MachineSet drained;
    MachineSet departed;       // Since its start. One that has returned may have lost its disk.
    bool is_degraded = false;  // A result may have had fewer copies than `members` allow.
    HULMESH_FIELDS(members, drained, departed, is_degraded)
  };

  // True if the latest RepairCompleted still applies.
  [[nodiscard]] bool IsRepairComplete() const;
  [[nodiscard]] const std::vector<Period>& GetPeriods() const { return periods_; }
  // Returns those of the latest RepairCompleted.
  [[nodiscard]] const MachineSet& GetSoleHolders() const { return sole_holders_; }

  void AddEpoch(const EpochRecord& previous, const EpochRecord& record);
  void ApplyEntry(const RepairCompleted& entry, const EpochRecord& record);
  // Replaces all periods by a degraded one, which overestimates the sole holders.
  void MergePeriods();
  // For an unknown history, in which any machine may have become a sole holder.
  void ForgetPeriods(int machine_count);

 private:
  std::vector<Period> periods_;  // Oldest first.
  MachineSet sole_holders_;

 public:
  HULMESH_FIELDS(periods_, sole_holders_)
};

}  // namespace hulmesh
