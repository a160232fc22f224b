#pragma once

#include <array>

#include "protocol/step_timing.h"

namespace hulmesh {

// How long each part of one machine has been busy since its process started. ResourceKind says what
// counts as busy.
struct ResourceCounters {
  std::array<Duration, kPortCount> links{};
  Duration worker{};
  Duration cpu{};
  Duration disk{};

  // Returns the busiest part in the `interval` since `start`. A disk also writes beside the
  // exchange, so at most `disk_interval` of its time counts.
  [[nodiscard]] BusyResource FindBusiest(MachineId machine, const ResourceCounters& start,
                                         Duration interval, Duration disk_interval = {}) const {
    const auto make_resource = [&](ResourceKind kind, Duration time, Port port = 0) {
      return BusyResource{ConvertToMicroseconds(std::min(time, interval)), machine, kind, port};
    };
    BusyResource busiest =
        std::max({make_resource(ResourceKind::kWorker, worker - start.worker),
                  make_resource(ResourceKind::kCpu, cpu - start.cpu),
                  make_resource(ResourceKind::kDisk, std::min(disk - start.disk, disk_interval))});
    for (Port port = 0; port < kPortCount; ++port) {
      busiest = std::max(busiest,
                         make_resource(ResourceKind::kLink, links[port] - start.links[port], port));
    }
    return busiest;
  }
};

}  // namespace hulmesh
