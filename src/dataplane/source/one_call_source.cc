#include "dataplane/source/one_call_source.h"

#include "dataplane/relay/route_codec.h"

namespace hulmesh {

MachineSet OneCallSource::FindLoadingHosts() const {
  MachineSet hosts;
  if (!IsRunning()) return hosts;
  for (const auto& [token_index, failed] : failed_hosts_) {
    for (const UnavailableSlots& answer : failed.answers) {
      if (IsTemporary(answer)) hosts.Insert(answer.host);
    }
  }
  return hosts;
}

MachineSet OneCallSource::FindAwaitedHosts() const {
  MachineSet hosts;
  if (HasEnded()) return hosts;
  for (std::size_t index = 0; index < slot_hosts_.size(); ++index) {
    if (slot_hosts_[index] != kNoMachine && !IsFinished(index / GetContext().config.top_k))
      hosts.Insert(slot_hosts_[index]);
  }
  return hosts;
}

void OneCallSource::HandleTokenComplete(std::uint32_t handle,
                                        std::span<const UnavailableSlots> unavailable,
                                        std::span<const PartialSumView> sums) {
  const bool is_awaited = GetAttempts().IsAwaited(handle);
  const Attempt attempt = RemoveAttempt(handle);
  const std::uint32_t token_index = attempt.route.token_index;
  if (IsFinished(token_index)) return;
  if (unavailable.empty()) return CompleteToken(token_index, 0, sums, GetBackupPaths(attempt));
  if (!is_awaited) return;
  if (IsOfThisEpoch(attempt)) {
    for (const UnavailableSlots& answer : unavailable) {
      if (!IsDrop(answer.reason)) failed_hosts_[token_index].answers.push_back(answer);
    }
  }
  if (std::ranges::any_of(unavailable, IsDrop, &UnavailableSlots::reason))
    return HandleDroppedAttempt(attempt);
  ScheduleResend(token_index);
}

void OneCallSource::EndEpoch() {
  Source::EndEpoch();
  failed_hosts_.clear();
}

void OneCallSource::CompleteToken(std::uint32_t token_index, SlotMask refused_slots,
                                  std::span<const PartialSumView> sums,
                                  const BackupPaths& backup_paths) {
  if (!failed_hosts_.empty()) failed_hosts_.erase(token_index);
  FinishToken(token_index, refused_slots, sums, backup_paths);
}

void OneCallSource::RouteHedge(std::uint32_t token_index, TokenRoute& route) {
  RouteToken(MakeRetryRequest(token_index), route);
}

void OneCallSource::RouteToken(BatchRequest request, TokenRoute& route) const {
  const ShardContext& context = GetContext();
  request.avoided_hosts = context.snapshot->FindAvoidedHosts(GetTag().model_hash) |
                          context.snapshot->links->suspects |
                          context.snapshot->links->unresponsive_workers;
  context.router.RouteToken(request, route);
}

void OneCallSource::ConstrainRound(std::span<const std::uint32_t> token_indexes,
                                   BatchRequest& request) {
  const ShardContext& context = GetContext();
  request.avoided_hosts = context.snapshot->FindAvoidedHosts(GetTag().model_hash);
  pinned_hosts_ = context.balancer.PinSlots(request, context.snapshot->members, GetTag().index);
  if (!slot_hosts_.empty()) {
    PinEarlierHosts(token_indexes, request, pinned_hosts_);
  } else if (context.config.expert_mode == ExpertMode::kClient ||
             context.config.expert_row_time > Duration{}) {
    slot_hosts_.assign(std::size_t{GetTokenCount()} * context.config.top_k, kNoMachine);
  }
  request.pinned_hosts = pinned_hosts_;
}

void OneCallSource::PinEarlierHosts(std::span<const std::uint32_t> token_indexes,
                                    const BatchRequest& request,
                                    std::vector<MachineId>& pinned_hosts) const {
  const ShardContext& context = GetContext();
  const std::size_t top_k = context.config.top_k;
  const ForwardingSnapshot& snapshot = *context.snapshot;
  const MachineSet usable_hosts =
      snapshot.members - snapshot.FindAvoidedHosts(GetTag().model_hash) - snapshot.links->suspects -
      snapshot.links->unresponsive_workers - snapshot.drained_machines;
  for (std::size_t index = 0; index < request.expert_ids.size(); ++index) {
    const MachineId host = slot_hosts_[token_indexes[index / top_k] * top_k + index % top_k];
    if (!usable_hosts.Contains(host)) continue;
    const std::span<const MachineId> hosts =
        request.placement->GetHosts(request.layer, request.expert_ids[index]);
    if (hosts.size() < 2 || !std::ranges::binary_search(hosts, host)) continue;
    pinned_hosts.resize(request.expert_ids.size(), kNoMachine);
    pinned_hosts[index] = host;
  }
}

void OneCallSource::HandleRoutedToken(std::uint32_t token_index, TokenRoute& route) {
  if (route.refused_slots != 0) {
    CompleteToken(token_index, route.refused_slots | FindUnservedSlots(token_index), {},
                  route.backup_paths);
    return;
  }
  const ShardContext& context = GetContext();
  if (!slot_hosts_.empty()) {
    FindSlotHosts(context.config.topology, context.machine, route.nodes,
                  &slot_hosts_[std::size_t{token_index} * context.config.top_k]);
  }
  SendAttempt(token_index, route);
}

void OneCallSource::RetryToken(std::uint32_t token_index) {
  ShardContext& context = GetContext();
  FailedHosts& failed = failed_hosts_[token_index];
  const bool has_waited = std::exchange(failed.has_waited, false);
  if (has_waited) {
    std::erase_if(failed.answers, [](const UnavailableSlots& answer) {
      return answer.reason == UnavailableReason::kStarting ||
             answer.reason == UnavailableReason::kNoWorker;
    });
  }
  std::vector<MachineSet> excluded_hosts(context.config.top_k);
  SlotMask temporary_slots = 0;
  for (const UnavailableSlots& answer : failed.answers) {
    if (IsTemporary(answer)) temporary_slots |= answer.slots;
    for (SlotMask slots = answer.slots; slots != 0; slots &= slots - 1) {
      excluded_hosts[std::countr_zero(slots)].Insert(answer.host);
    }
  }
  BatchRequest request = MakeRetryRequest(token_index);
  request.excluded_hosts = excluded_hosts;
  std::vector<MachineId> pinned_hosts;
  if (failed.answers.empty() && !has_waited && !slot_hosts_.empty())
    PinEarlierHosts({&token_index, 1}, request, pinned_hosts);
  request.pinned_hosts = pinned_hosts;
  TokenRoute route;
  RouteToken(request, route);

  const SlotMask final_slots = route.refused_slots & ~temporary_slots;
  if (route.refused_slots != 0 && final_slots == 0) {
    failed.has_waited = true;
    return ScheduleRetry(token_index, failed.retry_delay);
  }
  for (const UnavailableSlots& answer : failed.answers) {
    const bool has_other_model = answer.reason == UnavailableReason::kOtherModel ||
                                 answer.reason == UnavailableReason::kOwnerChanged;
    if (!has_other_model ||
        (answer.slots & final_slots & ~FindSlotsOfOwnModel(token_index, failed)) == 0)
      continue;
    Fail(answer);
    return;
  }
  route.refused_slots = final_slots;
  HandleRoutedToken(token_index, route);
}

bool OneCallSource::IsTemporary(const UnavailableSlots& answer) const {
  return answer.reason == UnavailableReason::kStarting ||
         (answer.reason == UnavailableReason::kNoWorker && GetContext().now < GetWorkerDeadline());
}

SlotMask OneCallSource::FindSlotsOfOwnModel(std::uint32_t token_index,
                                            const FailedHosts& failed) const {
  const ForwardingSnapshot& snapshot = *GetContext().snapshot;
  const JobSnapshot* job = snapshot.FindJob(GetTag().job);
  if (job == nullptr || !job->has_own_model) return 0;
  // This machine's log may not have their change of the model yet.
  MachineSet other_hosts;
  for (const UnavailableSlots& answer : failed.answers) {
    if (answer.reason == UnavailableReason::kOtherModel) other_hosts.Insert(answer.host);
  }
  const auto has_model = [&](MachineId host) {
    return !other_hosts.Contains(host) && host < snapshot.worker_model_hashes.size() &&
           snapshot.worker_model_hashes[host] == GetTag().model_hash;
  };
  const Placement& placement = *snapshot.placement->current;
  const std::span<const ExpertId> expert_ids = GetExpertIds(token_index);
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < expert_ids.size(); ++slot) {
    if (expert_ids[slot] != kNoExpert &&
        std::ranges::any_of(placement.GetHosts(GetTag().layer, expert_ids[slot]), has_model)) {
      slots |= 1U << slot;
    }
  }
  return slots;
}

SlotMask OneCallSource::FindUnservedSlots(std::uint32_t token_index) const {
  const ShardContext& context = GetContext();
  if (context.now < GetWorkerDeadline()) return 0;
  const Placement& placement = *context.snapshot->placement->current;
  const HostSnapshot& hosts = *context.snapshot->hosts;
  const std::span<const ExpertId> expert_ids = GetExpertIds(token_index);
  const auto is_unavailable = [&](MachineId host) {
    return (hosts.avoided_hosts.Contains(host) && !hosts.busy_hosts.Contains(host)) ||
           !context.snapshot->members.Contains(host);
  };
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < expert_ids.size(); ++slot) {
    if (expert_ids[slot] != kNoExpert &&
        std::ranges::all_of(placement.GetHosts(GetTag().layer, expert_ids[slot]), is_unavailable)) {
      slots |= 1U << slot;
    }
  }
  return slots;
}

}  // namespace hulmesh
