#include "storage/replication/non_member_locator.h"

#include <algorithm>

#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

// A search starts with few requests, since the holders are near the rank. Each response or timeout
// permits several more, so that many silent machines cost few successive timeouts.
constexpr std::size_t kInitialRequestCount = 16;
constexpr std::size_t kRequestsPerResponse = 8;

}  // namespace

MachineSet NonMemberLocator::ListPossibleHolders(StepId step) const {
  MachineSet machines;
  for (const MachineId machine :
       (MachineSet::MakeFull(config_.GetMachineCount()) - peers_.GetMemberSet()).ToVector()) {
    if (registry_.results.WasMemberSince(machine, step)) machines.Insert(machine);
  }
  return machines;
}

std::uint64_t NonMemberLocator::StartSearch(std::span<const ResultId> ids,
                                            const MachineSet& machines, Handler handle_result) {
  Search& search = searches_[++search_id_] = {std::move(handle_result)};
  for (const ResultId id : ids) search.result.locations.push_back({{id}});
  if (machines.IsEmpty()) return search_id_;
  MachineSet unlisted_machines = machines;
  const auto append_machine = [&](MachineId machine) {
    if (unlisted_machines.Contains(machine)) search.machines.push_back(machine);
    unlisted_machines.Erase(machine);
  };
  for (const ResultId id : ids) append_machine(id.rank);
  std::ranges::for_each(ListHolderCandidates(config_, ids.front().rank), append_machine);
  std::ranges::for_each(unlisted_machines.ToVector(), append_machine);
  for (std::size_t index = 0; index < ids.size(); ++index) LookUpCommit(search_id_, index);
  return search_id_;
}

void NonMemberLocator::LookUpCommit(std::uint64_t search_id, std::size_t index) {
  const ResultId id = searches_.at(search_id).result.locations[index].key.id;
  if (id.step < registry_.format1_step_count) return;
  ++searches_.at(search_id).pending_lookup_count;
  outcome_finder_.FindOutcome(id.step, [=, this](const Outcome* outcome) {
    const auto found = searches_.find(search_id);
    if (found == searches_.end()) return;
    --found->second.pending_lookup_count;
    if (outcome == nullptr || !outcome->Includes(id.rank, outcome->epoch)) return;
    found->second.result.locations[index].key.commit = {outcome->call, outcome->epoch};
  });
}

void NonMemberLocator::Poll() {
  std::vector<std::uint64_t> complete_ids;
  for (const auto& [id, search] : searches_) {
    if (search.IsComplete()) complete_ids.push_back(id);
  }
  for (const std::uint64_t id : complete_ids) {
    const auto entry = searches_.extract(id);
    if (!entry.empty()) entry.mapped().handle_result(entry.mapped().result);
  }
  // The search with the fewest requests has priority, so that each gets to ask its likely holders.
  const auto get_priority = [this](const auto& entry) {
    return CanSendQuery(entry.second) ? entry.second.request_count : SIZE_MAX;
  };
  while (!searches_.empty()) {
    auto& [id, search] = *std::ranges::min_element(searches_, {}, get_priority);
    if (!CanSendQuery(search)) break;
    SendQuery(id, search);
  }
}

Time NonMemberLocator::GetNextDeadline() const {
  const bool has_work = std::ranges::any_of(searches_, [&](const auto& entry) {
    return entry.second.IsComplete() || CanSendQuery(entry.second);
  });
  return has_work ? Time{} : kNever;
}

bool NonMemberLocator::CanSendQuery(const Search& search) const {
  return search.pending_lookup_count == 0 && search.request_count < search.machines.size() &&
         search.request_count <
             kInitialRequestCount + kRequestsPerResponse * search.response_count &&
         peers_.HasDirectCapacity();
}

void NonMemberLocator::SendQuery(std::uint64_t search_id, Search& search) {
  DirectLocateQuery query;
  for (const Location& location : search.result.locations) query.keys.push_back(location.key);
  const MachineId machine = search.machines[search.request_count++];
  peers_.SendDirectQuery(machine, query,
                         std::bind_front(&NonMemberLocator::HandleReply, this, search_id, machine));
}

void NonMemberLocator::HandleReply(std::uint64_t search_id, MachineId machine,
                                   const std::optional<DirectLocateQuery::Reply>& reply) {
  const auto found = searches_.find(search_id);
  if (found == searches_.end()) return;
  Search& search = found->second;
  ++search.response_count;
  if (!reply || reply->entries.size() != search.result.locations.size()) return;
  // In a later epoch, the machine may have dropped a surplus copy after a repair.
  bool may_have_copy = reply->latest_epoch > peers_.GetEpoch();
  for (std::size_t index = 0; index < reply->entries.size(); ++index) {
    const DirectLocateQuery::Entry& entry = reply->entries[index];
    Location& location = search.result.locations[index];
    location.is_received |= entry.is_received;
    // A machine converts the files of format version 1 only as a member.
    may_have_copy |= entry.token_count || location.key.id.step < registry_.format1_step_count;
    if (!entry.token_count || location.holder != kNoMachine) continue;
    location.holder = machine;
    location.token_count = *entry.token_count;
    ++search.located_count;
  }
  if (!may_have_copy) search.result.machines_without_copy.Insert(machine);
}

}  // namespace hulmesh
