#include "tools/simulator/simulated_plane.h"

namespace hulmesh {

Duration DrawShardDelay(Scheduler& scheduler, Duration max_delay) {
  constexpr int kHalvingCount = 12;
  return max_delay / (1U << static_cast<unsigned>(scheduler.DrawIndex(kHalvingCount)));
}

SimulatedPlane::SimulatedPlane(const ClusterConfig& config, MachineId machine, int index,
                               Node& node, Scheduler& scheduler, Duration max_delay)
    : index_(index),
      node_(node),
      scheduler_(scheduler),
      max_delay_(max_delay),
      plane_(config, machine, index, node.GetMemoryAdmission(), scheduler.GetTime()) {}

void SimulatedPlane::AddLinkBytes(Port port, std::uint32_t session, ByteView bytes) {
  Socket& socket = sockets_[port];
  if (socket.session != session) socket = {session};
  socket.unconsumed_bytes.insert(socket.unconsumed_bytes.end(), bytes.begin(), bytes.end());
}

template <typename Message>
void SimulatedPlane::SendBatch(std::vector<Message> batch, Queue<Message>& queue) {
  if (batch.empty()) return;
  queue.emplace_back(scheduler_.GetTime() + DrawShardDelay(scheduler_, max_delay_),
                     std::move(batch));
}

void SimulatedPlane::DeliverOutput() {
  const Time now = scheduler_.GetTime();
  for (; !output_.empty() && output_.front().first <= now; output_.pop_front()) {
    for (PlaneOutput& output : output_.front().second)
      node_.HandlePlaneOutput(index_, std::move(output), now);
  }
}

void SimulatedPlane::RunRound() {
  const Time now = scheduler_.GetTime();
  SendBatch(node_.TakePlaneInput(index_), input_);
  for (; !input_.empty() && input_.front().first <= now; input_.pop_front()) {
    for (PlaneInput& input : input_.front().second) plane_.ApplyInput(std::move(input), now);
  }
  for (Port port = 0; port < kPortCount; ++port) {
    Bytes& bytes = sockets_[port].unconsumed_bytes;
    if (bytes.empty() || sockets_[port].session != plane_.GetSession(port)) continue;
    const std::size_t size = plane_.HandleLinkBytes(port, bytes, now);
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
  }
  plane_.Poll(now);
  SendBatch(plane_.TakeOutput(), output_);
}

Time SimulatedPlane::GetNextDeadline() const {
  return std::min({plane_.GetNextDeadline(), input_.empty() ? kNever : input_.front().first,
                   output_.empty() ? kNever : output_.front().first});
}

}  // namespace hulmesh
