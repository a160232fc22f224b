#include "storage/replication/client_request_service.h"

#include <utility>

#include "storage/format/format1.h"

namespace hulmesh {
namespace {

// Well below the time for which a client awaits a silent node.
constexpr Duration kHolderPingInterval = std::chrono::milliseconds(500);

}  // namespace

ClientRequestService::ClientRequestService(const Dependencies& dependencies)
    : config_(dependencies.config),
      registry_(dependencies.registry),
      outcome_finder_(dependencies.outcome_finder),
      environment_(dependencies.environment),
      peers_(dependencies.peers),
      transfer_(dependencies.transfer),
      archive_(dependencies.archive),
      locator_(dependencies.locator) {}

template <typename Function>
auto ClientRequestService::BindTask(const Task& task, Function function) {
  return [this, id = task.id, function](const auto&... arguments) {
    const auto found = tasks_.find(id);
    if (is_active_ && found != tasks_.end()) function(found->second, arguments...);
  };
}

template <typename Request, typename Handler>
void ClientRequestService::AskMachines(Task& task, std::span<const MachineId> machines,
                                       const Request& request, Handler handle_reply,
                                       const Continuation& continuation) {
  task.awaited_reply_count = machines.size();
  const std::uint64_t round = task.round;
  const auto callback = BindTask(task, [=](Task& task, const typename Request::Reply& reply) {
    if (task.round != round) return;
    handle_reply(task, reply);
    if (--task.awaited_reply_count == 0) continuation(task);
  });
  for (const MachineId machine : machines) peers_.SendRequest(machine, request, callback);
}

template <typename Reply>
void ClientRequestService::FinishTask(Task& task, Reply reply) {
  reply.request_id =
      std::visit([](const auto& request) { return request.request_id; }, task.request);
  environment_.SendToClient(task.connection, EncodeClientMessage(reply));
  tasks_.erase(TaskId{task.id});
}

void ClientRequestService::EndEpoch() { is_active_ = false; }

void ClientRequestService::BeginEpoch() {
  is_active_ = true;
  for (auto& [id, task] : std::exchange(tasks_, {})) {
    if (transfer_.HasDownload(task.download_id)) {
      task.is_outdated = true;
      tasks_[id] = std::move(task);
    } else {
      AddRequest(task.connection, task.request);
    }
  }
}

void ClientRequestService::AddRequest(ConnectionId connection, const ClientRequest& request) {
  ++task_id_;
  Task& task = tasks_[task_id_] = {task_id_, connection, request};
  if (is_active_) std::visit([&](const auto& content) { this->StartTask(task, content); }, request);
}

void ClientRequestService::HandleConnectionClosed(ConnectionId connection) {
  std::erase_if(tasks_, [&](const auto& entry) {
    if (entry.second.connection != connection) return false;
    transfer_.CancelDownload(entry.second.download_id);
    locator_.CancelSearch(entry.second.search_id);
    return true;
  });
}

void ClientRequestService::PingHolders(Time now) {
  MachineSet holders;
  for (const auto& [id, task] : tasks_) {
    if (task.member_holder != kNoMachine) holders.Insert(task.member_holder);
  }
  const bool is_due = now >= ping_time_;
  if (is_due || holders.IsEmpty()) ping_time_ = kNever;
  if (!holders.IsEmpty()) ping_time_ = std::min(ping_time_, now + kHolderPingInterval);
  if (!is_due) return;
  for (const MachineId holder : holders.ToVector()) {
    peers_.SendRequest(holder, Ping{}, [this, holder](EmptyReply) {
      for (const auto& [id, task] : tasks_) {
        if (task.member_holder == holder)
          environment_.SendToClient(task.connection, EncodeClientMessage(Heartbeat{}));
      }
    });
  }
}

void ClientRequestService::Poll(Time now) {
  if (!tasks_.empty() || ping_time_ != kNever) PingHolders(now);
  for (auto& [id, task] : tasks_) {
    if (task.awaited == Awaited::kNothing) continue;
    task.bypass_time =
        std::min(task.bypass_time, now + ScaleTimeout(kTransferTimeout, task.timeout_count));
    if (now < task.bypass_time) continue;
    if (std::exchange(task.awaited, Awaited::kNothing) == Awaited::kTracker) {
      BypassTracker(task);
    } else {
      BypassNonMember(task);
    }
  }
}

Time ClientRequestService::GetNextDeadline() const {
  Time deadline = ping_time_;
  for (const auto& [id, task] : tasks_) {
    if (task.member_holder != kNoMachine && ping_time_ == kNever) return Time{};
    if (task.awaited != Awaited::kNothing)
      deadline = std::min(deadline, task.bypass_time == kNever ? Time{} : task.bypass_time);
  }
  return deadline;
}

// Another node may have acknowledged the step already. Only a root that can still write to the log
// knows that it has all outcomes.
void ClientRequestService::AwaitOutcome(Task& task, StepId step, const Continuation& continuation) {
  if (step < registry_.decided_step_count) return continuation(task);
  peers_.SendRequest(peers_.GetRoot(), LogReleaseRequest{},
                     BindTask(task, [=](Task& task, EmptyReply) { continuation(task); }));
}

void ClientRequestService::StartTask(Task& task, const FetchRequest& request) {
  task.result = {request.step, request.rank};
  AwaitOutcome(task, request.step, [this](Task& task) {
    const auto [step, rank] = task.result;
    if (step >= registry_.decided_step_count) return FailFetch(task, FetchStatus::kUndecided);
    if (rank >= config_.GetMachineCount()) return FailFetch(task, FetchStatus::kRankMissing);
    // Any member may have a release of format version 1 that is not yet in the log.
    task.has_asked_all_members = step < registry_.format1_step_count;
    if (task.has_asked_all_members) return LocateCopies(task, peers_.GetMembers());
    task.BeginRound(Awaited::kTracker);
    LocateCopies(task, std::array{peers_.GetTracker(rank), peers_.GetMachine()});
  });
}

void ClientRequestService::LocateCopies(Task& task, std::span<const MachineId> machines) {
  const auto add_holders = [this](Task& task, const LocateRequest::Reply& reply) {
    task.is_received |= reply.is_received;
    task.may_be_received |= reply.may_be_received;
    task.is_tracked |= reply.is_tracked;
    task.is_released |= reply.is_released;
    for (const MachineId holder : reply.holders) {
      if (task.tried_holders.Contains(holder) || !peers_.IsMember(holder)) continue;
      task.tried_holders.Insert(holder);
      std::vector<MachineId>& holders = task.untried_holders;
      holders.insert(holder == peers_.GetMachine() ? holders.end() : holders.begin(), holder);
    }
  };
  AskMachines(task, machines, LocateRequest{task.result, task.imported_outcome}, add_holders,
              [this](Task& task) { ContinueFetch(task); });
}

// Without etcd's quorum, no epoch removes a dead tracker.
void ClientRequestService::BypassTracker(Task& task) {
  for (const MachineId member : peers_.GetMembers()) {
    const auto download_copy = [this, member, round = task.round](
                                   Task& task, const LocateRequest::Reply& reply) {
      if (task.round != round || std::ranges::count(reply.holders, member) == 0) return;
      task.tried_holders.Insert(member);
      std::erase(task.untried_holders, member);
      DownloadCopy(task, member);
    };
    peers_.SendRequest(member, LocateRequest{task.result}, BindTask(task, download_copy));
  }
}

// The silent holder may only be slow, so it stays a candidate, and the next timeout is longer.
void ClientRequestService::BypassNonMember(Task& task) {
  const auto download_copy = [this, round = task.round](
                                 Task& task, const NonMemberLocator::SearchResult& result) {
    const NonMemberLocator::Location& location = result.locations.front();
    if (task.round != round || location.holder == kNoMachine) return;
    transfer_.CancelDownload(task.download_id);
    task.tried_non_members.Erase(task.non_member);
    task.timeout_count = IncrementTimeoutCount(task.timeout_count);
    DownloadCopy(task, location.holder, location.key);
  };
  task.search_id = locator_.StartSearch(
      {&task.result, 1}, locator_.ListPossibleHolders(task.result.step) - task.tried_non_members,
      BindTask(task, download_copy));
}

// One round of all members finds a copy, unless a repair and the removal of a surplus copy move it
// meanwhile. The tracker then knows the new holder, so it is asked last, also after the
// non-members.
void ClientRequestService::ContinueFetch(Task& task) {
  task.BeginRound(Awaited::kNothing);
  if (!task.untried_holders.empty() && !task.is_released) {
    const MachineId holder = task.untried_holders.back();
    task.untried_holders.pop_back();
    return DownloadCopy(task, holder);
  }
  if (!task.slow_holders.empty() && !task.is_released) {
    if (!std::exchange(task.has_asked_all_members, true)) {
      return LocateCopies(task, peers_.GetMembers());
    }
    if (!task.non_members_without_copy) return SearchNonMembers(task);
    task.timeout_count = IncrementTimeoutCount(task.timeout_count);
    task.untried_holders.swap(task.slow_holders);
    return ContinueFetch(task);
  }
  if (!task.job) return LookUpOutcome(task);
  const StepId step = task.result.step;
  if (task.is_released || IsResultExpired(registry_.results, step, *task.job, task.is_received)) {
    return FailFetch(task, FetchStatus::kExpired);
  }
  if (!std::exchange(task.has_asked_all_members, true)) {
    return LocateCopies(task, peers_.GetMembers());
  }
  if (!task.non_members_without_copy) return SearchNonMembers(task);
  if (!std::exchange(task.has_asked_tracker_last, true)) {
    return LocateCopies(task, std::array{peers_.GetTracker(task.result.rank)});
  }
  // The log does not say which steps of format version 1 are recent.
  if (step < registry_.format1_step_count && task.is_received) {
    return FailFetch(task, FetchStatus::kExpired);
  }
  ReportMissingResult(task, *task.non_members_without_copy);
}

void ClientRequestService::SearchNonMembers(Task& task) {
  const auto handle_result = [this](Task& task, const NonMemberLocator::SearchResult& result) {
    const NonMemberLocator::Location& location = result.locations.front();
    if (location.holder != kNoMachine) return DownloadCopy(task, location.holder, location.key);
    task.is_received |= location.is_received;
    task.non_members_without_copy = result.machines_without_copy;
    ContinueFetch(task);
  };
  task.search_id = locator_.StartSearch(
      {&task.result, 1}, locator_.ListPossibleHolders(task.result.step) - task.tried_non_members,
      BindTask(task, handle_result));
}

void ClientRequestService::DownloadCopy(Task& task, MachineId holder,
                                        const std::optional<CopyKey>& direct_key) {
  task.BeginRound(direct_key ? Awaited::kNonMember : Awaited::kNothing);
  task.member_holder = direct_key ? kNoMachine : holder;
  if (direct_key) {
    task.non_member = holder;
    task.tried_non_members.Insert(holder);
  }
  const auto send_row = [this](Task& task, const Seal& seal, const StoredRow& row) {
    task.BeginRound(Awaited::kNothing);
    const auto result = DecodeStoredRow(row, config_.GetResultRowBytes(), row_buffer_);
    Require<CorruptData>(result.has_value(), "a downloaded row of step={} is corrupt",
                         task.result.step);
    const std::uint64_t request_id = std::get<FetchRequest>(task.request).request_id;
    environment_.SendToClient(
        task.connection,
        EncodeClientMessage(FetchRow{request_id, seal.summary.token_count, result.value()}));
  };
  const auto end_download = [this, holder](Task& task, DownloadStatus status, const Seal* seal) {
    EndDownload(task, holder, status, seal);
  };
  task.download_id =
      transfer_.StartDownload({task.result, holder, task.timeout_count, BindTask(task, send_row),
                               BindTask(task, end_download), task.connection, direct_key});
}

void ClientRequestService::EndDownload(Task& task, MachineId holder, DownloadStatus status,
                                       const Seal* seal) {
  task.member_holder = kNoMachine;
  if (status == DownloadStatus::kComplete) {
    return FinishTask(task, FetchReply{.token_count = seal->summary.token_count,
                                       .digest = seal->summary.digest,
                                       .client = seal->client});
  }
  if (task.is_outdated || status == DownloadStatus::kInterrupted) {
    const auto entry = tasks_.extract(TaskId{task.id});
    return AddRequest(entry.mapped().connection, entry.mapped().request);
  }
  if (status == DownloadStatus::kDiskSlow) task.slow_holders.push_back(holder);
  task.has_asked_tracker_last = false;
  ContinueFetch(task);
}

void ClientRequestService::LookUpOutcome(Task& task) {
  const StepId step = task.result.step;
  task.job = 0;
  if (step >= registry_.format1_step_count) {
    const auto classify = [this](Task& task, const Outcome* outcome) {
      if (outcome == nullptr) {
        task.job = registry_.results.FindRecentJob(task.result.step).value_or(0);
        return ContinueFetch(task);
      }
      if (!outcome->IsCommitted()) return FailFetch(task, FetchStatus::kStepFailed);
      if (!outcome->ranks.Contains(task.result.rank)) {
        return FailFetch(task, FetchStatus::kRankMissing);
      }
      task.job = outcome->call.job;
      if (registry_.results.skipped_steps.Contains(outcome->step)) task.imported_outcome = *outcome;
      ContinueFetch(task);
    };
    return outcome_finder_.FindOutcome(step, BindTask(task, classify));
  }
  const auto classify = [this](Task& task, const std::vector<KeyValue>& values) {
    const auto summary = format1::DecodeSummary(values, task.result.step);
    if (!summary) return ContinueFetch(task);
    if (!summary->is_committed) return FailFetch(task, FetchStatus::kStepFailed);
    if (!summary->ranks.Contains(task.result.rank)) {
      return FailFetch(task, FetchStatus::kRankMissing);
    }
    if (summary->empty_ranks.Contains(task.result.rank)) return FinishTask(task, FetchReply{});
    ContinueFetch(task);
  };
  archive_.ReadRanges(format1::MakeSummaryReads(step), BindTask(task, classify));
}

void ClientRequestService::FailFetch(Task& task, FetchStatus status) {
  FinishTask(task, FetchReply{.status = status});
}

void ClientRequestService::ReportMissingResult(Task& task,
                                               const MachineSet& non_members_without_copy) {
  FetchReply reply;
  reply.absent_machines = locator_.ListPossibleHolders(task.result.step) - non_members_without_copy;
  reply.status = reply.absent_machines.IsEmpty() ? FetchStatus::kLost : FetchStatus::kUnreachable;
  // The receipt or the release that explains why no copy is left may have been forgotten.
  if (reply.status == FetchStatus::kLost && !task.is_tracked &&
      !registry_.results.IsRecent(task.result.step, task.job.value_or(0)) &&
      (task.may_be_received || task.result.step < registry_.results.forgotten_release_end)) {
    reply.status = FetchStatus::kExpired;
  } else if (registry_.results.skipped_steps.Contains(task.result.step) && !task.imported_outcome) {
    reply.status = FetchStatus::kOutcomeMissed;
  }
  FinishTask(task, reply);
}

void ClientRequestService::StartTask(Task& task, const ReleaseRequest& request) {
  if (request.step_count == 0) return FinishTask(task, RequestReply{});
  const StepId last_step = request.step + std::min(request.step_count - 1, ~request.step);
  AwaitOutcome(task, last_step, [this, first_step = request.step, last_step](Task& task) {
    if (last_step >= registry_.decided_step_count) {
      return FinishTask(
          task, RequestReply{.error = fmt::format("step={} is not decided; the next step is {}",
                                                  last_step, registry_.decided_step_count)});
    }
    // A member answers once it has applied the release.
    const auto await_members = [this](Task& task, EmptyReply) {
      AskMachines(
          task, peers_.GetMembers(), Ping{}, [](Task&, EmptyReply) {},
          [this](Task& task) { FinishTask(task, RequestReply{}); });
    };
    LogReleaseRequest release;
    release.steps.InsertRange({first_step, last_step + 1});
    peers_.SendRequest(peers_.GetRoot(), release, BindTask(task, await_members));
  });
}

void ClientRequestService::StartTask(Task& task, const ListResultsRequest& request) {
  const auto merge_steps = [](Task& task, const ListRequest::Reply& reply) {
    for (const StoredStep& part : reply.steps) {
      StoredStep& step = task.steps[part.step];
      step = {part.step,
              part.job,
              step.ranks | part.ranks,
              step.unclaimed_ranks | part.unclaimed_ranks,
              step.lost_ranks | part.lost_ranks,
              step.token_count + part.token_count};
      // A later step may lack the part of a member whose reply was full.
      if (task.steps.size() > ListRequest::kMaxStepCount) {
        task.steps.erase(std::prev(task.steps.end()));
      }
    }
  };
  AskMachines(task, peers_.GetMembers(), ListRequest{request.first_step}, merge_steps,
              [this](Task& task) {
                ListResultsReply reply;
                for (auto& [number, step] : task.steps) reply.steps.push_back(std::move(step));
                FinishTask(task, std::move(reply));
              });
}

}  // namespace hulmesh
