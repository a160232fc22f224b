#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <unordered_map>

#include "exchange/exchange_host.h"
#include "exchange/relay.h"
#include "exchange/step_progress.h"

namespace hulmesh {

// This rank's part of one step: takes the client's tokens, plans and sends them within a window,
// stores and returns the results, and reports to the root. It lasts until the outcome; each epoch
// starts a new attempt with the tokens that are still unfinished.
class Source {
 public:
  // The references must outlive the source. An invalid `submit` fails the step.
  Source(const ClusterConfig& config, MachineId machine, ExchangeHost& host, ConnectionId client,
         std::uint64_t group, Submit submit, Time now);

  [[nodiscard]] const StepTag& GetTag() const { return tag_; }
  // Returns 0 if the connection has closed.
  [[nodiscard]] ConnectionId GetClient() const { return client_; }
  [[nodiscard]] bool HasPassedBarrier() const { return has_passed_barrier_; }
  [[nodiscard]] bool HasGuidance() const { return attempt_ && attempt_->guidance_count > 0; }
  [[nodiscard]] bool HasAttempt() const { return attempt_.has_value(); }
  [[nodiscard]] StepProgress GetProgress(Time now) const;

  // A duplicate submission moves the step to `client`. The first input stands.
  void ReplaceClient(ConnectionId client);
  void HandleClientClosed(Time now);
  // Throws CorruptData if `rows` are not whole rows within the token count.
  void AppendRows(ByteView rows);

  // `planner` and `relay` must outlive the attempt. `expects_guidance` predicts whether some rank
  // will wait for guidance; it affects only speed.
  void BeginAttempt(Planner& planner, Relay& relay, const MachineSet& members,
                    std::span<const MachineId> backup_holders, bool expects_guidance, Time now);
  void EndAttempt();
  // True for a two-call step whose rows may be at the hosts of an earlier epoch.
  [[nodiscard]] bool IsBoundToPlacement() const {
    return submit_.is_two_call && has_started_in_earlier_epoch_;
  }
  // Sends the first planning report, if it still waits for the result.
  void SendDelayedReport(Time now);
  void HandleGuidance(const GuidanceMessage& guidance);
  void HandlePlacementChange();
  void HandleBarrier();
  void HandleTokenDelivered();
  void HandleTokenComplete(std::uint32_t token_index, SlotMask refused_slots,
                           std::span<const PartialSumView> sums);
  // Does a bounded amount of work, and returns the time of the next call that needs no input.
  [[nodiscard]] Time Poll(Time now);

 private:
  struct PlannedToken {
    std::uint32_t token_index = 0;
    SlotMask refused_slots = 0;
    Bytes route;
    BackupPaths backup_paths;
  };
  struct Attempt {
    Relay* relay = nullptr;
    Time start_time{};
    Duration minimum_duration{};
    Time planning_report_time{};
    std::vector<std::uint32_t> token_indexes;  // Maps the planner's indexes to the client's.
    std::vector<ExpertId> expert_ids;
    std::vector<MachineId> pinned_hosts;
    std::vector<MachineId> backup_holders;
    std::unique_ptr<BatchPlanner> planner;
    std::deque<PlannedToken> planned_tokens;
    std::unordered_map<std::uint32_t, BackupPaths> tokens_in_flight;
    std::size_t sent_count = 0;
    std::size_t undelivered_count = 0;
    std::uint32_t guidance_count = 0;
    std::uint32_t report_count = 0;
    bool awaits_guidance = true;
    bool holds_early_tokens = false;  // No token is sent before the first guidance.
    bool has_reported_delivery = false;
    bool has_reported_result = false;
  };

  [[nodiscard]] Duration EstimateDuration() const;
  [[nodiscard]] Report MakeReport(ReportKind kind, Time now) const;
  void PlanToken(Attempt& attempt);
  // Returns when the next planned token is due, or kNever if it waits for something else.
  [[nodiscard]] Time GetSendTime(const Attempt& attempt) const;
  void SendToken(Attempt& attempt);
  void SendPlanningReport(Attempt& attempt, Time now);
  void SendReports(Attempt& attempt, Time now);
  void FinishToken(std::uint32_t token_index, SlotMask refused_slots,
                   std::span<const PartialSumView> sums, const BackupPaths& backup_paths);

  const ClusterConfig& config_;
  const MachineId machine_;
  ExchangeHost& host_;
  ConnectionId client_;
  Submit submit_;
  StepTag tag_;
  Time deadline_;
  Bytes rows_;
  bool ignores_rows_ = false;
  bool has_passed_barrier_ = false;
  bool has_started_in_earlier_epoch_ = false;
  bool has_delivered_tokens_ = false;  // In any attempt.
  // The rank joined a two-call step after its barrier. It sends nothing and is reported as lost.
  bool has_withdrawn_ = false;
  std::vector<bool> is_finished_;
  std::uint32_t finished_count_ = 0;
  // Two-call mode: the host to which each slot was sent, since only that host has its result.
  std::vector<MachineId> slot_hosts_;
  Bytes client_output_;
  std::optional<Attempt> attempt_;
};

}  // namespace hulmesh
