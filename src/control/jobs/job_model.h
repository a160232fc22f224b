#pragma once

#include "control/registry/registry.h"

namespace hulmesh {

// The model with which a job would start now.
struct JobModel {
  std::string model_id;
  bool is_own = false;              // A client of the job names or serves it.
  bool is_guess = false;            // Nobody does, and no worker is attached.
  std::optional<Failure> mismatch;  // Names two of the job's clients, or else workers, that differ.
};

[[nodiscard]] JobModel SelectJobModel(const Job& job, const WorkerTable& workers,
                                      int machine_count);

}  // namespace hulmesh
