#pragma once

#include <unordered_map>

#include "dataplane/source/source.h"

namespace hulmesh {

// The source of a step whose experts answer by themselves. The first complete attempt of a token
// finishes it. The slots of an unavailable host move to replicas.
class OneCallSource final : public Source {
 public:
  OneCallSource(ShardContext& context, shard_command::OpenSource command,
                std::shared_ptr<SendWindow> window)
      : Source(context, std::move(command), std::move(window)) {}

  [[nodiscard]] MachineSet FindLoadingHosts() const override;
  [[nodiscard]] MachineSet FindAwaitedHosts() const override;
  void HandleTokenComplete(std::uint32_t handle, std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void EndEpoch() override;

 private:
  // The hosts that have not served an unfinished token in this epoch.
  struct FailedHosts {
    std::vector<UnavailableSlots> answers;
    Duration retry_delay{};   // The latest wait for a worker.
    bool has_waited = false;  // The next retry asks the hosts without a worker again.
  };

  void ConstrainRound(std::span<const std::uint32_t> token_indexes, BatchRequest& request) override;
  void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) override;
  void RetryToken(std::uint32_t token_index) override;
  void RouteHedge(std::uint32_t token_index, TokenRoute& route) override;

  void CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                     std::span<const PartialSumView> sums, const BackupPaths& backup_paths);
  // Routes one token on the current placement, around the suspects where it can.
  void RouteToken(BatchRequest request, TokenRoute& route) const;
  // Pins each slot to its previous host, which keeps its request, if it can still serve.
  void PinEarlierHosts(std::span<const std::uint32_t> token_indexes, const BatchRequest& request,
                       std::vector<MachineId>& pinned_hosts) const;
  // True if the host may serve the slots later in this call.
  [[nodiscard]] bool IsTemporary(const UnavailableSlots& answer) const;
  // Returns the slots for which the job's own model has a replica, whether that serves or not.
  [[nodiscard]] SlotMask FindSlotsOfOwnModel(std::uint32_t token_index,
                                             const FailedHosts& failed) const;
  // Returns the slots whose hosts are all dead or seem to have no worker.
  [[nodiscard]] SlotMask FindUnservedSlots(std::uint32_t token_index) const;

  // [token_count, top_k]: the latest host, or kNoMachine. Empty if the experts answer at once.
  std::vector<MachineId> slot_hosts_;
  std::vector<MachineId> pinned_hosts_;                          // Of the round.
  std::unordered_map<std::uint32_t, FailedHosts> failed_hosts_;  // By token index.
};

}  // namespace hulmesh
