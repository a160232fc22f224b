#pragma once

#include <memory>
#include <span>
#include <vector>

#include "routing/router.h"

namespace hulmesh {

// The traffic of one step. The byte vectors have one entry per LinkId.
struct PlannedTraffic {
  std::vector<std::uint64_t> dispatch_bytes;  // With the routers' messages.
  std::vector<std::uint64_t> combine_bytes;   // With backups.
  std::uint64_t token_count = 0;              // Without padding tokens.
  std::uint64_t refused_token_count = 0;
  std::uint64_t tree_link_count = 0;  // Dispatch records on all links.
  std::uint64_t tree_depth_sum = 0;   // Sum over tokens of the hops to the farthest host.
  int max_tree_depth = 0;
  int price_update_count = 0;
  std::uint64_t control_bytes = 0;  // On all links.
  double send_seconds = 0;          // From the start of the step to its last token.
  // CPU time in the routers of all machines, and the root's part of it.
  double planner_seconds = 0;
  double controller_seconds = 0;
};

struct AccountingOptions {
  // The time in which a node handles a routing message and passes it on, without the link's
  // latency.
  Duration hop_latency = std::chrono::microseconds(1500);
  // Sources begin their batches in the order of their ranks, within this time.
  Duration start_skew{};
  int thread_count = 1;
  int job_count = 1;  // The machines are dealt to this many jobs, which run each step together.
  MachineSet avoided_hosts;  // As in BatchRequest.
  RoutingOptions routing;
};

// Runs steps through the production routers of all machines in virtual time, without nodes, and
// counts the bytes that the nodes would write to each link. Messages take their time, and links
// queue what they cannot send as a fluid. The result does not depend on the thread count.
class StepAccounting {
 public:
  // Starts with a healthy view and the placement of `config`, which must outlive this object.
  StepAccounting(const ClusterConfig& config, AccountingOptions options);

  // The root is the lowest member. With `is_undetected`, only the queues follow the capacities of
  // `view`, which must have the same members and live links as the last.
  void SetView(const NetworkView& view, bool is_undetected = false);
  void SetPlacement(std::shared_ptr<const Placement> placement);

  // `expert_ids[machine]` is [token_count, top_k], for every machine; it is ignored for a machine
  // that is not a member.
  [[nodiscard]] PlannedTraffic RunStep(int layer,
                                       std::span<const std::span<const ExpertId>> expert_ids);

 private:
  struct Machine {
    std::unique_ptr<Router> router;
    std::vector<MachineId> backup_holders;
    std::unique_ptr<BatchRouter> batch;
    Time start_time = kNever;
    Time deadline = kNever;
    std::vector<RouterMessage> inbox;  // With the ports on which they arrive.
    std::vector<RouterMessage> outbox;
    std::array<LinkUsage, kPortCount> links{};
  };

  // Gives `machine` its input, and adds the tokens that are due to `traffic`.
  void PollMachine(MachineId machine, const BatchRequest& request, PlannedTraffic& traffic);
  [[nodiscard]] std::vector<MachineId> SelectBackupHolders(MachineId machine, int layer) const;
  void CountRoute(MachineId source, const TokenRoute& route, PlannedTraffic& traffic);
  // Delivers the messages, sends what the links can, and advances the time. Returns the machines
  // that have input then, or none if the step is over.
  std::vector<MachineId> AdvanceTime(std::span<PlannedTraffic> parts);
  void AdvanceQueues(std::span<const PlannedTraffic> parts, Duration duration);

  const ClusterConfig& config_;
  AccountingOptions options_;
  std::size_t dispatch_row_bytes_;
  std::vector<std::size_t> sum_bytes_;  // By term count.
  NetworkView view_;
  std::shared_ptr<const Placement> placement_;
  std::vector<Machine> machines_;
  MachineId root_ = kNoMachine;
  RoutingStepId step_;
  Time now_{};
  std::vector<std::uint64_t> queued_step_bytes_;  // Per LinkId: what its queue has been given.
};

}  // namespace hulmesh
