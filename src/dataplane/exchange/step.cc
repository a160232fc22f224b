#include "dataplane/exchange/step.h"

#include "dataplane/exchange/one_call_source.h"
#include "dataplane/exchange/two_call_source.h"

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

Step::Step(ExchangeContext& context, ExpertHost& expert_host, const CallId& call)
    : context_(context), expert_host_(expert_host), call_(call) {}

Step::~Step() {
  CloseRelays();
  expert_host_.CancelKeptRequests(call_);
}

void Step::OpenSource(ConnectionId connection, ClientId client, Submit submit) {
  Require<CorruptData>(source_ == nullptr || source_->IsDropped(),
                       "rank={} has already submitted index={} of job={}", context_.machine,
                       call_.index, call_.job);
  if (!submit.is_two_call) {
    source_ =
        std::make_unique<OneCallSource>(context_, call_, connection, client, std::move(submit));
    return;
  }
  source_ = std::make_unique<TwoCallSource>(context_, call_, connection, client, std::move(submit));
  TwoCallHost& host = OpenTwoCallHost();
  if (const std::optional<Failure>& failure = host.GetFailure()) source_->Fail(*failure);
  if (source_->GetState().failure) {
    host.RemoveCaller();
  } else {
    host.SetCaller(connection);
  }
}

void Step::DropSource() {
  if (source_ == nullptr) return;
  source_->Drop();
  if (two_call_host_) two_call_host_->RemoveCaller();
}

void Step::HandleBarrier() {
  if (two_call_host_) two_call_host_->HandleBarrier();
  if (source_) source_->HandleBarrier();
}

void Step::HandleConnectionClosed(ConnectionId connection) {
  if (two_call_host_ && source_ && source_->GetConnection() == connection) {
    two_call_host_->RemoveCaller();
  }
}

void Step::HandleRegistryChanged() {
  if (two_call_host_ == nullptr) return;
  if (source_) source_->HandleRegistryChanged();
  two_call_host_->HandleRegistryChanged();
}

void Step::EndEpoch() {
  if (source_) source_->EndEpoch();
  if (two_call_host_) two_call_host_->EndEpoch();
  for (const Relay& relay : relays_) AddLinkLoads(relay, earlier_link_loads_);
  CloseRelays();
}

CallWait Step::DescribeWait() const {
  CallWait wait = source_ ? source_->DescribeWait() : CallWait{};
  wait.has_open_requests =
      (two_call_host_ && two_call_host_->HasOpenRequests()) || HasOpenWorkerRequests();
  return wait;
}

bool Step::HasOpenWorkerRequests() const {
  return std::ranges::any_of(
      relays_, [&](const Relay& relay) { return expert_host_.HasOpenRequests(relay); });
}

void Step::HandleOutcome(const Outcome& outcome) {
  if (outcome.failure && outcome.failure->code == FailureCode::kTimeout && HasOpenWorkerRequests())
    expert_host_.HandleTimeout();
}

StepTelemetry Step::GetTelemetry() const {
  StepTelemetry telemetry{earlier_link_loads_};
  for (const Relay& relay : relays_) AddLinkLoads(relay, telemetry.links);
  for (std::size_t expert = 0; expert < expert_counts_.size(); ++expert) {
    if (expert_counts_[expert] == 0) continue;
    telemetry.experts.push_back({static_cast<ExpertId>(expert), expert_counts_[expert]});
  }
  return telemetry;
}

void Step::PollSource() {
  if (source_->CanBeginRound()) source_->BeginRound(OpenRelay(source_->GetTag()));
  source_->Poll();
}

Relay& Step::OpenRelay(const StepTag& tag) {
  for (Relay& relay : relays_) {
    if (relay.GetTag() == tag) return relay;
  }
  RelayListener& listener = *this;
  return relays_.emplace_back(context_.config, context_.machine, tag, context_.transport,
                              context_.router.GetTraffic(), listener, context_.open_token_count);
}

Delivery Step::RunExperts(const ExpertWork& work) {
  expert_counts_.resize(context_.config.expert_count);
  for (const SlotAssignment& slot : work.slots) ++expert_counts_[slot.expert];
  if (work.relay->GetTag().is_two_call == 0) {
    expert_host_.RunExperts(work);
    return {};
  }
  TwoCallHost& host = OpenTwoCallHost();
  const Delivery delivery = host.AddToken(work);
  if (const std::optional<Failure>& failure = host.GetFailure(); failure && source_) {
    source_->Fail(*failure);
  }
  return delivery;
}

void Step::HandleTokenComplete(const Relay& relay, std::uint32_t source_handle,
                               std::span<const UnavailableSlots> unavailable,
                               std::span<const PartialSumView> sums) {
  if (source_->IsSendingThrough(relay))
    source_->HandleTokenComplete(source_handle, unavailable, sums);
}

void Step::HandleTokenDelivered(const Relay& relay, std::uint32_t source_handle,
                                const Delivery& delivery) {
  if (source_->IsSendingThrough(relay)) source_->HandleTokenDelivered(source_handle, delivery);
}

TwoCallHost& Step::OpenTwoCallHost() {
  if (two_call_host_ == nullptr)
    two_call_host_ = std::make_unique<TwoCallHost>(context_, expert_host_, call_);
  return *two_call_host_;
}

void Step::CloseRelays() {
  for (const Relay& relay : relays_) expert_host_.CancelRequests(relay);
  relays_.clear();
}

}  // namespace hulmesh
