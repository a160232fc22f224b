#include "simulator/simulated_worker.h"

#include <utility>

#include "numeric/builtin_expert.h"
#include "numeric/partial_sum.h"

namespace hulmesh {

Bytes MakeExpertReply(const ClusterConfig& config, const ExpertRequest& request) {
  Bytes terms(request.slots.size() * config.GetResultRowBytes());
  std::uint8_t* term = terms.data();
  for (const SlotAssignment& slot : request.slots) {
    RunBuiltinExpert(request.layer, slot.expert, config.dispatch_dtype, request.row.data(),
                     config.hidden_size, term);
    ComputeTerm(slot.weight, term, config.hidden_size, term);
    term += config.GetResultRowBytes();
  }
  return EncodeClientMessage(ExpertReply{request.request_id, terms});
}

SimulatedWorker::SimulatedWorker(SimulatedCluster& cluster, MachineId machine,
                                 Duration max_reply_delay)
    : cluster_(cluster),
      max_reply_delay_(max_reply_delay),
      connection_(cluster, machine, /*group=*/0, /*serves_experts=*/true,
                  std::bind_front(&SimulatedWorker::HandleMessage, this)) {}

void SimulatedWorker::HandleMessage(const ClientMessageView& message) {
  Bytes reply;
  if (message.type == ExpertRequest::kType) {
    reply = MakeExpertReply(cluster_.GetConfig(), Decode<ExpertRequest>(message.body));
  } else if (message.type == PreparePlacement::kType) {
    reply =
        EncodeClientMessage(PlacementPrepared{Decode<PreparePlacement>(message.body).request_id});
  } else {
    return;
  }
  Scheduler& scheduler = cluster_.GetScheduler();
  scheduler.ScheduleAfter(
      scheduler.DrawDuration(max_reply_delay_),
      [this, reply = std::move(reply), ready_time = connection_.GetReadyTime()]() mutable {
        if (connection_.GetReadyTime() == ready_time) connection_.SendBytes(std::move(reply));
      });
}

}  // namespace hulmesh
