#include "client/library/client_core.h"

#include <algorithm>

#include "client/library/two_call.h"
#include "protocol/limits.h"
#include "protocol/link_records.h"

namespace hulmesh::internal {
namespace {

constexpr Timeout kInterruptCheckInterval{0.1};
constexpr Timeout kFlushPollInterval{0.001};

const ClientStep& GetStep(const CallPointer& call) { return static_cast<const ClientStep&>(*call); }

RankLost MakeRankLost(const GroupDescription& group, StepId step) {
  return RankLost(fmt::format("ranks {} were lost in step {}",
                              MachineSet(group.session.ranks).ToString(), step));
}

// Both types have the same enumerators.
CallRole ConvertRole(const StepOptions& options, bool has_work) {
  static_assert(static_cast<int>(StepRole::kIterationCommit) ==
                static_cast<int>(CallRole::kIterationCommit));
  Require(options.role == StepRole::kOrdinary ||
              (options.role <= StepRole::kIterationCommit && !has_work && options.layer == 0 &&
               options.label.value_or(UINT64_MAX) < UINT64_MAX),
          "role={} needs an exchange without batches, with layer=0 and a label below 2^64 - 1",
          static_cast<int>(options.role));
  return static_cast<CallRole>(options.role);
}

}  // namespace

std::shared_ptr<ClientCore> ClientCore::Connect(const StateDirectory& state_directory,
                                                const ClientOptions& options) {
  std::shared_ptr<ClientCore> core(new ClientCore(state_directory, options),
                                   [](ClientCore* pointer) {
                                     // Its threads do not exist there, and may have held its locks.
                                     if (!pointer->IsInherited()) delete pointer;
                                   });
  const TimePoint deadline = MakeDeadline(core->default_timeout_);
  core->Start(deadline);
  if (options.waits_for_first_loads) core->WaitForFirstLoads(deadline);
  return core;
}

ClientCore::ClientCore(const StateDirectory& state_directory, const ClientOptions& options)
    : default_timeout_(ConvertTimeout(options.timeout)),
      check_interrupt_(options.check_interrupt),
      group_(DescribeGroup(state_directory, options)),
      requests_(state_directory),
      worker_calls_(group_.session.client.GetModelKey()),
      connections_(group_, options.io_thread_count,
                   std::bind_front(&ClientCore::HandleEvents, this)),
      experts_(group_, options, connections_, worker_calls_),
      loader_(group_, options, connections_, experts_, worker_calls_) {
  if (group_.ranks.empty()) return;
  driver_.emplace(
      group_, state_directory, connections_, requests_,
      [this](std::exception_ptr error) { worker_calls_.StopWaiting(std::move(error)); });
}

void ClientCore::Start(TimePoint deadline) {
  if (!driver_) {
    try {
      std::ignore =
          requests_.OpenSession(MakeLimits(std::min<Timeout>(default_timeout_, kNodeTimeout)));
    } catch (const Unavailable&) {
      // The first request learns the cluster's id instead.
    }
    return;
  }
  std::ignore = RestoreEmergencyReserve();
  driver_->Start();
  connections_.Start();
  WaitInterruptibly(deadline, [&](TimePoint end) {
    const auto has_answer = [](const ClientSession& session) {
      return session.IsConnected() || session.GetFatalError();
    };
    return driver_->WaitUntil(end, has_answer, /*follows_connections=*/true);
  });
  driver_->Inspect([&](const ClientSession& session) {
    if (session.GetFatalError()) std::rethrow_exception(session.GetFatalError());
    Require<Unavailable>(
        session.IsConnected(), "no node of ranks={} was serving within the timeout ({})",
        MachineSet(group_.session.ranks).ToString(), session.DescribeConnections());
    requests_.SetClusterId(session.GetClusterId());
  });
}

void ClientCore::WaitForFirstLoads(TimePoint deadline) {
  if (!group_.session.client.serves_experts) return;
  const bool has_all_ranks = GetDriver().Inspect(
      [](const ClientSession& session) { return session.AreAllRanksConnected(); });
  // A step right after this call finds the worker ready. A slow load goes on in the background.
  const TimePoint quiet_time = MakeDeadline(has_all_ranks ? kNodeTimeout : kInterruptCheckInterval);
  WaitInterruptibly(deadline,
                    [&](TimePoint end) { return loader_.WaitForFirstLoads(quiet_time, end); });
}

void ClientCore::HandleEvents(std::size_t connection, ConnectionEvents& events) {
  if (!events.cancelled_request_ids.IsEmpty()) {
    experts_.CancelRequests(connection, events.generation, events.cancelled_request_ids);
  }
  for (int count = 0; count < events.timeout_count; ++count) {
    experts_.ReportEndOfCalls(connection, events.generation);
  }
  if (!events.expert_requests.empty()) {
    experts_.AddRequests(connection, events.generation, std::move(events.expert_requests),
                         events.remaining_slots);
  }
  for (LoadExperts& request : events.load_requests) {
    loader_.AddRequest(connection, events.generation, std::move(request));
  }
  driver_.value().HandleEvents(connection, events);
}

void ClientCore::RequireOwnProcess() const {
  Require(!IsInherited(),
          "the client belongs to the parent process; a forked child must connect again");
}

void ClientCore::RequireOpen() const {
  RequireOwnProcess();
  Require(!is_closed_, "the client is closed");
}

RequestLimits ClientCore::MakeLimits(std::optional<Timeout> timeout) const {
  RequireOpen();
  if (const std::exception_ptr error = worker_calls_.GetFatalError()) std::rethrow_exception(error);
  return {MakeDeadline(timeout.value_or(default_timeout_)), {}, [this] {
            RequireOpen();
            if (check_interrupt_) check_interrupt_();
          }};
}

bool ClientCore::WaitInterruptibly(TimePoint deadline, const std::function<bool(TimePoint)>& wait,
                                   const std::function<void()>& handle_interrupt) const {
  if (!check_interrupt_ || !is_interruptible_) return wait(deadline);
  if (handle_interrupt) {
    // A call that does not block needs no check.
    const TimePoint now = Clock::now();
    if (deadline <= now) return wait(deadline);
    if (wait(now)) return true;
  }
  while (true) {
    const bool is_finished = wait(std::min(deadline, MakeDeadline(kInterruptCheckInterval)));
    const bool is_last = is_finished || Clock::now() >= deadline;
    if (is_last && !handle_interrupt) return is_finished;
    try {
      check_interrupt_();
    } catch (const abi::__forced_unwind&) {
      throw;
    } catch (...) {
      if (handle_interrupt) handle_interrupt();
      throw;
    }
    if (is_last) return is_finished;
  }
}

void ClientCore::RecordWaitTimeout(const StepPointer& step) {
  RequireOwnProcess();
  GetDriver().Update([&](ClientSession& session, Time) {
    if (!step->is_result_taken) session.RecordWaitTimeout(step);
  });
}

StepPointer ClientCore::CreateStep(const StepOptions& options, Timeout timeout) const {
  auto step = std::make_shared<ClientStep>();
  const bool has_valid_layer = options.layer >= 0 && options.layer < group_.settings.layer_count;
  step->description = {.layer = static_cast<std::uint16_t>(has_valid_layer ? options.layer : 0),
                       .label = options.label.value_or(0),
                       .timeout = ConvertTimeout(timeout)};
  return step;
}

StepPointer ClientCore::SubmitStep(std::span<const TokenBatch> batches, const StepOptions& options,
                                   bool is_two_call, bool waits_for_acknowledgement) {
  RequireOpen();
  Require(driver_.has_value(), "a client without ranks cannot submit a step");
  // After a failure the job starts again only when all calls up to the failed one are decided.
  DiscardEarlierSteps(waits_for_acknowledgement ? UINT64_MAX : failed_serial_.load());
  const ClusterSettings& settings = group_.settings;
  StepPointer step;
  try {
    step = CreateStep(options, options.timeout.value_or(default_timeout_));
    step->description.is_two_call = is_two_call;
    step->description.dtype = ConvertDtype(options.dtype.value_or(settings.GetDefaultDtype()));
    Require(options.layer == step->description.layer, "layer={} is outside [0, layer_count={})",
            options.layer, settings.layer_count);
    Require(!is_two_call || settings.has_client_experts,
            "dispatch needs a cluster with --expert-mode client; this one is builtin");
    Require(!is_two_call || group_.session.is_durable,
            "dispatch needs a durable client; this one can only exchange and submit");
    if (is_two_call && group_.session.HasPeers()) RequireTermIdentity(options);
    step->description.role = ConvertRole(options, is_two_call || !batches.empty());
    step->description.min_rank_count = options.min_rank_count;
    RequireWindowSpace();
    step->AssignBatches(group_, batches, options);
    Require<OutOfMemory>(RestoreEmergencyReserve(),
                         "a call needs 2 MiB of memory beside its rows, but this process has less");
  } catch (const std::exception& error) {
    RejectStep(error.what(), options);
    throw;
  }
  GetDriver().Update([&](ClientSession& session, Time now) {
    RequireOpen();
    session.AddCall(step, now);
  });
  if (step->padding) connections_.WritePadding(step->padding);
  return step;
}

void ClientCore::RequireTermIdentity(const StepOptions& options) {
  const bool has_model_id = GetDriver().Inspect(
      [](const ClientSession& session) { return !session.GetModelId().empty(); });
  Require(
      has_model_id,
      "with peers, a dispatch or a trainable exchange needs a model_id, since it adds the terms "
      "of several clients; connect all of them with the same model_id");
  Require(
      options.label.has_value(),
      "with peers, a dispatch or a trainable exchange must name its batch, or a rank that skips "
      "one would get the terms of another; pass the batch's index as label, or call it within "
      "run_iteration(index)");
}

void ClientCore::RequireWindowSpace() {
  if (!group_.settings.has_client_experts) return;
  const auto held_count = GetDriver().Inspect([&](const ClientSession& session) {
    const std::deque<CallPointer>& calls = session.GetCalls();
    const auto first = std::ranges::find_if(calls, [](const CallPointer& call) {
      return GetStep(call).IsOpenDispatch() && !call->is_complete &&
             GetStep(call).calling_thread == GetThreadSerial();
    });
    return std::count_if(first, calls.end(),
                         [](const CallPointer& call) { return !call->is_complete; });
  });
  Require(held_count < group_.settings.window,
          "window={} is full with a dispatch that has not been combined", group_.settings.window);
}

void ClientCore::RejectStep(const std::string& reason, const StepOptions& options) {
  RequireOpen();
  if (!driver_) return;
  const bool has_valid_timeout = options.timeout && options.timeout->count() >= 0;
  const auto step = CreateStep(options, has_valid_timeout ? *options.timeout : default_timeout_);
  step->description.rejection = reason.empty() ? "no reason given" : reason;
  driver_->Update([&](ClientSession& session, Time now) {
    session.AddCall(step, now);
    RecordFailedCall(*step);
  });
}

bool ClientCore::WaitForStep(const ClientStep& step, bool ClientCall::*flag, TimePoint deadline,
                             const std::function<void()>& handle_interrupt) {
  RequireOwnProcess();
  if (flag == &ClientCall::is_complete) {
    GetDriver().Update([&](ClientSession& session, Time) {
      if (!step.is_complete) session.AwaitAcknowledgements();
    });
  }
  return WaitInterruptibly(
      deadline,
      [&](TimePoint end) {
        GetDriver().PollUntil(end, step, flag);
        return GetDriver().WaitUntil(end, [&](const ClientSession&) { return step.*flag; });
      },
      handle_interrupt);
}

bool ClientCore::WaitOrCancelStep(const StepPointer& step, bool ClientCall::*flag,
                                  TimePoint deadline) {
  RequireOwnProcess();
  try {
    return WaitForStep(*step, flag, deadline, [&] { RecordWaitTimeout(step); });
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    CancelStep(step, "was interrupted");
    GetDriver().Update([&](ClientSession& session, Time) {
      if (step->IsWithdrawn()) session.RecordErrorDelivery(step, /*is_thrown=*/false);
    });
    throw;
  }
}

void ClientCore::FinishStep(const StepPointer& step, bool ClientCall::*flag) {
  WaitOrCancelStep(step, flag, TimePoint::max());
  const auto error = GetDriver().Inspect([&](const ClientSession&) { return step->error; });
  if (!error) return;
  GetDriver().Update([&](ClientSession& session, Time) {
    session.RecordErrorDelivery(step);
    RecordFailedCall(*step);
  });
  std::rethrow_exception(error);
}

StepResult ClientCore::TakeResult(const StepPointer& step, bool is_early) {
  RequireOwnProcess();
  if (!is_early) DiscardEarlierSteps(step->serial);
  std::optional<StepResult> result;
  std::string refusals;
  // A step that has outputs can still fail before they are read.
  while (!result) {
    FinishStep(step, is_early ? &ClientCall::has_outputs : &ClientCall::is_complete);
    GetDriver().Update([&](ClientSession& session, Time) {
      if (step->error) return;
      session.RecordResultDelivery(*step, is_early);
      Require(is_early || !std::exchange(step->is_result_taken, true),
              "the result of call {} has already been taken", step->id.value().index);
      const AllocationRetries retries(/*is_enabled=*/false);  // The result grows with the batch.
      result = step->MakeResult(group_);
      if (!step->allow_refused && step->HasRefusals()) refusals = step->DescribeRefusals(group_);
      step->are_refusals_reported = true;
      GetDriver().ForgetStep(*step);
    });
  }
  if (!refusals.empty()) ThrowRefusals(std::move(refusals), std::move(*result));
  return std::move(*result);
}

void ClientCore::ThrowRefusals(std::string message, StepResult result) {
  if (const auto failure = worker_calls_.TakeFailure(); !failure.empty()) message += "; " + failure;
  throw TokensRefused(message, std::move(result));
}

void ClientCore::RecordFailedCall(const ClientStep& step) {
  if (step.error) failed_serial_ = std::max(failed_serial_.load(), step.serial);
}

void ClientCore::CancelStep(const StepPointer& step, const std::string& cause) {
  GetDriver().Update([&](ClientSession& session, Time) {
    session.CancelCall(step, cause);
    RecordFailedCall(*step);
  });
}

void ClientCore::DiscardStep(ClientStep& step) {
  const std::lock_guard lock(step.dispatch_mutex);
  GetDriver().Update([&](ClientSession&, Time) {
    if (step.IsOpenDispatch()) GetDriver().DiscardStep(step);
  });
  RefuseRequests(connections_, step);
}

std::vector<StepPointer> ClientCore::ListOpenDispatches(std::uint64_t end_serial,
                                                        bool of_all_threads) {
  if (!group_.settings.has_client_experts || end_serial == 0) return {};
  return GetDriver().Inspect([&](const ClientSession& session) {
    std::vector<StepPointer> steps;
    for (const CallPointer& call : session.GetCalls()) {
      const ClientStep& step = GetStep(call);
      if (step.serial < end_serial && step.IsOpenDispatch() &&
          (of_all_threads || step.calling_thread == GetThreadSerial())) {
        steps.push_back(std::static_pointer_cast<ClientStep>(call));
      }
    }
    return steps;
  });
}

void ClientCore::DiscardEarlierSteps(std::uint64_t end_serial) {
  for (const StepPointer& step : ListOpenDispatches(end_serial, /*of_all_threads=*/false)) {
    DiscardStep(*step);
  }
}

std::vector<int> ClientCore::Synchronize(std::optional<Timeout> timeout) {
  const TimePoint deadline = MakeLimits(timeout).deadline;
  if (!driver_) return {};
  DiscardEarlierSteps(UINT64_MAX);
  std::uint64_t last_serial = 0;
  StepPointer last_step;
  Time start_time{};
  driver_->Update([&](ClientSession& session, Time now) {
    start_time = now;
    if (!session.GetCalls().empty())
      last_step = std::static_pointer_cast<ClientStep>(session.GetCalls().back());
    last_serial = session.BeginSynchronize(deadline.time_since_epoch() - now, now);
  });
  const auto is_finished = [&](const ClientSession& session) {
    return session.CanSynchronize(last_serial);
  };
  WaitInterruptibly(
      deadline, [&](TimePoint end) { return driver_->WaitUntil(end, is_finished); },
      [&] {
        driver_->Update(
            [&](ClientSession& session, Time) { session.CancelSynchronize(start_time); });
        if (last_step) RecordWaitTimeout(last_step);
      });
  std::exception_ptr error;
  SessionDriver::Report report;
  driver_->Update([&](ClientSession& session, Time) {
    if (!is_finished(session)) throw session.HandleSynchronizeTimeout(last_serial);
    const ClientSession::SynchronizeResult result = session.Synchronize(last_serial);
    error = result.error;
    if (result.has_failed_step) driver_->ClearReport();
    if (!error) report = driver_->TakeReport();
  });
  if (error) std::rethrow_exception(error);
  if (report.lost_step) throw MakeRankLost(group_, *report.lost_step);
  if (const StepPointer& step = report.refused_step) {
    ThrowRefusals(step->DescribeRefusals(group_), step->MakeResult(group_));
  }
  const std::vector<MachineId> ranks = report.lost_ranks.ToVector();
  return {ranks.begin(), ranks.end()};
}

void ClientCore::SetModelId(const std::string& model_id,
                            const std::function<void()>& update_weights,
                            std::optional<Timeout> timeout) {
  const TimePoint deadline = MakeLimits(timeout).deadline;
  Require(driver_.has_value(), "a client without ranks has no model_id");
  Require(!worker_calls_.IsInCall(), "a function of the worker cannot change its model_id");
  Require(!model_id.empty() && model_id.size() <= kMaxTextBytes,
          "model_id has {} bytes; expected 1 to {}", model_id.size(), kMaxTextBytes);
  DiscardEarlierSteps(UINT64_MAX);
  ChangeModel(model_id, update_weights, deadline);
  if (!WaitForSession(&ClientSession::IsModelIdRecorded, deadline)) {
    throw OutcomeUnknown(
        fmt::format("this client has model_id='{}', which the cluster has not recorded within the "
                    "timeout; call set_model_id with it again to wait longer",
                    model_id),
        kNoTicket);
  }
  WaitForSession(&ClientSession::AreAllRanksConfirmed,
                 std::min(deadline, MakeDeadline(kNodeTimeout)));
}

void ClientCore::ChangeModel(const std::string& model_id,
                             const std::function<void()>& update_weights, TimePoint deadline) {
  ModelGate& gate = worker_calls_.GetModelGate();
  GetDriver().Update([](ClientSession& session, Time) { session.BeginModelChange(); });
  const auto end_change = [&](bool is_changed) {
    gate.Open();
    GetDriver().Update([&](ClientSession& session, Time) {
      session.SetHasModel(gate.HasModel());
      session.EndModelChange(is_changed ? model_id : session.GetModelId());
    });
  };
  try {
    Require<Unavailable>(WaitForSession(&ClientSession::CanChangeModel, deadline),
                         "model_id is unchanged: a step of this client was open at the timeout");
    Require<Unavailable>(
        WaitInterruptibly(deadline, [&](TimePoint end) { return gate.Close(end); }),
        "model_id is unchanged: a function of the worker was running at the timeout");
    gate.Update(HashModelId(model_id), update_weights);
  } catch (...) {
    end_change(false);
    throw;
  }
  experts_.ClearFailures();
  end_change(true);
}

bool ClientCore::WaitForSession(bool (ClientSession::*flag)() const, TimePoint deadline) {
  return WaitInterruptibly(deadline, [&](TimePoint end) {
    const auto is_set = [&](const ClientSession& session) {
      return (session.*flag)() || session.GetFatalError() || is_closed_;
    };
    const bool result = GetDriver().WaitUntil(end, is_set, /*follows_connections=*/true);
    RequireOpen();
    const auto error =
        GetDriver().Inspect([](const ClientSession& session) { return session.GetFatalError(); });
    if (error) std::rethrow_exception(error);
    return result;
  });
}

std::exception_ptr ClientCore::Close(bool waits_for_steps, bool is_interruptible) {
  RequireOwnProcess();
  Require(!worker_calls_.IsInCall(), "a function of the worker cannot close its client");
  const bool was_closed = is_closed_.exchange(true);
  is_interruptible_ = is_interruptible;
  worker_calls_.StopWaiting();
  if (!driver_) return nullptr;
  std::exception_ptr error;
  try {
    if (waits_for_steps) WaitForAllSteps();
    if (waits_for_steps && !was_closed) {
      driver_->Update([&](ClientSession& session, Time) {
        error = session.FindUnreportedFailure();
        const std::optional<StepId> lost_step = driver_->TakeReport().lost_step;
        if (!error && lost_step) error = std::make_exception_ptr(MakeRankLost(group_, *lost_step));
      });
    }
    LeaveJob();
    StopWorker();
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    driver_->Update([](ClientSession& session, Time) { session.Leave(); });
    experts_.Stop();
    worker_calls_.Close(Clock::now());
    // An Abort usually follows an interrupt already.
    if (waits_for_steps) StopWorker();
    throw;
  }
  Stop();
  return error;
}

void ClientCore::StopWorker() {
  experts_.Stop();
  WaitInterruptibly(TimePoint::max(), [&](TimePoint end) { return worker_calls_.Close(end); });
}

void ClientCore::WaitForAllSteps() {
  for (const StepPointer& step : ListOpenDispatches(UINT64_MAX, /*of_all_threads=*/true)) {
    DiscardStep(*step);
  }
  GetDriver().Update([](ClientSession& session, Time) { session.AwaitAcknowledgements(); });
  WaitInterruptibly(TimePoint::max(), [&](TimePoint end) {
    return GetDriver().WaitUntil(end, [](const ClientSession& session) {
      return std::ranges::all_of(session.GetCalls(), [](const CallPointer& call) {
        return call->is_complete || call->is_discarded;
      });
    });
  });
  WaitInterruptibly(MakeDeadline(kNodeTimeout), [&](TimePoint end) {
    return GetDriver().WaitUntil(
        end, [](const ClientSession& session) { return session.GetCalls().empty(); });
  });
}

void ClientCore::LeaveJob() {
  GetDriver().Update([](ClientSession& session, Time) { session.Leave(); });
  const TimePoint deadline = MakeDeadline(kNodeTimeout);
  const auto is_disconnected = [](const ClientSession& session) {
    return !session.HasOpenConnection();
  };
  const ClientDescription& client = group_.session.client;
  if (group_.session.HasPeers() || client.serves_experts || client.has_fixed_placement) {
    // The next client of the group or worker then finds the ranks free, and the placement can
    // change.
    WaitInterruptibly(deadline, [&](TimePoint end) {
      return GetDriver().WaitUntil(end, is_disconnected, /*follows_connections=*/true);
    });
    return;
  }
  for (std::size_t index = 0; index < group_.ranks.size(); ++index) {
    connections_[index].StartWriting();
    while (connections_[index].HasUnsentMessages() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kFlushPollInterval);
    }
  }
}

void ClientCore::Stop() {
  std::call_once(stop_flag_, [&] {
    experts_.Stop();
    worker_calls_.Close(TimePoint::max());
    if (driver_) driver_->Stop();
    connections_.Stop();
    loader_.Stop();
  });
}

}  // namespace hulmesh::internal
