#include "topology/topology_builders.h"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>

#include "base/check.h"
#include "topology/text_parsing.h"
#include "topology/text_table.h"

namespace hulmesh {
namespace {

void ConnectPorts(std::vector<Endpoint>& endpoints, Endpoint first, Endpoint second) {
  endpoints[MakeLinkId(first.machine, first.port)] = second;
  endpoints[MakeLinkId(second.machine, second.port)] = first;
}

// Returns a torus whose wraparound link from `machine` along +`axis` leads to
// `get_target(axis, coordinates of the usual target)`, which may be kNoMachine.
template <typename GetTarget>
Topology RewireWraparoundLinks(std::string_view kind, std::array<int, 3> shape,
                               GetTarget get_target) {
  const Topology torus = MakeTorus(shape);
  std::vector<Endpoint> endpoints(torus.GetLinkIdCount());
  for (int link = 0; link < torus.GetLinkIdCount(); link += 2) {
    if (!torus.HasLink(link)) continue;
    const auto port = GetPort(link);
    Endpoint target = torus.GetEndpoint(link);
    const std::array<int, 3> coordinates = GetCoordinates(shape, target.machine);
    if (coordinates[port / 2] == 0) target.machine = get_target(port / 2, coordinates);
    if (target.machine == kNoMachine) continue;
    ConnectPorts(endpoints, {GetSender(link), port}, target);
  }
  return {fmt::format("{}:{}", kind, torus.GetName()), shape, std::move(endpoints)};
}

Topology ParseRandomGraph(std::string_view parameters) {
  const std::size_t colon = parameters.find(':');
  const auto machine_count = ParseNumber<int>(parameters.substr(0, colon));
  const auto seed = ParseNumber<std::uint64_t>(
      colon == std::string_view::npos ? "0" : parameters.substr(colon + 1));
  if (machine_count && seed) return MakeRandomRegularGraph(*machine_count, *seed);
  throw InvalidArgument(fmt::format(
      "topology='random:{}' is not random:MACHINE_COUNT or random:MACHINE_COUNT:SEED", parameters));
}

Endpoint AllocatePort(std::vector<int>& used_port_counts, const std::string& field,
                      const std::string& location) {
  const int machine = ParseNumber<int>(field).value_or(-1);
  Require(machine >= 0 && machine < kMaxMachineCount, "{}: '{}' is not a machine index in [0, {})",
          location, field, kMaxMachineCount);
  if (machine >= std::ssize(used_port_counts)) used_port_counts.resize(machine + 1);
  Require(used_port_counts[machine] < kPortCount,
          "{}: machine {} has more than {} links; list each link once, not once per direction",
          location, machine, kPortCount);
  return {static_cast<MachineId>(machine), static_cast<Port>(used_port_counts[machine]++)};
}

}  // namespace

Topology MakeTopology(std::string_view specification) {
  const std::string_view parameters = specification.substr(specification.find(':') + 1);
  if (specification.starts_with("mesh:")) return MakeMesh(ParseShape(parameters));
  if (specification.starts_with("twisted:")) return MakeTwistedTorus(ParseShape(parameters));
  if (specification.starts_with("random:")) return ParseRandomGraph(parameters);
  if (specification.starts_with("torus:") ||
      specification.find_first_not_of("0123456789xX") == std::string_view::npos) {
    return MakeTorus(ParseShape(parameters));
  }
  return LoadEdgeListFile(specification);
}

Topology MakeMesh(std::array<int, 3> shape) {
  return RewireWraparoundLinks("mesh", shape, [](int, std::array<int, 3>) { return kNoMachine; });
}

Topology MakeTwistedTorus(std::array<int, 3> shape) {
  const int longest_size = std::ranges::max(shape);
  int shortest_size = longest_size;
  for (const int size : shape) {
    if (size > 1) shortest_size = std::min(shortest_size, size);
  }
  Require(shortest_size < longest_size,
          "a twisted torus needs dimensions of different sizes, such as 4x4x8; found shape={}",
          FormatShape(shape));
  return RewireWraparoundLinks("twisted", shape, [&](int axis, std::array<int, 3> coordinates) {
    for (int other_axis = 0; other_axis < 3 && shape[axis] == shortest_size; ++other_axis) {
      const int size = shape[other_axis];
      if (size > shortest_size) {
        coordinates[other_axis] = (coordinates[other_axis] + size / 2) % size;
      }
    }
    return GetMachineAt(shape, coordinates);
  });
}

Topology MakeRandomRegularGraph(int machine_count, std::uint64_t seed) {
  Require(machine_count >= 2 && machine_count <= kMaxMachineCount,
          "random graph: machine_count={} is outside [2, {}]", machine_count, kMaxMachineCount);
  std::mt19937_64 random(seed);
  std::vector<MachineId> cycle(machine_count);
  std::iota(cycle.begin(), cycle.end(), 0);
  std::vector<Endpoint> endpoints(cycle.size() * kPortCount);
  for (Port port = 0; port < kPortCount; port += 2) {
    std::ranges::shuffle(cycle, random);
    for (int index = 0; index < machine_count; ++index) {
      ConnectPorts(endpoints, {cycle[index], port},
                   {cycle[(index + 1) % machine_count], static_cast<Port>(port + 1)});
    }
  }
  return {fmt::format("random:{}:{}", machine_count, seed), {}, std::move(endpoints)};
}

Topology LoadEdgeListFile(const std::filesystem::path& path) {
  std::ifstream file(path);
  Require(file.is_open(),
          "topology='{}' is neither a readable file nor one of 8x8x8, mesh:8x8x8, twisted:4x4x8, "
          "random:512",
          path.string());
  std::vector<Endpoint> endpoints(std::size_t{kMaxMachineCount} * kPortCount);
  std::vector<int> used_port_counts;
  std::ostringstream content;
  content << file.rdbuf();
  for (auto& [location, fields] : SplitTable(content.view(), path.string())) {
    if (fields.back() == "{}") fields.pop_back();  // NetworkX writes empty edge attributes.
    Require(fields.size() == 2, "{}: expected 2 machine indexes in UTF-8 text, found {} fields",
            location, fields.size());
    const Endpoint first = AllocatePort(used_port_counts, fields[0], location);
    const Endpoint second = AllocatePort(used_port_counts, fields[1], location);
    Require(first.machine != second.machine, "{}: the link joins machine {} to itself", location,
            first.machine);
    ConnectPorts(endpoints, first, second);
  }
  Require(!used_port_counts.empty(), "{}: the edge list has no links", path.string());
  const auto isolated = std::ranges::find(used_port_counts, 0);
  Require(isolated == used_port_counts.end(),
          "{}: machine {} has no link; machine indexes must be consecutive from 0", path.string(),
          isolated - used_port_counts.begin());
  endpoints.resize(used_port_counts.size() * kPortCount);
  return {path.filename().string(), {}, std::move(endpoints)};
}

}  // namespace hulmesh
