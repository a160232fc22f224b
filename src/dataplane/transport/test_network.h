#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "dataplane/transport/transport.h"

namespace hulmesh {

// For tests: the transports of a torus in epoch 1, joined by function calls.
class TestNetwork {
 public:
  struct Machine : TransportListener, StepRecordHandler {
    void HandleNeighborMessage(Port /*port*/, ByteView message) override {
      messages.emplace_back(message.begin(), message.end());
    }
    void HandleUnicast(Channel /*channel*/, MachineId /*sender*/, ByteView message) override {
      messages.emplace_back(message.begin(), message.end());
    }
    void HandleStepRecords(StepStream& stream, Port port,
                           std::span<const ReceivedRecord> records) override {
      for (const ReceivedRecord& record : records) handle_step_record(stream, port, record);
    }
    [[nodiscard]] StepStream* FindOrOpenStream(const StepTag& tag) override {
      if (decided_steps.contains(tag.GetCall())) return nullptr;
      StepStream*& stream = streams[tag.GetCall()];
      if (stream == nullptr) stream = &transport->OpenStream(tag);
      return stream;
    }

    // A message of over one byte is rows, which a full buffer drops.
    [[nodiscard]] std::optional<Bytes> RemoveRows(ByteView message) override {
      return message.size() > 1 ? std::optional(Bytes()) : std::nullopt;
    }
    [[nodiscard]] bool HasRowSpace(std::size_t byte_count) override {
      return byte_count < max_row_bytes;
    }

    std::size_t max_row_bytes = SIZE_MAX;
    std::unique_ptr<Transport> transport;
    std::vector<Bytes> messages;
    std::function<void(StepStream&, Port, const ReceivedRecord&)> handle_step_record =
        [](StepStream&, Port, const ReceivedRecord&) {};
    std::set<CallId> decided_steps;
    std::map<CallId, StepStream*> streams;
  };

  explicit TestNetwork(std::array<int, 3> shape)
      : config{.topology = MakeTorus(shape), .hidden_size = 4}, machines(config.GetMachineCount()) {
    epoch = {.epoch = 1, .root = 0, .machines = std::vector<MemberRecord>(machines.size(), {1})};
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      machines[machine].transport = std::make_unique<Transport>(config, machine, machines[machine]);
      machines[machine].transport->SetStepRecordHandler(&machines[machine]);
      for (unsigned port = 0; port < kPortCount; ++port) {
        if (!config.topology.HasLink(MakeLinkId(machine, port))) continue;
        machines[machine].transport->HandleLinkUp(port);
        epoch.machines.Update([&](auto& records) { records[machine].live_ports |= 1U << port; });
      }
    }
    for (Machine& machine : machines) machine.transport->BeginEpoch(epoch, true);
  }

  // Returns false if the link had no frame.
  bool DeliverFrame(LinkId link, std::size_t budget_bytes) {
    const Bytes frame = ConcatenateBytes(
        machines[GetSender(link)].transport->FillFrame(GetPort(link), budget_bytes).parts);
    if (frame.empty()) return false;
    const Endpoint receiver = config.topology.GetEndpoint(link);
    return machines[receiver.machine].transport->HandleLinkBytes(receiver.port, frame) > 0;
  }

  // Moves frames until no link has any, except `stalled_link`.
  void DeliverFrames(std::optional<LinkId> stalled_link = std::nullopt) {
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (int link = 0; link < config.topology.GetLinkIdCount(); ++link) {
        if (stalled_link != link) has_moved |= DeliverFrame(link, 1024);
      }
    }
  }

  ClusterConfig config;
  std::vector<Machine> machines;
  EpochRecord epoch;
};

}  // namespace hulmesh
