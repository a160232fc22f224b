#pragma once

#include <set>
#include <vector>

#include "control/jobs/job_messages.h"
#include "control/jobs/log_proposal.h"
#include "topology/cluster_config.h"

namespace hulmesh {

// Decides, on the root and within one epoch, which client owns which ranks and experts, and when
// a non-durable job accepts the workers.
class AttachmentCoordinator {
 public:
  // The references must outlive the coordinator. `recorded` is the state that etcd has.
  AttachmentCoordinator(const ClusterConfig& config, const Registry& recorded,
                        LogProposal& proposal, JobOutbox& outbox)
      : config_(config), recorded_(recorded), proposal_(proposal), outbox_(outbox) {}

  void HandleMessage(MachineId sender, const AttachRequest& request) {
    attach_requests_.emplace_back(sender, request);
  }
  void HandleMessage(MachineId sender, const RankDetachment& request) {
    rank_detachments_.emplace_back(sender, request);
  }
  void HandleMessage(MachineId sender, const WorkerDetachment& request) {
    worker_detachments_.emplace_back(sender, request);
  }
  void HandleMessage(MachineId /*sender*/, const StartRequest& request) {
    start_requests_.push_back(request);
  }

  // Requires that all earlier proposals are recorded. Returns the jobs that it has changed.
  [[nodiscard]] std::set<JobId> ProposeEntries();

 private:
  void ProposeDetachments(std::set<JobId>& changed_jobs);
  // These throw InvalidArgument with the reason for a rejection, before they add any entry.
  [[nodiscard]] AttachReply ProposeAttachment(const Attach& attach);
  void ValidateAttachment(const Attach& attach) const;
  [[nodiscard]] ClientAttached AdmitNewClient(const Attach& attach, ClientAttached entry);
  [[nodiscard]] JobId CreateJob(const Attach& attach);

  const ClusterConfig& config_;
  const Registry& recorded_;
  LogProposal& proposal_;
  JobOutbox& outbox_;
  std::vector<std::pair<MachineId, AttachRequest>> attach_requests_;
  std::vector<std::pair<MachineId, RankDetachment>> rank_detachments_;
  std::vector<std::pair<MachineId, WorkerDetachment>> worker_detachments_;
  std::vector<StartRequest> start_requests_;
  std::vector<std::pair<MachineId, AttachResponse>>
      responses_;  // Until their entries are recorded.
};

}  // namespace hulmesh
