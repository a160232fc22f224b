#include "control/exchange/expert_loader.h"

#include "base/text.h"
#include "protocol/limits.h"
#include "topology/expert_sets.h"

namespace hulmesh {

bool ExpertLoader::FollowPlacement(const PlacementTable& placements, MachineId machine,
                                   int machine_count) {
  const LogPosition position = placements.GetChangePosition();
  if (std::exchange(change_position_, position) == position) return false;
  is_initial_placement_ = placements.IsInitial();
  PlacementRows required_experts = placements.GetRequiredExperts(machine);
  const VersionedPlacement* prepared = placements.FindPrepared();
  const std::optional<PlacementVersion> previous_version = std::exchange(
      prepared_version_, prepared != nullptr ? std::optional(prepared->version) : std::nullopt);
  const bool is_new_preparation = prepared != nullptr && previous_version != prepared_version_;
  has_abandoned_load_ |= requested_experts_ && previous_version != prepared_version_ &&
                         previous_version > placements.GetCurrent().version;
  prepared_experts_.clear();
  if (prepared != nullptr) {
    prepared_experts_ = ListHostedExperts({{prepared->placement.get()}}, machine, machine_count);
  }
  current_experts_ =
      ListHostedExperts({{placements.GetCurrent().placement.get()}}, machine, machine_count);
  gains_experts_ = prepared != nullptr && !IncludesExperts(current_experts_, prepared_experts_);
  const bool drops_experts = !IncludesExperts(required_experts, *confirmed_experts_);
  SetConfirmedExperts(
      CombineExperts(*confirmed_experts_, required_experts, std::ranges::set_intersection));
  // The worker may reject any new placement. A failed load is repeated for each change.
  if (required_experts == required_experts_ && !is_new_preparation && error_.empty()) return false;
  required_experts_ = std::move(required_experts);
  RepeatRequest();
  if (requested_experts_)
    requested_experts_ =
        CombineExperts(*requested_experts_, required_experts_, std::ranges::set_intersection);
  is_loaded_ = !is_new_preparation && IncludesExperts(*confirmed_experts_, required_experts_);
  return drops_experts;
}

void ExpertLoader::RepeatRequest() {
  needs_request_ = true;
  error_.clear();
}

void ExpertLoader::SetConfirmedExperts(PlacementRows experts) {
  confirmed_experts_ = std::make_shared<PlacementRows>(std::move(experts));
  holds_current_experts_ =
      has_loaded_once_ && IncludesExperts(*confirmed_experts_, current_experts_);
}

LoadExperts ExpertLoader::TakeRequest() {
  needs_request_ = false;
  requested_experts_ = required_experts_;
  return LoadExperts{++request_id_, is_initial_placement_, required_experts_, prepared_experts_,
                     SubtractExperts(required_experts_, current_experts_)};
}

void ExpertLoader::HandleReply(const ExpertsLoaded& reply) {
  if (!requested_experts_ || reply.request_id != request_id_) return;
  if (reply.error.empty()) {
    has_loaded_once_ = true;
    error_.clear();
    SetConfirmedExperts(std::move(*requested_experts_));
    is_loaded_ |= !needs_request_;
  } else if (!needs_request_) {
    error_ = TruncateText(reply.error, kMaxTextBytes);
  }
  requested_experts_.reset();
  has_abandoned_load_ = false;
}

}  // namespace hulmesh
