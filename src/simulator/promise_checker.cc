#include "simulator/promise_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/outcome_history.h"
#include "storage/file_block.h"

namespace hulmesh {
namespace {

MachineSet GetHolders(const RankResult& result) {
  MachineSet holders(std::span(&result.rank, 1));
  for (const MachineId holder : result.backup_holders) {
    if (holder != kNoMachine) holders.Insert(holder);
  }
  return holders;
}

}  // namespace

PromiseChecker::PromiseChecker(SimulatedCluster& cluster)
    : cluster_(cluster), config_(cluster.GetConfig()) {
  placements_.emplace(0, config_.MakePlacement());
  cluster_.on_client_message = std::bind_front(&PromiseChecker::HandleClientMessage, this);
}

void PromiseChecker::HandleClientMessage(const ClientSocket& socket,
                                         const ClientMessageView& message, Epoch epoch) {
  if (message.type == DispatchComplete::kType) {
    const CallId key{socket.group, Decode<DispatchComplete>(message.body).sequence};
    steps_.at(key).barrier_epochs.insert(epoch);
  } else if (message.type == ExpertRequest::kType) {
    const auto request = Decode<ExpertRequest>(message.body);
    for (const SlotAssignment& slot : request.slots) {
      const MachineSet hosts(GetPlacement(epoch).GetHosts(request.layer, slot.expert));
      if (hosts.Contains(socket.machine)) continue;
      // A client may have freed the weights. An Error would count as a failure of the node.
      cluster_.GetScheduler().ScheduleAfter({}, [=, machine = socket.machine] {
        throw Error(
            fmt::format("P1: machine={} must run expert={} that it does not host in epoch={}",
                        machine, slot.expert, epoch));
      });
    }
  }
}

const Outcome* PromiseChecker::FindOutcome(const CallId& key) const {
  const auto found = step_ids_.find(key);
  return found == step_ids_.end() ? nullptr : &outcomes_[found->second];
}

void PromiseChecker::RecordEpoch(const EpochAnnouncement& announcement) {
  const EpochRecord& record = announcement.record;
  cluster_.GetScheduler().Trace("etcd records epoch={} root={} members={}", record.epoch,
                                record.root, record.GetMembers().ToString());
  Require<Error>(record.epoch == epochs_.size() + 1 && record.base_step_count == outcomes_.size(),
                 "P2: epoch={} with base_step_count={} follows {} epochs and {} steps",
                 record.epoch, record.base_step_count, epochs_.size(), outcomes_.size());
  epochs_.push_back(record);
  if (!announcement.placement) return;
  placements_.try_emplace(record.placement_version, *announcement.placement,
                          config_.GetMachineCount(), config_.expert_count, config_.layer_count);
}

void PromiseChecker::RecordOutcome(const Outcome& outcome, const MachineSet& unreliable_hosts) {
  cluster_.GetScheduler().Trace("etcd records step={} group={} sequence={} with {} ranks: {}",
                                outcome.step, outcome.key.group, outcome.key.sequence,
                                outcome.results.size(),
                                outcome.is_committed ? "committed" : outcome.failure_reason);
  Require<Error>(outcome.step == outcomes_.size() && outcome.epoch == epochs_.size(),
                 "P2: step={} in epoch={} follows {} steps and {} epochs", outcome.step,
                 outcome.epoch, outcomes_.size(), epochs_.size());
  const auto [entry, is_new] = step_ids_.emplace(outcome.key, outcome.step);
  Require<Error>(is_new, "P2: one call has two outcomes: group={} sequence={} is step {} and {}",
                 outcome.key.group, outcome.key.sequence, entry->second, outcome.step);
  if (outcome.is_committed) {
    CheckCommit(outcome);
    last_committed_sequences_[outcome.key.group] = outcome.key.sequence;
  }
  outcomes_.push_back(outcome);
  unreliable_hosts_.push_back(unreliable_hosts);
}

void PromiseChecker::CheckCommit(const Outcome& outcome) const {
  const auto last = last_committed_sequences_.find(outcome.key.group);
  Require<Error>(last == last_committed_sequences_.end() || last->second < outcome.key.sequence,
                 "P2: calls commit out of order: step={} has sequence={}", outcome.step,
                 outcome.key.sequence);
  const StepInputs& step = steps_.at(outcome.key);
  const MachineSet members = epochs_.back().GetMembers();
  MachineSet ranks;
  for (const RankResult& result : outcome.results) {
    ranks.Insert(result.rank);
    const auto input = step.inputs.find(result.rank);
    Require<Error>(
        input != step.inputs.end() && !input->second.is_absent &&
            input->second.submit.rejection.empty() && input->second.submit.layer == outcome.layer &&
            input->second.submit.token_count == result.token_count,
        "P1: a commit does not match the submission: step={} rank={}", outcome.step, result.rank);
    if (result.token_count == 0) continue;
    const MachineSet holders = GetHolders(result);
    Require<Error>(holders.IsSubsetOf(members) &&
                       holders.GetCount() == std::min(config_.copy_count, members.GetCount()),
                   "P4: a commit has too few copies: step={} rank={} holders={}", outcome.step,
                   result.rank, holders.ToString());
  }
  MachineSet required_ranks = step.world & members;
  // A process that was not a member when the barrier passed withdraws from the step.
  for (const Epoch epoch : step.barrier_epochs) {
    for (const MachineId rank : required_ranks.ToVector()) {
      if (epochs_[epoch - 1].machines[rank].incarnation !=
          epochs_.back().machines[rank].incarnation) {
        required_ranks.Erase(rank);
      }
    }
  }
  Require<Error>(required_ranks.IsSubsetOf(ranks) && ranks.IsSubsetOf(step.world & members),
                 "P1: a commit omits a live rank: step={} has ranks={}, expected {}", outcome.step,
                 ranks.ToString(), required_ranks.ToString());
}

MachineSet PromiseChecker::FindPossibleHosts(const Outcome& outcome) const {
  MachineSet hosts;
  for (Epoch epoch = steps_.at(outcome.key).first_epoch; epoch <= outcome.epoch; ++epoch) {
    if (&GetPlacement(epoch) != &GetPlacement(outcome.epoch)) {
      return MachineSet::MakeFull(config_.GetMachineCount());
    }
    hosts = hosts | epochs_[epoch - 1].GetMembers();
  }
  return hosts;
}

SlotMask PromiseChecker::FindRefusableSlots(const Outcome& outcome, Epoch epoch,
                                            std::span<const ExpertId> token) const {
  const StepInputs& step = steps_.at(outcome.key);
  const auto get_hosts = [&](ExpertId expert) {
    return expert == kNoExpert ? MachineSet()
                               : MachineSet(GetPlacement(epoch).GetHosts(outcome.layer, expert));
  };
  // A machine without its experts' client refuses a token although another replica might serve it.
  MachineSet refusing_hosts = unreliable_hosts_[outcome.step];
  if (!step.barrier_epochs.empty() && *step.barrier_epochs.begin() < epoch) {
    // A slot that moves to a replica after the barrier is refused with the token's other slots
    // there.
    const Epoch barrier_epoch = *step.barrier_epochs.begin();
    MachineSet departed_hosts;
    for (Epoch later = barrier_epoch + 1; later <= epoch; ++later) {
      departed_hosts = departed_hosts |
                       (epochs_[barrier_epoch - 1].GetMembers() - epochs_[later - 1].GetMembers());
    }
    for (const ExpertId expert : token) {
      const MachineSet hosts = get_hosts(expert);
      if (!(hosts & departed_hosts).IsEmpty()) refusing_hosts = refusing_hosts | hosts;
    }
  }
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < token.size(); ++slot) {
    const MachineSet live_hosts = get_hosts(token[slot]) & epochs_[epoch - 1].GetMembers();
    if (token[slot] != kNoExpert &&
        (live_hosts.IsEmpty() || !(live_hosts & refusing_hosts).IsEmpty())) {
      slots |= SlotMask{1} << slot;
    }
  }
  return slots;
}

