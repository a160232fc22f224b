#pragma once

#include <map>
#include <memory>
#include <vector>

#include "storage/copy_transfer.h"
#include "storage/store_context.h"

namespace hulmesh {

// Brings each committed result to the holders of the current epoch. Every machine offers its copies
// once per epoch; a holder downloads what it lacks from one of the offering machines. A machine
// that is no holder drops its copy only after all holders have confirmed theirs in the same epoch.
class Repairer {
 public:
  Repairer(StoreContext& context, CopyTransfer& transfer)
      : context_(context), transfer_(transfer) {}

  // Abandons the work of the previous epoch.
  void Reset();
  // Called in each epoch after this machine has caught up, and again if it finds further copies.
  void OfferCopies();

  // Both require a machine that has caught up.
  void HandleOffer(MachineId sender, const Offer& offer);
  void HandleOfferRequest(MachineId sender, const OfferRequest& request);
  void HandleOfferReply(MachineId sender, const OfferReply& reply);

  // Counts the copies here that some holder has not yet confirmed in this epoch.
  [[nodiscard]] std::uint32_t GetUnconfirmedCount() const;

 private:
  // A copy that this machine lacks.
  struct Job {
    CommitRecord commit;
    std::vector<MachineId> servers;
    std::size_t tried_server_count = 0;
    std::unique_ptr<Segment> segment;  // Set while a download runs.
  };

  void SendOffer(MachineId holder, std::span<const CommitRecord> commits);
  void SendOfferReply(MachineId destination, MachineId rank, std::vector<StepId> settled_steps);
  void StartDownloads();
  void FinishDownload(ResultId id, bool succeeded);

  StoreContext& context_;
  CopyTransfer& transfer_;
  bool has_offered_ = false;
  std::map<ResultId, MachineSet> unconfirmed_holders_;
  std::map<ResultId, Job> jobs_;
  int download_count_ = 0;
};

}  // namespace hulmesh
