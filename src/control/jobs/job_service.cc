#include "control/jobs/job_service.h"

#include "protocol/control_messages.h"
#include "protocol/limits.h"

namespace hulmesh {
namespace {

// A longer batch is split, so that each part fits a record and delays no other control message.
constexpr std::size_t kMaxBatchBytes = 32 << 10;

// Passes the encoded batches to `send`.
template <typename Send>
void SendBatches(const std::vector<JobMessage>& messages, Send send) {
  Bytes batch;
  for (const JobMessage& message : messages) {
    Writer writer(batch);
    if (batch.empty()) writer.Write(ControlMessageType::kJobs);
    writer.Write(message);
    if (batch.size() < kMaxBatchBytes && &message != &messages.back()) continue;
    send(batch);
    batch.clear();
  }
}

}  // namespace

JobService::JobService(const ClusterState& state, const LogLimits& limits, Transport& transport,
                       Exchange& exchange, OutcomeFinder& outcomes, ClientChannel& clients,
                       SyncHandler request_sync, SummaryHandler handle_summary, const Time& now)
    : state_(state),
      transport_(transport),
      exchange_(exchange),
      request_sync_(std::move(request_sync)),
      handle_summary_(std::move(handle_summary)),
      now_(now),
      calls_(state.machine, state.config, state.registry.jobs, exchange, clients, outbox_, now),
      non_durable_calls_(state, exchange, clients, outbox_, now),
      sessions_(state, calls_, exchange, clients, outbox_, now),
      notifier_(state.registry, outcomes, clients, outbox_),
      aggregator_(state.machine, state.registry.jobs, outbox_),
      broadcasts_(state.registry.jobs),
      serving_clock_(limits, state.config.unclaimed_retention) {}

void JobService::HandleCombine(const CallTracker::Caller& caller, const Combine& combine) {
  if (combine.timeout_milliseconds != kPollCombineTimeout)
    return calls_.HandleMessage(caller, combine);
  // The client repeats a poll, so the request may be lost.
  const Job* job = state_.registry.jobs.FindJob(caller.job);
  if (job == nullptr || job->next_index != combine.index || !state_.IsServing()) return;
  outbox_.to_root.emplace_back(InquiryRequest{{job->id, combine.index},
                                              job->version,
                                              InquiryReason::kPolled,
                                              ConvertToMicroseconds(kInquiryTimeout)});
}

void JobService::HandleOutcomeQuery(ConnectionId connection, const OutcomeQuery& query) {
  notifier_.AddWaiter(connection, query);
  are_waiters_outdated_ |= query.forces_outcome;
}

void JobService::HandleConnectionClosed(ConnectionId connection) {
  sessions_.HandleClosed(connection);
  non_durable_calls_.HandleConnectionClosed(connection);
  notifier_.HandleConnectionClosed(connection);
}

void JobService::HandleMessages(std::optional<Port> port, MachineId sender, ByteView messages) {
  for (Reader reader(messages); !reader.GetRemainingBytes().empty();) {
    ReceivedMessage received{port, sender, reader.Take<JobMessage>()};
    if (state_.IsServing() && early_messages_.empty()) {
      HandleMessage(std::move(received));
    } else {
      early_messages_.push_back(std::move(received));
    }
  }
}

void JobService::HandleMessage(ReceivedMessage received) {
  if (!std::holds_alternative<UsageReport>(received.message)) ++message_count_;
  if (const auto* request = std::get_if<InquiryRequest>(&received.message);
      request != nullptr && request->reason == InquiryReason::kSlow) {
    return aggregator_.AddSlowCallReport(*request, now_);
  }
  const auto handle = [&]<typename Message>(Message& content) {
    if constexpr (std::is_same_v<Message, CallReport>) {
      if (!received.port) throw CorruptData("a report has come by unicast");
      aggregator_.AddReport(*received.port, std::move(content), now_);
    } else if constexpr (std::is_same_v<Message, CommitRequest>) {
      aggregator_.AddRequest(content);
    } else if constexpr (std::is_same_v<Message, Broadcast>) {
      HandleBroadcast(content);
    } else if constexpr (std::is_same_v<Message, StepSummary>) {
      HandleSummary(content);
    } else if constexpr (std::is_same_v<Message, SummaryReport>) {
      non_durable_calls_.HandleReport(content);
    } else if constexpr (std::is_same_v<Message, TotalsReport>) {
      non_durable_status_.HandleReport(content);
      non_durable_calls_.HandleReport({});  // The summary tells the machines that have restarted.
    } else if constexpr (std::is_same_v<Message, RankReport>) {
      non_durable_status_.HandleReport(received.sender, content);
    } else if constexpr (std::is_same_v<Message, HostInquiry> ||
                         std::is_same_v<Message, HostAnswer>) {
      non_durable_calls_.HandleMessage(received.sender, content);
    } else if constexpr (std::is_same_v<Message, UsageReport>) {
      HandleUsageReport(content);
    } else if constexpr (std::is_same_v<Message, AttachResponse>) {
      sessions_.HandleAttachResponse(content);
    } else if (RootRole* root = FindRootRole()) {
      root->HandleMessage(received.sender, content);
    }
  };
  std::visit(handle, received.message);
}

void JobService::HandleBroadcast(const Broadcast& broadcast) {
  if (!broadcasts_.AddBroadcast(broadcast)) return;
  if (const auto* inquiry = std::get_if<Inquiry>(&broadcast.content)) {
    AnswerInquiry(*inquiry);
  } else if (const auto* barrier = std::get_if<DispatchBarrier>(&broadcast.content)) {
    // After a later version, the slots of a lost rank may be on their way to other hosts.
    const Job* job = state_.registry.jobs.FindJob(barrier->call.job);
    if (job != nullptr && job->version == barrier->version) calls_.HandleBarrier(barrier->call);
  } else {
    request_sync_(std::get<SyncRequest>(broadcast.content).call);
  }
}

void JobService::HandleSummary(const StepSummary& summary) {
  SendBatches({summary}, [&](ByteView batch) {
    for (const Port port : state_.child_ports) transport_.SendToNeighbor(port, batch, false);
  });
  handle_summary_(summary);
  non_durable_status_.HandleSummary(summary);
  if (summary.slowest.total == 0) return;
  StepTiming slowest = summary.slowest;
  usage_.AddBusiestResource(slowest, now_);
  non_durable_status_.SetSlowestStep(slowest);
}

void JobService::ReportUsage() {
  if (!usage_.IsIntervalOver(now_)) return;
  const std::optional<UsageReport> report = usage_.EndInterval(exchange_.ReadCounters(), now_);
  if (report && !exchange_.HasActiveSource() &&
      (report->resource.kind == ResourceKind::kWorker || exchange_.HasStepInFlight())) {
    HandleUsageReport(*report);
  }
}

void JobService::HandleUsageReport(const UsageReport& report) {
  if (state_.IsRoot()) return usage_.AddReport(report, now_);
  if (!usage_.AdmitReport(report, now_)) return;
  SendBatches({report}, [&](ByteView batch) {
    transport_.SendToNeighbor(state_.commit_tree.parent_port.value(), batch, false);
  });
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

void JobService::SendReports() {
  const CommitTree& tree = state_.commit_tree;
  if (std::exchange(tree_version_, state_.commit_tree_version) != state_.commit_tree_version)
    aggregator_.SetTree(tree, now_);
  for (CallReport& report : outbox_.own_reports)
    aggregator_.AddReport(ReportAggregator::kLocalPort, std::move(report), now_);
  outbox_.own_reports.clear();
  for (const CommitRequest& request : std::exchange(outbox_.commit_requests, {}))
    aggregator_.AddRequest(request);
  for (const InquiryRequest& report : std::exchange(outbox_.slow_call_reports, {}))
    aggregator_.AddSlowCallReport(report, now_);
  const std::vector<JobMessage> messages = aggregator_.TakeMessages();
  RootRole* root = FindRootRole();
  if (root == nullptr) {
    return SendBatches(messages, [&](ByteView batch) {
      transport_.SendToNeighbor(tree.parent_port.value(), batch, false);
    });
  }
  for (const JobMessage& message : messages) {
    if (const auto* report = std::get_if<CallReport>(&message)) {
      root->HandleMessage(state_.machine, *report);
    } else if (const auto* request = std::get_if<InquiryRequest>(&message)) {
      root->HandleMessage(state_.machine, *request);
    } else {
      root->HandleMessage(state_.machine, std::get<CommitRequest>(message));
    }
  }
}

RootRole* JobService::FindRootRole() {
  if (!state_.IsRoot() || !state_.IsServing()) return nullptr;
  if (!root_) root_.emplace(state_.config, state_.registry, outbox_, now_);
  return &*root_;
}

void JobService::HandleRegistryChanged() {
  aggregator_.HandleRegistryChanged(now_);
  broadcasts_.DropDecidedCalls();
  calls_.HandleRegistryChanged();
  non_durable_calls_.HandleRegistryChanged();
  non_durable_status_.HandleRegistryChanged();
  sessions_.HandleRegistryChanged();
  are_waiters_outdated_ = true;
}

void JobService::HandleEpochEnd() {
  if (!root_) serving_clock_.Stop();
  root_.reset();
  outbox_ = {};
  early_messages_.clear();
  aggregator_.HandleEpochEnd();
  broadcasts_.HandleEpochEnd();
  calls_.HandleEpochEnd();
  non_durable_calls_.HandleEpochEnd();
  non_durable_status_.HandleEpochEnd();
  sessions_.HandleEpochEnd();
  notifier_.HandleEpochEnd();
  are_waiters_outdated_ = true;
}

void JobService::ProposeEntries(std::vector<LogEntry>& entries) {
  RootRole* root = FindRootRole();
  if (root == nullptr) return;
  // A step's retention begins at the next tick, which must be taken after its transaction.
  if (const auto tick = serving_clock_.TakeTick(now_)) entries.emplace_back(*tick);
  for (LogEntry& entry : root->ProposeEntries()) {
    auto* decision = std::get_if<CallDecided>(&entry);
    if (decision != nullptr) usage_.AddBusiestResource(decision->outcome.timing, now_);
    entries.push_back(std::move(entry));
  }
}

void JobService::Poll(Duration scheduling_allowance) {
  sessions_.Poll(scheduling_allowance);
  if (!state_.IsServing()) return;
  for (ReceivedMessage& received : std::exchange(early_messages_, {})) {
    try {
      HandleMessage(std::move(received));
    } catch (const CorruptData&) {
      // Its frame is gone, so its link is not reset. The call ends at its timeout.
    }
  }
  calls_.Poll();
  non_durable_calls_.Poll();
  non_durable_status_.Poll();
  if (std::exchange(are_waiters_outdated_, false)) notifier_.UpdateWaiters();
  SendReports();
  ReportUsage();
  SendMessages();
}

void JobService::SendMessages() {
  const auto send_to = [&](MachineId machine) {
    return [this, machine](ByteView batch) {
      transport_.SendUnicast(Channel::kControl, machine, batch);
    };
  };
  for (const Broadcast::Content& content : std::exchange(outbox_.to_members, {}))
    HandleBroadcast({broadcasts_.GetLastNumber() + 1, content});
  if (auto summary = std::exchange(outbox_.summary, std::nullopt)) {
    non_durable_status_.CompleteSummary(*summary);
    HandleSummary(*summary);
  }
  SendBatches(std::exchange(outbox_.to_root, {}), send_to(state_.record.root));
  for (auto& [machine, message] : std::exchange(outbox_.to_machines, {}))
    SendBatches({std::move(message)}, send_to(machine));
  for (Port port = 0; port < kPortCount; ++port) {
    if (state_.commit_tree.child_subtrees[port].IsEmpty()) continue;
    SendBatches(broadcasts_.TakeUnsentMessages(port),
                [&](ByteView batch) { transport_.SendToNeighbor(port, batch, false); });
  }
}

Time JobService::GetNextDeadline() const {
  if (!state_.IsServing()) return kNever;
  if (tree_version_ != state_.commit_tree_version) return now_;
  Time deadline = std::min({sessions_.GetNextDeadline(), calls_.GetNextDeadline(),
                            non_durable_calls_.GetNextDeadline()});
  // A past time means that a transaction is in flight, whose end leads to a poll.
  if (root_ && root_->GetCalls().GetNextDeadline() > now_) {
    deadline = std::min(deadline, root_->GetCalls().GetNextDeadline());
  }
  return deadline;
}

void JobService::AddStatus(ClusterStatus& status) const {
  for (const Job& job : state_.registry.jobs.GetJobs()) {
    status.jobs.push_back({job.id, job.next_index, job.is_running, job.GetWorld(),
                           job.GetRanks(RankStatus::kAwaited), job.GetRanks(RankStatus::kJoining),
                           job.GetRanks(RankStatus::kLost)});
    status.jobs.back().two_call_ranks = state_.registry.jobs.GetTwoCallRanks(job);
    status.jobs.back().has_started = job.start.has_value();
    for (const JobClient& client : job.clients) {
      std::string& model_id = status.jobs.back().model_id;
      if (model_id.empty()) model_id = client.description.model_id;
    }
    if (root_) root_->GetCalls().DescribeSlowCall(status.jobs.back());
  }
  non_durable_status_.AddStatus(status);
  for (const JobStatus& job : status.jobs) {
    // The root hears of a call that its own rank has not submitted only when it is slow.
    status.pending_step_count += std::max<std::size_t>(
        calls_.GetOpenCallCount(job.job) + non_durable_calls_.GetOpenCallCount(job.job),
        job.awaited.empty() ? 0 : 1);
  }
}

}  // namespace hulmesh
