#include "dataplane/source/two_call_source.h"

#include "dataplane/relay/route_codec.h"

namespace hulmesh {
namespace {

// The wait for a host that reads the next entries of the log, or loads its experts, doubles between
// these.
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);

}  // namespace

shard_event::SourceProgress TwoCallSource::DescribeProgress() const {
  shard_event::SourceProgress progress = Source::DescribeProgress();
  progress.is_delivered = IsRunning() && AreTokensRouted() && undelivered_count_ == 0;
  progress.job_version = job_version_.value_or(0);
  progress.has_missed_barrier = has_missed_barrier_;
  return progress;
}

MachineSet TwoCallSource::FindLoadingHosts() const {
  MachineSet hosts;
  for (const auto& [token_index, rejected] : rejected_tokens_) {
    const Stage stage = tokens_[token_index].stage;
    if (stage == Stage::kScheduled || stage == Stage::kSent) hosts = hosts | rejected.awaited_hosts;
  }
  return hosts;
}

void TwoCallSource::HandleBarrier() {
  if (std::exchange(has_passed_barrier_, true) || !IsRunning()) return;
  for (std::uint32_t token_index = 0; token_index < tokens_.size(); ++token_index) {
    const SlotMask slots = tokens_[token_index].unavailable_slots;
    if (slots != 0) CompleteToken(token_index, slots, {});
  }
}

void TwoCallSource::HandleSnapshotChanged() {
  if (!IsRunning() || !UpdateLostHosts() || has_passed_barrier_) return;
  MarkChanged();
  for (std::uint32_t token_index = 0; token_index < tokens_.size(); ++token_index) {
    const Stage stage = tokens_[token_index].stage;
    if ((stage == Stage::kSent || stage == Stage::kDelivered) && UsesLostHost(token_index)) {
      ScheduleResend(token_index, {});
    }
  }
}

void TwoCallSource::HandleTokenComplete(std::uint32_t handle,
                                        std::span<const UnavailableSlots> unavailable,
                                        std::span<const PartialSumView> sums) {
  Token* token = FindToken(handle);
  if (token == nullptr) return;
  for (const UnavailableSlots& answer : unavailable) token->unavailable_slots |= answer.slots;
  if (unavailable.empty() || has_passed_barrier_) {
    CompleteToken(attempt_tokens_[handle], token->unavailable_slots, sums);
  }
}

void TwoCallSource::HandleTokenDelivered(std::uint32_t handle, const Delivery& delivery) {
  --tokens_[attempt_tokens_[handle]].undelivered_count;
  Token* token = FindToken(handle);
  if (token == nullptr) return;
  if (has_passed_barrier_) return SetStage(*token, Stage::kDelivered);
  if (delivery.late_slots != 0 && !was_delivered_) {
    // The token stays unfinished, since its experts have not failed.
    has_missed_barrier_ = true;
    return MarkChanged();
  }
  const std::uint32_t token_index = attempt_tokens_[handle];
  const std::span<MachineId> hosts = GetSlotHosts(token_index);
  bool is_accepted = true;
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    if (hosts[slot] == kNoMachine || ((delivery.accepted_slots >> slot) & 1U) != 0) continue;
    // The host may yet accept the slot of that attempt.
    if (token->has_older_attempt) return ScheduleResend(token_index, kMinRetryDelay);
    rejected_tokens_[token_index].rejections.push_back(
        {slot, std::exchange(hosts[slot], kNoMachine),
         ((delivery.failed_slots >> slot) & 1U) != 0});
    is_accepted = false;
  }
  if (is_accepted) return SetStage(*token, Stage::kDelivered);
  ScheduleResend(token_index, {});
}

void TwoCallSource::EndEpoch() {
  Source::EndEpoch();
  tokens_.clear();
  rejected_tokens_.clear();
  attempt_tokens_.clear();
  undelivered_count_ = 0;
}

void TwoCallSource::ConstrainRound(std::span<const std::uint32_t> token_indexes,
                                   BatchRequest& request) {
  tokens_.resize(GetTokenCount());
  UpdateLostHosts();
  // A slot whose only hosts are avoided is routed to one, and then refused by RetryToken.
  request.avoided_hosts = lost_hosts_;
  if (slot_hosts_.empty()) {
    slot_hosts_.assign(std::size_t{GetTokenCount()} * GetContext().config.top_k, kNoMachine);
    pinned_hosts_ =
        GetContext().balancer.PinSlots(request, GetContext().snapshot->members, GetTag().index);
    request.pinned_hosts = pinned_hosts_;
    return;
  }
  pinned_hosts_.clear();
  for (const std::uint32_t token_index : token_indexes) {
    for (const MachineId host : GetSlotHosts(token_index)) {
      pinned_hosts_.push_back(!has_passed_barrier_ && lost_hosts_.Contains(host) ? kNoMachine
                                                                                 : host);
    }
  }
  request.pinned_hosts = pinned_hosts_;
}

