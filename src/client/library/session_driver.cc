#include "client/library/session_driver.h"

#include "client/library/thread_start.h"

namespace hulmesh::internal {

SessionDriver::SessionDriver(const GroupDescription& group, StateDirectory state_directory,
                             ConnectionPool& connections, ClusterRequests& requests,
                             std::function<void(std::exception_ptr)> handle_fatal_error)
    : group_(group),
      state_directory_(std::move(state_directory)),
      connections_(connections),
      requests_(requests),
      handle_fatal_error_(std::move(handle_fatal_error)),
      session_(group.session, *this),
      is_unwritten_(group.ranks.size() + 1) {}

void SessionDriver::Start() {
  Update([](ClientSession& /*session*/, Time /*now*/) {});
  timer_thread_ = StartThread("timers", [this](const std::stop_token& stop) { RunTimers(stop); });
  fetch_thread_ = StartThread("fetches", [this](const std::stop_token& stop) { RunFetches(stop); });
}

void SessionDriver::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  timer_thread_ = {};
  fetch_thread_ = {};
}

void SessionDriver::HandleEvents(std::size_t connection, const ConnectionEvents& events) {
  const Time time = events.time.time_since_epoch();
  if (connection < group_.ranks.size()) activity_time_.store(time, std::memory_order_relaxed);
  if (events.completed_steps.empty() && events.messages.empty() && !events.close_error) return;
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  for (const StepPointer& step : events.completed_steps) {
    session_.HandleRowsComplete(*step, connection, step->rank_steps[connection].results.GetDigest(),
                                /*has_tokens=*/true);
  }
  const auto is_current = [&] {
    return connections_[connection].GetGeneration() == events.generation;
  };
  std::optional<std::string> close_error = events.close_error;
  try {
    for (ByteView input = events.messages; !input.empty() && is_current();) {
      session_.HandleMessage(connection, TakeClientMessage(input).value(), time);
    }
  } catch (const CorruptData& error) {
    close_error = error.what();
  }
  if (close_error && is_current()) {
    CloseConnection(connection);
    session_.HandleConnectionClosed(connection, *close_error, time);
  }
  PollAndUnlock(lock);
}

void SessionDriver::PollAndUnlock(std::unique_lock<AdaptiveMutex>& lock) {
  if (is_stopped_) return lock.unlock();
  session_.RecordActivity(activity_time_.load(std::memory_order_relaxed));
  const Time now = ReadTime();
  Time poll_time = now;
  while (poll_time <= now) {
    poll_time = session_.Poll(now);
    for (const auto& [step, rank_index] : std::exchange(rowless_ranks_, {})) {
      session_.HandleRowsComplete(*step, rank_index, 0, /*has_tokens=*/false);
      poll_time = now;
    }
  }
  if (handle_fatal_error_ && session_.GetFatalError()) {
    std::exchange(handle_fatal_error_, nullptr)(session_.GetFatalError());
  }
  const bool wakes_timer = poll_time < wakeup_time_;
  if (wakes_timer) wakeup_time_ = poll_time;
  const bool wakes_callers =
      std::exchange(has_changed_call_, false) || connection_waiter_count_ > 0;
  const std::vector<std::size_t> connections = std::exchange(unwritten_connections_, {});
  for (const std::size_t connection : connections) is_unwritten_[connection] = false;
  // A woken thread could preempt the holder of the lock.
  lock.unlock();
  connections_.StartWriting(connections);
  if (wakes_callers) {
    ++progress_count_;
    has_progress_.notify_all();
  }
  if (wakes_timer) has_earlier_wakeup_.notify_one();
}

void SessionDriver::PollUntil(TimePoint deadline, const ClientCall& call, bool ClientCall::*flag) {
  // A thread with another policy may not yield to the I/O threads, or has a time slice of its own.
  if (Clock::now() >= deadline || !connections_.IsPolling() || sched_getscheduler(0) != SCHED_OTHER)
    return;
  thread_local YieldingPoller poller({.nodes_per_cpu = 1});
  poller.FinishRound(0, /*expects_input=*/true, ReadTime());
  std::uint64_t count = 0;
  const auto is_finished = [&] {
    count = progress_count_;
    return Inspect([&](const ClientSession& /*session*/) { return call.*flag; }) ||
           Clock::now() >= deadline;
  };
  const auto has_progress = [&](Time /*now*/) { return progress_count_ != count; };
  while (!is_finished() && poller.PollUntil(deadline.time_since_epoch(), has_progress)) continue;
  poller.RestoreTimeSlice();
}

void SessionDriver::RunTimers(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::unique_lock<AdaptiveMutex> lock(mutex_);
    const Time time = wakeup_time_;
    has_earlier_wakeup_.wait_until(lock, stop, TimePoint(time),
                                   [&] { return wakeup_time_ < time; });
    if (ReadTime() < wakeup_time_) continue;
    wakeup_time_ = kNever;
    PollAndUnlock(lock);
  }
}

