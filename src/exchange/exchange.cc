#include "exchange/exchange.h"

#include "numeric/builtin_expert.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxOpenSubmissionCount = 256;

}  // namespace

Exchange::Exchange(const ClusterConfig& config, MachineId machine, Transport& transport,
                   ExchangeHost& host, const Time& now)
    : config_(config),
      machine_(machine),
      transport_(transport),
      host_(host),
      now_(now),
      planner_(MakePlanner(config, machine)),
      worker_bridge_(config, host, std::bind_front(&Exchange::AddTerms, this)) {}

void Exchange::EndEpoch() {
  for (auto& [key, source] : sources_) source.EndAttempt();
  worker_bridge_.EndEpoch();
  relays_.clear();
}

void Exchange::SetView(const NetworkView& view) {
  planner_->SetView(view);
  members_ = view.members;
  backup_holders_ = SelectCopyHolders(config_, members_, machine_);
  std::erase(backup_holders_, machine_);
}

void Exchange::SetPlacement(std::shared_ptr<const Placement> placement) {
  if (placement != placement_) {
    for (auto& [key, source] : sources_) source.HandlePlacementChange();
  }
  placement_ = placement;
  planner_->SetPlacement(std::move(placement));
}

void Exchange::HandleSubmit(ConnectionId client, std::uint64_t group, Submit submit) {
  Require<CorruptData>(submit.world.Contains(machine_) &&
                           submit.world.IsSubsetOf(MachineSet::MakeFull(config_.GetMachineCount())),
                       "world must contain rank={} and only ranks below {}", machine_,
                       config_.GetMachineCount());
  const CallId key{group, submit.sequence};
  if (Source* source = FindSource(key)) {
    source->HandleClientClosed(now_);
    source->ReplaceClient(client);
    return;
  }
  Require<CorruptData>(sources_.size() < kMaxOpenSubmissionCount,
                       "rank={} already has the maximum of {} undecided steps", machine_,
                       kMaxOpenSubmissionCount);
  sources_.try_emplace(key, config_, machine_, host_, client, group, std::move(submit), now_);
}

void Exchange::HandleTokenRows(ConnectionId client, std::uint64_t group, const TokenRows& rows) {
  Source* source = FindSource({group, rows.sequence});
  if (source != nullptr && source->GetClient() == client) source->AppendRows(rows.rows);
}

void Exchange::HandleClientClosed(ConnectionId client) {
  for (auto& [key, source] : sources_) {
    if (source.GetClient() == client) source.HandleClientClosed(now_);
  }
  worker_bridge_.HandleClientClosed(client);
}

void Exchange::HandleStepRecords(StepStream& stream, Port port, ByteView records) {
  OpenRelay(stream).HandleRecords(port, records);
}

void Exchange::HandleGuidance(const GuidanceMessage& guidance) {
  if (Source* source = FindSource(guidance.key)) source->HandleGuidance(guidance);
}

void Exchange::HandleBarrier(const CallId& key) {
  if (Source* source = FindSource(key)) source->HandleBarrier();
}

ConnectionId Exchange::CloseStep(const CallId& key) {
  const Source* source = FindSource(key);
  const ConnectionId client = source == nullptr ? 0 : source->GetClient();
  if (source != nullptr) was_last_step_guided_ = source->HasGuidance();
  sources_.erase(key);
  worker_bridge_.CloseStep(key);
  relays_.remove_if([&](const Relay& relay) { return relay.GetStream().tag.GetKey() == key; });
  return client;
}

std::vector<CallId> Exchange::GetSubmittedSteps() const {
  std::vector<CallId> keys;
  keys.reserve(sources_.size());
  for (const auto& [key, source] : sources_) keys.push_back(key);
  return keys;
}

bool Exchange::HasStepBoundToPlacement() const {
  return std::ranges::any_of(sources_,
                             [](const auto& entry) { return entry.second.IsBoundToPlacement(); });
}

void Exchange::Poll(bool is_serving) {
  worker_bridge_.Poll(now_);
  source_deadline_ = kNever;
  if (!is_serving) return;
  for (auto& [key, source] : sources_) {
    if (!source.HasAttempt()) {
      // The root decides a group's steps in order only if it learns of them in order.
      for (auto& entry : sources_) entry.second.SendDelayedReport(now_);
      source.BeginAttempt(*planner_, OpenRelay(transport_.OpenStream(source.GetTag())), members_,
                          backup_holders_, was_last_step_guided_, now_);
    }
    source_deadline_ = std::min(source_deadline_, source.Poll(now_));
  }
}

Time Exchange::GetNextDeadline() const {
  return std::min(source_deadline_, worker_bridge_.GetNextDeadline());
}

StepProgress Exchange::GetProgress() const {
  std::optional<StepProgress> first;
  for (const auto& [key, source] : sources_) {
    const StepProgress progress = source.GetProgress(now_);
    if (!first || progress.remaining_time < first->remaining_time) first = progress;
  }
  return first.value_or(StepProgress{});
}

std::size_t Exchange::GetOpenTokenCount() const {
  std::size_t count = 0;
  for (const Relay& relay : relays_) count += relay.GetOpenTokenCount();
  return count;
}

void Exchange::RunExperts(const ExpertWork& work) {
  if (config_.expert_mode == ExpertMode::kClient) {
    const Source* source = work.tag.is_two_call != 0 ? FindSource(work.tag.GetKey()) : nullptr;
    if (source == nullptr) {
      worker_bridge_.RequestFromWorker(work, now_);
    } else {
      worker_bridge_.RequestFromRank(work, source->HasPassedBarrier() ? 0 : source->GetClient());
    }
    return;
  }
  thread_local Bytes terms;
  terms.resize(std::max(terms.size(), work.slots.size() * config_.GetResultRowBytes()));
  std::uint8_t* term = terms.data();
  for (const SlotAssignment& slot : work.slots) {
    RunBuiltinExpert(work.tag.layer, slot.expert, config_.dispatch_dtype, work.row.data(),
                     config_.hidden_size, term);
    ComputeTerm(slot.weight, term, config_.hidden_size, term);
    term += config_.GetResultRowBytes();
  }
  AddTerms(work.tag, work.handle, work.GetSlotMask(), {terms.data(), term});
}

void Exchange::HandleTokenComplete(const CallId& key, std::uint32_t token_index,
                                   SlotMask refused_slots, std::span<const PartialSumView> sums) {
  sources_.at(key).HandleTokenComplete(token_index, refused_slots, sums);
}

void Exchange::HandleTokenDelivered(const CallId& key) { sources_.at(key).HandleTokenDelivered(); }

Source* Exchange::FindSource(const CallId& key) {
  const auto found = sources_.find(key);
  return found == sources_.end() ? nullptr : &found->second;
}

Relay& Exchange::OpenRelay(StepStream& stream) {
  for (Relay& relay : relays_) {
    if (&relay.GetStream() == &stream) return relay;
  }
  RelayListener& listener = *this;
  return relays_.emplace_back(config_, transport_, stream, listener);
}

void Exchange::AddTerms(const StepTag& tag, std::uint32_t handle, SlotMask slots, ByteView terms) {
  OpenRelay(transport_.OpenStream(tag)).AddTerms(handle, slots, terms);
}

}  // namespace hulmesh
