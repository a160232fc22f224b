#include "client/step_queue.h"

#include <algorithm>

#include "client/outcome_search.h"

namespace hulmesh::internal {
namespace {

using std::chrono::milliseconds;

// How long to wait for more Welcomes after the latest one.
constexpr milliseconds kWelcomeGracePeriod{1000};
// How long, after the latest notice or row, to wait for the missing rows of a node that is
// disconnected, and of one that is connected.
constexpr milliseconds kReconnectGracePeriod{100};
constexpr milliseconds kRowGracePeriod{1000};
// After this long without a result row, the client checks that one of its nodes is serving.
constexpr milliseconds kStallPeriod{1000};
// Receipts wait this long for the next Submit, to share its write and the wake-up of the node.
constexpr milliseconds kReceiptDelay{5};
constexpr milliseconds kDrainTimeout{1000};
constexpr milliseconds kDrainPollInterval{1};

void FillRowTimes(const ClientStep& step, StepTimes& times) {
  times.upload_end = times.submitted;
  times.first_result_row = TimePoint::max();
  for (const RankStep& rank : step.ranks) {
    times.upload_end = std::max(times.upload_end, rank.upload_end);
    times.last_result_row = std::max(times.last_result_row, rank.last_result_row);
    if (rank.first_result_row != TimePoint()) {
      times.first_result_row = std::min(times.first_result_row, rank.first_result_row);
    }
  }
  if (times.last_result_row == TimePoint()) {
    times.first_result_row = times.last_result_row = times.upload_end;
  }
}

}  // namespace

StepQueue::StepQueue(const GroupDescription& group, ConnectionPool& connections,
                     ClusterRequests& requests)
    : group_(group),
      connections_(connections),
      requests_(requests),
      timer_thread_([this](const std::stop_token& stop) { RunTimers(stop); }) {}

StepQueue::~StepQueue() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    for (const auto& step : steps_) step->background_task_stop.request_stop();
  }
  timer_thread_ = {};
  background_tasks_.clear();
}

void StepQueue::Start(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  std::size_t previous_ready_count = 0;
  TimePoint wait_end = deadline;
  while (true) {
    std::size_t ready_count = 0;
    std::size_t waiting_count = 0;
    std::string fatal_error;
    for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
      const auto status = connections_[index].GetStatus();
      ready_count += status.state == RankConnection::State::kReady ? 1 : 0;
      waiting_count += status.state == RankConnection::State::kAwaitingWelcome ? 1 : 0;
      next_sequence_ = std::max(next_sequence_, status.welcome.next_sequence);
      decided_step_count_ = std::max(decided_step_count_, status.welcome.decided_step_count);
      if (!status.fatal_error.empty()) fatal_error = ": " + status.fatal_error;
    }
    if (ready_count > std::exchange(previous_ready_count, ready_count)) {
      wait_end = std::min(deadline, Clock::now() + kWelcomeGracePeriod);
    }
    if (waiting_count == 0 || Clock::now() >= wait_end) {
      const std::vector<MachineId> ranks(group_.ranks.begin(), group_.ranks.end());
      Require<Unavailable>(
          ready_count > 0 || ranks.empty(), "no node of ranks={} {}{}",
          MachineSet(ranks).ToString(),
          waiting_count == 0 ? "accepts connections" : "was serving within the timeout",
          fatal_error);
      return;
    }
    has_progress_.wait_until(lock, wait_end);
  }
}

void StepQueue::Drain() {
  const TimePoint deadline = Clock::now() + kDrainTimeout;
  {
    std::unique_lock lock(mutex_);
    has_progress_.wait_until(lock, deadline, [&] { return steps_.empty(); });
  }
  connections_.StartWriting();
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    while (connections_[index].HasUnsentMessages() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kDrainPollInterval);
    }
  }
}

void StepQueue::AddStep(const std::shared_ptr<ClientStep>& step) {
  const std::lock_guard lock(mutex_);
  step->ticket = {group_.hello.group, next_sequence_++, decided_step_count_};
  steps_.push_back(step);
  if (std::ssize(steps_) <= group_.settings.window) StartStep(step);
  AdvanceSteps();
}

bool StepQueue::IsWindowHeldByCaller() {
  const std::lock_guard lock(mutex_);
  const auto first = std::find_if(steps_.begin(), steps_.end(), [](const auto& step) {
    return step->is_two_call && !step->is_combined && !step->is_complete &&
           step->calling_thread == std::this_thread::get_id();
  });
  return steps_.end() - first >= group_.settings.window;
}

bool StepQueue::WaitForCompletion(const ClientStep& step, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  return has_progress_.wait_until(lock, deadline, [&] { return step.is_complete; });
}

