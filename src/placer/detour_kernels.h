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

// Writes, per machine, the least increase of an edge's length if it passes through that machine.
// On a grid, this is twice the number of links that connecting the machine adds to the tree.
void ComputeDetours(std::span<const TreeEdge> edges, std::span<std::uint8_t> detours);

// `nearest` and `second` are the detours to the two best hosts of an expert. Adds to `gains` what a
// new host would save, and to `losses` what removing the best host would then cost.
void AccumulateDetours(std::span<const std::uint8_t> detours, std::uint8_t nearest,
                       std::uint8_t second, std::int32_t* gains, std::int32_t* losses);

}  // namespace hulmesh
