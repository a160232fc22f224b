#pragma once

#include <map>

#include "dataplane/source/source.h"

namespace hulmesh {

// The source of a step whose experts run between the callers' dispatch and combine. Only the host
// that got a slot has its result, so a token that is sent again keeps its hosts. Before the
// barrier, the slots that a host rejects and those of a lost rank move to replicas; after it, an
// unavailable slot is refused. Only the answers of a token's latest attempt count.
//
// A caller may return one term for all slots that it has of a token. So no host may both serve a
// token and have accepted a slot of it that has moved away.
class TwoCallSource final : public Source {
 public:
  TwoCallSource(ShardContext& context, shard_command::OpenSource command,
                std::shared_ptr<SendWindow> window)
      : Source(context, std::move(command), std::move(window)), tokens_(GetTokenCount()) {}

  [[nodiscard]] shard_event::SourceProgress DescribeProgress() const override;
  [[nodiscard]] MachineSet FindLoadingHosts() const override;
  void HandleBarrier() override;
  void HandleSnapshotChanged() override;
  void HandleTokenComplete(std::uint32_t handle, std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void HandleTokenDelivered(std::uint32_t handle, const Delivery& delivery) override;
  void EndEpoch() override;

 private:
  struct Token {
    SlotMask unavailable_slots = 0;  // Of the latest attempt, if answered before the barrier.
    // Of its attempts in this epoch, including those that are replaced.
    std::uint32_t undelivered_count = 0;
    bool has_older_attempt = false;  // One of those, when the latest attempt was sent.
    // After the barrier, all its hosts have answered, but a sum was dropped. Its attempts now wait
    // for no caller, and stay in the window until their results arrive.
    bool is_answered = false;
  };

  struct Rejection {
    std::size_t slot = 0;
    MachineId host = 0;
    bool is_final = false;
  };
  struct RejectedToken {
    std::vector<Rejection> rejections;
    Duration retry_delay{};
    MachineSet awaited_hosts;  // As of the latest delay.
  };

  void ConstrainRound(std::span<const std::uint32_t> token_indexes, BatchRequest& request) override;
  void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) override;
  void RetryToken(std::uint32_t token_index) override;
  void RouteHedge(std::uint32_t token_index, TokenRoute& route) override;
  void HandlePendingChanged() override;

  [[nodiscard]] std::span<MachineId> GetSlotHosts(std::uint32_t token_index);
  // Returns true if the job's version has changed.
  bool UpdateLostHosts();
  [[nodiscard]] bool UsesLostHost(std::uint32_t token_index);
  [[nodiscard]] bool IsDelivered() const;

  bool has_passed_barrier_ = false;
  bool was_delivered_ = false;  // In any round. No barrier that includes this rank precedes that.
  bool has_missed_barrier_ = false;
  std::optional<std::uint32_t> job_version_;
  MachineSet lost_hosts_;  // The machines that have at any time had no part in the call.
  std::vector<MachineId> slot_hosts_;  // [token_count, top_k]; kNoMachine if it has no host yet.
  std::vector<Token> tokens_;
  // Of the current round.
  std::vector<MachineId> pinned_hosts_;
  std::map<std::uint32_t, RejectedToken> rejected_tokens_;  // By token index.
};

}  // namespace hulmesh
