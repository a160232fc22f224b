#include "hulmesh/client.h"

#include <algorithm>

#include "client/library/client_core.h"
#include "client/library/outcome_query.h"
#include "client/library/two_call.h"

namespace hulmesh {
namespace {

using internal::ClientCore;
using internal::ClientStep;
using internal::MakeDeadline;
using internal::StepPointer;
using internal::TimePoint;

// Returns whether a destructor has anything to do. In a forked child it leaks `step` instead, whose
// memory pool may have been locked by another thread.
bool IsOwnStep(const std::shared_ptr<ClientCore>& core, StepPointer& step) {
  if (!step) return false;
  if (!core->IsInherited()) return true;
  static auto* const leaked_steps = new std::vector<StepPointer>;
  leaked_steps->push_back(std::move(step));
  return false;
}

void RequireStepNumber(std::uint64_t step) {
  Require(step != kNoStep,
          "the step has no number and no stored results: these are early outputs, or those of a "
          "client that is not durable");
}

// Sends `terms`, which the connections then borrow, and starts the timeout of the combine.
[[nodiscard]] auto StartCombine(ClientCore& core, const DispatchHandle& handle, ClientStep& step,
                                std::span<const ExpertTerms> terms,
                                std::optional<Timeout> timeout) {
  const Duration duration = timeout ? internal::ConvertTimeout(*timeout) : step.description.timeout;
  const auto require_open_handle = [&] {
    core.GetDriver().Inspect([&](const ClientSession&) {
      Require(!step.is_combined, "the dispatch handle has already been combined");
      Require(!step.is_discarded,
              "the dispatch handle was discarded, possibly by a later call that waited for its "
              "acknowledgement");
    });
  };
  require_open_handle();
  std::ignore = handle.ShareReceived();
  const std::lock_guard lock(step.dispatch_mutex);
  require_open_handle();
  auto borrowed_terms = internal::SendTerms(core.GetGroup(), core.GetConnections(), step, terms);
  core.GetDriver().Update(
      [&](ClientSession& session, Time now) { session.CombineCall(step, duration, now); });
  return borrowed_terms;
}

}  // namespace

const RankOutput& StepResult::operator[](int rank) const {
  const auto found = std::ranges::lower_bound(outputs, rank, {}, &RankOutput::rank);
  if (found != outputs.end() && found->rank == rank) return *found;
  Require<RankLost>(!std::ranges::binary_search(lost_ranks, rank), "rank {} was lost in {}", rank,
                    step == kNoStep ? "this step" : fmt::format("step {}", step));
  throw InvalidArgument(fmt::format("rank {} is not one of this client's ranks", rank));
}

PendingStep::PendingStep(std::shared_ptr<ClientCore> core, StepPointer step)
    : core_(std::move(core)), step_(std::move(step)) {}

PendingStep::PendingStep(PendingStep&& other) noexcept = default;

PendingStep& PendingStep::operator=(PendingStep&& other) noexcept {
  const PendingStep replaced(std::move(*this));
  core_ = std::move(other.core_);
  step_ = std::move(other.step_);
  return *this;
}

PendingStep::~PendingStep() {
  if (!IsOwnStep(core_, step_) || step_->has_storage) return;
  core_->GetDriver().WaitUntil(TimePoint::max(),
                               [&](const ClientSession&) { return step_->has_outputs; });
}

StepTicket PendingStep::GetTicket(std::optional<Timeout> timeout) const {
  core_->RequireOwnProcess();
  if (!core_->GetGroup().session.is_durable) return kNoTicket;
  core_->WaitInterruptibly(
      timeout ? MakeDeadline(*timeout) : TimePoint::max(),
      [&](TimePoint end) {
        return core_->GetDriver().WaitUntil(
            end, [&](const ClientSession&) { return step_->id || step_->is_complete; });
      },
      [&] { core_->RecordWaitTimeout(step_); });
  StepTicket ticket;
  core_->GetDriver().Update(
      [&](ClientSession& session, Time) { ticket = session.MakeTicket(*step_); });
  return ticket;
}

bool PendingStep::WaitFor(Timeout timeout) const {
  core_->RequireOwnProcess();
  if (timeout > Timeout::zero()) core_->DiscardEarlierSteps(step_->serial);
  return core_->WaitForStep(*step_, &ClientCall::is_complete, MakeDeadline(timeout),
                            [&] { core_->RecordWaitTimeout(step_); });
}

bool PendingStep::WaitForOutputs(Timeout timeout) const {
  return core_->WaitForStep(*step_, &ClientCall::has_outputs, MakeDeadline(timeout),
                            [&] { core_->RecordWaitTimeout(step_); });
}

void PendingStep::RecordWaitTimeout() { core_->RecordWaitTimeout(step_); }

void PendingStep::RecordInterrupt() {
  core_->RequireOwnProcess();
  core_->GetDriver().Update(
      [&](ClientSession& session, Time) { session.RecordWaitTimeout(step_); });
}

std::optional<bool> PendingStep::IsCommitted() const {
  core_->RequireOwnProcess();
  return core_->GetDriver().Inspect([&](const ClientSession&) {
    return step_->outcome ? std::optional(step_->outcome->IsCommitted()) : std::nullopt;
  });
}

StepResult PendingStep::GetOutputs() { return core_->TakeResult(step_, /*is_early=*/true); }

StepResult PendingStep::Wait() { return core_->TakeResult(step_, /*is_early=*/false); }

void PendingStep::Cancel() {
  core_->RequireOwnProcess();
  core_->CancelStep(step_, "was cancelled");
}

DispatchHandle::DispatchHandle(std::shared_ptr<ClientCore> core, StepPointer step)
    : core_(std::move(core)), step_(std::move(step)) {}

DispatchHandle::DispatchHandle(DispatchHandle&& other) noexcept = default;

DispatchHandle& DispatchHandle::operator=(DispatchHandle&& other) noexcept {
  const DispatchHandle replaced(std::move(*this));
  core_ = std::move(other.core_);
  step_ = std::move(other.step_);
  return *this;
}

DispatchHandle::~DispatchHandle() {
  if (IsOwnStep(core_, step_)) core_->DiscardStep(*step_);
}

bool DispatchHandle::WaitFor(Timeout timeout) const {
  const TimePoint deadline = MakeDeadline(timeout);
  return !IsOpen() || core_->WaitOrCancelStep(step_, &ClientCall::is_dispatched, deadline);
}

std::shared_ptr<const std::vector<ReceivedTokens>> DispatchHandle::ShareReceived() const {
  core_->RequireOwnProcess();
  if (const std::lock_guard lock(step_->dispatch_mutex); step_->received) return step_->received;
  Require(IsOpen(), "the dispatch handle was discarded before its tokens were read");
  core_->FinishStep(step_, &ClientCall::is_dispatched);
  const std::lock_guard lock(step_->dispatch_mutex);
  if (step_->received) return step_->received;
  // No update begins while this step is open. Without a model, all ranks refuse their tokens.
  const bool has_model = core_->GetWorkerCalls().GetModelGate().HasModel();
  const std::vector<bool> is_dispatched = core_->GetDriver().Inspect([&](const ClientSession&) {
    std::vector<bool> flags;
    for (const CallRank& rank : step_->ranks) flags.push_back(has_model && rank.is_dispatched);
    return flags;
  });
  try {
    internal::CollectRequests(core_->GetGroup(), core_->GetConnections(), *step_, is_dispatched);
  } catch (const std::exception&) {
    // A peer that has sent no token here would not notice that the caller leaves its sequence.
    core_->GetDriver().Update(
        [&](ClientSession& session, Time) { session.RecordWaitTimeout(step_); });
    throw;
  }
  return step_->received;
}

bool DispatchHandle::IsOpen() const {
  core_->RequireOwnProcess();
  return core_->GetDriver().Inspect([&](const ClientSession&) { return step_->IsOpenDispatch(); });
}

void DispatchHandle::Discard() {
  core_->RequireOwnProcess();
  core_->DiscardStep(*step_);
}

Client::Client(const std::filesystem::path& state_directory, const ClientOptions& options)
    : core_(ClientCore::Connect(state_directory, options)),
      uncaught_exception_count_(std::uncaught_exceptions()) {}

Client::~Client() {
  if (core_->IsInherited()) return;
  const bool waits_for_steps = std::uncaught_exceptions() <= uncaught_exception_count_;
  const auto close = [core = core_, waits_for_steps] {
    core->Close(waits_for_steps, /*is_interruptible=*/false);
  };
  // A garbage collector can run in a function of the worker, whose thread cannot wait for itself.
  if (core_->GetWorkerCalls().IsInCall()) {
    std::thread(close).detach();
  } else {
    close();
  }
}

void Client::Close() {
  const std::exception_ptr error =
      core_->Close(/*waits_for_steps=*/true, /*is_interruptible=*/true);
  if (error) std::rethrow_exception(error);
}

void Client::Abort() { core_->Close(/*waits_for_steps=*/false, /*is_interruptible=*/true); }

void Client::WaitForFirstLoads(std::optional<Timeout> timeout) {
  core_->WaitForFirstLoads(core_->MakeLimits(timeout).deadline);
}

const ClusterSettings& Client::GetSettings() const { return core_->GetGroup().settings; }

const std::vector<int>& Client::GetRanks() const { return core_->GetGroup().ranks; }

StepResult Client::Exchange(std::span<const TokenBatch> batches, const StepOptions& options) {
  return core_->TakeResult(core_->SubmitStep(batches, options, /*is_two_call=*/false,
                                             /*waits_for_acknowledgement=*/true),
                           /*is_early=*/false);
}

PendingStep Client::Submit(std::span<const TokenBatch> batches, const StepOptions& options) {
  return {core_, core_->SubmitStep(batches, options, /*is_two_call=*/false,
                                   /*waits_for_acknowledgement=*/false)};
}

void Client::RejectStep(const std::string& reason, const StepOptions& options) {
  core_->RejectStep(reason, options);
}

void Client::RecordInterrupt() {
  core_->RequireOwnProcess();
  if (GetRanks().empty()) return;
  core_->GetDriver().Update([](ClientSession& session, Time) { session.RecordInterrupt(); });
}

std::vector<int> Client::Synchronize(std::optional<Timeout> timeout) {
  return core_->Synchronize(timeout);
}

IterationProgress Client::GetIterationProgress() const {
  core_->RequireOwnProcess();
  return GetRanks().empty() ? IterationProgress{} : core_->GetDriver().GetIterationProgress();
}

DispatchHandle Client::Dispatch(std::span<const TokenBatch> batches, const StepOptions& options) {
  DispatchHandle handle = SubmitDispatch(batches, options);
  std::ignore = handle.ShareReceived();
  return handle;
}

DispatchHandle Client::SubmitDispatch(std::span<const TokenBatch> batches,
                                      const StepOptions& options) {
  return {core_, core_->SubmitStep(batches, options, /*is_two_call=*/true,
                                   /*waits_for_acknowledgement=*/false)};
}

StepResult Client::Combine(DispatchHandle& handle, std::span<const ExpertTerms> terms,
                           std::optional<Timeout> timeout) {
  core_->RequireOpen();
  Require(handle.core_ == core_, "the dispatch handle belongs to another client");
  const auto borrowed_terms = StartCombine(*core_, handle, *handle.step_, terms, timeout);
  return core_->TakeResult(handle.step_, /*is_early=*/false);
}

PendingStep Client::SubmitCombine(DispatchHandle& handle, std::span<const ExpertTerms> terms,
                                  std::optional<Timeout> timeout) {
  core_->RequireOpen();
  Require(handle.core_ == core_, "the dispatch handle belongs to another client");
  const auto borrowed_terms = StartCombine(*core_, handle, *handle.step_, terms, timeout);
  return {core_, handle.step_};
}

bool Client::Serve(std::optional<Timeout> duration) {
  core_->RequireOpen();
  Require(core_->GetGroup().session.client.serves_experts, "serving needs an expert function");
  return core_->WaitInterruptibly(
      duration ? MakeDeadline(*duration) : TimePoint::max(),
      [&](TimePoint deadline) { return core_->GetWorkerCalls().WaitForFailure(deadline); });
}

void Client::SetModelId(const std::string& model_id, const std::function<void()>& update_weights,
                        std::optional<Timeout> timeout) {
  core_->SetModelId(model_id, update_weights, timeout);
}

void Client::StopServing() {
  core_->RequireOwnProcess();
  core_->GetWorkerCalls().StopWaiting();
}

StepOutcome Client::GetOutcome(const StepTicket& ticket, std::optional<Timeout> timeout) {
  return internal::ResolveTicket(*core_, ticket, timeout);
}

RankOutput Client::Fetch(std::uint64_t step, int rank, std::optional<Timeout> timeout) {
  RequireStepNumber(step);
  const ClusterSettings& settings = GetSettings();
  Require(rank >= 0 && rank < settings.machine_count, "rank={} is outside [0, machine_count={})",
          rank, settings.machine_count);
  return core_->GetRequests()
      .Fetch(step, static_cast<MachineId>(rank), /*is_committed=*/false, settings.hidden_size,
             *core_->GetGroup().memory_pool, core_->MakeLimits(timeout))
      .output;
}

void Client::Release(std::uint64_t step, std::optional<Timeout> timeout) {
  RequireStepNumber(step);
  core_->GetRequests().Release(step, core_->MakeLimits(timeout));
}

PlacementMap Client::GetPlacement(std::optional<Timeout> timeout) {
  return core_->GetRequests().GetConfirmedPlacement(core_->MakeLimits(timeout));
}

void Client::ApplyPlacement(const PlacementMap& placement, std::optional<Timeout> timeout) {
  const ClusterSettings& settings = GetSettings();
  const Placement validated(placement, settings.machine_count, settings.expert_count,
                            settings.layer_count);
  core_->GetRequests().ApplyPlacement(validated.GetRows(), core_->MakeLimits(timeout));
}

}  // namespace hulmesh