bool StepQueue::WaitForDecision(const ClientStep& step, TimePoint deadline,
                                const std::function<bool()>& predicate) {
  std::unique_lock lock(mutex_);
  const auto is_decided = [&] { return step.is_complete || step.outcome.has_value(); };
  has_progress_.wait_until(lock, deadline, [&] { return is_decided() || predicate(); });
  return is_decided();
}

void StepQueue::Cancel(ClientStep& step, const std::string& cause) {
  const std::lock_guard lock(mutex_);
  if (step.is_complete) return;
  Abandon(step, cause);
  AdvanceSteps();
}

void StepQueue::HandleStateChange() {
  const std::lock_guard lock(mutex_);
  AdvanceSteps();
  has_progress_.notify_all();
}

void StepQueue::HandleOutcomeNotice(std::size_t rank_index, ByteView body) {
  const std::lock_guard lock(mutex_);
  try {
    // Every connection gets the same outcome, so all but the first need only its leading fields.
    Reader reader(body);
    reader.Take<StepId>();
    ClientStep* const found = FindAttachedStep(reader.Take<CallId>());
    if (found == nullptr) return;
    ClientStep& step = *found;
    const bool is_first = !step.outcome;
    if (is_first) SetOutcome(step, Decode<OutcomeNotice>(body).outcome);
    step.result.times.last_notice = Clock::now();
    if (step.awaits_notice[rank_index]) {
      step.awaits_notice[rank_index] = false;
      --step.awaited_notice_count;
    }
    if (is_first || step.awaited_notice_count == 0) AdvanceSteps();
  } catch (const CorruptData&) {
    // The step gets its outcome from another notice, or ends at its timeout.
  }
}

void StepQueue::HandleOutcomeExpired(const CallId& key) {
  const std::lock_guard lock(mutex_);
  ClientStep* step = FindAttachedStep(key);
  if (step == nullptr || step->outcome) return;
  DetachStep(*step);
  step->outcome.emplace();  // Frees its position in the window.
  if (!step->is_complete) Complete(*step, std::make_exception_ptr(MakeExpiredError(key)));
  AdvanceSteps();
}

ClientStep* StepQueue::FindAttachedStep(const CallId& key) const {
  for (const auto& step : steps_) {
    const bool is_attached = step->is_started && !step->is_detached;
    if (is_attached && key == CallId{step->ticket.group, step->ticket.sequence}) return step.get();
  }
  return nullptr;
}

void StepQueue::SetOutcome(ClientStep& step, Outcome outcome) {
  decided_step_count_ = std::max(decided_step_count_, outcome.step + 1);
  for (const int rank : group_.ranks) {
    const bool is_included = outcome.FindResult(static_cast<MachineId>(rank)) != nullptr;
    step.awaits_notice.push_back(is_included);
    step.awaited_notice_count += is_included ? 1 : 0;
  }
  step.outcome = std::move(outcome);
  step.result.times.first_notice = step.result.times.last_notice = Clock::now();
  KeepLateOutcome(step);
  if (step.is_two_call) has_progress_.notify_all();
}

void StepQueue::KeepLateOutcome(const ClientStep& step) {
  constexpr std::size_t kMaxLateOutcomeCount = 256;
  if (!step.error || !step.outcome) return;
  if (late_outcomes_.size() == kMaxLateOutcomeCount) late_outcomes_.pop_front();
  late_outcomes_.push_back(*step.outcome);
}

std::optional<Outcome> StepQueue::FindLateOutcome(const StepTicket& ticket) {
  const std::lock_guard lock(mutex_);
  const auto found =
      std::ranges::find(late_outcomes_, CallId{ticket.group, ticket.sequence}, &Outcome::key);
  return found == late_outcomes_.end() ? std::nullopt : std::optional(*found);
}

void StepQueue::RunTimers(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const TimePoint time = wakeup_time_;
    has_earlier_wakeup_.wait_until(lock, stop, time, [&] { return wakeup_time_ < time; });
    if (Clock::now() < wakeup_time_) continue;
    wakeup_time_ = TimePoint::max();
    AdvanceSteps();
  }
}

void StepQueue::ScheduleWakeup(TimePoint time) {
  if (time >= wakeup_time_) return;
  wakeup_time_ = time;
  has_earlier_wakeup_.notify_one();
}

