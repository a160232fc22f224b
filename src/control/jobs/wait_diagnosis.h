#pragma once

#include <map>

#include "control/jobs/job_messages.h"

namespace hulmesh {

// Names the party for which a call waits, rather than those that wait for that party.
// `answers` has the members that have answered the inquiry, and `latest_answers` also those that
// have answered only an earlier one.
[[nodiscard]] Failure DiagnoseWait(const MachineSet& call_ranks, const MachineSet& members,
                                   const std::map<MachineId, CallProgress>& answers,
                                   const std::map<MachineId, CallProgress>& latest_answers = {});

// Returns the machines whose workers have not replied to requests of a one-call step.
[[nodiscard]] MachineSet FindLateWorkers(const std::map<MachineId, CallProgress>& answers);

// Names those of `ranks` whose clients are paused. Returns no value if there are none.
[[nodiscard]] std::optional<std::string> DiagnosePause(
    const MachineSet& ranks, const std::map<MachineId, CallProgress>& answers);

// Returns a clause that follows a diagnosis, or an empty string if there are no such `machines`.
[[nodiscard]] std::string DescribeLackOfMemory(const MachineSet& machines);

}  // namespace hulmesh