// A token is finished in one epoch, which must explain all of its refused slots.
void PromiseChecker::CheckRefusals(const Outcome& outcome, const RankExchange& exchange) const {
  for (std::size_t token = 0; token < exchange.refused_slots.size(); ++token) {
    const SlotMask refused_slots = exchange.refused_slots[token];
    const auto experts = exchange.expert_ids.subspan(token * config_.top_k, config_.top_k);
    bool is_explained = refused_slots == 0;
    for (Epoch epoch = steps_.at(outcome.key).first_epoch; !is_explained && epoch <= outcome.epoch;
         ++epoch) {
      is_explained = (refused_slots & ~FindRefusableSlots(outcome, epoch, experts)) == 0;
    }
    Require<Error>(
        is_explained,
        "P3: needless refusal: step={} rank={} token={} experts=[{}] refused_slots={:#b}",
        outcome.step, exchange.rank, token, fmt::join(experts, ", "), refused_slots);
  }
}

void PromiseChecker::CheckStoredCopies(const Outcome& outcome) const {
  if (outcome.results.empty()) return;
  const RankResult& result = outcome.results[MixBits(outcome.step) % outcome.results.size()];
  if (result.token_count == 0) return;
  for (const MachineId holder : (GetHolders(result) - corrupt_disks_).ToVector()) {
    // A machine that has crashed since its confirmation may have lost its disk.
    const SimulatedProcess* process = cluster_.FindProcess(holder);
    if (process == nullptr || !process->GetNode().GetStatus().is_serving) continue;
    Disk& disk = cluster_.GetDisk(holder);
    const bool has_copy = std::ranges::any_of(disk.ListFiles(), [&](const std::string& name) {
      if (!name.starts_with(Segment::kFilePrefix)) return false;
      const std::optional<Bytes> header = ReadBlock(disk, name, 0);
      if (!header || Decode<SegmentHeader>(*header).id.key != outcome.key) return false;
      const auto segment = Segment::Recover(disk, name, config_.GetResultRowBytes(), false);
      return segment && segment->Matches(result);
    });
    Require<Error>(has_copy,
                   "P4: a step commits before its copy is stored: step={} rank={} holder={}",
                   outcome.step, result.rank, holder);
  }
}

