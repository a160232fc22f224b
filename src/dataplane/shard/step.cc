#include "dataplane/shard/step.h"

#include "dataplane/source/one_call_source.h"
#include "dataplane/source/two_call_source.h"

namespace hulmesh {
namespace {

void AddLinkLoads(const Relay& relay, std::array<LinkLoad, kPortCount>& links) {
  for (int port = 0; port < kPortCount; ++port) {
    const StepLinkLoad& load = relay.GetStream().loads[port];
    LinkLoad& link = links[port];
    link.step_bytes += load.dispatch_bytes + load.combine_bytes;
    link.peak_queue_bytes =
        std::clamp<std::size_t>(load.peak_queue_bytes, link.peak_queue_bytes, UINT32_MAX);
  }
}

}  // namespace

Step::Step(ShardContext& context, ExpertHost& expert_host, TwoCallSteps& two_call_steps,
           const CallId& call)
    : context_(context), expert_host_(expert_host), two_call_steps_(two_call_steps), call_(call) {}

template <typename Predicate>
void Step::CloseRelays(Predicate is_closed) {
  relays_.remove_if([&](const Relay& relay) {
    if (!is_closed(relay.GetTag())) return false;
    expert_host_.CancelRequests(relay);
    return true;
  });
}

Step::~Step() {
  CloseRelays([](const StepTag& /*tag*/) { return true; });
  expert_host_.CancelRetainedRequests(call_);
  if (two_call_host_) two_call_steps_.steps.erase(two_call_host_->GetNumber());
}

void Step::SetCaller(const shard_command::SetCaller& command) {
  TwoCallHost& host = OpenTwoCallHost();
  caller_source_ = command.source;
  if (command.connection == 0 || ReportHostFailure()) return host.RemoveCaller();
  host.SetCaller(command.connection);
}

bool Step::ReportHostFailure() {
  const std::optional<Failure>& failure = two_call_host_->GetFailure();
  if (!failure || !caller_source_) return false;
  context_.events.emplace_back(shard_event::SourceFailed{*caller_source_, *failure});
  caller_source_.reset();
  return true;
}

Source& Step::OpenSource(shard_command::OpenSource command, std::shared_ptr<SendWindow> window) {
  if (command.tag.is_two_call != 0) {
    source_ = std::make_unique<TwoCallSource>(context_, std::move(command), std::move(window));
  } else {
    source_ = std::make_unique<OneCallSource>(context_, std::move(command), std::move(window));
  }
  if (has_passed_barrier_) source_->HandleBarrier();
  return *source_;
}

void Step::DropSource() {
  source_.reset();
  caller_source_.reset();
  has_passed_barrier_ = false;
  if (two_call_host_) two_call_host_->RemoveCaller();
}

void Step::PassBarrier() {
  has_passed_barrier_ = true;
  if (caller_source_ && two_call_host_->PassBarrier())
    context_.events.emplace_back(shard_event::BarrierPassed{*caller_source_});
  if (source_) source_->HandleBarrier();
}

void Step::HandleSnapshotChanged() {
  if (source_) source_->HandleSnapshotChanged();
  two_call_host_->HandleSnapshotChanged();
}

void Step::HandleCallerReply(ConnectionId connection, const ExpertReply& reply) {
  two_call_host_->HandleReply(connection, reply);
}

void Step::EndEpoch() {
  if (source_) source_->EndEpoch();
  for (Relay& relay : relays_) relay.EndEpoch(context_.earlier_open_token_count);
}

void Step::CloseEarlierRelays() {
  oldest_epoch_ = context_.transport.GetEpoch();
  if (two_call_host_) two_call_host_->RemoveEarlierAttempts(oldest_epoch_);
  CloseRelays([&](const StepTag& tag) { return tag.epoch < oldest_epoch_; });
  expert_host_.CancelRetainedRequests(call_);
}

CallWait Step::DescribeWait() const {
  CallWait wait{.machines_without_memory = machines_without_memory_};
  if (source_) {
    wait.loading_hosts = source_->FindLoadingHosts();
    wait.awaited_hosts = source_->FindAwaitedHosts();
  }
  wait.has_open_requests =
      (two_call_host_ && two_call_host_->HasOpenRequests()) || HasOpenWorkerRequests();
  return wait;
}

bool Step::HasOpenWorkerRequests() const {
  return std::ranges::any_of(
      relays_, [&](const Relay& relay) { return expert_host_.HasOpenRequests(relay); });
}

bool Step::HasOpenTokens() const {
  return std::ranges::any_of(relays_, [&](const Relay& relay) {
    const StepTag& tag = relay.GetTag();
    return tag.is_two_call == 0 && tag.epoch == context_.transport.GetEpoch() &&
           relay.AwaitsAnswer();
  });
}

bool Step::IsIdle() const {
  return !source_ && !two_call_host_ && !has_passed_barrier_ && oldest_epoch_ == 0 &&
         std::ranges::all_of(relays_, &Relay::IsIdle);
}

StepTelemetry Step::GetTelemetry() const {
  StepTelemetry telemetry;
  for (const Relay& relay : relays_) AddLinkLoads(relay, telemetry.links);
  for (std::size_t expert = 0; expert < expert_counts_.size(); ++expert) {
    if (expert_counts_[expert] == 0) continue;
    telemetry.experts.push_back({static_cast<ExpertId>(expert), expert_counts_[expert]});
  }
  return telemetry;
}

Relay& Step::OpenRelay(const StepTag& tag) {
  for (Relay& relay : relays_) {
    if (relay.GetTag() == tag) return relay;
  }
  RelayListener& listener = *this;
  return relays_.emplace_back(context_.config, context_.machine, tag, context_.transport,
                              context_.router.GetTraffic(), context_.relay_buffers, listener,
                              tag.epoch == context_.transport.GetEpoch()
                                  ? context_.open_token_count
                                  : context_.earlier_open_token_count);
}

Delivery Step::RunExperts(const ExpertWork& work) {
  expert_counts_.resize(context_.config.expert_count);
  for (const SlotAssignment& slot : work.slots) ++expert_counts_[slot.expert];
  if (work.relay->GetTag().is_two_call == 0) {
    expert_host_.RunExperts(work);
    return {};
  }
  const Delivery delivery = OpenTwoCallHost().AddToken(work);
  ReportHostFailure();
  return delivery;
}

void Step::HandleTokenComplete(const Relay& relay, std::uint32_t source_handle,
                               std::span<const UnavailableSlots> unavailable,
                               std::span<const PartialSumView> sums) {
  for (const UnavailableSlots& answer : unavailable) {
    if (IsDrop(answer.reason) && answer.reason != UnavailableReason::kTermsMissing)
      machines_without_memory_.Insert(answer.host);
  }
  if (source_ && source_->IsSendingThrough(relay))
    source_->HandleTokenComplete(source_handle, unavailable, sums);
}

void Step::HandleTokenDelivered(const Relay& relay, std::uint32_t source_handle,
                                const Delivery& delivery) {
  if (!source_ || !source_->IsSendingThrough(relay)) return;
  const std::optional<MemoryShortage>& shortage = relay.GetShortage();
  if (!shortage) return source_->HandleTokenDelivered(source_handle, delivery);
  source_->Fail(
      Failure{FailureCode::kNoCapacity,
              fmt::format("machine={} needs {} bytes of memory for the tokens and terms "
                          "of this step, but its node has {} bytes available",
                          shortage->machine, shortage->required_bytes, shortage->available_bytes)});
}

TwoCallHost& Step::OpenTwoCallHost() {
  while (two_call_host_ == nullptr) {
    const std::uint32_t number = two_call_steps_.next_number++ & TwoCallHost::kNumberMask;
    if (two_call_steps_.steps.emplace(number, this).second)
      two_call_host_ = std::make_unique<TwoCallHost>(context_, expert_host_, call_, number);
  }
  return *two_call_host_;
}

}  // namespace hulmesh