void StepQueue::AdvanceSteps() {
  if (is_stopped_) return;
  int position = 0;
  bool is_next_to_complete = true;
  for (auto iterator = steps_.begin(); iterator != steps_.end();) {
    const std::shared_ptr<ClientStep>& step = *iterator;
    if (!step->is_started && position < group_.settings.window) {
      step->result.times.submitted = Clock::now();
      StartStep(step);
    }
    AdvanceStep(step, is_next_to_complete);
    is_next_to_complete &= step->is_complete;
    if (step->is_complete && step->outcome) {
      DetachStep(*step);
      step->background_task_stop.request_stop();
      iterator = steps_.erase(iterator);
      has_progress_.notify_all();
    } else {
      ++iterator;
      ++position;
    }
  }
  if (receipt_flush_time_ && Clock::now() >= *receipt_flush_time_) {
    receipt_flush_time_.reset();
    connections_.StartWriting();
  }
  if (receipt_flush_time_) ScheduleWakeup(*receipt_flush_time_);
}

void StepQueue::AdvanceStep(const std::shared_ptr<ClientStep>& step, bool is_next_to_complete) {
  if (step->outcome && !step->is_complete && !step->is_fetching && is_next_to_complete) {
    if (!step->outcome->is_committed) {
      DetachStep(*step);
      const Outcome& outcome = *step->outcome;
      const auto message = fmt::format("step {} failed: {}", outcome.step, outcome.failure_reason);
      Complete(*step, std::make_exception_ptr(StepFailed(message, outcome.step)));
    } else if (AreDeliveriesFinished(*step)) {
      VerifyResults(step);
    }
  }
  const bool is_overdue = Clock::now() >= step->deadline;
  if (!is_overdue) ScheduleWakeup(step->deadline);
  if (is_overdue && !step->is_complete) Abandon(*step, "timed out");
  if (!step->is_started || step->outcome || step->is_querying_outcome) return;
  const TimePoint stall_time =
      std::max(step->result.times.submitted, step->progress.GetLastRowTime()) + kStallPeriod;
  if (is_overdue || Clock::now() >= stall_time || !connections_.HasReadyConnection()) {
    step->is_querying_outcome = true;
    RunInBackground([this, step] { QueryOutcome(*step); });
  } else {
    ScheduleWakeup(stall_time);
  }
}

void StepQueue::StartStep(const std::shared_ptr<ClientStep>& step) {
  step->is_started = true;
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    connections_[index].Attach(step);
  }
  receipt_flush_time_.reset();
  connections_.StartWriting();
}

void StepQueue::DetachStep(ClientStep& step) {
  if (std::exchange(step.is_detached, true)) return;
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    connections_[index].Detach(step);
  }
}

// One notice proves the commit, so a rank whose rows match it does not wait for its own node's.
bool StepQueue::AreDeliveriesFinished(ClientStep& step) {
  std::optional<milliseconds> grace_period;
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    if (!step.awaits_notice[index]) continue;
    const auto rank = static_cast<MachineId>(group_.ranks[index]);
    if (connections_[index].HasResults(step, *step.outcome.value().FindResult(rank))) {
      step.awaits_notice[index] = false;
      --step.awaited_notice_count;
    } else if (grace_period != kRowGracePeriod) {
      grace_period = connections_[index].IsReady() ? kRowGracePeriod : kReconnectGracePeriod;
    }
  }
  if (!grace_period) return true;
  const TimePoint now = Clock::now();
  const TimePoint grace_end =
      std::max(step.result.times.last_notice, step.progress.GetLastRowTime()) + *grace_period;
  if (now >= grace_end) return true;
  ScheduleWakeup(std::min(grace_end, now + kReconnectGracePeriod));
  return false;
}

void StepQueue::VerifyResults(const std::shared_ptr<ClientStep>& step) {
  DetachStep(*step);
  std::vector<std::size_t> mismatched_indexes;
  for (std::size_t index = 0; index < step->ranks.size(); ++index) {
    const RankStep& rank = step->ranks[index];
    const RankResult* expected =
        step->outcome.value().FindResult(static_cast<MachineId>(group_.ranks[index]));
    if (expected == nullptr || rank.results.Matches(expected->token_count, expected->digest)) {
      continue;
    }
    if (expected->token_count != rank.batch.token_count || rank.upload_end == TimePoint()) {
      Complete(*step, std::make_exception_ptr(Error(fmt::format(
                          "step {} committed tokens that another client submitted for rank {}; "
                          "two clients of one group must not own the same rank",
                          step->outcome.value().step, expected->rank))));
      return;
    }
    mismatched_indexes.push_back(index);
  }
  if (mismatched_indexes.empty()) {
    Acknowledge(*step);
  } else {
    step->is_fetching = true;
    RunInBackground([this, step, mismatched_indexes] { FetchResults(*step, mismatched_indexes); });
  }
}

