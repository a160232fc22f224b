#include "control/jobs/job_service.h"

#include "protocol/control_messages.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A longer batch is split, so that each part fits a record and delays no other control message.
constexpr std::size_t kMaxBatchBytes = 32 << 10;
constexpr std::chrono::microseconds kPollInquiryTimeout = std::chrono::seconds(1);

// Passes the encoded batches to `send`, and clears `messages`.
template <typename Send>
void SendBatches(std::vector<JobMessage>& messages, Send send) {
  Bytes batch;
  for (const JobMessage& message : messages) {
    Writer writer(batch);
    if (batch.empty()) writer.Write(ControlMessageType::kJobs);
    writer.Write(message);
    if (batch.size() < kMaxBatchBytes && &message != &messages.back()) continue;
    send(batch);
    batch.clear();
  }
  messages.clear();
}

}  // namespace

JobService::JobService(const ClusterState& state, const LogLimits& limits, Transport& transport,
                       Exchange& exchange, OutcomeFinder& outcomes, ClientChannel& clients,
                       SyncHandler request_sync, const Time& now)
    : state_(state),
      transport_(transport),
      exchange_(exchange),
      request_sync_(std::move(request_sync)),
      now_(now),
      calls_(state.machine, state.config, state.registry.jobs, exchange, clients, outbox_, now),
      sessions_(state, calls_, exchange, clients, outbox_, now),
      notifier_(state.registry.jobs, outcomes, clients, outbox_),
      aggregator_(state.registry.jobs, state.subtree, outbox_),
      serving_clock_(limits, state.config.unclaimed_retention) {}

void JobService::HandleCombine(const CallTracker::Caller& caller, const Combine& combine) {
  if (combine.timeout_milliseconds != kPollCombineTimeout)
    return calls_.HandleMessage(caller, combine);
  // The client repeats a poll, so the request may be lost.
  const Job* job = state_.registry.jobs.FindJob(caller.job);
  if (job == nullptr || job->next_index != combine.index || !state_.IsServing()) return;
  outbox_.to_root.emplace_back(InquiryRequest{
      {job->id, combine.index}, job->version, InquiryReason::kPolled, kPollInquiryTimeout.count()});
}

void JobService::HandleOutcomeQuery(ConnectionId connection, const OutcomeQuery& query) {
  notifier_.AddWaiter(connection, query);
  are_waiters_outdated_ |= query.forces_outcome;
}

void JobService::HandleConnectionClosed(ConnectionId connection) {
  sessions_.HandleClosed(connection);
  notifier_.HandleConnectionClosed(connection);
}

void JobService::HandleMessages(MachineId sender, ByteView messages) {
  for (Reader reader(messages); !reader.GetRemainingBytes().empty();) {
    auto message = reader.Take<JobMessage>();
    if (state_.IsServing() && early_messages_.empty()) {
      HandleMessage(sender, message);
    } else {
      early_messages_.emplace_back(sender, std::move(message));
    }
  }
}

void JobService::HandleMessage(MachineId sender, const JobMessage& message) {
  const auto handle = [&]<typename Message>(const Message& content) {
    if constexpr (std::is_same_v<Message, CallReport>) {
      AddReport(content);
    } else if constexpr (std::is_same_v<Message, Inquiry>) {
      to_children_.push_back(message);
      AnswerInquiry(content);
    } else if constexpr (std::is_same_v<Message, DispatchBarrier>) {
      to_children_.push_back(message);
      calls_.HandleBarrier(content.call);
    } else if constexpr (std::is_same_v<Message, SyncRequest>) {
      to_children_.push_back(message);
      request_sync_(content.call);
    } else if constexpr (std::is_same_v<Message, AttachResponse>) {
      sessions_.HandleAttachResponse(content);
    } else if (RootRole* root = FindRootRole()) {
      root->HandleMessage(sender, content);
    }
  };
  std::visit(handle, message);
}

void JobService::AnswerInquiry(const Inquiry& inquiry) {
  exchange_.RequestWait(inquiry.call,
                        [this, inquiry, epoch = state_.record.epoch](const CallWait& wait) {
                          if (epoch != state_.record.epoch) return;
                          CallProgress progress = calls_.MakeProgress(inquiry, wait);
                          progress.is_client_paused = sessions_.IsClientPaused(inquiry.call.job);
                          outbox_.to_root.emplace_back(std::move(progress));
                        });
}

void JobService::AddReport(const CallReport& report) {
  std::optional<CallReport> merged = aggregator_.AddReport(report, now_);
  if (!merged) return;
  if (RootRole* root = FindRootRole()) {
    root->HandleMessage(state_.machine, *merged);
  } else {
    to_parent_.emplace_back(std::move(*merged));
  }
}

