#include "hulmesh/client.h"

#include <algorithm>
#include <bit>

#include "client/batch_validation.h"
#include "client/client_core.h"
#include "client/two_call.h"

namespace hulmesh {
namespace {

using internal::ClientStep;
using internal::MakeDeadline;
using internal::TimePoint;

// Returns an empty string if `step`, which was acknowledged, has no refusal.
std::string DescribeRefusals(const ClientStep& step, const internal::GroupDescription& group) {
  std::size_t refused_count = 0;
  const RankOutput* first = nullptr;
  for (const RankOutput& output : step.result.outputs) {
    refused_count += output.refused_count;
    if (first == nullptr && output.refused_count > 0) first = &output;
  }
  if (first == nullptr) return {};
  const auto& masks = first->refused_slots;
  const auto mask = std::find_if(masks.begin(), masks.end(), [](auto bits) { return bits != 0; });
  const std::size_t token = mask - masks.begin();
  const std::size_t slot = token * group.settings.top_k + std::countr_zero(*mask);
  const auto& batch = step.ranks[internal::FindRankIndex(group.ranks, first->rank)].batch;
  return fmt::format(
      "step {} refused {} tokens; the first is token {} of rank {}, whose expert {} is unavailable",
      step.result.step, refused_count, token, first->rank,
      std::visit([&](auto ids) -> std::int64_t { return ids[slot]; }, batch.expert_ids));
}

}  // namespace

const RankOutput& StepResult::operator[](int rank) const {
  const auto found =
      std::lower_bound(outputs.begin(), outputs.end(), rank,
                       [](const RankOutput& output, int value) { return output.rank < value; });
  if (found != outputs.end() && found->rank == rank) return *found;
  Require<RankLost>(!std::binary_search(lost_ranks.begin(), lost_ranks.end(), rank),
                    "rank {} was lost in step {}", rank, step);
  throw InvalidArgument(fmt::format("rank {} is not one of this client's ranks", rank));
}

PendingStep::PendingStep(std::shared_ptr<internal::ClientCore> core,
                         std::shared_ptr<ClientStep> step)
    : core_(std::move(core)), step_(std::move(step)) {}

PendingStep::PendingStep(PendingStep&& other) noexcept = default;

PendingStep& PendingStep::operator=(PendingStep&& other) noexcept {
  const PendingStep replaced(std::move(*this));
  core_ = std::move(other.core_);
  step_ = std::move(other.step_);
  return *this;
}

PendingStep::~PendingStep() {
  if (step_) core_->GetStepQueue().WaitForCompletion(*step_, TimePoint::max());
}

StepTicket PendingStep::GetTicket() const { return step_->ticket; }

bool PendingStep::WaitFor(Timeout timeout) const {
  return core_->WaitInterruptibly(MakeDeadline(timeout), [&](TimePoint deadline) {
    return core_->GetStepQueue().WaitForCompletion(*step_, deadline);
  });
}

StepResult PendingStep::Wait() {
  core_->FinishStep(*step_, TimePoint::max());
  if (step_->error) std::rethrow_exception(step_->error);
  Require(!step_->is_result_taken.exchange(true), "the result of call {} has already been taken",
          step_->ticket.sequence);
  if (step_->allow_refused) return std::move(step_->result);
  std::string refusals = DescribeRefusals(*step_, core_->GetGroup());
  if (refusals.empty()) return std::move(step_->result);
  if (const auto failure = core_->GetExperts().TakeFailure(); !failure.empty()) {
    refusals += "; " + failure;
  }
  throw TokensRefused(refusals, std::move(step_->result));
}

void PendingStep::Cancel() { core_->GetStepQueue().Cancel(*step_, "was cancelled"); }

DispatchHandle::DispatchHandle(PendingStep step) : step_(std::move(step)) {}

DispatchHandle::DispatchHandle(DispatchHandle&& other) noexcept = default;

DispatchHandle& DispatchHandle::operator=(DispatchHandle&& other) noexcept {
  const DispatchHandle replaced(std::move(*this));
  step_ = std::move(other.step_);
  received_ = std::move(other.received_);
  return *this;
}

DispatchHandle::~DispatchHandle() {
  if (!step_.step_) return;
  internal::RefuseRequests(*step_.core_, *step_.step_);
  step_.Cancel();
}

Client::Client(const std::filesystem::path& state_directory, const ClientOptions& options)
    : core_(std::make_shared<internal::ClientCore>(state_directory, options)) {}

Client::~Client() = default;

const ClusterSettings& Client::GetSettings() const { return core_->GetGroup().settings; }

const std::vector<int>& Client::GetRanks() const { return core_->GetGroup().ranks; }

StepResult Client::Exchange(std::span<const TokenBatch> batches, const StepOptions& options) {
  return Submit(batches, options).Wait();
}

PendingStep Client::Submit(std::span<const TokenBatch> batches, const StepOptions& options) {
  return {core_, core_->SubmitStep(batches, options, /*is_two_call=*/false)};
}

void Client::RejectStep(const std::string& reason, const StepOptions& options) {
  core_->RejectStep(reason, options);
}

DispatchHandle Client::Dispatch(std::span<const TokenBatch> batches, const StepOptions& options) {
  const auto step = core_->SubmitStep(batches, options, /*is_two_call=*/true);
  DispatchHandle handle(PendingStep(core_, step));
  handle.received_ =
      std::make_shared<std::vector<ReceivedTokens>>(internal::ReceiveDispatch(*core_, *step));
  if (handle.step_.WaitFor(Timeout::zero()) && step->error) std::rethrow_exception(step->error);
  return handle;
}

StepResult Client::Combine(DispatchHandle& handle, std::span<const ExpertTerms> terms,
                           std::optional<Timeout> timeout) {
  PendingStep& pending = handle.step_;
  Require(pending.core_ == core_, "the dispatch handle belongs to another client");
  Require(!pending.step_->is_combined, "the dispatch handle has already been combined");
  const TimePoint deadline = MakeDeadline(timeout.value_or(internal::kMaxTimeout));
  try {
    internal::SendTerms(*core_, *pending.step_, handle.GetReceived(), terms);
    core_->FinishStep(*pending.step_, deadline);
  } catch (...) {
    core_->GetConnections().CopyBorrowedBytes();
    throw;
  }
  core_->GetConnections().CopyBorrowedBytes();
  return pending.Wait();
}

bool Client::Serve(std::optional<Timeout> duration) {
  Require(core_->GetGroup().hello.serves_experts, "serving needs an expert function");
  return core_->WaitInterruptibly(
      duration ? MakeDeadline(*duration) : TimePoint::max(),
      [&](TimePoint deadline) { return core_->GetExperts().WaitForFailure(deadline); });
}

void Client::StopServing() { core_->GetExperts().StopWaiting(); }

StepOutcome Client::GetOutcome(const StepTicket& ticket, std::optional<Timeout> timeout) {
  Outcome outcome;
  try {
    outcome = core_->GetRequests().QueryOutcome(ticket, core_->MakeLimits(timeout));
  } catch (const Unavailable& error) {
    throw OutcomeUnknown(error.what(), ticket);
  } catch (const ResultExpired&) {
    std::optional<Outcome> received = core_->GetStepQueue().FindLateOutcome(ticket);
    if (!received) throw;
    outcome = std::move(*received);
  }
  StepOutcome result{outcome.step, outcome.is_committed, outcome.failure_reason, {}};
  for (const RankResult& included : outcome.results) result.ranks.push_back(included.rank);
  return result;
}

RankOutput Client::Fetch(std::uint64_t step, int rank, std::optional<Timeout> timeout) {
  const ClusterSettings& settings = GetSettings();
  Require(rank >= 0 && rank < settings.machine_count, "rank={} is outside [0, machine_count={})",
          rank, settings.machine_count);
  return core_->GetRequests().Fetch(step, static_cast<MachineId>(rank), nullptr,
                                    settings.hidden_size, *core_->GetGroup().memory_pool,
                                    core_->MakeLimits(timeout));
}

void Client::Release(std::uint64_t step, std::optional<Timeout> timeout) {
  core_->GetRequests().Release(step, core_->MakeLimits(timeout));
}

PlacementMap Client::GetPlacement(std::optional<Timeout> timeout) {
  return core_->GetRequests().GetPlacement(core_->MakeLimits(timeout));
}

void Client::ApplyPlacement(const PlacementMap& placement, std::optional<Timeout> timeout) {
  const ClusterSettings& settings = GetSettings();
  const Placement validated(placement, settings.machine_count, settings.expert_count,
                            settings.layer_count);
  core_->GetRequests().ApplyPlacement(validated.GetRows(), core_->MakeLimits(timeout));
}

}  // namespace hulmesh
