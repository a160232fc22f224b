#pragma once

#include <map>

#include "dataplane/source/source.h"

namespace hulmesh {

// The source of a step whose experts run between the callers' dispatch and combine. Only the host
// that got a slot has its result, so a token that is sent again keeps its hosts. Before the
// barrier, the slots that a host rejects and those of a lost rank move to replicas; after it, an
// unavailable slot is refused.
//
// A caller may return one term for all slots that it has of a token. So no host may both serve a
// token and have accepted a slot of it that has moved away.
class TwoCallSource final : public Source {
 public:
  TwoCallSource(ShardContext& context, shard_command::OpenSource command)
      : Source(context, std::move(command)) {}

  [[nodiscard]] shard_event::SourceProgress DescribeProgress() const override;
  [[nodiscard]] MachineSet FindLoadingHosts() const override;
  void HandleBarrier() override;
  void HandleSnapshotChanged() override;
  void HandleTokenComplete(std::uint32_t handle, std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void HandleTokenDelivered(std::uint32_t handle, const Delivery& delivery) override;
  void EndEpoch() override;

 private:
  enum class Stage : std::uint8_t {
    kUnrouted,   // In this round. Also that of a token that was finished before the round.
    kScheduled,  // For a retry.
    kSent,
    kDelivered,
    kFinished,
  };
  struct Token {
    Stage stage = Stage::kUnrouted;
    std::uint32_t handle = 0;             // Of the latest attempt.
    SlotMask unavailable_slots = 0;       // Of an attempt that was answered before the barrier.
    std::uint32_t undelivered_count = 0;  // Of its attempts, including those that are given up.
    bool has_older_attempt = false;       // That was undelivered when the latest one was sent.
    BackupPaths backup_paths;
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

  [[nodiscard]] std::span<MachineId> GetSlotHosts(std::uint32_t token_index);
  // Returns true if the job's version has changed.
  bool UpdateLostHosts();
  [[nodiscard]] bool UsesLostHost(std::uint32_t token_index);
  // Returns the token of an attempt, or nullptr if the attempt is given up.
  [[nodiscard]] Token* FindToken(std::uint32_t handle);
  void SetStage(Token& token, Stage stage);
  void ScheduleResend(std::uint32_t token_index, Duration delay);
  void CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                     std::span<const PartialSumView> sums);

  bool has_passed_barrier_ = false;
  bool was_delivered_ = false;  // In any round. No barrier that includes this rank precedes that.
  bool has_missed_barrier_ = false;
  std::optional<std::uint32_t> job_version_;
  MachineSet lost_hosts_;  // The machines that have at any time had no part in the call.
  std::vector<MachineId> slot_hosts_;  // [token_count, top_k]; kNoMachine if it has no host yet.
  // Of the current round.
  std::vector<MachineId> pinned_hosts_;
  std::vector<Token> tokens_;
  std::map<std::uint32_t, RejectedToken> rejected_tokens_;  // By token index.
  std::vector<std::uint32_t> attempt_tokens_;               // The token index of each handle.
  std::size_t undelivered_count_ = 0;  // Of the tokens that are kScheduled or kSent.
};

}  // namespace hulmesh
