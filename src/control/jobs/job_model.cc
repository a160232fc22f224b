#include "control/jobs/job_model.h"

#include <map>

#include "protocol/model_mismatch.h"

namespace hulmesh {
namespace {

using ClientsByModel = std::map<std::string, const ClientDescription*>;

// Returns one connected client for each model id that the job's own clients name or serve.
ClientsByModel ListOwnModels(const Job& job) {
  ClientsByModel models;
  for (const JobRank& rank : job.ranks) {
    if (rank.status != RankStatus::kActive && rank.status != RankStatus::kJoining) continue;
    const ClientDescription& client = job.FindClient(rank.client)->description;
    if (client.HasModel()) models.emplace(client.GetModelKey(), &client);
  }
  return models;
}

ClientsByModel ListWorkerModels(const WorkerTable& workers) {
  ClientsByModel models;
  for (const MachineId machine : workers.GetAttachedMachines().ToVector()) {
    const ClientDescription& client = workers.GetWorker(machine).client;
    models.emplace(client.GetModelKey(), &client);
  }
  return models;
}

// While no worker is attached, the next one most likely has the model of the one that left last.
std::string FindLatestModel(const WorkerTable& workers, int machine_count) {
  const WorkerRecord* latest = &workers.GetWorker(0);
  for (int machine = 1; machine < machine_count; ++machine) {
    const WorkerRecord& worker = workers.GetWorker(machine);
    if (worker.detach_position > latest->detach_position) latest = &worker;
  }
  return latest->client.id == 0 ? "" : latest->client.GetModelKey();
}

}  // namespace

JobModel SelectJobModel(const Job& job, const WorkerTable& workers, int machine_count) {
  ClientsByModel models = ListOwnModels(job);
  const bool is_own = !models.empty();
  if (!is_own) models = ListWorkerModels(workers);
  if (models.empty())
    return {.model_id = FindLatestModel(workers, machine_count), .is_guess = true};
  JobModel model{models.rbegin()->first, is_own};
  if (models.size() > 1) {
    const ClientDescription& other = *models.rbegin()->second;
    model.mismatch = MakeModelMismatch(*models.begin()->second, other.process, model.model_id);
  }
  return model;
}

}  // namespace hulmesh
