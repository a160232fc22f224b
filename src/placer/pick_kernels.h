#pragma once

#include <cstdint>
#include <span>

// The SIMD loops over experts of the placement search. Each array has one entry per expert, padded
// to a multiple of kExpertPadding. Every processor computes the same bits.
namespace hulmesh {

inline constexpr std::size_t kExpertPadding = 16;

// Writes the product of the BF16 `rows` to `products`, and returns its dot product with `weights`.
float MultiplyRows(std::span<const std::uint16_t* const> rows, std::span<const float> weights,
                   std::span<float> products);

// Adds `scale * rates * ratios` to `credits`. Writes the indexes of the credits that are then at
// least 1 to `indexes`, and returns their count.
std::size_t AddCredits(float scale, std::span<const float> rates, std::span<const float> ratios,
                       std::span<float> credits, std::span<std::uint32_t> indexes);

}  // namespace hulmesh