bool SessionDriver::OpenConnection(std::size_t connection, MachineId machine) {
  try {
    return connections_[connection].Open(state_directory_.GetClientSocketPath(machine));
  } catch (const IoError&) {
    // Later, for example when no descriptor is free, the next attempt follows.
    if (!timer_thread_.joinable() && session_.GetClusterId() == 0) throw;
    return false;
  }
}

void SessionDriver::MarkForWriting(std::size_t connection) {
  if (!is_unwritten_[connection]) unwritten_connections_.push_back(connection);
  is_unwritten_[connection] = true;
}

void SessionDriver::SendMessage(std::size_t connection, Bytes message) {
  connections_[connection].QueueMessage(message);
  MarkForWriting(connection);
}

void SessionDriver::SendHeartbeat(std::size_t connection) {
  if (connections_[connection].QueueHeartbeat()) MarkForWriting(connection);
}

void SessionDriver::SendSubmit(const CallPointer& call, std::size_t rank_index, Submit submit) {
  const auto step = std::static_pointer_cast<ClientStep>(call);
  if (connections_[rank_index].QueueSubmit(step, std::move(submit))) {
    rowless_ranks_.push_back({step, rank_index});
  }
  MarkForWriting(rank_index);
}

void SessionDriver::HandleCallChanged(const CallPointer& call) {
  auto& step = static_cast<ClientStep&>(*call);
  has_changed_call_ = true;
  if (step.HasFailed()) failed_serial_ = std::max(failed_serial_, step.serial);
  if (step.is_complete) step.acknowledgement_time = Clock::now();
  const int event_count = step.is_complete ? 3 : step.has_outputs ? 2 : step.is_dispatched ? 1 : 0;
  if (step.error || (event_count >= 2 && step.reported_event_count < 2)) ReleaseMemory(step);
  for (int& count = step.reported_event_count; count < event_count; ++count) {
    if (step.on_event && (count > 0 || step.description.is_two_call)) {
      step.on_event(static_cast<StepEvent>(count));
    }
  }
  if (step.is_complete) step.on_event = nullptr;
}

void SessionDriver::ReleaseMemory(ClientStep& step) {
  step.FinishPadding();
  for (std::size_t index = 0; index < step.rank_steps.size(); ++index) {
    if (step.ranks[index].digest && !step.error) continue;  // The connection has released it.
    connections_[index].ReleaseStep(step, /*continues=*/false);
    if (step.error) step.rank_steps[index].results.ReleaseOutput();
    if (step.description.is_two_call && step.id) {
      connections_[index].RefuseDispatch(step.id->index);
      MarkForWriting(index);
    }
  }
  if (step.progress) step.progress->Stop();
  step.storage.reset();
}

void SessionDriver::DiscardStep(ClientStep& step) {
  session_.DiscardCall(step);
  step.FinishPadding();
  for (std::size_t index = 0; index < step.rank_steps.size(); ++index) {
    try {
      connections_[index].ReleaseStep(step, /*continues=*/true);
    } catch (const OutOfMemory& error) {
      // Its completion releases the rows of all ranks.
      const std::deque<CallPointer>& calls = session_.GetCalls();
      const CallPointer call = *std::ranges::find(calls, &step, &CallPointer::get);
      session_.CancelCall(call, fmt::format("was discarded with unsent rows: {}", error.what()));
    }
    if (!step.id) continue;
    connections_[index].RefuseDispatch(step.id->index);
    MarkForWriting(index);
  }
  if (step.progress) step.progress->Stop();
  step.storage.reset();
  if (const auto on_event = std::exchange(step.on_event, nullptr)) {
    for (int event = step.reported_event_count; event <= static_cast<int>(StepEvent::kCompleted);
         ++event) {
      on_event(static_cast<StepEvent>(event));
    }
  }
  has_changed_call_ = true;
}

void SessionDriver::HandleCallRetired(const CallPointer& call) {
  const auto step = std::static_pointer_cast<ClientStep>(call);
  has_changed_call_ = true;
  const bool drops_requests = step->description.is_two_call && step->id;
  for (std::size_t index = 0; index < step->rank_steps.size() && drops_requests; ++index) {
    if (step->ranks[index].state == CallRank::State::kUnsent) continue;
    std::ignore = connections_[index].CollectDispatch(step->id->index);
  }
  if (step->outcome && step->outcome->failure)
    failed_serial_ = std::max(failed_serial_, step->serial);
  if (step->outcome && step->outcome->IsCommitted()) {
    committed_serial_ = std::max(committed_serial_, step->serial);
    if (step->description.role == CallRole::kIterationEntry) iteration_lost_ranks_ = {};
    iteration_lost_ranks_ =
        iteration_lost_ranks_ | (group_.session.world - step->outcome->ranks.ToSet());
  }
  if (step->error || step->is_discarded) return;
  const MachineSet lost_ranks = group_.session.world - step->outcome.value().ranks.ToSet();
  if (!lost_ranks.IsEmpty()) lost_ranks_ = lost_ranks_ | lost_ranks;
  const bool has_refusals =
      !step->allow_refused && !step->are_refusals_reported && step->HasRefusals();
  if (std::ranges::none_of(step->ranks, &CallRank::is_verified)) {
    lost_steps_.emplace(step->serial, step->outcome.value().step);
  } else if (has_refusals) {
    // Each one holds its rows. At the limit, the first ones stay, and the latest one.
    if (std::ssize(refused_steps_) > group_.settings.window)
      refused_steps_.erase(std::prev(refused_steps_.end()));
    refused_steps_.emplace(step->serial, step);
  }
}