void StepQueue::Acknowledge(ClientStep& step) {
  const Outcome& outcome = step.outcome.value();
  StepResult& result = step.result;
  result.step = outcome.step;
  result.outputs.reserve(step.ranks.size());
  for (std::size_t index = 0; index < step.ranks.size(); ++index) {
    if (outcome.FindResult(static_cast<MachineId>(group_.ranks[index])) == nullptr) continue;
    result.outputs.push_back(step.ranks[index].results.TakeOutput());
    connections_[index].QueueReceipt(outcome.step);
  }
  MachineSet lost_ranks = group_.world;
  for (const RankResult& included : outcome.results) lost_ranks.Erase(included.rank);
  for (const MachineId rank : lost_ranks.ToVector()) result.lost_ranks.push_back(rank);
  FillRowTimes(step, result.times);
  result.times.acknowledged = Clock::now();
  receipt_flush_time_ = result.times.acknowledged + kReceiptDelay;
  Complete(step, nullptr);
}

void StepQueue::Abandon(ClientStep& step, const std::string& cause) {
  const std::string message = fmt::format("call {} {} while waiting for {}", step.ticket.sequence,
                                          cause, DescribeWait(step));
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    connections_[index].Abandon(step,
                                fmt::format("the call of rank {} {}", group_.ranks[index], cause));
  }
  Complete(step, std::make_exception_ptr(OutcomeUnknown(message, step.ticket)));
}

void StepQueue::Complete(ClientStep& step, std::exception_ptr error) {
  step.progress.Stop();
  step.error = std::move(error);
  step.is_complete = true;
  KeepLateOutcome(step);
  has_progress_.notify_all();
}

std::string StepQueue::DescribeWait(const ClientStep& step) {
  if (!step.is_started) return fmt::format("earlier steps (window={})", group_.settings.window);
  if (step.outcome) return fmt::format("the results of step {}", step.outcome->step);
  MachineSet disconnected_ranks;
  std::string fatal_error;
  for (std::size_t index = 0; index < connections_.GetSize(); ++index) {
    const auto status = connections_[index].GetStatus();
    const auto rank = static_cast<MachineId>(group_.ranks[index]);
    if (status.state != RankConnection::State::kReady) disconnected_ranks.Insert(rank);
    if (!status.fatal_error.empty()) {
      fatal_error = fmt::format("; last error on rank {}: {}", rank, status.fatal_error);
    }
  }
  return fmt::format("a recorded outcome (disconnected ranks: {}{})", disconnected_ranks.ToString(),
                     fatal_error);
}

void StepQueue::RunInBackground(std::function<void()> task) {
  background_tasks_.remove_if([](const std::future<void>& future) {
    return future.wait_for(milliseconds(0)) == std::future_status::ready;
  });
  background_tasks_.push_back(std::async(std::launch::async, std::move(task)));
}

void StepQueue::QueryOutcome(ClientStep& step) {
  try {
    std::optional<Outcome> outcome = SearchForOutcome(group_, connections_, requests_, step);
    const std::lock_guard lock(mutex_);
    if (outcome && !step.outcome) SetOutcome(step, std::move(*outcome));
    AdvanceSteps();
  } catch (const ResultExpired&) {
    HandleOutcomeExpired({step.ticket.group, step.ticket.sequence});
  }
}

void StepQueue::FetchResults(ClientStep& step, const std::vector<std::size_t>& rank_indexes) {
  const RequestLimits limits{step.deadline, step.background_task_stop.get_token()};
  const Outcome& outcome = step.outcome.value();
  std::exception_ptr error;
  try {
    for (const std::size_t index : rank_indexes) {
      const auto rank = static_cast<MachineId>(group_.ranks[index]);
      const RankOutput fetched =
          requests_.Fetch(outcome.step, rank, outcome.FindResult(rank), group_.settings.hidden_size,
                          *group_.memory_pool, limits);
      const std::lock_guard lock(mutex_);
      if (step.is_complete) return;  // The caller's memory may be gone.
      step.ranks[index].results.CopyRows(fetched);
    }
  } catch (const Unavailable& unavailable) {
    error = std::make_exception_ptr(OutcomeUnknown(
        fmt::format("step {} committed, but: {}", outcome.step, unavailable.what()), step.ticket));
  } catch (const std::exception&) {
    error = std::current_exception();
  }
  const std::lock_guard lock(mutex_);
  if (step.is_complete) return;
  if (error) {
    Complete(step, error);
  } else {
    Acknowledge(step);
  }
  AdvanceSteps();
}

}  // namespace hulmesh::internal
