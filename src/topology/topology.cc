#include "topology/topology.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

constexpr std::array<std::string_view, kPortCount> kDirectionNames = {"+x", "-x", "+y",
                                                                      "-y", "+z", "-z"};

int CountMachines(std::array<int, 3> shape) {
  int machine_count = 1;
  for (const int size : shape) {
    Require(size >= 1 && size <= kMaxMachineCount / machine_count,
            "shape={} must have positive sizes and at most {} machines", FormatShape(shape),
            kMaxMachineCount);
    machine_count *= size;
  }
  return machine_count;
}

}  // namespace

Topology::Topology(std::string name, std::array<int, 3> shape, std::vector<Endpoint> endpoints)
    : name_(std::move(name)),
      shape_(shape),
      storage_(std::make_shared<const std::vector<Endpoint>>(std::move(endpoints))),
      endpoints_(*storage_) {
  const int machine_count = GetMachineCount();
  Require(endpoints_.size() % kPortCount == 0 && machine_count >= 1 &&
              machine_count <= kMaxMachineCount,
          "topology '{}' has {} ports; expected {} for each of 1 to {} machines", name_,
          endpoints_.size(), kPortCount, kMaxMachineCount);
  Require(shape == std::array<int, 3>{} || CountMachines(shape) == machine_count,
          "topology '{}' has {} machines, which does not match shape={}", name_, machine_count,
          FormatShape(shape));
  for (int link = 0; link < GetLinkIdCount(); ++link) {
    if (!HasLink(link)) continue;
    const Endpoint origin{GetSender(link), GetPort(link)};
    const Endpoint target = endpoints_[link];
    Require(target.machine < machine_count && target.machine != origin.machine &&
                target.port < kPortCount && endpoints_[GetReverseLink(link)] == origin,
            "topology '{}': the link from machine {} port {} to machine {} port {} is a self-loop "
            "or has no reverse link",
            name_, origin.machine, origin.port, target.machine, target.port);
  }
  const std::vector<int> hop_counts = ComputeHopCounts(*this, 0);
  const auto unreachable = std::ranges::find(hop_counts, -1);
  Require(unreachable == hop_counts.end(), "topology '{}' has no path from machine 0 to machine {}",
          name_, unreachable - hop_counts.begin());
}

bool Topology::operator==(const Topology& other) const {
  return name_ == other.name_ && shape_ == other.shape_ &&
         std::ranges::equal(endpoints_, other.endpoints_);
}

std::vector<int> ComputeHopCounts(const Topology& topology, MachineId source) {
  std::vector<int> hop_counts(topology.GetMachineCount(), -1);
  hop_counts[source] = 0;
  std::vector<MachineId> queue = {source};
  for (std::size_t head = 0; head < queue.size(); ++head) {
    for (int port = 0; port < kPortCount; ++port) {
      const MachineId neighbor = topology.GetEndpoint(MakeLinkId(queue[head], port)).machine;
      if (neighbor == kNoMachine || hop_counts[neighbor] >= 0) continue;
      hop_counts[neighbor] = hop_counts[queue[head]] + 1;
      queue.push_back(neighbor);
    }
  }
  return hop_counts;
}

Topology MakeTorus(std::array<int, 3> shape) {
  const int machine_count = CountMachines(shape);
  std::vector<Endpoint> endpoints(static_cast<std::size_t>(machine_count) * kPortCount);
  for (int machine = 0; machine < machine_count; ++machine) {
    for (int port = 0; port < kPortCount; ++port) {
      const int axis = port / 2;
      if (shape[axis] == 1) continue;
      std::array<int, 3> coordinates = GetCoordinates(shape, machine);
      coordinates[axis] = (coordinates[axis] + (port % 2 == 0 ? 1 : shape[axis] - 1)) % shape[axis];
      endpoints[MakeLinkId(machine, port)] = {GetMachineAt(shape, coordinates),
                                              static_cast<Port>(port ^ 1)};
    }
  }
  return {FormatShape(shape), shape, std::move(endpoints)};
}

std::array<int, 3> GetCoordinates(std::array<int, 3> shape, int machine) {
  return {machine % shape[0], machine / shape[0] % shape[1], machine / (shape[0] * shape[1])};
}

MachineId GetMachineAt(std::array<int, 3> shape, std::array<int, 3> coordinates) {
  return static_cast<MachineId>(coordinates[0] +
                                shape[0] * (coordinates[1] + shape[1] * coordinates[2]));
}

std::string FormatShape(std::array<int, 3> shape) {
  return fmt::format("{}x{}x{}", shape[0], shape[1], shape[2]);
}

std::array<int, 3> ParseShape(std::string_view text) {
  std::array<int, 3> shape{};
  std::string_view remainder = text;
  for (int axis = 0; axis < 3; ++axis) {
    const std::size_t end = axis < 2 ? remainder.find_first_of("xX") : remainder.size();
    const std::optional<int> size = ParseNumber<int>(remainder.substr(0, end));
    if (end == std::string_view::npos || !size) {
      throw InvalidArgument(fmt::format("shape='{}' is not three sizes, such as 8x8x8", text));
    }
    shape[axis] = *size;
    remainder.remove_prefix(std::min(end + 1, remainder.size()));
  }
  CountMachines(shape);
  return shape;
}

Port ParseDirection(std::string_view text) {
  return ParseChoice<Port>("direction", text, kDirectionNames);
}

std::string_view FormatDirection(Port port) { return kDirectionNames.at(port); }

}  // namespace hulmesh
