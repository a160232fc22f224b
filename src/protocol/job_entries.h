#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/outcome.h"

// The entries of the decision log that change jobs and workers. They are stored in etcd, so a
// change needs a new format version.
namespace hulmesh {

// ClientDescription::expert_slot_count of a worker with a placement callback and no load callback.
inline constexpr std::uint16_t kCallbackSlotCount = UINT16_MAX;

// Begins the model key of a client without a model id.
inline constexpr std::string_view kUnnamedModelPrefix = "unnamed model of client ";

// Also true for the empty key of a job that has started before any worker.
[[nodiscard]] inline bool IsUnnamedModel(std::string_view model_key) {
  return model_key.empty() || model_key.starts_with(kUnnamedModelPrefix);
}

// What a client says about itself.
struct ClientDescription {
  ClientId id = 0;
  std::string process;   // For messages, such as "process 1234 on host-a".
  std::string model_id;  // May be empty.
  bool serves_experts = false;
  bool has_fixed_placement = false;  // It is wrong after a change of the placement.
  // The experts per layer that a worker can hold on each rank, if it loads and drops them on
  // request; kCallbackSlotCount if it prepares any placement by itself; otherwise 0.
  std::uint16_t expert_slot_count = 0;
  HULMESH_FIELDS(id, process, model_id, serves_experts, has_fixed_placement, expert_slot_count)

  [[nodiscard]] bool IsWorkerWithoutCallback() const {
    return serves_experts && expert_slot_count == 0;
  }
  [[nodiscard]] bool LoadsOnRequest() const {
    return expert_slot_count != 0 && expert_slot_count != kCallbackSlotCount;
  }
  // False for a client that accepts the results of any model.
  [[nodiscard]] bool HasModel() const { return serves_experts || !model_id.empty(); }
  // Equal for clients with the same weights. Without a model id, no other client has that key.
  [[nodiscard]] std::string GetModelKey() const {
    return model_id.empty() ? std::string(kUnnamedModelPrefix) + std::to_string(id) : model_id;
  }
};

// Starts a suspended job, and supersedes the group's previous one. That job's joiners that have
// made no call move to the new one. The other ranks are awaited if their machines are members.
struct JobCreated {
  JobId job = 0;
  std::uint64_t group = 0;
  MachineRanges world;
  HULMESH_FIELDS(job, group, world)
};

struct ClientAttached {
  JobId job = 0;
  ClientDescription client;
  std::uint32_t attach_number = 0;
  MachineRanges owned_ranks;
  MachineRanges connected_ranks;  // Become active, or joining. The client's new others are lost.
  bool is_joining = false;        // All ranks of the client wait for the next JobStarted.
  CallIndex next_index = 0;       // The client has not used this index or a later one.
  std::uint32_t placement_version = 0;
  HULMESH_FIELDS(job, client, attach_number, owned_ranks, connected_ranks, is_joining, next_index,
                 placement_version)
};

struct RanksLost {
  JobId job = 0;
  MachineRanges ranks;
  CallIndex end_index = 0;       // The ranks still take part in earlier calls.
  CallIndex used_end_index = 0;  // Their nodes have seen no call from this one on.
  bool has_client_left = false;  // Otherwise it may be paused, and may return.
  HULMESH_FIELDS(job, ranks, end_index, used_end_index, has_client_left)
};

// Ends a suspension at the job's next call, and accepts the workers' present owners.
struct JobStarted {
  JobId job = 0;
  std::string model_id;  // As from ClientDescription::GetModelKey.
  HULMESH_FIELDS(job, model_id)
};

// An outcome, and what it means for the job. A failure suspends the job.
struct CallDecided {
  Outcome outcome;
  // The call failed only because of the job's latest failure, which stays the one to be noticed.
  bool is_consequence = false;
  HULMESH_FIELDS(outcome, is_consequence)
};

// The call will fail, although an earlier one is undecided.
struct CallRejected {
  CallId call;
  Failure failure;
  HULMESH_FIELDS(call, failure)
};

// The job has made a two-call step, so its experts must stay on its ranks.
struct JobDispatched {
  JobId job = 0;
  HULMESH_FIELDS(job)
};

// No further call of the job gets an outcome.
struct JobEnded {
  JobId job = 0;
  HULMESH_FIELDS(job)
};

// The workers of these machines have disconnected.
struct WorkersDetached {
  MachineRanges machines;
  HULMESH_FIELDS(machines)
};

// Advances the time for which the cluster has served, which no wall clock affects.
struct ServingTimeAdvanced {
  std::uint64_t milliseconds = 0;
  HULMESH_FIELDS(milliseconds)
};

}  // namespace hulmesh
