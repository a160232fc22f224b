#pragma once

#include <variant>

#include "protocol/control_messages.h"
#include "registry/job_table.h"
#include "registry/worker_table.h"

namespace hulmesh {

// An entry of the decision log. The index of the alternative is stored, so new ones go last.
using LogEntry =
    std::variant<EpochRecord, CallDecided, JobCreated, ClientAttached, RanksLost, JobStarted,
                 CallRejected, JobEnded, WorkersDetached, ServingTimeAdvanced>;

// The replicated state machine: everything that follows from a prefix of the decision log. Its
// encoding is the log's snapshot.
struct Registry {
  LogPosition position = 0;
  std::uint64_t decided_step_count = 0;
  std::uint64_t serving_milliseconds = 0;
  Epoch epoch = 0;
  MachineSet members;
  JobTable jobs;
  WorkerTable workers;
  HULMESH_FIELDS(position, decided_step_count, serving_milliseconds, epoch, members, jobs, workers)

  void ApplyEntry(const LogEntry& entry);
};

}  // namespace hulmesh