IterationProgress SessionDriver::GetIterationProgress() {
  const std::lock_guard lock(mutex_);
  const std::vector<MachineId> ranks = iteration_lost_ranks_.ToVector();
  return {{ranks.begin(), ranks.end()}, failed_serial_ > committed_serial_};
}

void SessionDriver::ForgetStep(const ClientStep& step) {
  lost_steps_.erase(step.serial);
  refused_steps_.erase(step.serial);
}

SessionDriver::Report SessionDriver::TakeReport() {
  // A RankLost for such a step would make this client alone repeat a pass that has committed.
  std::erase_if(lost_steps_,
                [&](const auto& entry) { return session_.HasResumedWithPeers(entry.first); });
  if (!lost_steps_.empty()) return {.lost_step = std::exchange(lost_steps_, {}).begin()->second};
  if (!refused_steps_.empty())
    return {.refused_step = std::exchange(refused_steps_, {}).begin()->second};
  return {.lost_ranks = std::exchange(lost_ranks_, {})};
}

void SessionDriver::ClearReport() {
  lost_steps_.clear();
  refused_steps_.clear();
  lost_ranks_ = {};
}

void SessionDriver::FetchResults(const CallPointer& call, std::size_t rank_index) {
  fetch_tasks_.push_back({std::static_pointer_cast<ClientStep>(call), rank_index});
  has_fetch_task_.notify_one();
}

void SessionDriver::RunFetches(const std::stop_token& stop) {
  std::unique_lock<AdaptiveMutex> lock(mutex_);
  while (has_fetch_task_.wait(lock, stop, [&] { return !fetch_tasks_.empty(); }) && !is_stopped_) {
    const FetchTask task = std::move(fetch_tasks_.front());
    fetch_tasks_.pop_front();
    if (task.step->is_complete) continue;
    lock.unlock();
    RunFetch(task, stop);
    lock.lock();
  }
}

void SessionDriver::RunFetch(const FetchTask& task, const std::stop_token& stop) {
  ClientStep& step = *task.step;
  const auto check_step = [&] {
    Require<Error>(!Inspect([&](const ClientSession&) { return step.is_complete; }),
                   "the step has ended");
  };
  try {
    const FetchedResults fetched =
        requests_.Fetch(step.outcome.value().step, group_.session.ranks[task.rank_index],
                        /*is_committed=*/true, group_.settings.hidden_size, *group_.memory_pool,
                        {TimePoint::max(), stop, check_step});
    Update([&](ClientSession& session, Time /*now*/) {
      if (step.is_complete) return;  // The caller's memory may be gone.
      connections_[task.rank_index].ReleaseStep(step, /*continues=*/false);
      ResultAssembler& results = step.rank_steps[task.rank_index].results;
      if (step.has_outputs && !step.ranks[task.rank_index].digest) {
        // The early outputs have omitted this rank, and have released the caller's memory.
        const std::size_t element_count =
            results.GetOutput().token_count * group_.settings.hidden_size;
        const std::shared_ptr<void> storage = group_.memory_pool->Allocate(2 * element_count);
        results = {fetched.output.rank,
                   group_.settings.hidden_size,
                   {static_cast<std::uint16_t*>(storage.get()), element_count},
                   storage};
        PaddingWriter(results.MarkPadding(step.rank_steps[task.rank_index].routed_tokens)).Finish();
      }
      if (fetched.reply.client == group_.session.client.id) results.AddMissingRows(fetched.output);
      session.HandleFetchReply(step, task.rank_index, fetched.reply, results.GetDigest());
    });
  } catch (const std::exception& error) {
    // While no node is running, the step's timeout ends the attempts.
    const bool is_transient = typeid(error) == typeid(Unavailable);
    if (is_transient) std::this_thread::sleep_for(kConnectInterval);
    Update([&](ClientSession& session, Time /*now*/) {
      if (is_transient) return fetch_tasks_.push_back(task);
      session.HandleFetchError(task.step, std::current_exception());
    });
  }
}

}  // namespace hulmesh::internal
