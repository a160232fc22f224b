#include "dataplane/source/two_call_source.h"

#include "dataplane/relay/route_codec.h"

namespace hulmesh {

shard_event::SourceProgress TwoCallSource::DescribeProgress() const {
  shard_event::SourceProgress progress = Source::DescribeProgress();
  progress.is_delivered = IsDelivered();
  progress.job_version = job_version_.value_or(0);
  progress.has_missed_barrier = has_missed_barrier_;
  return progress;
}

MachineSet TwoCallSource::FindLoadingHosts() const {
  MachineSet hosts;
  for (const auto& [token_index, rejected] : rejected_tokens_) {
    const Stage stage = GetAttempts().GetStage(token_index);
    if (stage == Stage::kScheduled || stage == Stage::kSent) hosts = hosts | rejected.awaited_hosts;
  }
  return hosts;
}

void TwoCallSource::HandleBarrier() {
  if (std::exchange(has_passed_barrier_, true)) return;
  for (std::uint32_t token_index = 0; token_index < tokens_.size() && !HasEnded(); ++token_index) {
    const SlotMask slots = tokens_[token_index].unavailable_slots;
    if (slots == 0 || !GetAttempts().IsInFlight(token_index)) continue;
    FinishToken(token_index, slots, {},
                GetBackupPaths(GetAttempts().GetLatestAttempt(token_index)));
  }
}

void TwoCallSource::HandleSnapshotChanged() {
  if (HasEnded() || !job_version_ || !UpdateLostHosts() || has_passed_barrier_) return;
  MarkChanged();
  const auto uses_lost_host = [&](const Attempt& attempt) {
    return UsesLostHost(attempt.route.token_index);
  };
  for (const std::uint32_t token_index : GetAttempts().ListTokens(uses_lost_host))
    ScheduleResend(token_index);
}

// An attempt has two answers, in any order, and keeps its handle until the source ends.
void TwoCallSource::HandleTokenComplete(std::uint32_t handle,
                                        std::span<const UnavailableSlots> unavailable,
                                        std::span<const PartialSumView> sums) {
  if (!GetAttempts().IsAwaited(handle)) return;
  const Attempt& attempt = GetAttempts().GetAttempt(handle);
  Token& token = tokens_[attempt.route.token_index];
  if (std::ranges::any_of(unavailable, IsDrop, &UnavailableSlots::reason)) {
    token.is_answered |= has_passed_barrier_ &&
                         std::ranges::none_of(unavailable, [](const UnavailableSlots& answer) {
                           return answer.reason == UnavailableReason::kRowDropped;
                         });
    return HandleDroppedAttempt(attempt);
  }
  SlotMask& slots = token.unavailable_slots;
  for (const UnavailableSlots& answer : unavailable) slots |= answer.slots;
  if (unavailable.empty() || has_passed_barrier_)
    FinishToken(attempt.route.token_index, slots, sums, GetBackupPaths(attempt));
}

void TwoCallSource::HandleTokenDelivered(std::uint32_t handle, const Delivery& delivery) {
  const Attempt& attempt = GetAttempts().GetAttempt(handle);
  const std::uint32_t token_index = attempt.route.token_index;
  Token& token = tokens_[token_index];
  if (IsOfThisEpoch(attempt)) --token.undelivered_count;
  if (!GetAttempts().IsAwaited(handle)) return;
  if (delivery.dropped_slots != 0) return HandleDroppedAttempt(attempt);
  if (token.is_answered) return;
  if (has_passed_barrier_) return SetStage(token_index, Stage::kDelivered);
  if (delivery.late_slots != 0 && !was_delivered_) {
    // The token stays unfinished, since its experts have not failed.
    has_missed_barrier_ = true;
    return MarkChanged();
  }
  const std::span<MachineId> hosts = GetSlotHosts(token_index);
  bool is_accepted = true;
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    if (hosts[slot] == kNoMachine || ((delivery.accepted_slots >> slot) & 1U) != 0) continue;
    // The rejection may be due to the attempt's age, or to a placement that has been retired.
    if (!IsOfThisEpoch(attempt)) return ScheduleResend(token_index);
    // The host may yet accept the slot of that attempt. It now rejects those of earlier epochs.
    if (token.has_older_attempt)
      return ScheduleRetry(token_index, rejected_tokens_[token_index].retry_delay);
    rejected_tokens_[token_index].rejections.push_back(
        {slot, std::exchange(hosts[slot], kNoMachine),
         ((delivery.failed_slots >> slot) & 1U) != 0});
    is_accepted = false;
  }
  if (is_accepted) return SetStage(token_index, Stage::kDelivered);
  ScheduleResend(token_index);
}

void TwoCallSource::EndEpoch() {
  Source::EndEpoch();
  for (Token& token : tokens_) token.undelivered_count = 0;
  rejected_tokens_.clear();
}

void TwoCallSource::ConstrainRound(std::span<const std::uint32_t> token_indexes,
                                   BatchRequest& request) {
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
  const bool is_retry = GetAttempts().GetStage(token_index) == Stage::kScheduled;
  if (route.refused_slots != 0) {
    // The round's router does not know that lost ranks serve nothing, so it may name too few slots.
    if (is_retry) {
      FinishToken(token_index, route.refused_slots, {}, route.backup_paths);
    } else {
      ScheduleResend(token_index);
    }
    return;
  }
  FindSlotHosts(context.config.topology, context.machine, route.nodes,
                GetSlotHosts(token_index).data());
  if (!has_passed_barrier_ && UsesLostHost(token_index)) {
    ScheduleResend(token_index);
    return;
  }
  token.unavailable_slots = 0;
  token.has_older_attempt = token.undelivered_count++ > 0;
  SendAttempt(token_index, route);
}

void TwoCallSource::RouteHedge(std::uint32_t token_index, TokenRoute& route) {
  BatchRequest request = MakeRetryRequest(token_index);
  request.pinned_hosts = GetSlotHosts(token_index);
  GetContext().router.RouteToken(request, route);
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
    return ScheduleRetry(token_index, rejected.retry_delay);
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

bool TwoCallSource::IsDelivered() const {
  return IsRunning() && AreTokensRouted() && GetAttempts().GetPendingCount() == 0;
}

void TwoCallSource::HandlePendingChanged() {
  if (!IsRunning() || !AreTokensRouted()) return;
  was_delivered_ |= IsDelivered();
  MarkChanged();
}

}  // namespace hulmesh
