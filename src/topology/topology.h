#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace hulmesh {

// The far end of a link.
struct Endpoint {
  MachineId machine = kNoMachine;
  Port port = 0;
  bool operator==(const Endpoint&) const = default;
};

// An immutable graph of machines with at most kPortCount full-duplex links each. Two machines may
// share several links: a torus dimension of size 2 has two, and one of size 1 has none.
class Topology {
 public:
  Topology() = default;
  // `endpoints` has one entry per LinkId. `shape` is {0, 0, 0} for a graph without coordinates.
  // Throws InvalidArgument unless the links are symmetric and the graph is connected.
  Topology(std::string name, std::array<int, 3> shape, std::vector<Endpoint> endpoints);

  [[nodiscard]] const std::string& GetName() const { return name_; }
  // The machine at (x, y, z) has index x + X * (y + Y * z).
  [[nodiscard]] const std::array<int, 3>& GetShape() const { return shape_; }
  [[nodiscard]] int GetMachineCount() const { return GetLinkIdCount() / kPortCount; }
  // Counts unconnected ports too.
  [[nodiscard]] int GetLinkIdCount() const { return static_cast<int>(endpoints_.size()); }
  // The machine is kNoMachine for an unconnected port.
  [[nodiscard]] Endpoint GetEndpoint(LinkId link) const { return endpoints_[link]; }
  [[nodiscard]] bool HasLink(LinkId link) const { return endpoints_[link].machine != kNoMachine; }
  // Requires HasLink(link).
  [[nodiscard]] LinkId GetReverseLink(LinkId link) const {
    return MakeLinkId(endpoints_[link].machine, endpoints_[link].port);
  }
  bool operator==(const Topology& other) const;

 private:
  std::string name_;
  std::array<int, 3> shape_{};
  std::shared_ptr<const std::vector<Endpoint>> storage_;  // Each node copies its configuration.
  std::span<const Endpoint> endpoints_;
};

// Returns the hop count from `source` to each machine, or -1 for an unreachable one.
[[nodiscard]] std::vector<int> ComputeHopCounts(const Topology& topology, MachineId source);

// The name of a torus is its shape, such as "8x8x8".
[[nodiscard]] Topology MakeTorus(std::array<int, 3> shape);
[[nodiscard]] std::array<int, 3> GetCoordinates(std::array<int, 3> shape, int machine);
[[nodiscard]] MachineId GetMachineAt(std::array<int, 3> shape, std::array<int, 3> coordinates);
[[nodiscard]] std::string FormatShape(std::array<int, 3> shape);
// Parses "8x8x8". Throws InvalidArgument.
[[nodiscard]] std::array<int, 3> ParseShape(std::string_view text);
// Converts between ports and "+x", "-x", "+y", "-y", "+z", "-z". Parsing throws InvalidArgument.
[[nodiscard]] Port ParseDirection(std::string_view text);
[[nodiscard]] std::string_view FormatDirection(Port port);

}  // namespace hulmesh