void TwoCallSource::HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) {
  const ShardContext& context = GetContext();
  Token& token = tokens_[token_index];
  token.backup_paths = std::move(route.backup_paths);
  const bool is_retry = token.stage == Stage::kScheduled;
  if (route.refused_slots != 0) {
    // The round's router does not know that lost ranks serve nothing, so it may name too few slots.
    if (is_retry) {
      CompleteToken(token_index, route.refused_slots, {});
    } else {
      ScheduleResend(token_index, {});
    }
    return;
  }
  FindSlotHosts(context.config.topology, context.machine, route.nodes,
                GetSlotHosts(token_index).data());
  if (!has_passed_barrier_ && UsesLostHost(token_index)) {
    ScheduleResend(token_index, {});
    return;
  }
  SetStage(token, Stage::kSent);
  token.has_older_attempt = token.undelivered_count++ > 0;
  token.handle = attempt_tokens_.size();
  attempt_tokens_.push_back(token_index);
  SendToken(token.handle, token_index, route.nodes);
}

void TwoCallSource::RetryToken(std::uint32_t token_index) {
  const std::span<MachineId> hosts = GetSlotHosts(token_index);
  std::vector<MachineSet> excluded_hosts(hosts.size());
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    if (!has_passed_barrier_ && lost_hosts_.Contains(hosts[slot])) hosts[slot] = kNoMachine;
    if (hosts[slot] == kNoMachine) excluded_hosts[slot] = lost_hosts_;
  }
  RejectedToken& rejected = rejected_tokens_[token_index];
  SlotMask awaited_slots = 0;
  for (const auto [slot, host, is_final] : rejected.rejections) {
    if (hosts[slot] != kNoMachine) continue;
    excluded_hosts[slot].Insert(host);
    if (!is_final && !lost_hosts_.Contains(host)) awaited_slots |= SlotMask{1} << slot;
  }
  BatchRequest request = MakeRetryRequest(token_index);
  request.pinned_hosts = hosts;
  request.excluded_hosts = excluded_hosts;
  TokenRoute route;
  GetContext().router.RouteToken(request, route);
  if (route.refused_slots != 0 && (route.refused_slots & ~awaited_slots) == 0) {
    rejected.awaited_hosts = {};
    std::erase_if(rejected.rejections, [&](const Rejection& entry) {
      if (!entry.is_final) rejected.awaited_hosts.Insert(entry.host);
      return !entry.is_final;
    });
    rejected.retry_delay = std::clamp(2 * rejected.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    return ScheduleResend(token_index, rejected.retry_delay);
  }
  route.refused_slots &= ~awaited_slots;
  HandleRoutedToken(token_index, route);
}

std::span<MachineId> TwoCallSource::GetSlotHosts(std::uint32_t token_index) {
  const std::size_t top_k = GetContext().config.top_k;
  return std::span(slot_hosts_).subspan(token_index * top_k, top_k);
}

bool TwoCallSource::UpdateLostHosts() {
  const ShardContext& context = GetContext();
  const JobSnapshot* job = context.snapshot->FindJob(GetTag().job);
  if (job == nullptr || std::exchange(job_version_, job->version) == job->version) return false;
  lost_hosts_ = lost_hosts_ | (MachineSet::MakeFull(context.config.GetMachineCount()) -
                               job->GetCallRanks(GetTag().index));
  return true;
}

bool TwoCallSource::UsesLostHost(std::uint32_t token_index) {
  return std::ranges::any_of(GetSlotHosts(token_index),
                             [&](MachineId host) { return lost_hosts_.Contains(host); });
}

TwoCallSource::Token* TwoCallSource::FindToken(std::uint32_t handle) {
  Token& token = tokens_[attempt_tokens_[handle]];
  const bool is_in_flight = token.stage == Stage::kSent || token.stage == Stage::kDelivered;
  return is_in_flight && token.handle == handle ? &token : nullptr;
}

void TwoCallSource::SetStage(Token& token, Stage stage) {
  const auto count_undelivered = [](Stage value) {
    return value == Stage::kScheduled || value == Stage::kSent ? 1U : 0U;
  };
  const std::size_t earlier_count = undelivered_count_;
  undelivered_count_ += count_undelivered(stage);
  undelivered_count_ -= count_undelivered(std::exchange(token.stage, stage));
  if ((earlier_count == 0) == (undelivered_count_ == 0) || !AreTokensRouted()) return;
  was_delivered_ |= undelivered_count_ == 0;
  MarkChanged();
}

void TwoCallSource::ScheduleResend(std::uint32_t token_index, Duration delay) {
  Token& token = tokens_[token_index];
  token.unavailable_slots = 0;
  SetStage(token, Stage::kScheduled);
  ScheduleRetry(token_index, delay);
}

void TwoCallSource::CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                                  std::span<const PartialSumView> sums) {
  Token& token = tokens_[token_index];
  token.unavailable_slots = 0;
  SetStage(token, Stage::kFinished);
  FinishToken(token_index, refused_slots, sums, token.backup_paths);
}

}  // namespace hulmesh
