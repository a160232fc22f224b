#pragma once

#include <array>
#include <filesystem>
#include <string_view>

#include "topology/topology.h"

// Graphs other than the plain torus. All functions throw InvalidArgument on invalid input.
namespace hulmesh {

// Returns the topology of `--topology`: "8x8x8" or "torus:8x8x8", "mesh:8x8x8", "twisted:4x4x8",
// "random:512" or "random:512:SEED", or else the path of an edge-list file.
[[nodiscard]] Topology MakeTopology(std::string_view specification);

// Returns a torus without its wraparound links.
[[nodiscard]] Topology MakeMesh(std::array<int, 3> shape);

// Returns a torus in which the wraparound links of the shortest dimensions also advance half way
// around each longer dimension, as in 4x4x8 and 4x8x8 TPU slices.
[[nodiscard]] Topology MakeTwistedTorus(std::array<int, 3> shape);

// Returns a 6-regular expander: the union of three random Hamiltonian cycles. As on a torus, ports
// 2k and 2k + 1 follow cycle k forwards and backwards. A few links may be parallel.
[[nodiscard]] Topology MakeRandomRegularGraph(int machine_count, std::uint64_t seed);

// Reads one full-duplex link per line: two machine indexes separated by spaces, tabs or a comma.
// '#' starts a comment. A machine's ports are numbered in order of appearance.
[[nodiscard]] Topology LoadEdgeListFile(const std::filesystem::path& path);

}  // namespace hulmesh