void PromiseChecker::RecordNotice(const Outcome& outcome) {
  Require<Error>(outcome.step < outcomes_.size() && outcomes_[outcome.step] == outcome,
                 "P2: a client got an outcome that etcd has not recorded: step={}", outcome.step);
  announced_step_count_ = std::max(announced_step_count_, outcome.step + 1);
}

void PromiseChecker::CheckExpiredCall(const CallId& key) const {
  const bool has_left_history = std::ranges::any_of(outcomes_, [&](const Outcome& outcome) {
    return outcome.step + OutcomeHistory::kLength < outcomes_.size() &&
           outcome.key.group == key.group && outcome.key.sequence >= key.sequence;
  });
  Require<Error>(has_left_history, "P2: a call expires too early: group={} sequence={}", key.group,
                 key.sequence);
}

bool PromiseChecker::MustBeRetained(ResultId id) const {
  if (released_steps_.contains(id.step)) return false;
  const RankResult* result = outcomes_[id.step].FindResult(id.rank);
  if (result == nullptr) return false;
  if (result->token_count > 0 && !received_results_.contains(id)) return true;
  return std::count_if(outcomes_.begin() + static_cast<std::ptrdiff_t>(id.step) + 1,
                       outcomes_.end(), [](const Outcome& outcome) {
                         return outcome.is_committed;
                       }) < config_.retained_step_count;
}

void PromiseChecker::CheckOutput(ResultId id, const ReceivedRows& output) {
  const Outcome& outcome = outcomes_.at(id.step);
  const RankResult* result = outcome.FindResult(id.rank);
  Require<Error>(result != nullptr && output.Matches(*result),
                 "P1: rows do not match their outcome: step={} rank={}", id.step, id.rank);
  if (!verified_results_.insert(id).second) return;
  const RankExchange exchange =
      output.MakeExchange(id.rank, steps_.at(outcome.key).inputs.at(id.rank));
  const CheckResult check = CheckRankResults(config_, GetPlacement(outcome.epoch),
                                             {.possible = FindPossibleHosts(outcome)}, exchange,
                                             MakeBuiltinOracle(config_));
  Require<Error>(check.counts.mismatch_count == 0, "P1: wrong result: step={}, {}", id.step,
                 check.first_error);
  CheckRefusals(outcome, exchange);
  Require<Error>(check.counts.refused_count == result->refused_count,
                 "P3: step={} rank={} has {} refusals, but its outcome has {}", id.step, id.rank,
                 check.counts.refused_count, result->refused_count);
  result_counts_ += check.counts;
}

void PromiseChecker::CheckFetch(ResultId id, const FetchReply& reply, const ReceivedRows& output,
                                std::uint64_t announced_step_count, bool allows_loss) {
  const auto require_status = [&](bool is_valid) {
    Require<Error>(is_valid, "P4: fetch has the wrong status={}: step={} rank={}",
                   static_cast<int>(reply.status), id.step, id.rank);
  };
  if (reply.status == FetchStatus::kUndecided) {
    require_status(id.step >= announced_step_count);
    return;
  }
  require_status(id.step < outcomes_.size());
  const Outcome& outcome = outcomes_[id.step];
  const RankResult* result = outcome.FindResult(id.rank);
  switch (reply.status) {
    case FetchStatus::kOk:
      CheckOutput(id, output);
      return require_status(reply.digest == result->digest);
    case FetchStatus::kStepFailed:
      return require_status(!outcome.is_committed);
    case FetchStatus::kRankMissing:
      return require_status(outcome.is_committed && result == nullptr);
    case FetchStatus::kExpired:
      return require_status(result != nullptr && !MustBeRetained(id));
    default:
      return require_status(
          result != nullptr && result->token_count > 0 &&
          (allows_loss || !MustBeRetained(id) || GetHolders(*result).IsSubsetOf(corrupt_disks_)));
  }
}

}  // namespace hulmesh
