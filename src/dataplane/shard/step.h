#pragma once

#include <list>
#include <map>
#include <memory>

#include "dataplane/expert/expert_host.h"
#include "dataplane/expert/two_call_host.h"
#include "dataplane/source/source.h"

namespace hulmesh {

class Step;

// The steps of one shard that have a TwoCallHost.
struct TwoCallSteps {
  std::map<std::uint32_t, Step*> steps;  // By the host's number.
  std::uint32_t next_number = 0;
};

// Everything that one shard holds for one undecided call. Destroying it closes the call.
class Step final : private RelayListener {
 public:
  // The references must outlive the step.
  Step(ShardContext& context, ExpertHost& expert_host, TwoCallSteps& two_call_steps,
       const CallId& call);
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step() override;

  // These have the contracts of the commands.
  void SetCaller(const shard_command::SetCaller& command);
  Source& OpenSource(shard_command::OpenSource command, std::shared_ptr<SendWindow> window);
  void DropSource();
  void PassBarrier();
  void EndEpoch();
  // No source awaits the tokens of the earlier epochs any more.
  void CloseEarlierRelays();
  // These two require a step of TwoCallSteps.
  void HandleSnapshotChanged();
  void HandleCallerReply(ConnectionId connection, const ExpertReply& reply);

  [[nodiscard]] CallWait DescribeWait() const;
  [[nodiscard]] StepTelemetry GetTelemetry() const;
  [[nodiscard]] bool HasOpenWorkerRequests() const;
  // Counts only the one-call tokens of this epoch, whose answers need no later call.
  [[nodiscard]] bool HasOpenTokens() const;
  // True if destroying it loses nothing but telemetry and retained replies.
  [[nodiscard]] bool IsIdle() const;
  // Returns nullptr if the shard has no tokens of this rank.
  [[nodiscard]] Source* FindSource() const { return source_.get(); }
  // Returns the epoch below which OpenRelay must not be called.
  [[nodiscard]] Epoch GetOldestEpoch() const { return oldest_epoch_; }
  [[nodiscard]] Relay& OpenRelay(const StepTag& tag);

 private:
  Delivery RunExperts(const ExpertWork& work) override;
  void HandleTokenComplete(const Relay& relay, std::uint32_t source_handle,
                           std::span<const UnavailableSlots> unavailable,
                           std::span<const PartialSumView> sums) override;
  void HandleTokenDelivered(const Relay& relay, std::uint32_t source_handle,
                            const Delivery& delivery) override;

  [[nodiscard]] TwoCallHost& OpenTwoCallHost();
  // Fails the caller's source, and returns true, if the tokens for it did not fit the memory.
  bool ReportHostFailure();
  template <typename Predicate>
  void CloseRelays(Predicate is_closed);

  ShardContext& context_;
  ExpertHost& expert_host_;
  TwoCallSteps& two_call_steps_;
  const CallId call_;
  std::list<Relay> relays_;  // One for each tag.
  Epoch oldest_epoch_ = 0;
  std::unique_ptr<Source> source_;
  std::unique_ptr<TwoCallHost> two_call_host_;
  std::optional<SourceId> caller_source_;     // Until it fails or is dropped.
  bool has_passed_barrier_ = false;           // Of that source.
  std::vector<std::uint32_t> expert_counts_;  // By expert; empty until a token needs one here.
  MachineSet machines_without_memory_;        // As in CallWait.
};

}  // namespace hulmesh
