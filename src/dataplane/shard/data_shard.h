#pragma once

#include <map>
#include <memory>

#include "dataplane/api/step_progress.h"
#include "dataplane/shard/step.h"
#include "dataplane/source/source_set.h"

namespace hulmesh {

// Runs the source, relay and expert host roles of one machine for one shard of the tokens. It knows
// the cluster only from its commands, and sends ResultRow, ExpertRequest, ExpertBatchEnd and
// RequestsCancelled to clients. Not thread-safe.
class DataShard final : private StepRecordHandler {
 public:
  // The references in `context` must outlive the shard, which takes the step records of its
  // transport. The first command must install a snapshot.
  explicit DataShard(ShardContext context);
  DataShard(const DataShard&) = delete;
  DataShard& operator=(const DataShard&) = delete;
  ~DataShard() override;

  void ApplyCommand(ShardCommand command);
  // False if only advisory events are due: RowsComputed, and ShardStatus::has_step_in_flight.
  [[nodiscard]] bool HasUrgentEvents() const;
  // Appends the events that are due.
  void TakeEvents(std::vector<ShardEvent>& events);

  // Take the replies of the worker and of two-call clients. Throws CorruptData.
  void HandleExpertReply(ConnectionId connection, const ExpertReply& reply);
  void HandleExpertCallsEnded(ConnectionId connection);

  // Call it before the router's Poll.
  void Poll();
  // Valid after the router's Poll, which may change the pace of the sources.
  [[nodiscard]] Time GetNextDeadline() const;

  // True if the shard has tokens in flight, as a source or as a relay of this epoch.
  [[nodiscard]] bool HasStepInFlight() const;
  // Returns the progress of this rank's step that is closest to its end.
  [[nodiscard]] StepProgress GetProgress() const { return active_sources_.GetProgress(); }
  [[nodiscard]] std::size_t GetOpenTokenCount() const {
    return context_.open_token_count + context_.earlier_open_token_count;
  }
  [[nodiscard]] bool AreCallsCheap() const { return context_.are_calls_cheap; }

 private:
  [[nodiscard]] StepStream* FindOrOpenStream(const StepTag& tag) override;
  void HandleStepRecords(StepStream& stream, Port port,
                         std::span<const ReceivedRecord> records) override;
  [[nodiscard]] Bytes ReplaceDetouredRecord(StepStream& stream, Port port,
                                            ByteView record) override {
    return Relay::GetOwner(stream).ReplaceDetouredRecord(port, record);
  }
  [[nodiscard]] bool HasRowSpace(std::size_t byte_count) override;

  void Apply(shard_command::InstallSnapshot command);
  void Apply(shard_command::EndEpoch command);
  void Apply(const shard_command::RetainSources& command);
  void Apply(const shard_command::SetCaller& command);
  void Apply(shard_command::OpenSource command);
  void Apply(shard_command::CompleteSource command);
  void Apply(shard_command::BeginRound command);
  void Apply(shard_command::DropSource command);
  void Apply(shard_command::PassBarrier command);
  void Apply(shard_command::HandleTimeout command);
  void Apply(const shard_command::CloseCalls& command);
  void Apply(shard_command::InspectCall command);

  [[nodiscard]] Step* FindStep(const CallId& call) const;
  // Returns nullptr if the call is decided or closed.
  [[nodiscard]] Step* FindOrOpenStep(const CallId& call);
  void CloseDecidedSteps();
  void CloseEarlierCalls(const CallId& first_open_call);
  void CloseEarlierCalls(const StepTag& tag);
  void CloseAbandonedRelays();
  [[nodiscard]] bool HasStepSpace();
  void CloseIdleSteps();
  [[nodiscard]] shard_event::ShardStatus MakeStatus();

  ShardContext context_;
  ExpertHost expert_host_{context_};
  BufferLimit row_limit_{context_.memory, context_.now, context_.sharing_count};
  BufferLimit step_limit_{context_.memory, context_.now, context_.sharing_count};
  std::size_t kept_step_count_ = 0;  // The fewest since the latest CloseIdleSteps.
  TwoCallSteps two_call_steps_;
  std::map<CallId, std::unique_ptr<Step>> steps_;
  SourceSet active_sources_{context_};
  bool may_use_old_placement_ = false;             // Some of those sources.
  std::map<JobId, CallIndex> first_open_indexes_;  // Of non-durable jobs.
  shard_event::ShardStatus reported_status_;
};

}  // namespace hulmesh
