#pragma once

#include <random>

#include "numeric/float_formats.h"

namespace hulmesh {

enum class RowDistribution : std::uint8_t { kGaussian, kHeavyTailed, kRandomBits };

// For tests and benchmarks. Heavy-tailed rows are Student-t with 3 degrees of freedom, with
// log-normal channel scales and one outlier channel in 170 at 30 times its scale.
[[nodiscard]] inline Bytes MakeSampleRow(RowDistribution distribution, DispatchDtype dtype,
                                         int hidden_size, std::mt19937& random) {
  Bytes row(GetDispatchRowBytes(dtype, hidden_size));
  if (distribution == RowDistribution::kRandomBits) {
    for (std::uint8_t& byte : row) byte = random();
    return row;
  }
  std::normal_distribution<float> normal;
  std::student_t_distribution<float> student(3);
  const float row_scale = std::exp(0.7F * normal(random));
  std::vector<float> values(hidden_size);
  for (float& value : values) {
    value = row_scale * (distribution == RowDistribution::kGaussian
                             ? normal(random)
                             : student(random) * std::exp(0.7F * normal(random)) *
                                   (random() % 170 == 0 ? 30.0F : 1.0F));
  }
  EncodeDispatchRow(dtype, values, row.data());
  return row;
}

}  // namespace hulmesh
