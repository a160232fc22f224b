#pragma once

#include <memory>
#include <optional>

#include "control/exchange/call_state.h"
#include "control/registry/registry.h"
#include "protocol/client_messages.h"

namespace hulmesh {

// Tracks which experts one connection of a worker must hold, and which it has confirmed. One
// LoadExperts is outstanding at a time.
class ExpertLoader {
 public:
  // Returns true if a confirmed expert is no longer required. It is unconfirmed from then on.
  bool FollowPlacement(const PlacementTable& placements, MachineId machine, int machine_count);
  // The worker has attached again. It still holds its confirmed experts.
  void RepeatRequest();
  // Repeats a request that has failed. No token waits for its result. Requires HasFailed.
  void RetryRequest() { needs_request_ = true; }
  [[nodiscard]] bool HasFailed() const { return !error_.empty() && !HasOpenRequest(); }
  [[nodiscard]] bool HasRequest() const { return needs_request_ && !requested_experts_; }
  // Returns the message to send. Requires HasRequest.
  [[nodiscard]] LoadExperts TakeRequest();
  // Ignores a reply to anything but the outstanding request.
  void HandleReply(const ExpertsLoaded& reply);

  [[nodiscard]] const std::shared_ptr<const PlacementRows>& GetConfirmedExperts() const {
    return confirmed_experts_;
  }
  [[nodiscard]] bool IsLoading() const { return HasOpenRequest() && error_.empty(); }
  // True while the outstanding request is older than the abandonment of a change.
  [[nodiscard]] bool HasAbandonedLoad() const { return has_abandoned_load_; }
  // True after a successful load, if all experts of the placement in use are confirmed.
  [[nodiscard]] bool HoldsCurrentExperts() const { return holds_current_experts_; }
  // True if the prepared placement has an expert on this machine that the one in use has not.
  [[nodiscard]] bool GainsExperts() const { return gains_experts_; }
  [[nodiscard]] ExpertLoadState GetState() const { return {is_loaded_, error_}; }

 private:
  [[nodiscard]] bool HasOpenRequest() const {
    return needs_request_ || requested_experts_.has_value();
  }
  void SetConfirmedExperts(PlacementRows experts);

  std::optional<LogPosition> change_position_;
  bool is_initial_placement_ = false;
  // Each has one row or one per layer. The others are subsets of the first.
  PlacementRows required_experts_;
  PlacementRows current_experts_;
  std::shared_ptr<const PlacementRows> confirmed_experts_ = std::make_shared<PlacementRows>(1);
  std::optional<PlacementRows> requested_experts_;
  PlacementRows prepared_experts_;  // No row if no placement is prepared.
  std::optional<PlacementVersion> prepared_version_;
  std::uint64_t request_id_ = 0;
  bool needs_request_ = false;
  bool has_abandoned_load_ = false;
  bool has_loaded_once_ = false;
  bool holds_current_experts_ = false;
  bool gains_experts_ = false;
  bool is_loaded_ = false;
  std::string error_;
};

}  // namespace hulmesh
