#include "storage/replication/non_member_surveyor.h"

#include <map>
#include <utility>

#include "storage/replication/sole_holders.h"

namespace hulmesh {

void NonMemberSurveyor::StartSurvey(std::function<void()> handle_end) {
  survey_.handle_end = std::move(handle_end);
  MachineSet machines;
  for (int machine = 0; machine < config_.GetMachineCount(); ++machine) {
    if (!peers_.IsMember(machine) && peers_.GetTracker(machine) == peers_.GetMachine()) {
      machines.Insert(machine);
    }
  }
  if (machines.IsEmpty()) return;
  machines =
      FindHoldersOfUntrackedResults(registry_, machines & ComputeSoleHolders(config_, registry_));
  for (const MachineId machine : machines.ToVector()) survey_.queued_pages.push_back({machine});
}

void NonMemberSurveyor::Poll(Time now) {
  if (now >= survey_.retry_time) {
    survey_.retry_time = kNever;
    survey_.queued_pages.swap(survey_.failed_pages);
  }
  for (; !survey_.queued_pages.empty() && peers_.HasDirectCapacity();
       survey_.queued_pages.pop_front()) {
    const Page page = survey_.queued_pages.front();
    ++survey_.pending_count;
    peers_.SendDirectQuery(page.machine, DirectListQuery{page.first_copy},
                           std::bind_front(&NonMemberSurveyor::HandlePage, this, page));
  }
  if (!survey_.IsIdle()) return;
  if (survey_.handle_end) std::exchange(survey_.handle_end, nullptr)();
  if (!survey_.failed_pages.empty() && survey_.retry_time == kNever) {
    survey_.retry_time = now + ComputeSearchInterval(survey_.failed_pages.size());
  }
}

Time NonMemberSurveyor::GetNextDeadline() const {
  if (!survey_.IsIdle()) {
    return !survey_.queued_pages.empty() && peers_.HasDirectCapacity() ? Time{} : kNever;
  }
  const bool needs_timer = !survey_.failed_pages.empty() && survey_.retry_time == kNever;
  return survey_.handle_end || needs_timer ? Time{} : survey_.retry_time;
}

void NonMemberSurveyor::HandlePage(Page page, const std::optional<DirectListQuery::Reply>& reply) {
  --survey_.pending_count;
  if (!reply) return survey_.failed_pages.push_back(page);
  std::map<MachineId, std::vector<CopyDescription>> copies_by_rank;
  for (const auto& [number, seal, step] : reply->records) {
    if (!step) {
      IdentifyCopy(seal);
    } else if (*step < registry_.decided_step_count) {
      copies_by_rank[seal.rank].push_back({{*step, seal.rank}, seal.call.job});
    }
  }
  for (auto& [rank, copies] : copies_by_rank) SendInventory(rank, std::move(copies));
  if (reply->records.size() == DirectListQuery::kMaxRecordCount) {
    survey_.queued_pages.push_back({page.machine, reply->records.back().copy + 1});
  }
}

// An undecided call can commit only with the seals of this epoch or a later one.
void NonMemberSurveyor::IdentifyCopy(const Seal& seal) {
  if (!registry_.jobs.IsDecided(seal.call)) return;
  ++survey_.pending_count;
  outcome_finder_.FindOutcome(
      seal.call, [this, seal, epoch = peers_.GetEpoch()](const Outcome* outcome) {
        if (epoch != peers_.GetEpoch()) return;
        --survey_.pending_count;
        if (outcome == nullptr || !outcome->Includes(seal.rank, seal.epoch)) return;
        SendInventory(seal.rank, {{{outcome->step, seal.rank}, seal.call.job}});
      });
}

void NonMemberSurveyor::SendInventory(MachineId rank, std::vector<CopyDescription> copies) {
  ++survey_.pending_count;
  peers_.SendRequest(peers_.GetTracker(rank), Inventory{{rank}, std::move(copies), true},
                     [this](EmptyReply) { --survey_.pending_count; });
}

}  // namespace hulmesh
