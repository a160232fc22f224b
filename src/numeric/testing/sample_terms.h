#pragma once

#include <random>
#include <vector>

#include "numeric/builtin_expert.h"
#include "numeric/partial_sum.h"

namespace hulmesh {

// A partial sum in a buffer of exactly its size, so that a sanitizer detects reads past the end.
struct OwnedSum {
  Bytes bytes;
  bool is_single_term = true;
};

inline std::vector<PartialSumView> MakeViews(std::span<const OwnedSum> sums) {
  std::vector<PartialSumView> views;
  for (const OwnedSum& sum : sums) views.push_back({sum.bytes, sum.is_single_term});
  return views;
}

inline OwnedSum MergeOwnedSums(std::span<const OwnedSum> sums, int hidden_size) {
  Bytes buffer(GetMaxPartialSumBytes(hidden_size));
  const std::size_t size = MergePartialSums(MakeViews(sums), hidden_size, buffer.data());
  return {Bytes(buffer.data(), buffer.data() + size), false};
}

inline Bytes MakeGaussianRow(DispatchDtype dtype, int hidden_size, std::mt19937_64& random) {
  std::normal_distribution<float> distribution;
  std::vector<float> values(hidden_size);
  for (float& value : values) value = distribution(random);
  Bytes row(GetDispatchRowBytes(dtype, hidden_size));
  EncodeDispatchRow(dtype, values, row.data());
  return row;
}

// Returns the terms of one token: outputs of random built-in experts times log-normal weights.
inline std::vector<OwnedSum> MakeExpertTerms(int term_count, int hidden_size,
                                             std::mt19937_64& random) {
  const Bytes row = MakeGaussianRow(DispatchDtype::kFp8, hidden_size, random);
  std::lognormal_distribution<float> weights(-2.0F, 0.5F);
  std::vector<OwnedSum> terms(term_count, {Bytes(std::size_t{2} * hidden_size)});
  for (OwnedSum& term : terms) {
    RunBuiltinExpert(0, static_cast<int>(random() % kMaxExpertCount), DispatchDtype::kFp8,
                     row.data(), hidden_size, term.bytes.data());
    ComputeTerm(weights(random), term.bytes.data(), hidden_size, term.bytes.data());
  }
  return terms;
}

}  // namespace hulmesh
