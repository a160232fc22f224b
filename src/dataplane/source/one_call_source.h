#pragma once

#include <unordered_map>

#include "base/slab.h"
#include "dataplane/source/source.h"

namespace hulmesh {

// The source of a step whose experts answer by themselves. If a host is unavailable, the source
// waits for the token's other answers, discards the whole attempt, and tries the replicas. So two
// attempts are never in flight together.
class OneCallSource final : public Source {
 public:
  OneCallSource(ShardContext& context, shard_command::OpenSource command)
      : Source(context, std::move(command)) {}

  [[nodiscard]] MachineSet FindLoadingHosts() const override;
  void HandleTokenComplete(std::uint32_t handle, std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void EndEpoch() override;

 private:
  struct Attempt {
    std::uint32_t token_index = 0;
    BackupPaths backup_paths;
  };
  // The hosts that have not served an unfinished token.
  struct FailedHosts {
    std::vector<UnavailableSlots> answers;
    Duration retry_delay{};   // The latest wait for a worker.
    bool has_waited = false;  // The next retry asks the hosts without a worker again.
  };

  void ConstrainRound(std::span<const std::uint32_t> token_indexes, BatchRequest& request) override;
  [[nodiscard]] bool IsWindowOpen() const override;
  void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) override;
  void RetryToken(std::uint32_t token_index) override;

  // Pins each slot to its host of the previous round, which keeps its request, if it can still
  // serve.
  void PinEarlierHosts(std::span<const std::uint32_t> token_indexes, const BatchRequest& request);
  // True if the host may serve the slots later in this call.
  [[nodiscard]] bool IsTemporary(const UnavailableSlots& answer) const;
  // Returns the slots whose hosts are all dead or seem to have no worker.
  [[nodiscard]] SlotMask FindUnservedSlots(std::uint32_t token_index) const;

  // [token_count, top_k]: the latest host, or kNoMachine. Empty if the experts answer at once.
  std::vector<MachineId> slot_hosts_;
  std::vector<MachineId> pinned_hosts_;  // Of the round.
  Slab<Attempt> attempts_;               // Indexed by handle.
  std::size_t attempt_count_ = 0;
  std::unordered_map<std::uint32_t, FailedHosts> failed_hosts_;  // By token index.
  std::size_t waiting_count_ = 0;  // Of tokens with a scheduled retry.
};

}  // namespace hulmesh