RootRole* JobService::FindRootRole() {
  if (!state_.IsRoot() || !state_.IsServing()) return nullptr;
  if (!root_) root_.emplace(state_.config, state_.registry, outbox_, now_);
  return &*root_;
}

void JobService::HandleRegistryChanged() {
  aggregator_.DropObsoleteReports();
  calls_.HandleRegistryChanged();
  sessions_.HandleRegistryChanged();
  are_waiters_outdated_ = true;
}

void JobService::HandleEpochEnd() {
  if (!root_) serving_clock_.Stop();
  root_.reset();
  outbox_ = {};
  early_messages_.clear();
  to_parent_.clear();
  to_children_.clear();
  aggregator_.Clear();
  calls_.HandleEpochEnd();
  sessions_.HandleEpochEnd();
  notifier_.HandleEpochEnd();
  are_waiters_outdated_ = true;
}

void JobService::ProposeEntries(std::vector<LogEntry>& entries) {
  RootRole* root = FindRootRole();
  if (root == nullptr) return;
  // A step's retention begins at the next tick, which must be taken after its transaction.
  if (const auto tick = serving_clock_.TakeTick(now_)) entries.emplace_back(*tick);
  std::ranges::move(root->ProposeEntries(), std::back_inserter(entries));
}

void JobService::Poll(Duration scheduling_allowance) {
  sessions_.Poll(scheduling_allowance);
  if (!state_.IsServing()) return;
  for (const auto& [sender, message] : std::exchange(early_messages_, {})) {
    try {
      HandleMessage(sender, message);
    } catch (const CorruptData&) {
      // Its link is no longer known, so it cannot be reset. The call ends at its timeout.
    }
  }
  calls_.Poll();
  if (std::exchange(are_waiters_outdated_, false)) notifier_.UpdateWaiters();
  for (const CallReport& report : outbox_.own_reports) AddReport(report);
  outbox_.own_reports.clear();
  SendMessages();
}

void JobService::SendMessages() {
  const auto send_to = [&](MachineId machine) {
    return [this, machine](ByteView batch) {
      transport_.SendUnicast(Channel::kControl, machine, batch);
    };
  };
  // Handled at once, so that a barrier precedes any later log entry on its way down the tree.
  for (const JobMessage& message : std::exchange(outbox_.to_members, {})) {
    HandleMessage(state_.machine, message);
  }
  SendBatches(outbox_.to_root, send_to(state_.record.root));
  for (auto& [machine, message] : std::exchange(outbox_.to_machines, {})) {
    std::vector<JobMessage> messages{std::move(message)};
    SendBatches(messages, send_to(machine));
  }
  SendBatches(to_parent_, [&](ByteView batch) {
    transport_.SendToNeighbor(state_.parent_port.value(), batch, false);
  });
  SendBatches(to_children_, [&](ByteView batch) {
    for (const Port port : state_.child_ports) transport_.SendToNeighbor(port, batch, false);
  });
}

Time JobService::GetNextDeadline() const {
  if (!state_.IsServing()) return kNever;
  Time deadline = std::min(sessions_.GetNextDeadline(), calls_.GetNextDeadline());
  // A past time means that a transaction is in flight, whose end leads to a poll.
  if (root_ && root_->GetCalls().GetNextDeadline() > now_) {
    deadline = std::min(deadline, root_->GetCalls().GetNextDeadline());
  }
  return deadline;
}

bool JobService::HasSlowCall() const { return root_ && root_->GetCalls().HasSlowCall(); }

void JobService::AddStatus(ClusterStatus& status) const {
  for (const Job& job : state_.registry.jobs.GetJobs()) {
    status.jobs.push_back({job.id, job.next_index, job.is_running, job.GetWorld(),
                           job.GetRanks(RankStatus::kAwaited), job.GetRanks(RankStatus::kJoining),
                           job.GetRanks(RankStatus::kLost)});
    status.jobs.back().two_call_ranks = state_.registry.jobs.GetTwoCallRanks(job);
    for (const JobClient& client : job.clients) {
      std::string& model_id = status.jobs.back().model_id;
      if (model_id.empty()) model_id = client.description.model_id;
    }
    if (root_) root_->GetCalls().DescribeSlowCall(status.jobs.back());
    // The root hears of a call that its own rank has not submitted only when it is slow.
    status.pending_step_count += std::max<std::size_t>(calls_.GetOpenCallCount(job.id),
                                                       status.jobs.back().awaited.empty() ? 0 : 1);
  }
}

}  // namespace hulmesh
