#pragma once

#include <unordered_map>

#include "base/slab.h"
#include "dataplane/source/source.h"

namespace hulmesh {

// The source of a step whose experts answer by themselves. A token may have several attempts in
// flight, and the first complete one finishes it. The source waits only for the latest one, and
// replaces it if it may be lost, if it crosses an unresponsive link or worker, or if a host is
// unavailable. The invariants are in ../README.md.
class OneCallSource final : public Source {
 public:
  OneCallSource(ShardContext& context, shard_command::OpenSource command)
      : Source(context, std::move(command)), tokens_(GetTokenCount()) {}

  [[nodiscard]] MachineSet FindLoadingHosts() const override;
  void HandleLinksChanged() override;
  void HandleTokenComplete(std::uint32_t handle, std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void EndEpoch() override;

 private:
  enum class Stage : std::uint8_t {
    kIdle,       // Finished, or waiting for the router of this round or the next.
    kScheduled,  // For a retry.
    kSent,
  };
  struct Token {
    Stage stage = Stage::kIdle;
    std::uint32_t handle = 0;  // Of the latest attempt.
  };
  // It keeps its handle until it is answered, which a lost one never is.
  struct Attempt {
    Epoch epoch = 0;
    TokenRoute route;  // With the client's token index.
  };
  // The hosts that have not served an unfinished token in this epoch.
  struct FailedHosts {
    std::vector<UnavailableSlots> answers;
    Duration retry_delay{};   // The latest wait for a worker.
    bool has_waited = false;  // The next retry asks the hosts without a worker again.
  };

  void PrepareRound(Epoch epoch) override;
  [[nodiscard]] bool IsInFlight(std::uint32_t token_index) const override {
    return tokens_[token_index].stage == Stage::kSent;
  }
  void ConstrainRound(std::span<const std::uint32_t> token_indexes, BatchRequest& request) override;
  [[nodiscard]] bool IsWindowOpen() const override;
  void HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) override;
  void RetryToken(std::uint32_t token_index) override;

  void SetStage(std::uint32_t token_index, Stage stage);
  void ScheduleResend(std::uint32_t token_index);
  void CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                     std::span<const PartialSumView> sums, const BackupPaths& backup_paths);
  void SendAttempt(std::uint32_t token_index, TokenRoute& route);
  // Sends the token again if the budget allows it, and if a route is not blocked.
  void HedgeToken(std::uint32_t token_index);
  // Routes one token on the current placement, around the suspects where it can.
  void RouteToken(BatchRequest request, TokenRoute& route) const;
  // True if the route has an unresponsive link or worker.
  [[nodiscard]] bool IsBlocked(const TokenRoute& route) const;
  [[nodiscard]] bool ReachesSuspect(const TokenRoute& route) const;
  // Returns the tokens whose latest attempt is in flight and satisfies `is_match`.
  template <typename Predicate>
  [[nodiscard]] std::vector<std::uint32_t> ListSentTokens(Predicate is_match) const;
  // Returns the tokens whose latest attempt precedes `epoch` and may have lost a record.
  [[nodiscard]] std::vector<std::uint32_t> ListLostTokens(Epoch epoch) const;
  // Pins each slot to its previous host, which keeps its request, if it can still serve.
  void PinEarlierHosts(std::span<const std::uint32_t> token_indexes, const BatchRequest& request,
                       std::vector<MachineId>& pinned_hosts) const;
  // True if the host may serve the slots later in this call.
  [[nodiscard]] bool IsTemporary(const UnavailableSlots& answer) const;
  // Returns the slots whose hosts are all dead or seem to have no worker.
  [[nodiscard]] SlotMask FindUnservedSlots(std::uint32_t token_index) const;

  std::vector<Token> tokens_;
  std::size_t open_count_ = 0;  // Of the tokens that are not kIdle.
  Slab<Attempt> attempts_;      // Indexed by handle.
  // [token_count, top_k]: the latest host, or kNoMachine. Empty if the experts answer at once.
  std::vector<MachineId> slot_hosts_;
  std::vector<MachineId> pinned_hosts_;                          // Of the round.
  std::unordered_map<std::uint32_t, FailedHosts> failed_hosts_;  // By token index.
};

}  // namespace hulmesh
