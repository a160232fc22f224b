#pragma once

#include <cstdint>
#include <span>

// The SIMD loops of the placement search. Each array has one entry per machine, padded to a
// multiple of 64.
namespace hulmesh {

// An edge of a spanning tree, which may follow any shortest path between its ends.
struct TreeEdge {
  const std::uint8_t* parent_distances = nullptr;
  const std::uint8_t* child_distances = nullptr;
  std::uint8_t length = 0;
};

// A tree's detours, and the least two of them among the hosts of one expert.
struct DetourSample {
  const std::uint8_t* detours = nullptr;
  std::uint8_t nearest = 0;
  std::uint8_t second = 0;
};

// Writes, per machine, half the least increase of an edge's length if it passes through that
// machine, rounded up. On a grid, this is the number of links that connect the machine to the tree.
// Returns the largest detour.
std::uint8_t ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours);

// Adds, per machine and over all samples, the expert's detour if that machine became a host:
// to `addition_sums` if it keeps its nearest host, and to `move_sums` if it loses that one.
void AccumulateDetours(std::span<const DetourSample> samples, std::span<std::int32_t> addition_sums,
                       std::span<std::int32_t> move_sums);

}  // namespace hulmesh
